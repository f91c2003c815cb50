package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// queueTwin holds the waiting requests of the stream "long" by key.
type queueTwin map[string]*wire.Accept

func (q queueTwin) listByDueTime() []*wire.Accept {
	return slices.SortedFunc(maps.Values(q), func(a, b *wire.Accept) int {
		return cmp.Or(cmp.Compare(a.QueueClockUs, b.QueueClockUs), cmp.Compare(a.Id.Sequence, b.Id.Sequence))
	})
}

// changeQueue logs random accepts and starts, some of the same request, with enough types and due times for every kind of group.
func (f *fixture) changeQueue(random *rand.Rand, twin queueTwin, queuedCount, startedCount int) {
	entry := &wire.LogEntry{}
	for range queuedCount {
		f.sequence++
		accept := &wire.Accept{
			Id: &pb.RequestID{Term: 1, Sequence: f.sequence}, Route: []uint32{0, 2}, DeadlineUs: time.Minute.Microseconds(), QueueClockUs: random.Int64N(1 << 33),
			Request: &pb.Request{Stream: "long", Key: fmt.Sprint("key-", f.sequence), Type: fmt.Sprint(random.IntN(5)), Payload: []byte("content")},
		}
		twin[accept.Request.Key], entry.QueuedAccepts = accept, append(entry.QueuedAccepts, wire.EncodeAccept(accept))
	}
	waiting := twin.listByDueTime()
	for _, index := range random.Perm(len(waiting))[:min(startedCount, len(waiting))] {
		entry.StartedAccepts = append(entry.StartedAccepts, wire.EncodeAccept(waiting[index]))
		delete(twin, waiting[index].Request.Key)
	}
	f.commit(entry)
}

func (f *fixture) expectQueue(twin queueTwin) {
	f.t.Helper()
	var expected [][]byte
	var expectedBytes, count, groupCount, acceptBytes int64
	for _, accept := range twin.listByDueTime() {
		expected, expectedBytes = append(expected, wire.EncodeAccept(accept)), expectedBytes+int64(accept.SizeVT())
	}
	accepts, err := f.ReadQueue("long", 1<<20, 1<<30)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, accepts)
	for _, queue := range f.ListQueues() {
		count, acceptBytes = queue.Count, queue.AcceptBytes
		require.Less(f.t, len(queue.Groups), maxFineGroups+4)
		for _, group := range queue.Groups {
			groupCount += group.Count
		}
	}
	require.Equal(f.t, []int64{int64(len(twin)), int64(len(twin)), expectedBytes}, []int64{count, groupCount, acceptBytes})
	var names []*pb.Request
	for sequence := range f.sequence + 1 {
		names = append(names, &pb.Request{Stream: "long", Key: fmt.Sprint("key-", sequence)})
	}
	found, err := f.LookupQueued(names)
	require.NoError(f.t, err)
	for index, name := range names {
		require.Equal(f.t, twin[name.Key] != nil, index < len(found) && found[index] != nil, name.Key)
	}
	for _, maxBytes := range []int64{expectedBytes/2 + 1, expectedBytes + 1} {
		expectedCount, prefixBytes := 0, int64(0)
		for ; expectedCount < len(names) && prefixBytes < maxBytes; expectedCount++ {
			prefixBytes += int64(twin[names[expectedCount].Key].SizeVT())
		}
		prefixCount, sizeBytes, err := f.MeasureQueued(names, maxBytes)
		require.NoError(f.t, err)
		require.Equal(f.t, expectedCount, prefixCount)
		require.Equal(f.t, prefixBytes, sizeBytes)
	}
}

func TestQueueMatchesItsTwinAcrossRestarts(t *testing.T) {
	f, twin, random := newMemoryFixture(t), queueTwin{}, rand.New(rand.NewPCG(1, 2))
	for step := range 24 {
		f.changeQueue(random, twin, max(200-12*step, 0), 20+5*step)
		switch step % 4 {
		case 1:
			require.NoError(t, errors.Join(f.Flush(), f.engine.updateFilter(t.Context())))
		case 3:
			require.NoError(t, f.engine.db.Flush()) // Pebble is then ahead of the state file
			f.restart()
		}
		f.expectQueue(twin)
	}
	require.Empty(t, twin)
	require.Len(t, listUnfinished(t, f.Ledger), int(f.sequence), "each started request is unfinished")
}

// A restored copy replays nothing, so what Pebble has beyond its state file must be undone.
func TestCopyWhosePebbleIsAheadHasTheQueueOfItsStateFile(t *testing.T) {
	directory, twin, random := t.TempDir(), queueTwin{}, rand.New(rand.NewPCG(3, 4))
	f := newFixture(t, filepath.Join(directory, "original"), Options{FS: vfs.Default, Synchronous: true})
	f.changeQueue(random, twin, 50, 10)
	require.NoError(t, f.Flush())
	expectedHash, err := f.HashState()
	require.NoError(t, err)
	expected, snapshotDirectory := maps.Clone(twin), filepath.Join(directory, "snapshot")
	f.changeQueue(random, twin, 30, 30)
	f.changeQueue(random, twin, 30, 30)
	require.NoError(t, f.engine.db.Flush())
	require.NoError(t, f.engine.exportFiles(snapshotDirectory))

	state, err := ReadSnapshotState(snapshotDirectory)
	require.NoError(t, err)
	var keys []string
	require.NoError(t, ScanSnapshotQueues(snapshotDirectory, state, func(accept *wire.Accept) error {
		keys = append(keys, fmt.Sprint("key-", accept.Id.Sequence))
		return nil
	}))
	require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), keys)

	require.NoError(t, f.Restore(snapshotDirectory))
	f.expectQueue(expected)
	hash, err := f.HashState()
	require.NoError(t, err)
	require.Equal(t, expectedHash, hash)
}

func TestStartedPayloadsLeaveTheFiles(t *testing.T) {
	f, random := newFixture(t, t.TempDir(), Options{}), rand.NewChaCha8([32]byte{})
	var accepts [][]byte
	for sequence := range uint64(40) {
		request := &pb.Request{Stream: "long", Key: fmt.Sprint(sequence), Payload: make([]byte, 100<<10)}
		_, _ = random.Read(request.Payload) // it never fails
		accepts = append(accepts, wire.EncodeAccept(&wire.Accept{Id: &pb.RequestID{Term: 1, Sequence: sequence}, Request: request}))
	}
	f.commit(&wire.LogEntry{QueuedAccepts: accepts})
	require.NoError(t, f.Flush())
	f.commit(&wire.LogEntry{StartedAccepts: accepts[:36]})
	require.NoError(t, f.Flush())
	require.NoError(t, new(queueEraser).eraseStarted(t.Context(), f.engine))
	sizeBytes, err := f.engine.db.EstimateDiskUsage([]byte{digestPrefix}, []byte{undoPrefix + 1})
	require.NoError(t, err)
	require.InDelta(t, 400<<10, sizeBytes, 50<<10)
}

func TestStartedPayloadsLeaveTheFilesBehindAnEarlierHead(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newMemoryFixture(t)
		compactAll := func() { require.NoError(t, f.engine.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)) }
		_, started := f.makeQueuedAccepts(10, 2000)
		f.commit(&wire.LogEntry{QueuedAccepts: started})
		compactAll()
		f.commit(&wire.LogEntry{StartedAccepts: started})
		require.NoError(t, f.Flush())
		_, earlier := f.makeQueuedAccepts(1, 1000)
		f.commit(&wire.LogEntry{QueuedAccepts: earlier})
		require.NoError(t, f.Flush())
		if restarts {
			f.restart()
		}
		require.NoError(t, new(queueEraser).eraseStarted(t.Context(), f.engine))
		sizeBytes, err := f.engine.db.EstimateDiskUsage([]byte{digestPrefix}, []byte{undoPrefix + 1})
		require.NoError(t, err)
		require.InDelta(t, testPayloadBytes, sizeBytes, testPayloadBytes/2)
	}
}

func TestCancellationDoesNotRewriteTheRequestsBeforeIt(t *testing.T) {
	f := newMemoryFixture(t)
	ids, accepts := f.makeQueuedAccepts(2, 0)
	f.commit(&wire.LogEntry{QueuedAccepts: accepts})
	cancelled := &wire.Completion{Id: ids[1], Outcome: &wire.PackedOutcome{Error: &pb.Error{Code: pb.CodeCancelled}}}
	f.commit(&wire.LogEntry{StartedAccepts: accepts[1:], Completions: []*wire.Completion{cancelled}})
	require.Empty(t, f.engine.queues.started["long"].lastHeadKey)
}
