package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const groupedFile = `streams: [{name: team, deadline: 1s}]
stages:
  - {name: a, effect: idempotent, group: parse, protocol: document, handler_url: "http://a/", headers: {Accept: text/plain}}
  - {name: b, effect: transactional, group: parse, replicas: 4}
  - {name: c, effect: none, protocol: inference, handler_url: "http://c/v2/models/m/infer"}
  - {name: d, effect: at_most_once}
`

func TestGroupSharesItsReplicasAndServicesGetThePreviousOutput(t *testing.T) {
	file, err := Parse([]byte(groupedFile))
	require.NoError(t, err)
	require.Equal(t, []int{4, 4, 1}, []int{file.Stages[0].Replicas, file.Stages[1].Replicas, file.Stages[2].Replicas})
	require.Equal(t, []string{SendAuto, SendInput}, []string{file.Stages[0].Send, file.Stages[2].Send})
	require.Equal(t, map[string]string{"Accept": "text/plain"}, file.Stages[0].Headers)
	require.Equal(t, []Group{{"parse", []string{"a", "b"}, 4, 1}, {"c", nil, 1, 1}, {"d", nil, 1, 1}}, file.ListGroups())
}

func TestAnyStagesCanShareWorkersAndRegroupLater(t *testing.T) {
	before, err := Parse([]byte(groupedFile))
	require.NoError(t, err)
	after, err := Parse([]byte(strings.Replace(groupedFile, "at_most_once", "at_most_once, group: parse", 1)))
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "d"}, after.ListGroups()[0].Members)
	require.Empty(t, ListChainChanges(before.Chain(), after.Chain()))

	before.MergeGroups("all")
	require.Equal(t, []Group{{"all", []string{"a", "b", "c", "d"}, 6, 1}}, before.ListGroups())
}

func TestInvalidGroupsAndServicesNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"group: parse, replicas", "group: prase, replicas", `line 3: stages[0].group: group "parse" has one stage`},
		{"name: c", "name: parse", `line 3: stages[0].group: "parse" is the name of a stage`},
		{"name: a,", "name: a, replicas: 2,", `line 4: stages[1].replicas: is 4, but another stage of group "parse" has 2`},
		{"document", "documents", `line 3: stages[0].protocol: is "documents", expected batch, document or inference`},
		{"name: a,", "name: a, send: input,", "line 3: stages[0].send: is input, but the first stage has none"},
		{"name: a,", "name: a, method: GET,", `line 3: stages[0].method: is "GET", expected POST or PUT`},
		{"idempotent", "transactional", "line 3: stages[0].effect: is transactional, but the protocol document cannot return an effect"},
		{"{Accept: text/plain}", "[Accept]", "line 3: stages[0].headers: expected a mapping"},
		{"Accept:", "Idempotency-Key:", `line 3: stages[0].headers: "Idempotency-Key" cannot have a fixed value`},
		{"m/infer", "m", "line 5: stages[2].handler_url: must end with /v2/models/NAME/infer"},
		{"name: d,", "name: d, protocol: document,", "line 6: stages[3].protocol: applies only to a stage with a handler_url"},
	} {
		_, err := Parse([]byte(strings.Replace(groupedFile, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}
