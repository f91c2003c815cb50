package replica

// catchUpBytesPerTick is the least rate, 100 MiB/s, at which a paced member gains.
const catchUpBytesPerTick = 1 << 20

// catchUpPacer spreads out the old entries that a leader sends to members that are
// behind. At full speed their reads, buffers and writes delay the commits of others.
type catchUpPacer struct {
	// Entries up to pacedIndex are sent only while creditBytes is positive.
	pacedIndex                 uint64
	creditBytes, appendedBytes int
}

// refill runs every tick. recentIndex is the commit index of a moment ago. If nothing
// has committed since, the cell is idle or waits for that member, so nothing is paced.
func (p *catchUpPacer) refill(recentIndex, commitIndex uint64) {
	*p = catchUpPacer{creditBytes: min(p.creditBytes, 0) + catchUpBytesPerTick + 2*p.appendedBytes}
	if recentIndex < commitIndex {
		p.pacedIndex = recentIndex
	}
}

func (p *catchUpPacer) isPaused(index uint64) bool {
	return index <= p.pacedIndex && p.creditBytes <= 0
}

func (p *catchUpPacer) charge(firstIndex uint64, sizeBytes int) {
	if firstIndex <= p.pacedIndex {
		p.creditBytes -= sizeBytes
	}
}
