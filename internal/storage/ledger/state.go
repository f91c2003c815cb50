package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// output is what one entry adds to the store. It points into the decodedEntry.
type output struct {
	finished []finishedRequest
	// firstOffset is the feed offset of effects[0].
	firstOffset uint64
	effects     []emittedEffect
	outcomes    []emittedOutcome
}

type finishedRequest struct {
	completion  *wire.RawCompletion
	digest      slot.Digest
	contentHash ContentHash
	deadlineUS  int64
	dueClockUS  int64
	retention   time.Duration

	payloadNameHash uint64

	// details is nil unless the request is a retry or a kept failure.
	details *finishedDetails
}

type emittedEffect struct {
	id                 *pb.RequestID
	stream, key, stage string
	data               []byte
	partIndex          *uint32
}

// state is the in-memory state machine. It does no I/O.
type state struct {
	position
	unfinished requestTable
	// unfinishedBytes is the size of the accepts and checkpoints in unfinished.
	unfinishedBytes int
	backlogs        streamBacklogs
	queues          queueStates
	doubtTerm       uint64
	feed            feedState
	// outcomeFeeds holds a feed for each stream that has ever had OutcomeFeed, and for each sink that has ever parked a record.
	outcomeFeeds map[string]*feedState
	// minAddedCellCount is described at GetMinAddedCellCount.
	minAddedCellCount uint32
	// streams holds the chain's streams by name.
	streams  map[string]*pb.Stream
	expander expander
}

func newState(saved *wire.LedgerState) (*state, error) {
	s := &state{
		position:   position{index: saved.Index, term: saved.Term, clockUS: saved.ClockUs, model: saved.Model, clockLostTerm: saved.ClockLostTerm},
		unfinished: requestTable{}, backlogs: loadBacklogs(saved.OutputSizes),
		feed: feedState{
			start: saved.FeedStart, end: saved.FeedEnd, expired: saved.FeedExpired,
			expiries: saved.FeedExpiries, sinks: saved.Sinks, gaps: saved.FeedGaps,
		},
	}
	s.minUploadIndex, s.movedKeys, s.diskFormat = saved.MinUploadIndex, saved.MovedKeys, saved.DiskFormat
	s.nodeList = slices.Clone(saved.NodeList) // it aliases the whole state file
	s.maxClockTerm = saved.Term
	s.clockLags, s.clockLagTerm, s.clockDeficitUS = saved.ClockLags, saved.ClockLagTerm, saved.ClockDeficitUs
	for _, increase := range saved.RetentionIncreases {
		increase.Stream = strings.Clone(increase.Stream) // it aliases the whole state file
	}
	s.retentionIncreases = saved.RetentionIncreases
	s.minAddedCellCount = saved.MinAddedCellCount
	s.queues, s.doubtTerm = loadQueues(saved.Queues), saved.DoubtTerm
	s.loadOutcomeFeeds(saved.OutcomeFeeds)
	s.setChain(saved.Chain)
	var accept decodedAccept
	var checkpoint decodedCheckpoint
	for _, logged := range saved.Unfinished {
		if err := errors.Join(accept.decode(logged.Accept), checkpoint.decode(logged.Checkpoint)); err != nil {
			return nil, fmt.Errorf("decode an unfinished request: %w", err)
		}
		if r := s.addRequest(&accept); r != nil {
			s.unfinishedBytes += len(logged.Checkpoint)
			r.setCheckpoint(logged.Checkpoint, &checkpoint.message)
			r.retry = logged.Retry
			r.effectBytes = logged.EffectBytes
			r.intent = intent{logged.HasIntent, logged.IntentStep, logged.IntentNonce, logged.IntentOwner}
		}
	}
	return s, nil
}

// capture returns a copy that later entries do not modify.
func (s *state) capture() *wire.LedgerState {
	return &wire.LedgerState{
		Index: s.index, Term: s.term, ClockUs: s.clockUS, Chain: s.chain, Model: s.model, Unfinished: s.unfinished.saveRequests(),
		FeedStart: s.feed.start, FeedEnd: s.feed.end, FeedExpired: s.feed.expired, MinUploadIndex: s.minUploadIndex,
		FeedExpiries: slices.Clone(s.feed.expiries), Sinks: s.feed.sinks, ClockLostTerm: s.clockLostTerm,
		MinAddedCellCount: s.minAddedCellCount,
		OutcomeFeeds:      s.saveOutcomeFeeds(), FeedGaps: s.feed.gaps, MovedKeys: s.movedKeys, RetentionIncreases: s.retentionIncreases,
		ClockLags: s.clockLags, ClockLagTerm: s.clockLagTerm, ClockDeficitUs: s.clockDeficitUS, OutputSizes: s.backlogs.saveSizes(),
		NodeList: s.nodeList, DiskFormat: s.diskFormat, Queues: s.queues.save(), DoubtTerm: s.doubtTerm,
	}
}

func (s *state) getView() *view {
	feeds := map[string]FeedStatus{EffectFeed: s.feed.getStatus()}
	for stream, feed := range s.outcomeFeeds {
		feeds[stream] = feed.getStatus()
	}
	outputBytes, guessedBytes := s.backlogs.estimateOutputBytes()
	backlogBytes := max(reservedBytesPerUnfinishedByte*int64(s.unfinishedBytes), outputBytes)
	return &view{
		index: s.index, term: s.term, clockUS: s.clockUS, chain: s.chain, feeds: feeds, minAddedCellCount: s.minAddedCellCount,
		backlogBytes: uint64(backlogBytes), guessedBytes: uint64(guessedBytes), unfinishedBytes: int64(s.unfinishedBytes),
		queues: s.queues.save(), queueOutputBytes: s.estimateQueueOutputBytes(), doubtTerm: s.doubtTerm,
	}
}

func (s *state) setChain(chain *pb.Chain) {
	s.chain = chain
	s.streams = make(map[string]*pb.Stream, len(chain.GetStreams()))
	for _, stream := range chain.GetStreams() {
		s.streams[stream.Name] = stream
		if stream.OutcomeFeed && s.outcomeFeeds[stream.Name] == nil {
			s.outcomeFeeds[stream.Name] = s.createOutcomeFeed()
		}
	}
}

func (s *state) getRetention(r *request) time.Duration {
	return max(GetRetention(s.streams[r.stream]), r.minRetention)
}

// apply applies one entry and overwrites out with what the store must add.
func (s *state) apply(after position, entry *decodedEntry, out *output) {
	if after.chain != s.chain {
		s.setChain(after.chain)
	}
	s.position = after
	s.expander.reset()
	if entry.raw.MinFeedOffset > 0 {
		s.beginHistory(&entry.raw)
	}
	*out = output{finished: out.finished[:0], firstOffset: s.feed.end, effects: out.effects[:0], outcomes: out.outcomes[:0]}
	s.applyQueueChanges(entry)
	for index := range entry.accepts {
		s.addRequest(&entry.accepts[index])
	}
	for index := range entry.checkpoints {
		s.applyCheckpoint(&entry.checkpoints[index], out)
	}
	for _, intent := range entry.raw.Intents {
		s.applyIntent(intent)
	}
	for _, retry := range entry.raw.Retries {
		if r := s.unfinished.find(retry.Id).get(); r != nil && retry.Step >= max(r.checkpointStep, r.retry.GetStep()) {
			r.retry = retry
		}
	}
	for index := range entry.completions {
		s.applyCompletion(&entry.completions[index], out)
	}
	for _, sinkChange := range entry.raw.SinkChanges {
		s.applySinkChange(sinkChange, out)
	}
	s.feed.trim(s.clockUS)
	for _, feed := range s.outcomeFeeds {
		feed.trim(s.clockUS)
	}
}

// addRequest returns nil if the accept is empty or its request is already unfinished.
func (s *state) addRequest(accept *decodedAccept) *request {
	if len(accept.data) == 0 {
		return nil
	}
	ref, isNew := s.unfinished.add(accept.message.Id)
	if !isNew {
		return nil
	}
	r, content := &ref.page.requests[ref.index], accept.message.Request
	r.accept, r.deadlineUS, r.stream, r.key = accept.data, accept.message.DeadlineUs, content.Stream, content.Key
	s.unfinishedBytes += len(r.accept)
	r.digest, r.contentHash = slot.Hash(r.stream, r.key), HashContent(content)
	r.dueClockUS, r.isRetry = accept.message.DueClockUs, accept.message.Origin != nil
	r.minRetention = wire.FromMicroseconds(accept.message.MinRetentionUs)
	r.payloadNameHash = hashObjectName(content.PayloadObject.GetName())
	// The chain's copy of the name stays in the CPU cache.
	if stream := s.streams[r.stream]; stream != nil {
		r.stream = stream.Name
	}
	if accept.message.Part != nil {
		s.linkPart(r, accept.message)
	} else {
		s.backlogs.getBacklog(r.stream).unfinishedCount++
	}
	return r
}

func (s *state) applyCheckpoint(checkpoint *decodedCheckpoint, out *output) {
	ref := s.unfinished.find(&checkpoint.id)
	r := ref.get()
	if r == nil || r.checkpoint != nil && checkpoint.message.Step <= r.checkpointStep {
		return
	}
	s.removeParts(r)
	s.emitEffects(&checkpoint.id, r, checkpoint.effects, out)
	for index := range checkpoint.effects {
		r.effectBytes += int64(len(checkpoint.effects[index].Data))
	}
	data := s.expander.expandCheckpoint(checkpoint, r)
	s.unfinishedBytes += len(data) - len(r.checkpoint)
	r.setCheckpoint(data, &checkpoint.message)
	ref.page.age = 0
	r.intent = intent{}
	// A copy that was lost may have used up attempts at this step or a later one.
	if r.retry.GetStep() < r.checkpointStep {
		r.retry = nil
	}
}

// applyIntent needs no nonce to revoke: the leader logs only the open intent's revocation.
func (s *state) applyIntent(logged *wire.Intent) {
	for _, id := range logged.Ids {
		switch r := s.unfinished.find(id).get(); {
		case r == nil || logged.Step < r.checkpointStep:
		case !logged.Revoked:
			r.intent = intent{true, logged.Step, logged.Nonce, logged.Owner}
		case r.intent.step == logged.Step:
			r.intent = intent{}
		}
	}
}

func (s *state) applyCompletion(completion *decodedCompletion, out *output) {
	ref := s.unfinished.find(&completion.id)
	r := ref.get()
	if r == nil {
		return
	}
	s.removeParts(r)
	completion.message.Outcome = s.expander.expandOutcome(&completion.message, r)
	s.emitEffects(&completion.id, r, completion.effects, out)
	s.emitOutcome(&completion.message, r, out)
	out.finished = append(out.finished, finishedRequest{
		completion: &completion.message, digest: r.digest, contentHash: r.contentHash, deadlineUS: r.deadlineUS, retention: s.getRetention(r),
		payloadNameHash: r.payloadNameHash, dueClockUS: r.dueClockUS,
	})
	if r.isRetry || completion.message.FailureRetention != nil {
		out.finished[len(out.finished)-1].details = &finishedDetails{accept: r.accept, checkpoint: r.checkpoint, hasIntent: r.intent.isOpen, effects: completion.effects}
	}
	s.unfinishedBytes -= len(r.accept) + len(r.checkpoint)
	s.backlogs.getBacklog(r.stream).recordCompletion(r, &completion.message)
	s.unfinished.remove(ref)
}

func (s *state) emitEffects(id *pb.RequestID, r *request, effects []wire.StageEffect, out *output) {
	if len(effects) == 0 {
		return
	}
	stages := s.chain.GetStages()
	for index := range effects {
		effect := &effects[index]
		emitted := emittedEffect{id: id, stream: r.stream, key: r.key, data: effect.Data}
		if r.isPart() {
			emitted.id, emitted.partIndex = r.links.parentID, &r.links.index
		}
		if int(effect.Stage) < len(stages) {
			emitted.stage = stages[effect.Stage].Name
		}
		out.effects = append(out.effects, emitted)
	}
	s.feed.extend(len(effects), s.clockUS, s.getRetention(r))
}
