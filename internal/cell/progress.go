package cell

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ledger"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/wire"
)

// This file moves a request along the chain and decides what is logged on the way.

// track makes a new or recovered request known to the leader. The scheduler aims
// to finish it transit before dueAt.
func (l *leader) track(r *request, stream int, dueAt, transit time.Duration) {
	r.dueAt = dueAt
	r.scheduled.Stream, r.scheduled.Deadline = stream, dueAt-transit
	r.ticket = l.admission.Track(l.now, stream, dueAt, r.payloadBytes)
	l.index.byDigest[r.digest] = r
	l.unfinishedCount++
	l.unfinishedBytes += int64(r.countBytes())
	l.scheduler.Add(l.now, &r.scheduled)
}

// accept proposes a new request and starts it.
func (l *leader) accept(r *request, stream int, submission *wire.Submission, receivedAt time.Duration) {
	dueAt := receivedAt + toDuration(submission.RemainingUs)
	l.sequence++
	r.id.Sequence = l.sequence
	r.accept.DueClockUs = (dueAt + l.clockOffset).Microseconds()
	l.track(r, stream, dueAt, toDuration(submission.TransitUs))
	open := l.proposals.open(l.now, r.countBytes())
	open.entry.Accepts = append(open.entry.Accepts, r.accept)
	open.accepted = append(open.accepted, r)
	l.enqueueAfter(open, r)
}

// recoverRequests resumes the requests of earlier terms at their checkpoints.
// Without a known clock the outage may have been of any length, so every
// deadline counts as passed.
func (l *leader) recoverRequests(unfinished []ledger.Unfinished, isClockKnown bool) {
	for _, logged := range unfinished {
		r := newRequest(logged.Accept, len(l.chain.Stages))
		r.state, r.retry = stateAccepted, logged.Retry
		if checkpoint := logged.Checkpoint; checkpoint != nil {
			r.stage, r.checkpointStage, r.input = int(checkpoint.Stage), int(checkpoint.Stage), checkpoint.Input
			r.timings = append(r.timings, checkpoint.Stages...)
		}
		dueAt := toDuration(logged.Accept.DueClockUs) - l.clockOffset
		if !isClockKnown {
			dueAt = min(dueAt, l.now-1)
		}
		l.track(r, l.streamIndexes[r.content.Stream], dueAt, 0)
		if logged.HasIntent {
			l.complete(r, nil, &pb.Error{Code: pb.CodeEffectUnknown, Message: fmt.Sprintf(
				"the leader changed while at_most_once stage %q may have been running", l.chain.Stages[logged.IntentStage].Name)})
		} else {
			l.enqueue(r)
		}
	}
}

// enqueueAfter enqueues r, whose input is a record of the open proposal. Only an
// idempotent stage waits for that commit: an at_most_once batch waits for its
// intent, which comes later in the log.
func (l *leader) enqueueAfter(open *proposal, r *request) {
	if l.chain.Stages[r.stage].Effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
		open.released = append(open.released, r)
	} else {
		l.enqueue(r)
	}
}

func (l *leader) enqueue(r *request) {
	r.scheduled.Bytes, r.scheduled.LostAttempts, r.scheduled.FailedAttempts = r.countBytes(), 0, 0
	if r.retry != nil && int(r.retry.Stage) == r.stage {
		r.scheduled.LostAttempts, r.scheduled.FailedAttempts = int(r.retry.LostAttempts), int(r.retry.FailedAttempts)
	}
	l.scheduler.Enqueue(l.now, &r.scheduled, r.stage)
}

// advance applies the result of the attempt that decides r's current stage.
func (l *leader) advance(r *request, result *wire.ItemResult) {
	effectMode := l.chain.Stages[r.stage].Effect
	if len(result.Effect) > 0 && effectMode == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL {
		r.effects = append(r.effects, &wire.StageEffect{Stage: uint32(r.stage), Data: result.Effect})
		r.effectBytes += len(result.Effect)
		l.unfinishedBytes += int64(len(result.Effect))
	}
	switch {
	case result.Error != nil:
		l.complete(r, nil, result.Error)
		return
	case len(result.Effect) > 0 && effectMode != pb.EffectMode_EFFECT_MODE_TRANSACTIONAL:
		l.complete(r, nil, &pb.Error{Code: pb.CodeStageError, Message: fmt.Sprintf(
			"stage %q returned an effect, but its effect mode is not transactional", l.chain.Stages[r.stage].Name)})
		return
	case result.Final || r.stage == len(l.chain.Stages)-1:
		l.complete(r, result.Output, nil)
		return
	}
	l.unfinishedBytes += int64(len(result.Output) - len(r.input))
	r.stage, r.input, r.lastError = r.stage+1, result.Output, nil
	// A checkpoint after an at_most_once stage clears its intent, so that a later
	// failover resumes the request instead of failing it.
	if l.chain.Stages[r.stage].Effect.IsExternal() || effectMode == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE || l.isHandingOver {
		l.enqueueAfter(l.logCheckpoint(r), r)
	} else {
		l.enqueue(r)
	}
}

func (l *leader) logCheckpoint(r *request) *proposal {
	effects, effectBytes := l.takeEffects(r)
	open := l.proposals.open(l.now, len(r.input)+effectBytes)
	open.entry.Checkpoints = append(open.entry.Checkpoints, &wire.Checkpoint{
		Id: r.id, Stage: uint32(r.stage), Input: r.input, Effects: effects, Stages: slices.Clip(r.timings),
	})
	r.checkpointStage = r.stage
	return open
}

// takeEffects hands r's pending effects to a checkpoint or a completion.
func (l *leader) takeEffects(r *request) (effects []*wire.StageEffect, bytes int) {
	effects, bytes, r.effects, r.effectBytes = r.effects, r.effectBytes, nil, 0
	l.unfinishedBytes -= int64(bytes)
	return effects, bytes
}

func (l *leader) logRetry(r *request) {
	entry := l.proposals.open(l.now, 0).entry
	entry.Retries = append(entry.Retries, &wire.Retry{
		Id: r.id, Stage: uint32(r.stage),
		LostAttempts: uint32(r.scheduled.LostAttempts), FailedAttempts: uint32(r.scheduled.FailedAttempts),
	})
}

// fail ends a request that the scheduler will not attempt again.
func (l *leader) fail(failure scheduler.Failure) {
	r := getRequest(failure.Request)
	cause := "its worker crashed, timed out or became unreachable"
	if r.lastError != nil {
		cause = r.lastError.Message
	}
	l.complete(r, nil, &pb.Error{Code: failure.Code, Message: fmt.Sprintf("stage %q: %s", l.chain.Stages[r.stage].Name, cause)})
}

// complete proposes r's outcome.
func (l *leader) complete(r *request, result []byte, failure *pb.Error) {
	r.outcome = &pb.Outcome{Result: result, Error: failure, CompletedLate: l.now > r.dueAt, Stages: r.timings}
	effects, effectBytes := l.takeEffects(r)
	open := l.proposals.open(l.now, len(result)+len(failure.GetMessage())+effectBytes)
	open.entry.Completions = append(open.entry.Completions, &wire.Completion{Id: r.id, Outcome: r.outcome, Effects: effects})
	open.completed = append(open.completed, r)
}

// finish delivers the outcome that committed at commitIndex.
func (l *leader) finish(r *request, commitIndex uint64) {
	r.state = stateFinished
	l.answerWaiters(r)
	l.scheduler.Finish(l.now, &r.scheduled)
	l.admission.Release(r.ticket)
	l.index.finished = append(l.index.finished, finishedKey{digest: r.digest, commitIndex: commitIndex})
	l.unfinishedCount--
	l.unfinishedBytes -= int64(r.countBytes())
	l.recordCompletion(r)
	switch status := l.streamStatus[r.scheduled.Stream]; {
	case r.outcome.Error != nil:
		status.Failed++
	case l.now > r.dueAt:
		status.Late++
	default:
		status.OnTime++
	}
}
