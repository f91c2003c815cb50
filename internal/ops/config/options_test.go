package config

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidOptionSettingsAreNamed(t *testing.T) {
	const document = "handler_url: http://localhost/, protocol: document, "
	for _, test := range []struct{ stage, stream, expected string }{
		{stream: `options: {"a b": c}`, expected: `streams[0].options: the option name is "a b"`},
		{stream: "options: {a: " + strings.Repeat("v", 1024) + "}", expected: "have 1025 bytes"},
		{stream: "options: {a: [b]}", expected: "expected a mapping of distinct names to text"},
		{stream: "options: {a: null}", expected: `"a" has no value`},
		{stage: "batch_by: [a, a]", expected: `stages[0].batch_by: "a" is listed twice`},
		{stage: "batch_by: [a=b]", expected: "the option name"},
		{stage: "handler_url: http://localhost/, option_headers: {a: X-A}", expected: "applies only to the protocols document and inference"},
		{stage: document + "option_headers: {a: Host}", expected: "cannot be set by an option"},
		{stage: document + "option_headers: {a: X-A, b: x-a}", expected: "a name that no other option has"},
		{stage: document + `option_parameters: {a: ""}`, expected: "a name that no other option has"},
	} {
		_, err := Parse(fmt.Appendf(nil, "stages: [{name: s, effect: none, %s}]\nstreams: [{name: t, deadline: 1s, %s}]", test.stage, test.stream))
		require.ErrorContains(t, err, test.expected)
	}
}
