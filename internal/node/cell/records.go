package cell

import (
	"time"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

// This file runs on the leader's loop. It proposes a request's log records and
// acts on their commits.

// assignStream sets r's stream and the time at which it is due. The scheduler
// aims to finish it transit earlier.
func (r *request) assignStream(stream int, dueAt, transit time.Duration) {
	r.stream, r.dueAt = stream, dueAt
	r.scheduled.Stream, r.scheduled.Deadline = stream, dueAt-transit
}

// accept proposes a new request and starts it.
func (l *leader) accept(r *request) {
	l.index.byDigest[r.digest] = r
	l.unfinishedCount++
	l.handoff.added = append(l.handoff.added, r)
	open := l.proposals.open(l.now, len(r.accept))
	open.accepts, open.accepted = append(open.accepts, r.accept), append(open.accepted, r)
	if needsCommittedInput(l.chain.Stages[0]) {
		open.released = append(open.released, r)
	} else {
		l.handoff.released = append(l.handoff.released, r)
	}
}

func (l *leader) logProgress(records []progressRecord) {
	for index := range records {
		if records[index].isCompletion {
			prefetch.Object(&records[index].request.dueAt)
		}
	}
	for _, logged := range records {
		open := l.proposals.open(l.now, logged.sizeBytes)
		if logged.isCompletion {
			logged.isLate = l.now > logged.request.dueAt
			open.completions = append(open.completions, logged)
			continue
		}
		open.checkpoints = append(open.checkpoints, logged)
		if logged.awaitsCommit {
			open.released = append(open.released, logged.request)
		}
	}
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

// handleCommit does the work that waited for the oldest proposal.
func (l *leader) handleCommit(index uint64) {
	committed := l.proposals.takeOldest(index)
	l.handoff.released = append(l.handoff.released, committed.released...)
	prefetchRecords(committed.accepted)
	for _, r := range committed.accepted {
		r.state = stateAccepted
		l.streamStatus[r.stream].Accepted++
		l.timeline.RecordAccept(r.stream)
		l.answerWaiters(r)
	}
	for position := range committed.completions {
		completion := &committed.completions[position]
		prefetch.Object(&completion.request.record)
		prefetch.Object(&completion.request.scheduled.SizeBytes)
		prefetch.Slice(completion.timings)
	}
	for position := range committed.completions {
		l.finish(&committed.completions[position], index)
	}
	for _, callback := range committed.onCommit {
		callback()
	}
	l.proposals.release(committed)
}

// finish delivers the outcome that committed at commitIndex.
func (l *leader) finish(completion *progressRecord, commitIndex uint64) {
	r := completion.request
	r.state, r.outcome = stateFinished, completion.outcome
	l.answerWaiters(r)
	l.recordCompletion(completion)
	l.handoff.finished = append(l.handoff.finished, r)
	l.index.finished = append(l.index.finished, finishedKey{digest: r.digest, commitIndex: commitIndex})
	l.unfinishedCount--
	switch status := l.streamStatus[r.stream]; {
	case completion.failure != nil:
		status.Failed++
	case l.now > r.dueAt:
		status.Late++
	default:
		status.OnTime++
	}
}
