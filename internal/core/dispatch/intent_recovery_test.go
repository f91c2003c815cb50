package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A host that returns from an outage has lost its link to the worker, and so fails the batch.
func TestFailureFromAHostYieldsToTheWorkerThatRunsTheBatch(t *testing.T) {
	const nonce = 1
	running := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_RUNNING, Nonce: nonce}
	result := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Step: 1, Input: []byte("result")}
	failure := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Nonce: nonce, Failure: &pb.Error{Code: pb.CodeEffectUnknown, Message: "unreachable"}}
	revocation := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_REVOCATION, Nonce: nonce}
	intent := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: nonce, IntentOwner: &wire.IntentOwner{}}
	nextIntent := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: nonce + 1, IntentOwner: &wire.IntentOwner{}}
	for name, test := range map[string]struct {
		// reports are 1 s apart.
		reports  []*wire.Item
		expected string
	}{
		"the worker finishes":      {[]*wire.Item{running, failure, running, running, running, result}, "result"},
		"the worker is lost":       {[]*wire.Item{running, failure}, "unreachable"},
		"the worker was not asked": {[]*wire.Item{failure, result}, "unreachable"},
		"a later intent is lost":   {[]*wire.Item{running, failure, revocation, nextIntent}, "the dispatcher of"},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLeader("x", "y")
			l.Accept(l.now, &Request{Route: []uint32{0}, Deadline: l.now + time.Minute})
			l.handleReport(l.now, l.findHost("x"), intent)
			for _, report := range test.reports {
				l.runWithEmptyInventories(time.Second)
				l.handleReport(l.now, l.findHost("x"), report)
			}
			l.runWithEmptyInventories(2 * intentLossDelay)
			index := slices.IndexFunc(l.records, func(record Record) bool { return record.Kind == RecordCompletion })
			require.GreaterOrEqual(t, index, 0, "the request has no outcome")
			require.Contains(t, string(l.records[index].Item.Input)+l.records[index].Item.Failure.GetMessage(), test.expected)
		})
	}
}
