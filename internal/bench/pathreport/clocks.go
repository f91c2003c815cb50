package pathreport

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// clockWindow is short enough that a drift of 50 ppm adds only 0.2 ms.
	clockWindow       = 4 * time.Second
	solverRoundCount  = 200
	minRoundTripFloor = 100 * time.Microsecond
)

type machinePair struct{ from, to string }

// minDelays holds the shortest apparent delay of a message between two machines. That includes the difference of their clocks.
type minDelays map[machinePair]time.Duration

// alignClocks moves the events of each request to one machine's clock, and sorts them. It returns the largest correction.
func (t *Trace) alignClocks() (maxOffset time.Duration) {
	windows := map[time.Duration][][]*event{}
	for _, events := range t.requests {
		window := slices.MinFunc(events, compareTimes).getTime() / clockWindow
		windows[window] = append(windows[window], events)
	}
	for _, requests := range windows {
		delays := minDelays{}
		for _, events := range requests {
			delays.addMessages(events)
		}
		offsets := delays.solveOffsets()
		for _, events := range requests {
			for _, e := range events {
				e.UnixNanos -= int64(offsets[e.process.machine])
				maxOffset = max(maxOffset, offsets[e.process.machine].Abs())
			}
			slices.SortStableFunc(events, compareTimes)
		}
	}
	return maxOffset
}

func compareTimes(a, b *event) int { return cmp.Compare(a.UnixNanos, b.UnixNanos) }

// addMessages omits the messages that have several possible senders.
func (d minDelays) addMessages(events []*event) {
	for _, receipt := range events {
		if !rules[receipt.Kind].isMessage() {
			continue
		}
		if sends := listCauses(events, receipt); len(sends) == 1 && sends[0].process.machine != receipt.process.machine {
			pair, delay := machinePair{sends[0].process.machine, receipt.process.machine}, receipt.getTime()-sends[0].getTime()
			d[pair] = min(cmp.Or(d[pair], delay), delay)
		}
	}
}

// solveOffsets assumes that the fastest trip between two machines takes equally long in both directions. It
// returns the least-squares offsets, in which a pair counts with the inverse square of its shortest round trip.
func (d minDelays) solveOffsets() map[string]time.Duration {
	type neighbor struct {
		machine string
		// lead is by how much the other machine's clock is ahead of the neighbor's.
		lead   time.Duration
		weight float64
	}
	neighbors := map[string][]neighbor{}
	for pair, delay := range d {
		if returnDelay, hasReturn := d[machinePair{pair.to, pair.from}]; hasReturn {
			roundTrip := max(delay+returnDelay, minRoundTripFloor).Seconds()
			neighbors[pair.to] = append(neighbors[pair.to], neighbor{pair.from, (delay - returnDelay) / 2, 1 / (roundTrip * roundTrip)})
		}
	}
	machines := slices.Sorted(maps.Keys(neighbors))
	if len(machines) == 0 {
		return nil
	}
	offsets := map[string]time.Duration{slices.MaxFunc(machines, func(a, b string) int { return len(neighbors[a]) - len(neighbors[b]) }): 0}
	for range solverRoundCount {
		for _, machine := range machines {
			var sum, totalWeight float64
			for _, other := range neighbors[machine] {
				if offset, isKnown := offsets[other.machine]; isKnown {
					sum += other.weight * float64(offset+other.lead)
					totalWeight += other.weight
				}
			}
			if totalWeight > 0 {
				offsets[machine] = time.Duration(sum / totalWeight)
			}
		}
	}
	return offsets
}
