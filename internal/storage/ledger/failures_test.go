package ledger

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

const keepTime = 10 * time.Minute

// buildFailure returns an entry in which a request of stream "short" fails at "redact", after an effect of "scan".
func (f *fixture) buildFailure(key string) *wire.LogEntry {
	f.sequence++
	id := &pb.RequestID{Term: 1, Sequence: f.sequence}
	return &wire.LogEntry{
		Accepts: []*wire.Accept{{Id: id, Route: []uint32{0, 1, 2}, Request: &pb.Request{Stream: "short", Key: key, Payload: []byte(key)}}},
		Completions: []*wire.Completion{{
			Id: id, Effects: []*wire.StageEffect{{Stage: 0, Data: []byte("effect")}},
			Outcome: &wire.PackedOutcome{
				Error:   &pb.Error{Code: pb.CodeStageError, Message: wire.AppendWorkerVersion("broken", "v1")},
				Timings: wire.SetTiming(nil, 1, &pb.StageTiming{Attempts: 1}),
			},
			FailureRetention: &wire.FailureRetention{
				DurationUs: keepTime.Microseconds(), FailedUnixMs: int64(f.sequence), ResumePoint: &wire.Checkpoint{Step: 1, Input: []byte("scanned")},
			},
		}},
	}
}

// listFailureKeys reads pages of two.
func (f *fixture) listFailureKeys(filter *pb.FailureFilter) (keys []string) {
	filter.Stream = "short"
	for position := []byte{}; position != nil; {
		failures, next, err := f.ListFailures(filter, 0, position, 2)
		require.NoError(f.t, err)
		for _, stored := range failures {
			keys = append(keys, stored.Failure.Key)
		}
		position = next
	}
	return keys
}

func (f *fixture) findRecord(key string) *Record {
	records, err := f.Lookup([]*pb.Request{{Stream: "short", Key: key}})
	require.NoError(f.t, err)
	return records[0]
}

func TestFiltersSelectFailures(t *testing.T) {
	f := newMemoryFixture(t)
	for _, key := range []string{"a1", "a2", "b1"} {
		f.commit(f.buildFailure(key))
	}
	canary := f.buildFailure("canary")
	canary.Completions[0].Outcome = &wire.PackedOutcome{
		Error:   &pb.Error{Code: pb.CodeEffectUnknown, Message: wire.AppendWorkerVersion(`x (worker version "v1")`, `v2 "(beta)"`)},
		Timings: wire.SetTiming(nil, 2, &pb.StageTiming{Attempts: 1}),
	}
	f.commit(canary)
	f.restart()
	for filter, expected := range map[*pb.FailureFilter][]string{
		{}:                                {"a1", "a2", "b1", "canary"},
		{Key: "a"}:                        nil,
		{Key: "b1"}:                       {"b1"},
		{KeyPrefix: "a"}:                  {"a1", "a2"},
		{Stage: "index"}:                  {"canary"},
		{ErrorCode: pb.CodeEffectUnknown}: {"canary"},
		{WorkerVersion: "v1"}:             {"a1", "a2", "b1"},
		{WorkerVersion: `v2 "(beta)"`}:    {"canary"},
		{SinceUnixMs: 2, UntilUnixMs: 4}:  {"a2", "b1"},
		{Generation: 2}:                   nil,
	} {
		require.Equal(t, expected, f.listFailureKeys(filter), "%v", filter)
	}
}

func TestFilterTakesAVersionThatMessagesAbbreviate(t *testing.T) {
	f, version := newMemoryFixture(t), "sha256:"+strings.Repeat("0123456789abcdef", 4)
	entry := f.buildFailure("a")
	entry.Completions[0].Outcome.Error.Message = wire.AppendWorkerVersion("broken", version)
	f.commit(entry)
	require.Equal(t, []string{"a"}, f.listFailureKeys(&pb.FailureFilter{WorkerVersion: version}))
}

func TestFailureWhoseEffectLacksItsOutputHasNoResumeStage(t *testing.T) {
	f := newMemoryFixture(t)
	resumable, unresumable, withoutEffect := f.buildFailure("a"), f.buildFailure("b"), f.buildFailure("c")
	unresumable.Completions[0].FailureRetention.ResumePoint = nil
	withoutEffect.Completions[0].FailureRetention.ResumePoint, withoutEffect.Completions[0].Effects = nil, nil
	for _, entry := range []*wire.LogEntry{resumable, unresumable, withoutEffect} {
		f.commit(entry)
	}
	failures, _, err := f.ListFailures(&pb.FailureFilter{Stream: "short", Stage: "redact"}, 0, nil, 3)
	require.NoError(t, err)
	require.Equal(t, []string{"redact", "", "scan"}, []string{failures[0].Failure.ResumeStage, failures[1].Failure.ResumeStage, failures[2].Failure.ResumeStage})
}

func TestRetryWithAShorterRetentionOutlastsTheFailureThatItHides(t *testing.T) {
	f := newMemoryFixture(t)
	f.commit(f.buildFailure("a"))
	f.advanceClock(2 * time.Minute) // past the retention
	retry := f.buildFailure("a")
	retry.Accepts[0].Origin = f.findRecord("a").BuildOrigin(1)
	retry.Completions[0] = &wire.Completion{Id: retry.Accepts[0].Id, Outcome: &wire.PackedOutcome{Result: []byte("result")}}
	f.commit(retry)

	for range 7 {
		f.advanceClock(time.Minute)
		require.NoError(t, f.Flush())
		f.restart()
		f.expectResult("short", "a", "result")
		first := f.findRecord("a").SelectGeneration(1)
		require.Equal(t, []any{pb.CodeStageError, uint32(2)}, []any{first.Outcome.Error.Code, first.LatestGeneration})
		require.Empty(t, f.listFailureKeys(&pb.FailureFilter{}))
	}
	f.advanceClock(time.Minute + time.Microsecond)
	require.Nil(t, f.findRecord("a"))
}

// That is the state after a restore from a copy whose Pebble files are ahead of its state file.
func TestFailureFromALostEndOfTheLogIsNotListed(t *testing.T) {
	for name, expected := range map[string][]string{"succeeds": nil, "fails again": {"a"}} {
		f := newMemoryFixture(t)
		entry := f.buildFailure("a")
		f.commit(&wire.LogEntry{Accepts: entry.Accepts})
		require.NoError(t, f.Flush())
		f.commit(&wire.LogEntry{Completions: entry.Completions})
		require.NoError(t, f.engine.flushDB())
		f.log = f.log[:len(f.log)-1]
		f.restart()

		if expected == nil {
			entry.Completions[0] = &wire.Completion{Id: entry.Accepts[0].Id, Outcome: &wire.PackedOutcome{}}
		}
		f.clock += time.Second
		f.commit(&wire.LogEntry{Completions: entry.Completions})
		require.Equal(t, expected, f.listFailureKeys(&pb.FailureFilter{}), name)
	}
}

func TestKeptContentLeavesTheDiskWhenItsTimeEnds(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{PersistInterval: time.Hour})
	key, input, later := rand.Text(), rand.Text(), rand.Text()
	longer, expiring := f.buildFailure(later), f.buildFailure(key)
	longer.Completions[0].FailureRetention.DurationUs *= 2 // keep_failed is then lowered
	expiring.Completions[0].FailureRetention.ResumePoint.Input = []byte(input)
	longer.Accepts[0].Request.Stream, expiring.Accepts[0].Request.Stream = "long", "long"
	expiring.Completions[0].Effects = nil
	f.commit(longer)
	f.commit(expiring)
	f.advanceClock(keepTime - time.Second)
	require.NoError(t, f.Flush())
	require.True(t, f.isOnDisk(key) && f.isOnDisk(input))

	f.advanceClock(time.Second)
	failures, _, err := f.ListFailures(&pb.FailureFilter{Stream: "long"}, 0, nil, 10)
	require.NoError(t, err)
	require.Len(t, failures, 1)
	require.NoError(t, f.Flush())
	testwait.Until(t, "the key, the payload and the input are erased", func() bool { return !f.isOnDisk(key) && !f.isOnDisk(input) })
	content, err := f.ReadFailureContent(failures[0])
	require.NoError(t, err)
	require.Equal(t, later, string(content.Accept.Request.Payload))
}

func TestOutcomeOfARetryFreesTheContentOfItsFailure(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f, input := newMemoryFixture(t), make([]byte, testPayloadBytes)
		_, _ = rand.Read(input) // it never fails
		failure := f.buildFailure("a")
		failure.Completions[0].FailureRetention.ResumePoint.Input = input
		f.commit(failure)
		require.NoError(t, f.Flush())
		failures, _, err := f.ListFailures(&pb.FailureFilter{Stream: "short"}, 0, nil, 1)
		require.NoError(t, err)

		retry := f.buildFailure("a")
		retry.Accepts[0].Origin = f.findRecord("a").BuildOrigin(1)
		f.commit(retry)
		content, err := f.ReadFailureContent(failures[0])
		require.NoError(t, err)
		require.NotNil(t, content.Accept, "a restored copy may lack the retry until a state file has it")
		require.NoError(t, f.Flush())
		if restarts {
			f.restart()
		}
		require.NoError(t, new(retriedEraser).eraseDeleted(t.Context(), f.engine))
		require.Less(t, f.engine.estimateKeptBytes(nil), int64(testPayloadBytes/2))

		failures, _, err = f.ListFailures(&pb.FailureFilter{Stream: "short", Generation: 2}, 0, nil, 1)
		require.NoError(t, err)
		content, err = f.ReadFailureContent(failures[0])
		require.NoError(t, err)
		require.Equal(t, "scanned", string(content.ResumePoint.Input))
	}
}

func TestOutcomeOfARetryFreesTheSummaryOfItsFailure(t *testing.T) {
	f, message := newMemoryFixture(t), make([]byte, testPayloadBytes)
	_, _ = rand.Read(message) // it never fails
	failure := f.buildFailure("a")
	failure.Completions[0].Outcome.Error.Message = hex.EncodeToString(message)
	f.commit(failure)
	require.NoError(t, f.Flush())
	require.Greater(t, f.engine.estimateKeptBytes(nil), int64(testPayloadBytes/2))

	retry := f.buildFailure("a")
	retry.Accepts[0].Origin, retry.Completions[0].FailureRetention = f.findRecord("a").BuildOrigin(1), nil
	f.commit(retry)
	require.NoError(t, f.Flush())
	require.NoError(t, new(retriedEraser).eraseDeleted(t.Context(), f.engine))
	require.Less(t, f.engine.estimateKeptBytes(nil), int64(testPayloadBytes/2))
}

func TestRetriedFailureIsListedForItsCallUntilItExpires(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{PersistInterval: time.Hour})
	const retriedKey = "retried"
	for _, key := range []string{"before", retriedKey, "other", "after"} {
		failure := f.buildFailure(key)
		failure.Completions[0].Outcome.Error.Message, failure.Completions[0].Effects = "broken", nil
		f.commit(failure)
	}
	for key, callID := range map[string]uint64{retriedKey: 7, "other": 8} {
		retry := f.buildFailure(key)
		retry.Accepts[0].Origin, retry.Completions[0].FailureRetention, retry.Completions[0].Effects = f.findRecord(key).BuildOrigin(callID), nil, nil
		f.commit(retry)
	}
	listKeys := func(callID uint64) (keys []string) {
		for position := []byte{}; position != nil; {
			failures, next, err := f.ListFailures(&pb.FailureFilter{Stream: "short"}, callID, position, 1)
			require.NoError(t, err)
			for _, stored := range failures {
				require.Equal(t, "broken", stored.Failure.Error.Message)
				require.Equal(t, stored.Failure.Key == retriedKey, f.findRecord(retriedKey).ID.IsSame(stored.RetryId))
				keys = append(keys, stored.Failure.Key)
			}
			position = next
		}
		return keys
	}
	for _, advance := range []func(){func() {}, func() { require.NoError(t, f.Flush()) }, f.restart} {
		advance()
		testwait.Until(t, "the retries are stored", func() bool { return len(listKeys(0)) == 2 })
		require.Equal(t, []string{"before", retriedKey, "after"}, listKeys(7))
	}
	f.advanceClock(keepTime)
	require.NoError(t, f.Flush())
	require.Empty(t, listKeys(7))
	require.NoError(t, (&failureEraser{isCompacted: map[string]bool{}}).eraseExpired(t.Context(), f.engine))
	levels, err := f.engine.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter([]byte{retriedPrefix}, []byte{retriedPrefix + 1}))
	require.NoError(t, err)
	// The ledger's own eraser runs beside this one, and the later of the two can leave a table with only its tombstone.
	for _, table := range slices.Concat(levels...) {
		require.Equal(t, table.Properties.NumRangeDeletions, table.Properties.NumEntries)
	}
}

func TestKeptPayloadCountsAsTheGrowthOfAQueue(t *testing.T) {
	for _, omitsContent := range []bool{false, true} {
		s := &state{backlogs: streamBacklogs{}, queues: queueStates{"short": nil}}
		outcome, err := (&wire.PackedOutcome{Error: &pb.Error{Code: pb.CodeStageError}}).MarshalVT()
		require.NoError(t, err)
		for range 4 * keptSampleCount {
			completion := &wire.RawCompletion{Outcome: outcome, FailureRetention: &wire.FailureRetention{OmitsContent: omitsContent}}
			s.backlogs.getBacklog("short").recordCompletion(&request{accept: make([]byte, testPayloadBytes)}, completion)
		}
		require.Equal(t, !omitsContent, s.estimateQueueOutputBytes()["short"] > testPayloadBytes*9/10)
	}
}
