package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitsAndJoinsMustFormPairs(t *testing.T) {
	parse := func(route string, stages ...string) error {
		content := "streams: [{name: mail, deadline: 1s" + route + "}]\nstages:\n"
		for _, stage := range stages {
			if !strings.Contains(stage, "effect") {
				stage += ", effect: none"
			}
			content += "  - {name: " + stage + "}\n"
		}
		_, err := Parse([]byte(content))
		return err
	}
	const split, join = "a, split: {}", "z, join: {from: a}"
	require.NoError(t, parse("", split, "b, group: g", "c, group: g", "y, join: {from: a}, split: {}", "z, join: {from: y}"))
	require.NoError(t, parse(", route: [b, z]", split, "b", join))
	for message, err := range map[string]error{
		"no later stage has join: {from: a}":    parse(", route: [a, b]", split, "b", join),
		"splits cannot be nested":               parse("", split, "b, split: {}", "c, join: {from: b}", join),
		"expected an earlier stage with split":  parse("", join, split),
		"an at_most_once stage cannot split":    parse("", split+", effect: at_most_once", join),
		"max_parts: is 2001, expected 1 to":     parse("", "a, split: {max_parts: 2001}", join),
		`is "skip", expected fail or continue`:  parse("", split, "z, join: {from: a, on_part_failure: skip}"),
		"protocol document cannot return parts": parse("", split+", protocol: document, handler_url: 'http://127.0.0.1:1'", join),
	} {
		require.ErrorContains(t, err, message)
	}
}
