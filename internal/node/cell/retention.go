package cell

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// The ledger counts an outcome's retention from the clock of its entry, which is set at the proposal. The log clock
// must therefore not count a long wait for the commit. It is linear within a term, so only a new term can omit that wait.

const (
	normalCommitDelay = 250 * time.Millisecond
	// maxElectionDelay exceeds the time of a usual failover, and that for which a leader without a quorum still proposes.
	maxElectionDelay = 2 * time.Second
	// retentionToleranceDivisor gives the part of a retention that a commit's delay may use.
	retentionToleranceDivisor = 256
)

func computeRetentionTolerance(chain *pb.Chain) time.Duration {
	shortest := ledger.GetRetention(nil)
	for _, stream := range chain.Streams {
		shortest = min(shortest, ledger.GetRetention(stream))
	}
	return shortest / retentionToleranceDivisor
}

// startClock sets the term's log clock, and logs how far that is behind the clocks of earlier terms.
func (l *leader) startClock(anchors *clockAnchors, logged ledger.ClockState) {
	estimate, isKnown := anchors.current.estimate(l.now)
	clock, isRewound := max(estimate, logged.LastClock), anchors.current.commitDelay > min(l.retentionTolerance, maxElectionDelay)
	// An earlier term's anchor shows whether the entries behind estimate had waited unnoticed.
	previousEstimate, _ := anchors.previous.estimate(l.now)
	isBehind := anchors.previous.term > 0 && previousEstimate-clockLags(logged.Lags).find(anchors.previous.term)-clock > normalCommitDelay
	if isRewound {
		clock = max(clock-anchors.current.commitDelay, logged.LastClock-maxElectionDelay)
	}
	l.clockOffset, l.clockLostTerm, l.clockLags = clock-l.now, logged.LostTerm, logged.Lags
	if !isKnown || isBehind {
		l.clockLostTerm = l.term
	}
	if !isKnown || isBehind || isRewound {
		l.clockLags = computeClockLags(logged, clock, l.now, anchors.previous, anchors.current)
		entry := l.proposals.open(l.now, 0).entry
		entry.ClockLost, entry.ClockLags = !isKnown, l.clockLags
	}
}

// checkCommitDelay ends the term, without a further entry, if the oldest proposal has waited too long. That happens if the whole cell is paused.
// A delay that all commits have does not count: it delays the expiry too, and the next term would have it again.
func (l *leader) checkCommitDelay() {
	if l.proposals.proposedCount == 0 || l.isResigning || l.minCommitDelay == 0 {
		return
	}
	// An entry may wait for the sync of the previous one before its own.
	if delay := l.now - l.proposals.uncommitted[0].proposedAt; delay > max(l.retentionTolerance, maxElectionDelay)+2*l.minCommitDelay {
		l.isResigning = true
		l.node.logger.Warn("resigning, so that the delay of a commit shortens no retention", "term", l.term, "delay", delay)
		l.node.tasks.Go(func() { l.node.log.Resign(l.term) })
	}
}

// mayHaveExpired reports whether another attempt of submission, whose key is absent from stream, can have finished and expired.
func (l *leader) mayHaveExpired(batch *submissionBatch, submission *wire.Submission, stream *pb.Stream) bool {
	if submission.MaxAgeUs == 0 {
		return false
	}
	startClock := batch.minSentClock - wire.FromMicroseconds(submission.MaxAgeUs)
	age := l.now + l.clockOffset - startClock
	for _, increase := range l.retentionIncreases {
		// As at the gateway, half of the retention is the margin for the clocks of clients and gateways.
		margin := wire.FromMicroseconds(increase.PreviousRetentionUs) / 2
		if age >= margin && startClock-margin <= wire.FromMicroseconds(increase.ClockUs) && increase.Stream == stream.Name {
			return true
		}
	}
	return age >= ledger.GetRetention(stream)/2
}
