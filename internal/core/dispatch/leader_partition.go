package dispatch

import "time"

// A partition between cells leaves a coordinator on each side. Workers that reach both sides obey
// the newest claim on their stage, so each side could get some of the stages, and neither a whole
// route. A coordinator that misses a cell therefore claims all stages again, with versions that order
// the sides in the same way for every stage: by their number of cells, and then by their lowest cell.

const (
	// reclaimDelay exceeds the time of an election.
	reclaimDelay = time.Second
	// versionsPerRank exceeds the versions that a side draws afterwards, and, in microseconds, the
	// offset between the sides' wall clocks.
	versionsPerRank = 1 << 30
)

// partition is a coordinator's view of the cells. Its hosts have heard cellCount since changedAt.
type partition struct {
	cellCount   int
	changedAt   time.Duration
	isReclaimed bool
}

// reclaimStages gives every stage a new epoch on its present host, once per change of the cells that are heard.
func (l *Leader) reclaimStages(now time.Duration) {
	var cellCount int
	for _, h := range l.hosts {
		if h.isResponsive() {
			cellCount = max(cellCount, int(h.status.CellCount))
		}
	}
	if cellCount != l.partition.cellCount {
		l.partition = partition{cellCount: cellCount, changedAt: now}
	}
	if cellCount >= l.config.CellCount || l.partition.isReclaimed || now-l.partition.changedAt < reclaimDelay {
		return
	}
	l.partition.isReclaimed = true
	rank := uint64((cellCount+1)*l.config.CellCount - l.config.Cell)
	l.config.MinVersion = max(l.drawVersion(), l.versionOffset+uint64(now.Microseconds())) + rank*versionsPerRank
	for _, placement := range l.placements {
		if h := l.findHost(placement.Address); h != nil {
			l.assign(now, placement.Stage, h, placement.StandbyAddress)
		}
	}
}
