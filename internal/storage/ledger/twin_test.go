package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// twin is a naive ledger: it keeps everything in maps and deletes nothing.
type twin struct {
	clockUS    int64
	chain      *pb.Chain
	unfinished map[uint64]*Unfinished
	records    map[[2]string]twinRecord
	effects    []*pb.Effect
	// effectExpiriesUS is parallel to effects.
	effectExpiriesUS []int64
	// outcomes is the feed of the stream "short", the only one that has one.
	outcomes []*pb.Effect
	// outcomeRetentions is parallel to outcomes.
	outcomeRetentions []time.Duration
}

type twinRecord struct {
	Record
	expiryUS int64
}

func newTwin() *twin {
	return &twin{unfinished: map[uint64]*Unfinished{}, records: map[[2]string]twinRecord{}}
}

func (w *twin) getExpiryUS(request *pb.Request) int64 {
	for _, stream := range w.chain.Streams {
		if stream.Name == request.Stream {
			return w.clockUS + stream.RetentionUs
		}
	}
	panic("unknown stream " + request.Stream)
}

func (w *twin) emit(accept *wire.Accept, effects []*wire.StageEffect) {
	for _, effect := range effects {
		w.effects = append(w.effects, &pb.Effect{
			Offset: uint64(len(w.effects)), RequestId: accept.Id, Stream: accept.Request.Stream, Key: accept.Request.Key,
			Stage: w.chain.Stages[effect.Stage].Name, Data: effect.Data,
		})
		w.effectExpiriesUS = append(w.effectExpiriesUS, w.getExpiryUS(accept.Request))
	}
}

func (w *twin) apply(entry *wire.LogEntry) {
	w.clockUS = max(w.clockUS, entry.ClockUs)
	if entry.Chain.GetVersion() == w.chain.GetVersion()+1 {
		w.chain = entry.Chain
	}
	for _, accept := range entry.Accepts {
		w.unfinished[accept.Id.Sequence] = &Unfinished{Accept: accept}
	}
	for _, checkpoint := range entry.Checkpoints {
		if request := w.unfinished[checkpoint.Id.Sequence]; request != nil && (request.Checkpoint == nil || checkpoint.Step > request.Checkpoint.Step) {
			w.emit(request.Accept, checkpoint.Effects)
			request.Checkpoint, request.HasIntent, request.IntentStep, request.IntentNonce, request.IntentOwner = proto.CloneOf(checkpoint), false, 0, 0, nil
			if request.Retry.GetStep() < checkpoint.Step {
				request.Retry = nil
			}
			request.Checkpoint.Effects = nil
		}
	}
	for _, intent := range entry.Intents {
		request := w.unfinished[intent.Ids[0].Sequence]
		if request != nil && !intent.Revoked && intent.Step >= request.Checkpoint.GetStep() {
			request.HasIntent, request.IntentStep, request.IntentNonce, request.IntentOwner = true, intent.Step, intent.Nonce, intent.Owner
		}
		if request != nil && intent.Revoked && request.IntentStep == intent.Step {
			request.HasIntent, request.IntentStep, request.IntentNonce, request.IntentOwner = false, 0, 0, nil
		}
	}
	for _, retry := range entry.Retries {
		if request := w.unfinished[retry.Id.Sequence]; request != nil && retry.Step >= request.Checkpoint.GetStep() && retry.Step >= request.Retry.GetStep() {
			request.Retry = retry
		}
	}
	for _, completion := range entry.Completions {
		if request := w.unfinished[completion.Id.Sequence]; request != nil {
			accept := request.Accept
			w.emit(accept, completion.Effects)
			if accept.Request.Stream == "short" && w.chain.Streams[0].OutcomeFeed {
				w.outcomes = append(w.outcomes, &pb.Effect{
					Offset: uint64(len(w.outcomes)), RequestId: accept.Id, Stream: "short", Key: accept.Request.Key,
					Completion: &pb.Completion{Outcome: completion.Outcome.Unpack(), DeadlineUs: accept.DeadlineUs, DueClockUs: accept.DueClockUs, CompletedClockUs: w.clockUS},
				})
				w.outcomeRetentions = append(w.outcomeRetentions, GetRetention(w.chain.Streams[0]))
			}
			w.records[[2]string{accept.Request.Stream, accept.Request.Key}] = twinRecord{
				Record{
					ID: accept.Id, ContentHash: HashContent(accept.Request), Deadline: time.Duration(accept.DeadlineUs) * time.Microsecond,
					Outcome: completion.Outcome.Unpack(), DueClock: wire.FromMicroseconds(accept.DueClockUs),
				},
				w.getExpiryUS(accept.Request),
			}
			delete(w.unfinished, completion.Id.Sequence)
		}
	}
}

func (w *twin) lookup(request *pb.Request) *Record {
	if record, ok := w.records[[2]string{request.Stream, request.Key}]; ok && w.clockUS < record.expiryUS {
		return &record.Record
	}
	return nil
}

func (w *twin) hasKey(request *pb.Request) bool {
	for _, other := range w.unfinished {
		if other.Accept.Request.Stream == request.Stream && other.Accept.Request.Key == request.Key {
			return true
		}
	}
	return w.lookup(request) != nil
}

func listAllKeys() (requests []*pb.Request) {
	for _, stream := range []string{"short", "long"} {
		for _, key := range makeKeys("k", 12) {
			requests = append(requests, &pb.Request{Stream: stream, Key: key})
		}
	}
	return requests
}

// compare fails unless every read of ledger agrees with the twin.
func (w *twin) compare(t failer, ledger *Ledger) {
	t.Helper()
	unfinished := listUnfinished(t, ledger)
	if len(unfinished) != len(w.unfinished) {
		t.Fatalf("%d unfinished requests, expected %d", len(unfinished), len(w.unfinished))
	}
	for index, sequence := range slices.Sorted(maps.Keys(w.unfinished)) {
		a, b := unfinished[index], w.unfinished[sequence]
		if !proto.Equal(a.Accept, b.Accept) || !proto.Equal(a.Checkpoint, b.Checkpoint) || !proto.Equal(a.Retry, b.Retry) ||
			a.HasIntent != b.HasIntent || a.IntentStep != b.IntentStep || a.IntentNonce != b.IntentNonce || !proto.Equal(a.IntentOwner, b.IntentOwner) {
			t.Fatalf("unfinished request %d = %.2000s, expected %.2000s", sequence, fmt.Sprint(a), fmt.Sprint(*b))
		}
	}
	if ledger.Clock().Microseconds() != w.clockUS || !proto.Equal(ledger.Chain(), w.chain) {
		t.Fatalf("clock %v and chain %v, expected %d µs and %v", ledger.Clock(), ledger.Chain(), w.clockUS, w.chain)
	}
	requests := listAllKeys()
	records, err := ledger.Lookup(requests)
	require.NoError(t, err)
	for index, request := range requests {
		if actual, expected := records[index], w.lookup(request); !areRecordsEqual(actual, expected) {
			t.Fatalf("Lookup(%v) = %v, expected %v", request, actual, expected)
		}
	}
	w.compareOutcomes(t, ledger)
	status := ledger.GetFeedStatus(EffectFeed)
	for offset, expiryUS := range w.effectExpiriesUS[:status.StartOffset] {
		if w.clockUS < expiryUS {
			t.Fatalf("effect %d was trimmed before its retention ended", offset)
		}
	}
	for _, sink := range status.Sinks {
		if sink.Offset < status.StartOffset || sink.Offset > status.EndOffset {
			t.Fatalf("sink %v is outside the feed %+v", sink, status)
		}
	}
	for _, offset := range []uint64{status.StartOffset, (status.StartOffset + status.EndOffset) / 2} {
		effects, err := ledger.ReadFeed(EffectFeed, offset, math.MaxInt)
		require.NoError(t, err)
		expectEqualMessages(t, "effects", effects, w.effects[offset:])
	}
}

// compareOutcomes expects exactly those outcomes to be readable that are retained, or that a sink has had no chance to acknowledge.
func (w *twin) compareOutcomes(t failer, ledger *Ledger) {
	t.Helper()
	status, readable := ledger.GetFeedStatus("short"), map[uint64]bool{}
	for offset := status.SkipExpired(0); offset < status.EndOffset; offset = status.SkipExpired(offset) {
		outcomes, err := ledger.ReadFeed("short", offset, math.MaxInt)
		require.NoError(t, err)
		require.NotEmpty(t, outcomes)
		expectEqualMessages(t, "outcomes", outcomes, w.outcomes[offset:][:len(outcomes)])
		for _, outcome := range outcomes {
			readable[outcome.Offset], offset = true, outcome.Offset+1
		}
	}
	require.EqualValues(t, len(readable), status.CountFrom(status.StartOffset))
	for index, outcome := range w.outcomes {
		minUS, maxUS := computeExpiryBounds(outcome.Completion.CompletedClockUs, w.outcomeRetentions[index])
		isHeld := slices.ContainsFunc(status.Sinks, func(sink *pb.Sink) bool { return sink.Offset <= outcome.Offset })
		if isReadable := readable[outcome.Offset]; !isReadable && w.clockUS < minUS || isReadable && w.clockUS >= maxUS && !isHeld {
			t.Fatalf("outcome %d is readable = %t at clock %d; its retention ends at %d", index, isReadable, w.clockUS, minUS)
		}
	}
}

func areRecordsEqual(a, b *Record) bool {
	if a == nil || b == nil {
		return a == b
	}
	return proto.Equal(a.ID, b.ID) && a.ContentHash == b.ContentHash && a.Deadline == b.Deadline && proto.Equal(a.Outcome, b.Outcome)
}

func expectEqualMessages[M proto.Message](t failer, description string, actual, expected []M) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b M) bool { return proto.Equal(a, b) }) {
		t.Fatalf("%s = %.2000s, expected %.2000s", description, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

// leader draws entries as a correct leader may: it never accepts a key twice,
// but it may log stale or repeated records of any other kind.
type leader struct {
	twin     *twin
	sequence uint64
}

func (l *leader) drawID(t *rapid.T) *pb.RequestID {
	return &pb.RequestID{Cell: 2, Term: 1, Sequence: l.sequence - min(l.sequence, rapid.Uint64Range(0, 6).Draw(t, "age"))}
}

// drawBytes is sometimes large enough to end a block.
func drawBytes(t *rapid.T) []byte {
	return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.SampledFrom([]int{0, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233, 2000, feedBlockTargetBytes}).Draw(t, "size"))
}

func drawStage(t *rapid.T) uint32 {
	return rapid.Uint32Range(0, 2).Draw(t, "stage")
}

func drawSome[T any](t *rapid.T, maxCount int, draw func() T) (values []T) {
	for range rapid.IntRange(0, maxCount).Draw(t, "count") {
		values = append(values, draw())
	}
	return values
}

func drawEffects(t *rapid.T) []*wire.StageEffect {
	return drawSome(t, 2, func() *wire.StageEffect { return &wire.StageEffect{Stage: drawStage(t), Data: drawBytes(t)} })
}

func drawOutcome(t *rapid.T) *pb.Outcome {
	outcome := &pb.Outcome{Result: drawBytes(t), CompletedLate: rapid.Bool().Draw(t, "late")}
	if rapid.Bool().Draw(t, "failed") {
		outcome.Error = &pb.Error{Code: "code", Message: "message"}
	}
	outcome.Stages = drawSome(t, 3, func() *pb.StageTiming {
		return &pb.StageTiming{BudgetUs: rapid.Uint32().Draw(t, "budget"), QueueUs: 1, RunUs: 2, BatchSize: 3, Attempts: 4}
	})
	return outcome
}

// drawEntry returns the next entry and applies it to the twin.
func (l *leader) drawEntry(t *rapid.T) *wire.LogEntry {
	step := rapid.SampledFrom([]time.Duration{0, time.Millisecond, time.Second, 7 * time.Second, -time.Second, 40 * time.Minute}).Draw(t, "step")
	entry := &wire.LogEntry{ClockUs: l.twin.clockUS + step.Microseconds()}
	if l.twin.chain == nil {
		entry.Chain, entry.DiskFormat = makeChain(1, 10*time.Second), earlyExpiryFormat
	} else if rapid.IntRange(0, 9).Draw(t, "chain") == 9 {
		entry.Chain = makeChain(l.twin.chain.Version+rapid.Uint64Range(0, 2).Draw(t, "version"), time.Duration(rapid.IntRange(1, 20).Draw(t, "retention"))*time.Second)
	}
	for _, request := range rapid.SliceOfNDistinct(rapid.SampledFrom(listAllKeys()), 0, 4, rapid.ID).Draw(t, "keys") {
		if !l.twin.hasKey(request) {
			l.sequence++
			request.Payload = drawBytes(t)
			entry.Accepts = append(entry.Accepts, &wire.Accept{Id: &pb.RequestID{Cell: 2, Term: 1, Sequence: l.sequence}, Request: request, DeadlineUs: int64(l.sequence), DueClockUs: entry.ClockUs})
		}
	}
	entry.Checkpoints = drawSome(t, 2, func() *wire.Checkpoint {
		return &wire.Checkpoint{Id: l.drawID(t), Step: drawStage(t), Input: drawBytes(t), Effects: drawEffects(t), Timings: wire.PackTimings(drawOutcome(t).Stages)}
	})
	entry.Intents = drawSome(t, 2, func() *wire.Intent {
		return &wire.Intent{
			Ids: []*pb.RequestID{l.drawID(t)}, Step: drawStage(t), Nonce: rapid.Uint64().Draw(t, "nonce"), Revoked: rapid.Bool().Draw(t, "revoked"),
			Owner: &wire.IntentOwner{Incarnation: rapid.Uint64().Draw(t, "incarnation"), Epoch: 1},
		}
	})
	entry.Retries = drawSome(t, 1, func() *wire.Retry { return &wire.Retry{Id: l.drawID(t), Step: drawStage(t), LostAttempts: 1} })
	entry.Completions = drawSome(t, 4, func() *wire.Completion {
		return &wire.Completion{Id: l.drawID(t), Outcome: wire.PackOutcome(drawOutcome(t)), Effects: drawEffects(t)}
	})
	entry.SinkChanges = drawSome(t, 1, func() *wire.SinkChange {
		return &wire.SinkChange{
			Kind:   wire.SinkChange_Kind(rapid.Int32Range(0, 3).Draw(t, "kind")),
			Name:   rapid.SampledFrom([]string{"a", "b"}).Draw(t, "sink"),
			Stream: rapid.SampledFrom([]string{EffectFeed, EffectFeed, "short", "long"}).Draw(t, "feed"),
			Offset: rapid.Uint64Range(0, uint64(len(l.twin.effects))+2).Draw(t, "offset"),
		}
	})
	l.twin.apply(entry)
	return entry
}
