package dispatch

import "time"

// The stages plan with the delays of all cells together. A cell whose commits are slow tells them
// an earlier deadline, so its own requests take smaller batches, and no others do.

const (
	// commitTimes.mean follows the last meanCommitCount entries, and floor rises toward it over floorCommitCount.
	meanCommitCount, floorCommitCount = 48, 4000
	// One commit counts as at most maxCommitRatio times the mean, and a millisecond, since a pause says little about the next one.
	maxCommitRatio = 4
	// A request gives up at most 1/maxMarginDivisor of its time.
	maxMarginDivisor = 6
)

// commitTimes describes the time from an accept to its commit.
type commitTimes struct {
	// floor is that of the fastest recent commit, which depends little on how busy the hosts are.
	mean, floor time.Duration
}

func (c *commitTimes) add(sample time.Duration) {
	c.mean += (min(sample, maxCommitRatio*c.mean+time.Millisecond) - c.mean) / meanCommitCount
	c.floor = min(c.floor+(c.mean-c.floor)/floorCommitCount, sample, c.mean)
}

// computeCommitMargin returns how much longer than at best the commits that r has ahead will take.
func (l *Leader) computeCommitMargin(r *Request) time.Duration {
	excess := l.commitTimes.mean - l.commitTimes.floor
	margin := excess
	for step := int(r.Step) + 1; step < len(r.Route); step++ {
		if NeedsCheckpoint(l.table.GetStage(r.Route[step-1]), l.table.GetStage(r.Route[step])) {
			margin += excess
		}
	}
	return min(margin, max(r.totalTime, 0)/maxMarginDivisor)
}
