package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/feature"
)

const canaryFile = `streams: [{name: team, deadline: 1s}]
stages:
  - {name: a, effect: none, group: parse, canary: {version: 1.10, share: 0.05, streams: [team]}}
  - {name: b, effect: none, group: parse}
`

func TestCanaryAppliesToItsGroupAndRaisesTheFeatureLevel(t *testing.T) {
	file, err := Parse([]byte(canaryFile))
	require.NoError(t, err)
	before, after := file.Chain(), file.Chain()
	before.Stages[0].Canary = nil
	require.Equal(t, []string{`~ stage "a": canary none -> {version: "1.10", share: 0.05, streams: [team]}`}, ListChainChanges(before, after))
	require.Equal(t, "1.10", after.Stages[0].Canary.Version)
	require.Equal(t, feature.Canaries, feature.ComputeLevel(before, after))
}

func TestInvalidCanariesNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"0.05", "5", "line 3: stages[0].canary.share: is 5, expected 0 to 1"},
		{"0.05", ".nan", "line 3: stages[0].canary.share: is NaN"},
		{"version: 1.10,", "", "line 3: stages[0].canary.version: is required"},
		{"[team]}}", "[]}}", "line 3: stages[0].canary.streams: is empty"},
		{"[team]}}", "[other]}}", `line 3: stages[0].canary.streams: stream "other" does not exist`},
		{", share: 0.05, streams: [team]", "", "line 3: stages[0].canary: needs share, streams or both"},
		{"stages:", "policy: fifo\nstages:", "line 4: stages[0].canary: needs the policy deadline"},
	} {
		_, err := Parse([]byte(strings.Replace(canaryFile, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}
