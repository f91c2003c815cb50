package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	testOutputBytes = 100_000
	testClaimBytes  = DiskBytesPerLoggedByte * testOutputBytes
	testMarginBytes = 60 << 20
)

func (l *testLeader) recoverRequests(count int) (requests []*Request) {
	for index := range count {
		requests = append(requests, &Request{ID: RequestID{1, uint64(index)}, Route: []uint32{0, 1}})
		l.Recover(l.now, requests[index])
	}
	return requests
}

// submitReport reports whether the leader logs a report of kind for r.
func (l *testLeader) submitReport(r *Request, kind wire.ItemKind, outputBytes int) bool {
	recordCount := len(l.pending.Records)
	report := &wire.Item{Kind: kind, Term: r.ID.Term, Sequence: r.ID.Sequence, Base: r.Step, Step: r.Step, Input: make([]byte, outputBytes)}
	if kind == wire.ItemKind_ITEM_KIND_CHECKPOINT {
		report.Step++
	}
	l.handleReport(l.now, l.hosts[0], report)
	return len(l.pending.Records) > recordCount
}

func (l *testLeader) listSentSequences() (sequences []uint64) {
	for _, item := range l.scripted["x"].items {
		sequences = append(sequences, item.Sequence)
	}
	slices.Sort(sequences)
	return slices.Compact(sequences)
}

func TestLeaderLogsOnlyTheOutputsThatFitOnDisk(t *testing.T) {
	for _, kind := range []wire.ItemKind{wire.ItemKind_ITEM_KIND_CHECKPOINT, wire.ItemKind_ITEM_KIND_COMPLETION} {
		l := startLeader("x")
		requests := l.recoverRequests(5)
		l.SetDiskSpace(2.5*testClaimBytes, 0)
		for index, r := range requests[:4] {
			require.Equal(t, index < 2, l.submitReport(r, kind, testOutputBytes), index)
		}
		l.SetDiskSpace(-1, testMarginBytes)
		require.True(t, l.submitReport(requests[4], kind, smallOutputBytes), "a small output never waits")
	}
}

func TestLeaderSendsRequestsAgainOnceTheDiskHasRoom(t *testing.T) {
	l := startLeader("x")
	requests := l.recoverRequests(5)
	l.SetDiskSpace(0, 0)
	for _, r := range requests[:4] {
		l.submitReport(r, wire.ItemKind_ITEM_KIND_COMPLETION, testOutputBytes)
	}
	l.Cancel(requests[0])
	require.Equal(t, pb.CodeCancelled, l.runWithEmptyInventories(2*time.Second))
	require.Equal(t, []uint64{4}, l.listSentSequences(), "only a request whose output did not fit waits")
	l.SetDiskSpace(2.5*testClaimBytes, 0)
	l.runWithEmptyInventories(time.Second)
	require.Equal(t, []uint64{1, 2, 4}, l.listSentSequences())
}

func TestCheckpointsLeaveDiskSpaceForTheirCompletions(t *testing.T) {
	l := startLeader("x")
	requests := l.recoverRequests(200)
	l.SetDiskSpace(testMarginBytes+100*testClaimBytes, testMarginBytes)
	countLogged := func(requests []*Request, kind wire.ItemKind, outputBytes int) int {
		return slices.IndexFunc(requests, func(r *Request) bool { return !l.submitReport(r, kind, outputBytes) })
	}
	checkpointCount := countLogged(requests, wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes)
	require.GreaterOrEqual(t, checkpointCount, 100)
	l.CommitRecords(l.now, l.TakeOutput(l.now).Records)
	completionCount := countLogged(requests[:checkpointCount], wire.ItemKind_ITEM_KIND_COMPLETION, 2*testOutputBytes)
	require.Positive(t, completionCount)
	require.Positive(t, countLogged(requests[completionCount:checkpointCount], wire.ItemKind_ITEM_KIND_COMPLETION, testOutputBytes), "these free space")
}

func TestIntentReservesDiskSpaceForItsOutput(t *testing.T) {
	l := startLeader("x")
	requests := l.recoverRequests(3)
	l.SetDiskSpace(1.5*intentBytes, 0)
	require.True(t, l.submitReport(requests[0], wire.ItemKind_ITEM_KIND_INTENT, 0))
	require.True(t, l.submitReport(requests[0], wire.ItemKind_ITEM_KIND_INTENT, 0), "a repeat")
	require.False(t, l.submitReport(requests[1], wire.ItemKind_ITEM_KIND_INTENT, 0))
	require.True(t, l.submitReport(requests[0], wire.ItemKind_ITEM_KIND_REVOCATION, 0))
	require.True(t, l.submitReport(requests[1], wire.ItemKind_ITEM_KIND_INTENT, 0))

	l.SetDiskSpace(0, 0)
	require.True(t, l.submitReport(requests[1], wire.ItemKind_ITEM_KIND_COMPLETION, pb.MaxPayloadBytes), "the stage cannot run again")
	l.CommitRecords(l.now, l.TakeOutput(l.now).Records)
	l.SetDiskSpace(1.5*intentBytes, 0)
	require.True(t, l.submitReport(requests[2], wire.ItemKind_ITEM_KIND_INTENT, 0))
}
