package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

const sampleFile = `stages:
  - name: scan
    effect: none
    max_batch: 8
    handler_url: http://127.0.0.1:9000/
  - name: index
    effect: idempotent
streams:
  - name: previews
    deadline: 150ms
    reserved_rate: 100
cells:
  - members:
      - {name: a, address: "a.example:7400"}
      - {name: b, address: "b.example:7400"}
      - {name: c, address: "c.example:7400"}
`

func parseChain(t *testing.T, content string) *pb.Chain {
	t.Helper()
	file, err := Parse([]byte(content))
	require.NoError(t, err)
	return file.Chain()
}

func TestEquivalentSpellingsGiveTheSameChain(t *testing.T) {
	timeoutUs := (30 * time.Second).Microseconds()
	expected := &pb.Chain{
		Stages: []*pb.Stage{
			{Name: "scan", Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 8, TimeoutUs: timeoutUs, MaxAttempts: 3},
			{Name: "index", Effect: pb.EffectMode_EFFECT_MODE_IDEMPOTENT, MaxBatch: 64, TimeoutUs: timeoutUs, MaxAttempts: 3},
		},
		Streams: []*pb.Stream{{Name: "previews", DeadlineUs: 150000, MinDeadlineUs: 150000, ReservedRate: 100, RetentionUs: (24 * time.Hour).Microseconds()}},
	}
	for name, content := range map[string]string{
		"plain":            sampleFile,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(sampleFile, "\n", "\r\n"),
		"document markers": "---\n" + sampleFile + "---\n",
		"letter case":      strings.Replace(sampleFile, "idempotent", "Idempotent", 1),
		"merge key":        strings.Replace(sampleFile, "max_batch: 8", "<<: {max_batch: 8, effect: at_most_once}", 1),
		"quoted number":    strings.Replace(sampleFile, "8", `"8"`, 1),
		"unlimited":        strings.Replace(sampleFile, "rate: 100", "rate: 100\n    max_rate: unlimited", 1),
		"seconds":          strings.Replace(sampleFile, "150ms", "0.15s", 1),
	} {
		if chain := parseChain(t, content); !proto.Equal(chain, expected) {
			t.Errorf("%s: chain = %v", name, chain)
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	cases := []struct{ old, replacement, expected string }{
		{"max_batch", "maxbatch", "line 4: stages[0].maxbatch: unknown key, expected one of name, effect, max_batch"},
		{"    effect: idempotent\n", "", "line 6: stages[1].effect: is required"},
		{"effect: none", "effect: exactly_once", "line 3: stages[0].effect: must be none, transactional"},
		{"max_batch: 8", "max_batch: 0", "line 4: stages[0].max_batch: is 0, expected more than 0"},
		{"max_batch: 8", "max_batch: 8.5", `line 4: stages[0].max_batch: is "8.5", expected a whole number`},
		{"max_batch: 8", "max_batch: 010", `line 4: stages[0].max_batch: is "010"`},
		{"max_batch: 8", "max_batch: -1", `line 4: stages[0].max_batch: is "-1"`},
		{"max_batch: 8", "max_batch:", "line 4: stages[0].max_batch: has no value"},
		{"max_batch: 8", `allow_close_delimited: ""`, `line 4: stages[0].allow_close_delimited: is "", expected true or false`},
		{"max_batch: 8", `timeout: "null"`, `line 4: stages[0].timeout: is "null", expected a duration`},
		{"max_batch: 8", "effect: none", `line 4: mapping key "effect" already defined at line 3`},
		{"max_batch: 8", "command: python3 stage.py", "line 4: stages[0].command: expected a list"},
		{"max_batch: 8", "command: [serve]\n    replicas: 2", "line 6: stages[0].handler_url: must use $PORT"},
		{"9000", "$PORT", "line 5: stages[0].handler_url: uses $PORT, which needs a command"},
		{"http://", "", "line 5: stages[0].handler_url"},
		{"name: index", "name: scan", `line 6: stages[1].name: "scan" is used twice`},
		{"name: previews", `name: "*"`, `line 9: streams[0].name: "*" is reserved`},
		{"150ms", "150", `line 10: streams[0].deadline: is "150", expected a duration with a unit`},
		{"150ms", "-1s", "line 10: streams[0].deadline: is -1s, expected more than 0"},
		{"reserved_rate: 100", "min_deadline: 1s", "line 11: streams[0].min_deadline: is 1s, expected more than 0 and at most 150ms"},
		{"rate: 100", "rate: 1,000", `line 11: streams[0].reserved_rate: is "1,000", expected a number`},
		{"reserved_rate: 100", "retention: 1ms", "line 11: streams[0].retention: is 1ms, expected at least 1s"},
		{"reserved_rate: 100", "max_rate: 0", "line 11: streams[0].max_rate: is 0, expected more than 0"},
		{"rate: 100", "rate: 1e300", "line 11: streams[0].reserved_rate: is 1e+300, expected 0, or 0.000001 to 1000000000"},
		{"max_batch: 8", "timeout: 1us", "line 4: stages[0].timeout: is 1µs, expected at least 1ms"},
		{"max_batch: 8", "max_attempts: 4294967295", "line 4: stages[0].max_attempts: is 4294967295, expected 1 to 1000"},
		{"rate: 100", "rate: .nan", "line 11: streams[0].reserved_rate: is NaN"},
		{"rate: 100", "rate: 100\n    max_rate: 50", "line 12: streams[0].max_rate: 50 is below reserved_rate 100"},
		{"      - {name: c, address: \"c.example:7400\"}\n", "", "line 13: cells[0].members: has 2 entries, expected 3 or 5"},
		{"c.example:7400", "c.example", `line 16: cells[0].members[2].address: "c.example" is not HOST:PORT`},
		{"c.example", "a.example", "line 16: cells[0].members[2].address: \"a.example:7400\" is used twice"},
		{"name: c", "name: ../c", "line 16: cells[0].members[2].name"},
		{"cells:", "---\ncells:", "line 12: a second YAML document"},
		{sampleFile, "# empty\n", "expected a YAML mapping"},
	}
	for _, test := range cases {
		_, err := Parse([]byte(strings.Replace(sampleFile, test.old, test.replacement, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("%q -> %q:\n error:    %v\n expected: %s", test.old, test.replacement, err, test.expected)
		}
	}
}

func TestValidateChainChange(t *testing.T) {
	current := parseChain(t, sampleFile)
	_, admin := GenerateToken("admin", nil, true)
	_, orphan := GenerateToken("orphan", []string{"absent"}, false)
	current.Tokens = []*pb.Token{admin}
	added := proto.CloneOf(current.Streams[0])
	added.Name = "bulk"
	cases := []struct {
		edit     func(*pb.Chain)
		expected string
	}{
		{func(chain *pb.Chain) { chain.Streams = append(chain.Streams, added) }, ""},
		{func(chain *pb.Chain) { chain.Streams[0].Paused, chain.Stages[0].MaxBatch = true, 2 }, ""},
		{func(chain *pb.Chain) { chain.Streams = []*pb.Stream{added, chain.Streams[0]} }, "only be appended"},
		{func(chain *pb.Chain) { chain.Stages = chain.Stages[:1] }, "a removed stage keeps its entry"},
		{func(chain *pb.Chain) { chain.Stages[1].Effect = pb.EffectMode_EFFECT_MODE_NONE }, "name and effect are fixed"},
		{func(chain *pb.Chain) { chain.Stages[1].Added = true }, "added: is true, expected false"},
		{func(chain *pb.Chain) { chain.Tokens = nil }, "last admin token"},
		{func(chain *pb.Chain) {
			chain.Tokens = append(chain.Tokens, &pb.Token{Name: "copy", Sha256: admin.Sha256})
		}, "that of an earlier token"},
		{func(chain *pb.Chain) { chain.Tokens[0].Streams = slices.Repeat([]string{AllStreams}, maxChainBytes) }, "bytes, limit is"},
		{func(chain *pb.Chain) { chain.Streams[0].ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) }, "does not know"},
		{func(chain *pb.Chain) { chain.Tokens = append(chain.Tokens, orphan) }, `stream "absent" does not exist`},
	}
	for index, test := range cases {
		next := proto.CloneOf(current)
		test.edit(next)
		err := ValidateChainChange(current, next)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("case %d: error = %v, expected %q", index, err, test.expected)
		}
	}
}

func TestDescribedSettingsAreValidInAFile(t *testing.T) {
	expected := parseChain(t, sampleFile)
	expected.Streams[0].Route = []string{expected.Stages[0].Name}
	var content strings.Builder
	for _, setting := range listStreamSettings(expected, expected.Streams[0]) {
		fmt.Fprintf(&content, "    %s: %v\n", setting.key, setting.value)
	}
	if chain := parseChain(t, strings.Replace(sampleFile, "    deadline: 150ms\n    reserved_rate: 100\n", content.String(), 1)); !proto.Equal(chain, expected) {
		t.Errorf("chain = %v, expected %v", chain, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Add([]byte("stages: &s [*s]\nstreams: [&a {<<: *a}]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := Parse(content); err == nil {
			if err := ValidateChain(file.Chain()); err != nil {
				t.Errorf("Parse accepted an invalid chain: %v", err)
			}
		}
	})
}
