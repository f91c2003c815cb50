package stage_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/wire"
	"example.com/vireo/stage"
)

func describeResult(result *wire.ItemResult) string {
	switch {
	case result.InDoubt && !result.Retryable:
		return "in doubt"
	case result.Retryable && !result.InDoubt:
		return "retryable"
	case result.Error != nil:
		return "failed"
	default:
		return "succeeded"
	}
}

func TestBadItemAffectsOnlyItself(t *testing.T) {
	cause, oversize := errors.New("cause"), make([]byte, pb.MaxPayloadBytes+1)
	cases := map[string]struct {
		result   stage.Result
		expected string
	}{
		"good":            {stage.Result{Output: oversize[1:]}, "succeeded"},
		"error":           {stage.Result{Err: cause, Effect: []byte("dropped")}, "failed"},
		"long error":      {stage.Result{Err: errors.New("x" + strings.Repeat("é", 5000))}, "failed"},
		"retryable":       {stage.Result{Err: fmt.Errorf("wrapped: %w", stage.Retryable(cause))}, "retryable"},
		"both marks":      {stage.Result{Err: stage.Retryable(stage.InDoubt(cause))}, "in doubt"},
		"oversize output": {stage.Result{Output: oversize}, "failed"},
		"oversize effect": {stage.Result{Effect: oversize}, "failed"},
		"panic":           {expected: "in doubt"},
	}
	f := startReplica(t, stage.PerItem(3, func(_ context.Context, item stage.Item) stage.Result {
		if string(item.Payload) == "panic" {
			panic("deliberate")
		}
		return cases[string(item.Payload)].result
	}))
	var names []string
	for name := range cases {
		names = append(names, name)
	}
	f.send(0, newBatch(1, 1, names...))
	for index, result := range f.expectResult(0, 1) {
		name, message := names[index], result.Error.GetMessage()
		if actual := describeResult(result); actual != cases[name].expected || len(result.Effect) > 0 {
			t.Errorf("%s: %s with effect %q, expected %s with none", name, actual, result.Effect, cases[name].expected)
		}
		if len(message) > 1024 || !utf8.ValidString(message) {
			t.Errorf("%s: the message has %d bytes or is not UTF-8", name, len(message))
		}
	}
}

func TestFailedBatchIsInDoubtAndTheNextOneIsServed(t *testing.T) {
	f := startReplica(t, stage.HandlerFunc(func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		switch string(items[0].Payload) {
		case "panic":
			panic("secret")
		case "error":
			return nil, errors.New("secret")
		case "too few results":
			return make([]stage.Result, 1), nil
		}
		return make([]stage.Result, len(items)), nil
	}))
	for index, name := range []string{"panic", "error", "too few results"} {
		f.send(0, newBatch(1, uint64(index+1), name, "another stream's"))
		for _, result := range f.expectResult(0, uint64(index+1)) {
			if describeResult(result) != "in doubt" || strings.Contains(result.Error.Message, "secret") {
				t.Errorf("%s: result = %v", name, result)
			}
		}
	}
	f.send(0, newBatch(1, 9, "good"))
	if result := f.expectResult(0, 9)[0]; result.Error != nil {
		t.Errorf("result = %v", result)
	}
}

func TestResultsBeyondTheFrameLimitAreInDoubt(t *testing.T) {
	output := make([]byte, pb.MaxPayloadBytes)
	f := startReplica(t, stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{Output: output} }))
	f.send(0, newBatch(1, 1, slices.Repeat([]string{"x"}, 300)...))
	results := f.expectResult(0, 1)
	if first, last := describeResult(results[0]), describeResult(results[299]); first != "succeeded" || last != "in doubt" {
		t.Errorf("the first item %s and the last is %s", first, last)
	}
}

func TestAppendingToAnItemDoesNotOverwriteTheNextOne(t *testing.T) {
	suffix := strings.Repeat("!", 48)
	f := startReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
		return stage.Result{Output: append(item.Payload, suffix...)}
	}))
	payloads := []string{"first", "second", strings.Repeat("third", 20)}
	f.send(0, newBatch(1, 1, payloads...))
	for index, result := range f.expectResult(0, 1) {
		if expected := payloads[index] + suffix; string(result.Output) != expected {
			t.Errorf("output %d is %q, expected %q", index, result.Output, expected)
		}
	}
}
