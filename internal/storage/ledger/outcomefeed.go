package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// emittedOutcome is a record of its stream's outcome feed, still encoded.
type emittedOutcome struct {
	stream     string
	offset     uint64
	accept     []byte
	completion *wire.RawCompletion
	// parked replaces accept and completion in a parked feed.
	parked *pb.Effect
}

func (s *state) loadOutcomeFeeds(saved []*wire.OutcomeFeed) {
	s.outcomeFeeds = make(map[string]*feedState, len(saved))
	for _, feed := range saved {
		// The name aliases the whole state file.
		s.outcomeFeeds[strings.Clone(feed.Stream)] = &feedState{
			start: feed.Start, end: feed.End, expired: feed.Expired, expiries: feed.Expiries, sinks: feed.Sinks, gaps: feed.Gaps,
			early: earlyExpiries{pending: feed.EarlyExpiries, held: feed.HeldRanges, removed: feed.ExpiredRanges},
		}
	}
}

func (s *state) saveOutcomeFeeds() (saved []*wire.OutcomeFeed) {
	for _, stream := range slices.Sorted(maps.Keys(s.outcomeFeeds)) {
		feed := s.outcomeFeeds[stream]
		saved = append(saved, &wire.OutcomeFeed{
			Stream: stream, Start: feed.start, End: feed.end, Expired: feed.expired, Expiries: slices.Clone(feed.expiries), Sinks: feed.sinks, Gaps: feed.gaps,
			EarlyExpiries: slices.Clone(feed.early.pending), HeldRanges: feed.early.held, ExpiredRanges: feed.early.removed,
		})
	}
	return saved
}

// emitOutcome costs a stream without a feed one lookup, in a map that is usually empty.
func (s *state) emitOutcome(completion *wire.RawCompletion, r *request, out *output) {
	if feed := s.outcomeFeeds[r.stream]; feed != nil && s.streams[r.stream].GetOutcomeFeed() {
		out.outcomes = append(out.outcomes, emittedOutcome{stream: r.stream, offset: feed.end, accept: r.accept, completion: completion})
		retention := s.getRetention(r)
		feed.extend(1, s.clockUS, retention)
		if s.diskFormat >= earlyExpiryFormat {
			feed.scheduleEarlyExpiry(s.clockUS, retention)
		}
	}
}

// encodeOutcomes reorders outcomes, and writes those of each stream in blocks, as encodeEffects does.
func (e *encoder) encodeOutcomes(batch *pebble.Batch, outcomes []emittedOutcome, clockUS int64) error {
	slices.SortStableFunc(outcomes, func(a, b emittedOutcome) int { return strings.Compare(a.stream, b.stream) })
	e.value = e.value[:0]
	for index, emitted := range outcomes {
		record, err := emitted.decode(clockUS)
		if err == nil {
			err = e.appendValue(&wire.FeedBlock{Effects: []*pb.Effect{record}})
		}
		if object := record.Completion.Outcome.ResultObject; err == nil && object != nil {
			err = batch.Set(makeResultKey(emitted.stream, emitted.offset), []byte(object.Name), nil)
		}
		if isLast := index == len(outcomes)-1 || outcomes[index+1].stream != emitted.stream; err == nil && (isLast || len(e.value) >= feedBlockTargetBytes) {
			err = batch.Set(makeFeedKey(emitted.stream, emitted.offset), e.value, nil)
			e.value = e.value[:0]
		}
		if err != nil {
			return fmt.Errorf("store offset %d of the outcome feed of stream %q: %w", emitted.offset, emitted.stream, err)
		}
	}
	return nil
}

func (emitted emittedOutcome) decode(clockUS int64) (*pb.Effect, error) {
	if emitted.parked != nil {
		return emitted.parked, nil
	}
	var accept wire.Accept
	var outcome wire.PackedOutcome
	err := errors.Join(accept.UnmarshalVTUnsafe(emitted.accept), outcome.UnmarshalVTUnsafe(emitted.completion.Outcome))
	return &pb.Effect{RequestId: emitted.completion.Id, Stream: emitted.stream, Key: accept.Request.GetKey(), Completion: &pb.Completion{
		Outcome: outcome.Unpack(), DeadlineUs: accept.DeadlineUs, DueClockUs: accept.DueClockUs, CompletedClockUs: clockUS,
		MinDueClockUs: accept.MinDueClockUs, Generation: accept.GetRetryGeneration(),
	}}, err
}
