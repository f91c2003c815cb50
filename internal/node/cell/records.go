package cell

import (
	"cmp"
	"slices"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// This file runs on the leader's loop. It proposes a request's log records and
// acts on their commits.

func (l *leader) logRecord(record dispatch.Record) {
	sizeBytes, interval := 0, record.ComputeEntryInterval(l.now)
	switch record.Kind {
	case dispatch.RecordAccept:
		sizeBytes = len(record.Request.Accept) + len(record.Item.GetInput())
		if slices.ContainsFunc(getRequest(record.Request).waiters, func(caller waiter) bool { return !caller.waitForOutcome }) {
			interval = 0
		}
	case dispatch.RecordCompletion:
		r := getRequest(record.Request)
		r.isLate, r.failureRetention = r.mayBeLate(l.now), l.buildFailureRetention(r, record.Item)
		// The entry has the resume point only as far as the failure is kept.
		sizeBytes = dispatch.CountOutputBytes(record.Item) - record.Item.ResumePoint.SizeVT() + r.failureRetention.SizeVT()
		r.overlap = r.findCheckpointOverlap(record.Item)
		if r.wasQueued && l.proposals.appendToStart(record) {
			return
		}
	case dispatch.RecordCheckpoint:
		sizeBytes = dispatch.CountOutputBytes(record.Item) - record.RepeatedBytes
	}
	if l.isTransferring.Load() {
		interval = 0 // the successor would have to get the record again
	}
	open := l.proposals.openWithin(l.now, sizeBytes, interval)
	open.records = append(open.records, record)
	l.traceRecord(record)
}

// handleCommit does the work that waited for the oldest proposal.
func (l *leader) handleCommit(index uint64) {
	l.checkCommitDelay()
	committed := l.proposals.takeOldest(index)
	l.disk.recordCommit(index, committed.bytes)
	delay := l.now - committed.proposedAt
	l.minCommitDelay = min(cmp.Or(l.minCommitDelay, delay), delay)
	l.core.RecordCommitDelay(l.now, delay)
	l.traceCommit(committed, index)
	prefetchRecords(committed.records)
	l.confirmQueued(committed.queued, index)
	l.core.CommitRecords(l.now, committed.records)
	for _, record := range committed.records {
		switch record.Kind {
		case dispatch.RecordAccept:
			if r := getRequest(record.Request); !r.IsPart() && !r.wasQueued {
				l.confirmAccept(r)
			}
		case dispatch.RecordCompletion:
			l.finish(getRequest(record.Request), record.Item, index)
		}
	}
	for _, callback := range committed.onCommit {
		callback()
	}
	l.proposals.release(committed)
}

func (l *leader) confirmAccept(r *request) {
	r.state = stateAccepted
	l.streamStatus[r.Stream].Accepted++
	l.timeline.RecordAccept(r.Stream)
	l.answerWaiters(r)
}

// finish delivers the outcome that committed at commitIndex.
func (l *leader) finish(r *request, outcome *wire.Item, commitIndex uint64) {
	r.state = stateFinished
	l.answerWaiters(r)
	l.recordCompletion(r, outcome)
	if r.IsRetry && r.ID.Term == l.term {
		l.getRetryWindow(r.Stream).recordOutcome(l.now, r.getRetryHorizon(), outcome.Failure == nil)
	}
	l.index.finished = append(l.index.finished, finishedKey{request: r, commitIndex: commitIndex})
	switch status := l.streamStatus[r.Stream]; {
	case outcome.Failure != nil:
		status.Failed++
	case r.mayBeLate(l.now):
		status.Late++
	default:
		status.OnTime++
	}
}
