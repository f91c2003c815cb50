package dispatch

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func (l *testLeader) editChain(edit func(*pb.Chain)) {
	chain := proto.CloneOf(l.table.Chain)
	chain.Version++
	edit(chain)
	l.UpdateChain(chain)
}

// runWithEmptyInventories returns the error code of the first outcome, or "" if there is none after duration.
func (l *testLeader) runWithEmptyInventories(duration time.Duration) string {
	for end := l.now + duration; l.now < end; l.runFor(time.Millisecond) {
		for _, h := range l.hosts {
			if !l.scripted[h.Name].isSilent {
				l.handleInventory(l.now, h, &wire.Inventory{Round: l.inventory.round})
			}
		}
	}
	if index := slices.IndexFunc(l.records, func(record Record) bool { return record.Kind == RecordCompletion }); index >= 0 {
		return l.records[index].Item.Failure.GetCode()
	}
	return ""
}

// An earlier release logged the input of a retry inside a group at the group's first stage.
func TestStoredRetryResumesInsideItsGroup(t *testing.T) {
	l := startLeader("x")
	l.Recover(l.now, &Request{Route: []uint32{0, 1}, IsRetry: true, ResumeStep: 1, LoggedState: LoggedState{Input: []byte("output of a")}})
	l.runWithEmptyInventories(time.Second)
	sent := l.scripted["x"].items[0]
	require.Equal(t, []uint32{0, 1, 1}, append([]uint32{sent.Base, sent.Step}, sent.Route...))
	require.Equal(t, "output of a", string(sent.Input))
}

func TestRequestForAStageWithoutAShardCanBeAborted(t *testing.T) {
	for _, code := range []string{pb.CodeCancelled, pb.CodeDeadlineExceeded} {
		l := startLeader("x")
		l.editChain(func(chain *pb.Chain) {
			chain.Stages = append(chain.Stages, &pb.Stage{Name: "removed", Inactive: true})
			chain.Streams[0].FailLate = code == pb.CodeDeadlineExceeded
		})
		request := &Request{Route: []uint32{2}, Deadline: l.now + 2*time.Second}
		l.Accept(l.now, request)
		require.Empty(t, l.runWithEmptyInventories(2*time.Second))
		if code == pb.CodeCancelled {
			l.Cancel(request)
		}
		require.Equal(t, code, l.runWithEmptyInventories(2*time.Second))
	}
}

func TestProbesListEveryCancellationInTurn(t *testing.T) {
	l := startLeader("x")
	for sequence := range uint64(2*maxProbeCancellations + 1) {
		l.Cancel(&Request{ID: RequestID{1, sequence}})
	}
	isListed := make([]bool, len(l.cancelled))
	for range 3 {
		l.updateCancellations()
		for _, sequence := range l.cancellations.Sequences {
			isListed[sequence] = true
		}
	}
	require.Equal(t, -1, slices.Index(isListed, false))
}

func TestIntentOfASilentHostLastsForTheTimeoutOfItsStage(t *testing.T) {
	const timeout = 10 * time.Second
	for isSilent, expectedCode := range map[bool]string{false: pb.CodeEffectUnknown, true: ""} {
		l := startLeader("x", "y")
		l.editChain(func(chain *pb.Chain) { chain.Stages[0].TimeoutUs = timeout.Microseconds() })
		l.Accept(l.now, &Request{Route: []uint32{0}, Deadline: l.now + time.Minute})
		l.runFor(100 * time.Millisecond)
		holder := l.scripted["x"]
		l.handleReport(l.now, l.findHost("x"), &wire.Item{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: 1})
		holder.isSilent = isSilent
		l.runFor(time.Second)
		l.CloseLink(l.now, holder.link)
		require.Equal(t, expectedCode, l.runWithEmptyInventories(timeout))
		require.Equal(t, pb.CodeEffectUnknown, l.runWithEmptyInventories(2*intentLossDelay))
	}
}

func TestIntentOutlastsAnInventoryThatDidNotAskItsHost(t *testing.T) {
	for _, isOfEarlierTerm := range []bool{false, true} {
		l := startLeader("x", "y")
		l.editChain(func(chain *pb.Chain) { chain.Stages[0].TimeoutUs = time.Minute.Microseconds() })
		if isOfEarlierTerm {
			l.Recover(l.now, &Request{Route: []uint32{0}, LoggedState: LoggedState{HasIntent: true, IntentNonce: NewFirstNonce("x", 0)}})
		} else {
			l.Accept(l.now, &Request{Route: []uint32{0}, Deadline: l.now + time.Minute})
			l.handleReport(l.now, l.findHost("x"), &wire.Item{Kind: wire.ItemKind_ITEM_KIND_INTENT, Nonce: 1})
		}
		l.scripted["x"].isSilent = true
		require.Empty(t, l.runWithEmptyInventories(2*intentLossDelay))
		l.runFor(2 * inventoryInterval)
		l.scripted["x"].isSilent = false
		l.runFor(idleProbeInterval)
		l.handleInventory(l.now, l.findHost("y"), &wire.Inventory{Round: l.inventory.round})
		require.Equal(t, stateDispatched, l.findRequest(RequestID{}).state)
		require.Equal(t, pb.CodeEffectUnknown, l.runWithEmptyInventories(2*intentLossDelay), "the host does not list it")
	}
}

func TestIntentOfAnEarlierTermLastsForTheTimeoutUnlessItsHostGreets(t *testing.T) {
	const timeout = 10 * time.Second
	for holder, expectedCode := range map[string]string{"restarted": pb.CodeEffectUnknown, "paused": ""} {
		l := startLeader("x", "restarted")
		l.editChain(func(chain *pb.Chain) { chain.Stages[0].TimeoutUs = timeout.Microseconds() })
		l.Recover(l.now, &Request{Route: []uint32{0}, LoggedState: LoggedState{HasIntent: true, IntentNonce: NewFirstNonce(holder, math.MaxUint64) + 1e12}})
		l.scripted["restarted"].link++
		l.greet(l.scripted["restarted"].link, "restarted")
		require.Equal(t, expectedCode, l.runWithEmptyInventories(timeout))
		require.Equal(t, pb.CodeEffectUnknown, l.runWithEmptyInventories(2*intentLossDelay))
	}
}
