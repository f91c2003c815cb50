package stage_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

const (
	succeeded = wire.ItemStatus_ITEM_STATUS_SUCCEEDED
	failed    = wire.ItemStatus_ITEM_STATUS_FAILED
	retryable = wire.ItemStatus_ITEM_STATUS_RETRYABLE
	inDoubt   = wire.ItemStatus_ITEM_STATUS_IN_DOUBT
)

func TestBadItemAffectsOnlyItself(t *testing.T) {
	cause, oversize := errors.New("cause"), make([]byte, pb.MaxPayloadBytes+1)
	cases := map[string]struct {
		result   stage.Result
		expected wire.ItemStatus
	}{
		"good":            {stage.Result{Output: oversize[1:]}, succeeded},
		"error":           {stage.Result{Err: cause, Effect: []byte("dropped")}, failed},
		"long error":      {stage.Result{Err: errors.New("x" + strings.Repeat("é", 5000))}, failed},
		"retryable":       {stage.Result{Err: fmt.Errorf("wrapped: %w", stage.Retryable(cause))}, retryable},
		"both marks":      {stage.Result{Err: stage.Retryable(stage.InDoubt(cause))}, inDoubt},
		"oversize output": {stage.Result{Output: oversize}, failed},
		"oversize effect": {stage.Result{Effect: oversize}, failed},
		"panic":           {expected: inDoubt},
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
	result := f.expectResult(0, 1)
	report := *f.report.Load()
	require.Positive(t, report.RunTime)
	require.Equal(t, stage.BatchReport{Stage: "scan", Succeeded: 1, Failed: 4, Retryable: 1, InDoubt: 2, RunTime: report.RunTime}, report)
	for index, name := range names {
		message := result.GetItemError(index).GetMessage()
		if actual, effect := result.Statuses[index], result.Effects[index]; actual != cases[name].expected || len(effect) > 0 {
			t.Errorf("%s: %s with effect %q, expected %s with none", name, actual, effect, cases[name].expected)
		}
		message, hasVersion := strings.CutSuffix(message, ` (worker version "v2")`)
		require.Equal(t, name != "good", hasVersion, name)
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
		result := f.expectResult(0, uint64(index+1))
		for item, status := range result.Statuses {
			if status != inDoubt || strings.Contains(result.GetItemError(item).Message, "secret") {
				t.Errorf("%s: result = %v", name, result)
			}
		}
	}
	f.send(0, newBatch(1, 9, "good"))
	if result := f.expectResult(0, 9); result.Statuses[0] != succeeded {
		t.Errorf("result = %v", result)
	}
}

func TestResultsBeyondTheFrameLimitAreInDoubt(t *testing.T) {
	output := make([]byte, pb.MaxPayloadBytes)
	f := startSerialReplica(t, stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{Output: output} }))
	statuses := f.runLargeBatch(300).Statuses
	if first, last := statuses[0], statuses[299]; first != succeeded || last != inDoubt {
		t.Errorf("the first item is %s and the last is %s", first, last)
	}
}

func TestAppendingToAnItemDoesNotOverwriteTheNextOne(t *testing.T) {
	suffix := strings.Repeat("!", 48)
	f := startReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
		return stage.Result{Output: append(item.Payload, suffix...)}
	}))
	payloads := []string{"first", "second", strings.Repeat("third", 20)}
	f.send(0, newBatch(1, 1, payloads...))
	for index, output := range f.expectResult(0, 1).Outputs {
		if expected := payloads[index] + suffix; string(output) != expected {
			t.Errorf("output %d is %q, expected %q", index, output, expected)
		}
	}
}
