package partition

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A partition lends lentShare of the slots that it does not need. The rest absorbs its own bursts.
	lentShare = 0.5
	// A partition that lacks at most toleratedShortage of its target gets no worker.
	toleratedShortage = 0.02
	// A move must narrow the gap between two partitions by more than minGain workers, so that noise cannot reverse it.
	minGain = 1.2
)

// share is one partition's part in the workers of one kind. Its sizes are in slots.
type share struct {
	// cellCount is 0 while the partition is being added.
	cellCount, workerCount int
	slots, need, target    float64
	// waitingCount background requests could each use a slot that no partition needs.
	waitingCount float64
}

func (s *share) getExcess() float64 { return s.slots - s.target }

// setTargets gives each partition its share of the keys, which is that of its cells. One that needs more borrows only
// what others do not need, so its backlog or fault takes no worker that they use. A partition that is being added
// borrows up to its future share, and all of their surplus, since their need is about to fall. Otherwise
// only background requests borrow unless areNeedsKnown.
func setTargets(shares []share, areNeedsKnown bool) {
	var slots, cellCount, surplus, shortage float64
	for _, s := range shares {
		slots += s.slots
		cellCount += float64(s.cellCount)
	}
	var lendable float64
	if areNeedsKnown {
		lendable = lentShare
	}
	for index := range shares {
		s := &shares[index]
		s.target = slots * float64(s.cellCount) / max(cellCount, 1)
		if s.cellCount == 0 {
			s.need, lendable = slots/(cellCount+1), 1
		}
		surplus += max(s.target-s.need, 0)
		shortage += max(s.need-s.target, 0)
	}
	lent := min(lendable*surplus, shortage)
	spareSlots := make([]float64, len(shares))
	for index := range shares {
		if s := &shares[index]; s.need > s.target {
			s.target += lent * (s.need - s.target) / shortage
		} else if s.need < s.target {
			spareSlots[index] = max(lentShare-lent/surplus, 0) * (s.target - s.need)
			s.target -= lent * (s.target - s.need) / surplus
		}
	}
	lendToBackground(shares, spareSlots)
}

// lendToBackground gives the partitions with background requests what the others may still lend, which is spareSlots.
func lendToBackground(shares []share, spareSlots []float64) {
	var spare, shortage float64
	for index, s := range shares {
		if s.waitingCount == 0 {
			spare += spareSlots[index]
		}
	}
	for _, s := range shares {
		shortage += min(s.waitingCount, spare)
	}
	lent := min(spare, shortage)
	for index := 0; lent > 0 && index < len(shares); index++ {
		if s := &shares[index]; s.waitingCount > 0 {
			s.target += lent * min(s.waitingCount, spare) / shortage
		} else {
			s.target -= lent * spareSlots[index] / spare
		}
	}
}

// planMoves returns the slots that each partition gives to each other one. A partition never gives its last worker,
// and one without any gets one first. Unless evensOut, nothing else moves. It modifies shares.
func planMoves(shares []share, evensOut bool) (movedSlots [][]float64) {
	movedSlots = make([][]float64, len(shares))
	for index := range movedSlots {
		movedSlots[index] = make([]float64, len(shares))
	}
	for {
		source, destination := -1, slices.IndexFunc(shares, func(s share) bool { return s.workerCount == 0 })
		for index := range shares {
			if shares[index].workerCount > 1 && (source < 0 || shares[index].getExcess() > shares[source].getExcess()) {
				source = index
			}
		}
		if source < 0 {
			return movedSlots
		}
		size := shares[source].slots / float64(shares[source].workerCount)
		if destination < 0 {
			destination = slices.Index(shares, slices.MinFunc(shares, func(a, b share) int { return cmp.Compare(a.getExcess(), b.getExcess()) }))
			shortage := -shares[destination].getExcess()
			if !evensOut || shortage <= toleratedShortage*shares[destination].target || shares[source].getExcess()+shortage <= minGain*size {
				return movedSlots
			}
		}
		movedSlots[source][destination] += size
		shares[source].workerCount--
		shares[source].slots -= size
		shares[destination].workerCount++
		shares[destination].slots += size
	}
}

// roundSlots rounds up, so that the smallest worker fits, except for the error of summing fractions.
func roundSlots(slots float64) uint32 { return uint32(math.Ceil(slots - 1e-6)) }
