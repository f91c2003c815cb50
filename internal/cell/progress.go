package cell

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/prefetch"
	"example.com/vireo/internal/wire"
)

// This file decides what is logged as a request moves along the chain.

// visit is the attempt that decided one stage of one request.
type visit struct {
	request                     *request
	result                      *wire.ItemResult
	budgetUs, queueUs, attempts uint32
	isLast                      bool
}

// batchReport holds the visits that one batch decided.
type batchReport struct {
	stage            int
	runUs, batchSize uint32
	visits           []visit
}

// track makes a new or recovered request known to both loops. The scheduler aims
// to finish it transit before dueAt.
func (l *leader) track(r *request, stream int, dueAt, transit time.Duration) {
	r.stream, r.dueAt = stream, dueAt
	r.scheduled.Stream, r.scheduled.Deadline = stream, dueAt-transit
	l.index.byDigest[r.digest] = r
	l.unfinishedCount++
	l.unfinishedBytes += int64(r.payloadBytes + len(r.output))
	l.handoff.added = append(l.handoff.added, r)
}

// accept proposes a new request and starts it.
func (l *leader) accept(r *request, stream int, submission *wire.Submission, receivedAt time.Duration) {
	dueAt := receivedAt + toDuration(submission.RemainingUs)
	l.sequence++
	r.id.Sequence, r.accept.DueClockUs = l.sequence, (dueAt + l.clockOffset).Microseconds()
	l.track(r, stream, dueAt, toDuration(submission.TransitUs))
	open := l.proposals.open(l.now, r.payloadBytes)
	open.entry.Accepts = append(open.entry.Accepts, r.accept)
	open.accepted = append(open.accepted, r)
	if needsCommittedInput(l.chain.Stages[0]) {
		open.released = append(open.released, r)
	} else {
		l.handoff.released = append(l.handoff.released, r)
	}
}

func (l *leader) recordBatch(report *batchReport) {
	for _, visited := range report.visits {
		prefetch.Object(&visited.request.record)
		prefetch.Object(visited.result)
	}
	for _, visited := range report.visits {
		prefetch.Object(&visited.request.timingStorage[report.stage])
		prefetch.Object(&visited.request.id)
	}
	for _, visited := range report.visits {
		r := visited.request
		timing := &r.timingStorage[report.stage]
		timing.BudgetUs, timing.QueueUs, timing.Attempts = visited.budgetUs, visited.queueUs, visited.attempts
		timing.RunUs, timing.BatchSize = report.runUs, report.batchSize
		r.timings = r.timings[:report.stage+1]
		l.recordResult(r, report.stage, visited.result, visited.isLast)
	}
}

func (l *leader) recordResult(r *request, stage int, result *wire.ItemResult, isLast bool) {
	if len(result.Effect) > 0 {
		r.effects = append(r.effects, &wire.StageEffect{Stage: uint32(stage), Data: result.Effect})
		r.effectBytes += len(result.Effect)
		l.unfinishedBytes += int64(len(result.Effect))
	}
	switch {
	case result.Error != nil:
		l.complete(r, nil, result.Error)
		return
	case isLast:
		l.complete(r, result.Output, nil)
		return
	}
	l.unfinishedBytes += int64(len(result.Output) - len(r.output))
	r.output = result.Output
	// A checkpoint after an at_most_once stage clears its intent, so that a later
	// failover resumes the request instead of failing it.
	next := l.chain.Stages[stage+1]
	if next.Effect.IsExternal() || l.chain.Stages[stage].Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE || l.isHandingOver {
		if open := l.logCheckpoint(r); needsCommittedInput(next) {
			open.released = append(open.released, r)
		}
	}
}

func (l *leader) logCheckpoint(r *request) *proposal {
	effects, effectBytes := l.takeEffects(r)
	r.checkpointStage = len(r.timings)
	open := l.proposals.open(l.now, len(r.output)+effectBytes)
	open.entry.Checkpoints = append(open.entry.Checkpoints, &wire.Checkpoint{
		Id: r.id, Stage: uint32(r.checkpointStage), Input: r.output, Effects: effects, Timings: wire.PackTimings(r.timings),
	})
	return open
}

// takeEffects hands r's pending effects to a checkpoint or a completion.
func (l *leader) takeEffects(r *request) (effects []*wire.StageEffect, bytes int) {
	effects, bytes, r.effects, r.effectBytes = r.effects, r.effectBytes, nil, 0
	l.unfinishedBytes -= int64(bytes)
	return effects, bytes
}

func (l *leader) logRetry(retry *wire.Retry) {
	entry := l.proposals.open(l.now, 0).entry
	entry.Retries = append(entry.Retries, retry)
}

// logIntent runs onCommit on the dispatcher's loop once intent has committed.
func (l *leader) logIntent(intent *wire.Intent, onCommit func()) {
	entry := l.awaitCommit(func() { l.dispatcher.post(onCommit) })
	entry.Intents = append(entry.Intents, intent)
}

// complete proposes r's outcome.
func (l *leader) complete(r *request, result []byte, failure *pb.Error) {
	r.outcome = &pb.Outcome{Result: result, Error: failure, CompletedLate: l.now > r.dueAt, Stages: r.timings}
	effects, effectBytes := l.takeEffects(r)
	open := l.proposals.open(l.now, len(result)+len(failure.GetMessage())+effectBytes)
	open.entry.Completions = append(open.entry.Completions, &wire.Completion{Id: r.id, Outcome: wire.PackOutcome(r.outcome), Effects: effects})
	open.completed = append(open.completed, r)
	for stage := range r.timings {
		prefetch.Object(&r.timingStorage[stage]) // the timeline reads them at the commit
	}
}

// finish delivers the outcome that committed at commitIndex.
func (l *leader) finish(r *request, commitIndex uint64) {
	r.state = stateFinished
	l.answerWaiters(r)
	l.recordCompletion(r)
	l.handoff.finished = append(l.handoff.finished, r)
	l.index.finished = append(l.index.finished, finishedKey{digest: r.digest, commitIndex: commitIndex})
	l.unfinishedCount--
	l.unfinishedBytes -= int64(r.payloadBytes + len(r.output))
	switch status := l.streamStatus[r.stream]; {
	case r.outcome.Error != nil:
		status.Failed++
	case l.now > r.dueAt:
		status.Late++
	default:
		status.OnTime++
	}
}
