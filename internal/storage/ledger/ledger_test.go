package ledger

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

func makeKeys(prefix string, keyCount int) []string {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = prefix + strconv.Itoa(index)
	}
	return keys
}

func TestOutcomeExpiresByTheLogClockAlone(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "first", "k")
	f.advanceClock(time.Minute - time.Microsecond)
	f.expectResult("short", "k", "first")
	f.expectResult("long", "k", "")
	f.advanceClock(time.Microsecond)
	f.expectResult("short", "k", "")
}

func TestShorterRetentionDoesNotExpireEarlierOutcomes(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "before", "old")
	f.commit(&wire.LogEntry{Chain: makeChain(2, time.Second)})
	f.finish("short", "after", "new")
	f.advanceClock(30 * time.Second)
	f.expectResult("short", "old", "before")
	f.expectResult("short", "new", "")
}

func TestDeletingAnExpiredOutcomeKeepsTheNewOutcomeOfItsKey(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "first", "k")
	f.advanceClock(10 * time.Second)
	oneRecordBytes := f.countFileBytes("records-")
	f.clock += 50 * time.Second
	f.finish("short", "again", "k")
	if byteCount := f.countFileBytes("records-"); byteCount != oneRecordBytes {
		t.Fatalf("the segments have %d bytes, expected the %d of one record", byteCount, oneRecordBytes)
	}
	f.expectResult("short", "k", "again")
}

func TestKeysSurviveCompactionSnapshotAndRestart(t *testing.T) {
	f := newFixture(t, filepath.Join(t.TempDir(), "ledger"), Options{})
	keys := makeKeys("k", 2000)
	for group := range slices.Chunk(keys, 250) {
		f.finish("long", "kept", group...)
		f.finish("short", "expired", group...)
		require.NoError(t, f.Flush())
	}
	f.advanceClock(2 * time.Minute)
	testwait.Until(t, "the eight runs of the index are merged", func() bool {
		require.NoError(t, f.Flush())
		return len(f.engine.manifest.Load().Classes[0].Runs) < 4
	})
	require.NoError(t, f.engine.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	_, err := f.Snapshot(snapshot)
	require.NoError(t, err)
	require.NoError(t, f.Restore(snapshot))
	f.restart()
	for _, key := range keys {
		f.expectResult("long", key, "kept")
		f.expectResult("short", key, "")
	}
}

func TestSnapshotHoldsEveryAppliedEntryAndCopiesNoRecord(t *testing.T) {
	directory, snapshot := filepath.Join(t.TempDir(), "ledger"), filepath.Join(t.TempDir(), "snapshot")
	f := newFixture(t, directory, Options{})
	f.finish("long", "result", "before")
	index, err := f.Snapshot(snapshot)
	require.NoError(t, err)
	require.Equal(t, f.head.index, index)
	paths, err := filepath.Glob(filepath.Join(snapshot, "records-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	linked, err := os.Stat(paths[0])
	require.NoError(t, err)

	f.finish("long", "result", "after")
	f.expectResult("long", "after", "result")
	original, err := os.Stat(filepath.Join(directory, storeName, linked.Name()))
	require.NoError(t, err)
	require.True(t, os.SameFile(linked, original))
	require.Equal(t, linked.Size(), original.Size())
}

func TestStateLevelsOffUnderEndlessNewKeys(t *testing.T) {
	const roundCount = 100
	f := newMemoryFixture(t)
	f.finish("long", "outlives the others", "k")
	// peaks holds the largest sizes in each half of the run.
	peaks := [2]map[string]int64{{}, {}}
	for round := range roundCount {
		f.finish("short", "result", makeKeys(strconv.Itoa(round)+"-", 50)...)
		f.advanceClock(10 * time.Second)
		for name, size := range map[string]int64{
			"segment bytes": f.countFileBytes("records-"),
			"index bytes":   f.countFileBytes("index-"),
			"state bytes":   f.countFileBytes(stateFileName),
		} {
			half := peaks[2*round/roundCount]
			half[name] = max(half[name], size)
		}
	}
	for name, early := range peaks[0] {
		if late := peaks[1][name]; early == 0 || late > early*11/10 {
			t.Errorf("the peak of %s grew from %d to %d", name, early, late)
		}
	}
	f.advanceClock(2 * time.Hour)
	if byteCount, blockCount := f.countFileBytes("records-")+f.countFileBytes("index-"), f.countFeedBlocks(); byteCount > 0 || blockCount > 0 {
		t.Errorf("%d bytes of records and %d feed blocks remain after every retention has ended", byteCount, blockCount)
	}
}

func TestSlowRequestDoesNotKeepItsLogEntryInMemory(t *testing.T) {
	f := newMemoryFixture(t)
	f.commit(&wire.LogEntry{Accepts: []*wire.Accept{{Id: &pb.RequestID{Term: 9}, Request: &pb.Request{Payload: []byte("payload")}}}})
	f.advanceClock(10 * time.Second)
	f.advanceClock(10 * time.Second)
	clear(f.log[1].Data)
	if payload := listUnfinished(t, f.Ledger)[0].Accept.Request.Payload; string(payload) != "payload" {
		t.Fatalf("the payload %q still aliases its entry", payload)
	}
}

// diskUsageFS reports a 100 GB disk with availableBytes free.
type diskUsageFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (d diskUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100e9, AvailBytes: d.availableBytes.Load()}, nil
}

func TestFullDiskIsSignalledAndForgetsNoKey(t *testing.T) {
	disk := diskUsageFS{vfs.NewMem(), &atomic.Uint64{}}
	disk.availableBytes.Store(50e9)
	f := newFixture(t, testDirectory, Options{FS: disk})
	f.finish("long", "kept", "k")
	if f.IsStorageFull() {
		t.Fatal("IsStorageFull with half of the disk free")
	}
	disk.availableBytes.Store(1e9)
	testwait.Until(t, "IsStorageFull is true", f.IsStorageFull)
	f.expectResult("long", "k", "kept")
	disk.availableBytes.Store(50e9)
	testwait.Until(t, "IsStorageFull is false", func() bool { return !f.IsStorageFull() })
}

func TestFullMemoryIsSignalledUntilOutcomesExpire(t *testing.T) {
	// An outcome takes 2 bytes, and as many again for a merge. 1,000 of them fit.
	f := newFixture(t, testDirectory, Options{FS: vfs.NewMem(), Synchronous: true, MemoryLimitBytes: 6000})
	f.finish("short", "result", makeKeys("a", 500)...)
	require.NoError(t, f.Flush())
	require.InDelta(t, 0.5, f.GetIndexMemoryRatio(), 0.05)
	require.False(t, f.IsStorageFull())

	f.finish("short", "result", makeKeys("b", 500)...)
	f.finish("long", "kept", "k")
	require.NoError(t, f.Flush())
	require.True(t, f.IsStorageFull())

	f.advanceClock(2 * time.Minute)
	require.NoError(t, f.Flush())
	require.False(t, f.IsStorageFull())
	f.expectResult("long", "k", "kept")
}

func TestClockLossSurvivesARestart(t *testing.T) {
	f := newMemoryFixture(t)
	f.advanceClock(time.Minute)
	f.clock -= time.Second
	rewoundClock := f.clock
	f.commit(&wire.LogEntry{ClockLost: true, ClockLags: []*wire.ClockLag{{MaxTerm: 1, LagUs: 7}}})
	f.clock = 0 // like Raft's own entries
	f.commit(&wire.LogEntry{})
	require.NoError(t, f.Flush())
	f.restart()
	state := f.GetClockState()
	require.NotZero(t, state.LostTerm)
	require.Equal(t, rewoundClock, state.LastClock)
	require.EqualValues(t, 7, state.Lags[0].LagUs)
}

func TestClockLagsAloneMakeEarlierTermsLate(t *testing.T) {
	f := newMemoryFixture(t)
	f.commit(&wire.LogEntry{ClockLags: []*wire.ClockLag{{MaxTerm: 1, LagUs: 7}}})
	require.NoError(t, f.Flush())
	f.restart()
	require.NotZero(t, f.GetClockState().LostTerm)
}

func TestRepeatedClockLagsMakeNoFurtherTermLate(t *testing.T) {
	newEntry := func() *wire.LogEntry { return &wire.LogEntry{ClockLags: []*wire.ClockLag{{MaxTerm: 1, LagUs: 7}}} }
	require.EqualValues(t, 2, position{}.advance(1, 2, newEntry()).advance(2, 3, newEntry()).clockLagTerm)
}

func TestRepeatOfMissedClockLagsMakesOnlyTheirTermsLate(t *testing.T) {
	repeat := &wire.LogEntry{Model: []byte("model"), ClockLags: []*wire.ClockLag{{MaxTerm: 2, LagUs: 7}, {MaxTerm: 1, LagUs: 9}}}
	upgraded := position{}.advance(100, 5, repeat)
	require.EqualValues(t, 3, upgraded.clockLagTerm)
	require.Len(t, upgraded.clockLags, 2)
}

func TestFeedIsNeverTrimmedPastASink(t *testing.T) {
	f := newMemoryFixture(t)
	expectStart := func(expected uint64) {
		t.Helper()
		require.NoError(t, f.Flush())
		effects, err := f.ReadFeed(EffectFeed, expected, 1<<20)
		require.NoError(t, err)
		if start := f.GetFeedStatus(EffectFeed).StartOffset; start != expected || len(effects) != 10-int(expected) {
			t.Fatalf("the feed starts at %d and has %d effects, expected a start of %d", start, len(effects), expected)
		}
	}
	f.finish("short", "effect", makeKeys("k", 10)...)
	f.changeSink(wire.SinkChange_KIND_REGISTER, "fast", 0)
	f.changeSink(wire.SinkChange_KIND_REGISTER, "slow", 0)
	f.changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, "fast", 10)
	f.changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, "slow", 11) // past the end, so ignored
	f.advanceClock(time.Hour)
	expectStart(0)
	f.changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, "slow", 4)
	expectStart(4)
	if _, err := f.ReadFeed(EffectFeed, 3, 1<<20); !errors.Is(err, ErrOffsetOutOfRange) {
		t.Fatalf("a read before the start returned %v", err)
	}
	f.changeSink(wire.SinkChange_KIND_REMOVE, "slow", 0)
	expectStart(10)
}

func TestWaitForEffectEndsWithAnEffectOrWithClose(t *testing.T) {
	f := newFixture(t, testDirectory, Options{FS: vfs.NewMem()})
	results := make(chan error)
	for offset := range uint64(2) {
		go func() { results <- f.WaitForEffect(context.Background(), EffectFeed, offset) }()
	}
	f.finish("short", "effect", "k")
	require.NoError(t, <-results)
	require.NoError(t, f.Close())
	if err := <-results; !errors.Is(err, ErrClosed) {
		t.Fatalf("WaitForEffect returned %v, expected ErrClosed", err)
	}
}

func TestApplyContinuesWhileTheDiskIsStuck(t *testing.T) {
	var gate sync.RWMutex
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}))
	f := newFixture(t, testDirectory, Options{FS: disk})
	gate.Lock()
	for round := range 20 {
		f.finish("long", "result", strconv.Itoa(round))
		f.advanceClock(10 * time.Second)
	}
	f.expectResult("long", "19", "result")
	index, _ := f.DurablePosition()
	gate.Unlock()
	if index != 0 {
		t.Fatalf("the durable index reached %d on a stuck disk", index)
	}
}

func TestApplyRunsFarAheadOfTheWriterOnlyOnALeader(t *testing.T) {
	const entryCount = 3
	data := marshal(t, &wire.LogEntry{Accepts: []*wire.Accept{{Request: &pb.Request{Payload: make([]byte, maxQueuedBytes/followerWeight)}}}})
	for _, isLeading := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			gate := make(chan struct{})
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "records-") {
					<-gate
				}
				return nil
			}))
			f := newFixture(t, testDirectory, Options{FS: disk})
			f.SetLeading(isLeading)
			require.NoError(t, f.Apply([]raftlog.Entry{encodeEntry(t, 2, &wire.LogEntry{Accepts: []*wire.Accept{{DeadlineUs: 1}}, Completions: []*wire.Completion{{}}})}))
			var appliedCount atomic.Int32
			var applier sync.WaitGroup
			applier.Go(func() {
				for index := range uint64(entryCount) {
					if f.Apply([]raftlog.Entry{{Index: 3 + index, Data: data}}) == nil {
						appliedCount.Add(1)
					}
				}
			})
			synctest.Wait()
			if count := appliedCount.Load(); (count == entryCount) != isLeading {
				t.Errorf("%d entries passed a stalled writer with isLeading = %t", count, isLeading)
			}
			close(gate)
			applier.Wait()
		})
	}
}

func TestWriteErrorStopsTheLedger(t *testing.T) {
	injector := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
	f := newFixture(t, testDirectory, Options{FS: errorfs.Wrap(vfs.NewMem(), injector)})
	f.finish("long", "result", "k")
	injector.On()
	flushError := f.Flush()
	injector.Off()
	_, lookupError := f.Lookup([]*pb.Request{{Stream: "long", Key: "k"}})
	for name, err := range map[string]error{"Flush": flushError, "Lookup": lookupError, "Apply": f.Apply(nil)} {
		if err == nil || !strings.Contains(err.Error(), "injected error") {
			t.Errorf("%s returned %v, expected the write error", name, err)
		}
	}
}

func TestLookupIsCorrectDuringRestore(t *testing.T) {
	f := newFixture(t, testDirectory, Options{FS: vfs.NewMem()})
	f.finish("long", "kept", "k")
	require.NoError(t, f.Flush())
	_, err := f.Snapshot("/snapshot")
	require.NoError(t, err)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	readers.Go(func() {
		for !isDone.Load() {
			if records, err := f.Lookup([]*pb.Request{{Stream: "long", Key: "k"}}); err != nil || records[0] == nil {
				t.Errorf("Lookup = %v, %v", records, err)
				return
			}
		}
	})
	for range 20 {
		require.NoError(t, f.Restore("/snapshot"))
	}
}

func TestApplyRejectsAGapInTheLog(t *testing.T) {
	f := newMemoryFixture(t)
	if err := f.Apply([]raftlog.Entry{{Index: 3}}); err == nil || !strings.Contains(err.Error(), "expected log index 2") {
		t.Fatalf("Apply returned %v", err)
	}
}

func TestOnCommitSeesTheChainOfItsEntry(t *testing.T) {
	var f *fixture
	var version uint64
	f = newFixture(t, testDirectory, Options{FS: vfs.NewMem(), OnCommit: func(entry raftlog.Entry, _ time.Duration) {
		if entry.Index == 2 {
			version = f.Chain().Version
		}
	}})
	f.commit(&wire.LogEntry{Chain: makeChain(2, time.Minute)})
	if version != 2 {
		t.Fatalf("OnCommit saw chain version %d, expected 2", version)
	}
}

func TestChainSkipsOnlyTheVersionsThatItsEntryStates(t *testing.T) {
	f := newMemoryFixture(t)
	f.commit(&wire.LogEntry{Chain: makeChain(9, time.Minute), SkippedVersionCount: 7})
	f.commit(&wire.LogEntry{Chain: makeChain(12, time.Minute), SkippedVersionCount: 1})
	require.EqualValues(t, 9, f.Chain().Version)
	require.NoError(t, f.Flush())
	f.restart()
	require.EqualValues(t, 9, f.Chain().Version)
}

func TestDataIsPrivateAndLocked(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "ledger")
	f := newFixture(t, directory, Options{})
	f.finish("long", "secret", "k")
	require.NoError(t, f.Flush())
	if _, err := Open(directory, Options{}); err == nil {
		t.Fatal("a second Open of the same directory succeeded")
	}
	require.NoError(t, f.Close())
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() > 0 && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestHashContentCoversPayloadSizeAndTypeOnly(t *testing.T) {
	original := HashContent(&pb.Request{Payload: []byte("ab"), SizeBytes: 1, Type: "c"})
	if HashContent(&pb.Request{Payload: []byte("ab"), SizeBytes: 1, Type: "c", Traceparent: "other"}) != original {
		t.Error("the trace context changes the hash")
	}
	for _, request := range []*pb.Request{
		{Payload: []byte("a"), SizeBytes: 1, Type: "bc"},
		{Payload: []byte("ax"), SizeBytes: 1, Type: "c"},
		{Payload: []byte("ab"), SizeBytes: 2, Type: "c"},
		{Payload: []byte("ab"), SizeBytes: 1, Type: "x"},
	} {
		if HashContent(request) == original {
			t.Errorf("%v has the hash of the original", request)
		}
	}
}

func TestRetryCountsLastUntilACheckpointPassesTheirStage(t *testing.T) {
	f := newMemoryFixture(t)
	id := &pb.RequestID{Term: 1, Sequence: 1}
	expectFailedAttempts := func(expected uint32, entry *wire.LogEntry) {
		t.Helper()
		f.commit(entry)
		if actual := listUnfinished(t, f.Ledger)[0].Retry.GetFailedAttempts(); actual != expected {
			t.Fatalf("FailedAttempts = %d, expected %d", actual, expected)
		}
	}
	expectFailedAttempts(2, &wire.LogEntry{
		Accepts: []*wire.Accept{{Id: id, Request: &pb.Request{Stream: "long", Key: "k"}}},
		Retries: []*wire.Retry{{Id: id, Step: 1, FailedAttempts: 2}},
	})
	expectFailedAttempts(2, &wire.LogEntry{Retries: []*wire.Retry{{Id: id, Step: 0, FailedAttempts: 1}}})
	expectFailedAttempts(2, &wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: 1}}})
	expectFailedAttempts(0, &wire.LogEntry{Checkpoints: []*wire.Checkpoint{{Id: id, Step: 2}}})
}
