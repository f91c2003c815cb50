package ledger

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/wire"
)

// defaultRetention applies to a stream that the chain gives no retention.
const defaultRetention = 24 * time.Hour

// maxRetention keeps every expiry within the range of time.Duration.
const maxRetention = 100 * 365 * 24 * time.Hour

// output is what one entry adds to the store.
type output struct {
	finished []finishedRequest
	// firstOffset is the feed offset of effects[0].
	firstOffset uint64
	effects     []emittedEffect
}

type finishedRequest struct {
	accept    *wire.Accept
	outcome   *wire.PackedOutcome
	retention time.Duration
}

type emittedEffect struct {
	accept *wire.Accept
	stage  string
	data   []byte
}

// state is the in-memory state machine. It does no I/O.
type state struct {
	position
	// unfinished holds immutable values, so that a capture can share them.
	unfinished requestTable
	feed       feedState
	// retentions is derived from chain and keyed by stream name.
	retentions map[string]time.Duration
}

func newState(saved *wire.LedgerState) *state {
	s := &state{
		position:   position{index: saved.Index, term: saved.Term, clockUS: saved.ClockUs, model: saved.Model},
		unfinished: requestTable{},
		feed: feedState{
			start: saved.FeedStart, end: saved.FeedEnd, expired: saved.FeedExpired,
			expiries: saved.FeedExpiries, sinks: saved.Sinks,
		},
	}
	s.setChain(saved.Chain)
	for _, request := range saved.Unfinished {
		s.unfinished.set(request.Accept.GetId(), request)
	}
	return s
}

// capture returns a copy that later entries do not modify.
func (s *state) capture() *wire.LedgerState {
	return &wire.LedgerState{
		Index: s.index, Term: s.term, ClockUs: s.clockUS, Chain: s.chain, Model: s.model,
		Unfinished: s.unfinished.listRequests(),
		FeedStart:  s.feed.start, FeedEnd: s.feed.end, FeedExpired: s.feed.expired,
		FeedExpiries: slices.Clone(s.feed.expiries), Sinks: s.feed.sinks,
	}
}

func (s *state) getView() *view {
	return &view{
		index: s.index, term: s.term, clockUS: s.clockUS,
		feedStart: s.feed.start, feedEnd: s.feed.end, sinks: s.feed.sinks,
	}
}

func (s *state) setChain(chain *pb.Chain) {
	s.chain = chain
	s.retentions = make(map[string]time.Duration, len(chain.GetStreams()))
	for _, stream := range chain.GetStreams() {
		if stream.RetentionUs > 0 {
			s.retentions[stream.Name] = toDuration(min(stream.RetentionUs, maxRetention.Microseconds()))
		}
	}
}

func (s *state) getRetention(accept *wire.Accept) time.Duration {
	return cmp.Or(s.retentions[accept.Request.GetStream()], defaultRetention)
}

// apply applies one entry and overwrites out with what the store must add.
func (s *state) apply(after position, entry *wire.LogEntry, out *output) {
	if after.chain != s.chain {
		s.setChain(after.chain)
	}
	s.position = after
	*out = output{finished: out.finished[:0], firstOffset: s.feed.end, effects: out.effects[:0]}
	for _, accept := range entry.Accepts {
		s.applyAccept(accept)
	}
	for _, checkpoint := range entry.Checkpoints {
		s.applyCheckpoint(checkpoint, out)
	}
	for _, intent := range entry.Intents {
		s.applyIntent(intent)
	}
	for _, retry := range entry.Retries {
		s.applyRetry(retry)
	}
	for _, completion := range entry.Completions {
		s.applyCompletion(completion, out)
	}
	for _, sinkChange := range entry.SinkChanges {
		s.feed.changeSink(sinkChange)
	}
	s.feed.trim(s.clockUS)
}

func (s *state) applyAccept(accept *wire.Accept) {
	if s.unfinished.get(accept.Id) == nil {
		s.unfinished.set(accept.Id, &wire.UnfinishedRequest{Accept: accept})
	}
}

func (s *state) applyCheckpoint(checkpoint *wire.Checkpoint, out *output) {
	request := s.unfinished.get(checkpoint.Id)
	if request == nil || request.Checkpoint != nil && checkpoint.Stage <= request.Checkpoint.Stage {
		return
	}
	s.emitEffects(request.Accept, checkpoint.Effects, out)
	s.unfinished.set(checkpoint.Id, &wire.UnfinishedRequest{
		Accept:     request.Accept,
		Checkpoint: &wire.Checkpoint{Id: checkpoint.Id, Stage: checkpoint.Stage, Input: checkpoint.Input, Timings: checkpoint.Timings},
	})
}

// copyForUpdate replaces a request by a copy and returns the copy. It returns
// nil if the request is finished or has a checkpoint beyond stage.
func (s *state) copyForUpdate(id *pb.RequestID, stage uint32) *wire.UnfinishedRequest {
	request := s.unfinished.get(id)
	if request == nil || stage < request.Checkpoint.GetStage() {
		return nil
	}
	updated := &wire.UnfinishedRequest{
		Accept: request.Accept, Checkpoint: request.Checkpoint,
		HasIntent: request.HasIntent, IntentStage: request.IntentStage, Retry: request.Retry,
	}
	s.unfinished.set(id, updated)
	return updated
}

func (s *state) applyIntent(intent *wire.Intent) {
	for _, id := range intent.Ids {
		switch request := s.copyForUpdate(id, intent.Stage); {
		case request == nil:
		case !intent.Revoked:
			request.HasIntent, request.IntentStage = true, intent.Stage
		case request.IntentStage == intent.Stage:
			request.HasIntent, request.IntentStage = false, 0
		}
	}
}

func (s *state) applyRetry(retry *wire.Retry) {
	if request := s.copyForUpdate(retry.Id, retry.Stage); request != nil {
		request.Retry = retry
	}
}

func (s *state) applyCompletion(completion *wire.Completion, out *output) {
	request := s.unfinished.get(completion.Id)
	if request == nil {
		return
	}
	s.unfinished.remove(completion.Id)
	s.emitEffects(request.Accept, completion.Effects, out)
	out.finished = append(out.finished, finishedRequest{accept: request.Accept, outcome: completion.Outcome, retention: s.getRetention(request.Accept)})
}

func (s *state) emitEffects(accept *wire.Accept, effects []*wire.StageEffect, out *output) {
	if len(effects) == 0 {
		return
	}
	stages := s.chain.GetStages()
	for _, effect := range effects {
		emitted := emittedEffect{accept: accept, data: effect.Data}
		if int(effect.Stage) < len(stages) {
			emitted.stage = stages[effect.Stage].Name
		}
		out.effects = append(out.effects, emitted)
	}
	s.feed.extend(len(effects), s.clockUS, s.getRetention(accept))
}
