package main

import (
	"context"
	"encoding/json"
	"regexp"

	"example.com/vireo/stage"
)

// patterns are applied in order, so a card number is not taken for a phone number.
var patterns = []struct {
	name       string
	expression *regexp.Regexp
}{
	{"email", regexp.MustCompile(`[\w.+-]+@[\w-]+(\.[\w-]+)+`)},
	{"card", regexp.MustCompile(`\b\d{4}([ -]?\d{4}){3}\b`)},
	{"phone", regexp.MustCompile(`\b\d{3}[-.]\d{3}[-.]\d{4}\b`)},
}

// redactText is transactional: it returns its audit record instead of writing it,
// and the record reaches the feed once, however often the stage runs.
func redactText(_ context.Context, item stage.Item) stage.Result {
	result, counts := stage.Result{Output: item.Input}, map[string]int{}
	for _, pattern := range patterns {
		result.Output = pattern.expression.ReplaceAllFunc(result.Output, func([]byte) []byte {
			counts[pattern.name]++
			return []byte("[" + pattern.name + "]")
		})
	}
	if len(counts) > 0 {
		result.Effect, result.Err = json.Marshal(counts)
	}
	return result
}
