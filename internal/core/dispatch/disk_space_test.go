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
		l.SetDiskSpace(10*DiskBytesPerLoggedByte*smallOutputBytes, testMarginBytes)
		require.True(t, l.submitReport(requests[4], kind, smallOutputBytes), "a few small outputs need no margin")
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

func TestSmallOutputsOfALargeBacklogWaitForDiskSpace(t *testing.T) {
	const marginBytes = 1 << 20
	l := startLeader("x")
	requests := l.recoverRequests(2000)
	l.SetDiskSpace(marginBytes, marginBytes)
	require.True(t, l.submitReport(requests[0], wire.ItemKind_ITEM_KIND_COMPLETION, 2*smallOutputBytes), "the backlog's length does not stop it")
	loggedCount := slices.IndexFunc(requests[1:], func(r *Request) bool {
		return !l.submitReport(r, wire.ItemKind_ITEM_KIND_COMPLETION, smallOutputBytes)
	})
	require.Greater(t, loggedCount*DiskBytesPerLoggedByte*smallOutputBytes, marginBytes/2)
	require.Less(t, loggedCount*DiskBytesPerLoggedByte*smallOutputBytes, marginBytes*2/3)
}

func TestReportsThatShrinkTheStateUseItsDiskSpace(t *testing.T) {
	const requestCount, marginBytes, outputBytes = 10, 300_000, testOutputBytes / 10
	for _, kind := range []wire.ItemKind{wire.ItemKind_ITEM_KIND_CHECKPOINT, wire.ItemKind_ITEM_KIND_COMPLETION} {
		l := startLeader("x")
		var requests []*Request
		for sequence := range uint64(requestCount) {
			r := &Request{ID: RequestID{1, sequence}, Route: []uint32{0, 1}}
			r.Input = make([]byte, testOutputBytes)
			l.Recover(l.now, r)
			requests = append(requests, r)
		}
		l.SetDiskSpace(-requestCount*testOutputBytes, marginBytes)
		for _, r := range requests {
			require.False(t, l.submitReport(r, kind, outputBytes), "the disk has no space at all")
		}
		l.SetDiskSpace(-testOutputBytes, marginBytes)
		l.runWithEmptyInventories(2 * time.Second)
		require.Len(t, l.listSentSequences(), requestCount)
		require.False(t, l.submitReport(requests[0], kind, testOutputBytes), "this takes more than it frees")
		for index, r := range requests[1:5] {
			require.Equal(t, index < 3, l.submitReport(r, kind, outputBytes), "a third of the margin fits beside a state file that is being written")
		}
		l.SetUnmeasuredDiskBytes(0)
		require.True(t, l.submitReport(requests[5], kind, outputBytes))
	}
}

func TestSmallFirstCheckpointsUseTheDiskSpaceOfTheState(t *testing.T) {
	l := startLeader("x")
	var requests []*Request
	for sequence := range uint64(100) {
		requests = append(requests, &Request{ID: RequestID{1, sequence}, Route: []uint32{0, 1}, PayloadBytes: testOutputBytes})
		l.Recover(l.now, requests[sequence])
	}
	l.SetDiskSpace(-testOutputBytes, 3<<20)
	require.False(t, l.submitReport(requests[0], wire.ItemKind_ITEM_KIND_CHECKPOINT, testOutputBytes/10), "all of these would exceed a third of the margin")
	for _, r := range requests {
		require.True(t, l.submitReport(r, wire.ItemKind_ITEM_KIND_CHECKPOINT, 2*smallOutputBytes))
	}
}
