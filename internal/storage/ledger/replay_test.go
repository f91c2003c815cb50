package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const testPayloadBytes = 20 << 10

// makeQueuedAccepts returns accepts of the stream "long" with incompressible payloads.
func (f *fixture) makeQueuedAccepts(count int, dueClockUS int64) (ids []*pb.RequestID, accepts [][]byte) {
	for range count {
		f.sequence++
		request := &pb.Request{Stream: "long", Key: fmt.Sprint(f.sequence), Payload: make([]byte, testPayloadBytes)}
		_, _ = rand.NewChaCha8([32]byte{byte(f.sequence), byte(f.sequence >> 8)}).Read(request.Payload) // it never fails
		id := &pb.RequestID{Term: 1, Sequence: f.sequence}
		ids, accepts = append(ids, id), append(accepts, wire.EncodeAccept(&wire.Accept{Id: id, Request: request, QueueClockUs: dueClockUS}))
	}
	return ids, accepts
}

func TestReplayWritesNoSecondCopy(t *testing.T) {
	f := newMemoryFixture(t)
	ids, accepts := f.makeQueuedAccepts(8, 0)
	f.commit(&wire.LogEntry{QueuedAccepts: accepts[:4]})
	require.NoError(t, f.Flush())
	f.commit(&wire.LogEntry{QueuedAccepts: accepts[4:]})
	f.commit(&wire.LogEntry{StartedAccepts: accepts[:3]})
	f.commit(&wire.LogEntry{StartedAccepts: accepts[3:6], Completions: []*wire.Completion{
		{Id: ids[0], Outcome: &wire.PackedOutcome{}, Effects: []*wire.StageEffect{{Data: accepts[0]}}},
		{Id: ids[1], Outcome: &wire.PackedOutcome{Error: NewRestoreError()}, FailureRetention: &wire.FailureRetention{DurationUs: time.Hour.Microseconds()}},
	}})
	f.advanceClock(time.Millisecond)
	require.NoError(t, f.engine.db.Flush())
	expectedHash, tableBytes := getHash(t, f.Ledger), f.countFileBytes("0")
	log := f.log
	for _, length := range []int{len(log) - 2, len(log), len(log)} { // the first replay ends in another crash
		f.log = log[:length]
		f.restart()
		require.NoError(t, f.engine.db.Flush())
		require.Less(t, f.countFileBytes("0"), tableBytes+testPayloadBytes/2)
	}
	require.Equal(t, expectedHash, getHash(t, f.Ledger))
}

func TestOtherEntriesRollBackTheQueueThatIsAhead(t *testing.T) {
	for commonCount := range 3 {
		for emptyCount := range 4 {
			f, twin, random := newFixture(t, testDirectory, Options{FS: vfs.NewMem(), Synchronous: true}), queueTwin{}, rand.New(rand.NewPCG(5, 6))
			f.changeQueue(random, twin, 50, 10)
			require.NoError(t, f.Flush())
			twins, firstLength := []queueTwin{maps.Clone(twin)}, len(f.log)
			for range 3 {
				f.changeQueue(random, twin, 10, 15)
				twins = append(twins, maps.Clone(twin))
			}
			require.NoError(t, f.engine.db.Flush())

			f.log, twin = f.log[:firstLength+commonCount], twins[commonCount]
			f.restart()
			// These see the queue that is ahead.
			require.NoError(t, f.engine.updateFilter(t.Context()))
			require.NoError(t, new(queueEraser).eraseStarted(t.Context(), f.engine))
			for range emptyCount - 1 {
				f.advanceClock(time.Millisecond)
			}
			if emptyCount > 0 {
				f.changeQueue(random, twin, 5, 5)
			}
			f.expectQueue(twin)
		}
	}
}
