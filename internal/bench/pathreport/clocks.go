package pathreport

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// clockWindow is short enough that a drift of 50 ppm adds only 0.2 ms.
	clockWindow      = 4 * time.Second
	solverRoundCount = 200
)

type machinePair struct{ from, to string }

// messageDelays holds the apparent delays of the messages between two machines. They include the difference of their clocks.
type messageDelays map[machinePair][]time.Duration

// findShortDelay omits the shortest tenth, because the receipt of a repeated message may be paired with a later send.
func (d messageDelays) findShortDelay(pair machinePair) time.Duration {
	slices.Sort(d[pair])
	return d[pair][len(d[pair])/10]
}

// alignClocks moves the events of each request to one machine's clock, and sorts them. It returns the largest correction.
func (t *Trace) alignClocks() (maxOffset time.Duration) {
	windows := map[time.Duration][][]*event{}
	for _, events := range t.requests {
		window := slices.MinFunc(events, compareTimes).getTime() / clockWindow
		windows[window] = append(windows[window], events)
	}
	for _, requests := range windows {
		delays := messageDelays{}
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
func (d messageDelays) addMessages(events []*event) {
	for _, receipt := range events {
		if !rules[receipt.Kind].isMessage() {
			continue
		}
		if sends := listCauses(events, receipt); len(sends) == 1 && sends[0].process.machine != receipt.process.machine {
			pair, delay := machinePair{sends[0].process.machine, receipt.process.machine}, receipt.getTime()-sends[0].getTime()
			d[pair] = append(d[pair], delay)
		}
	}
}

// solveOffsets assumes that the fast trips between two machines take equally long in both directions. It
// returns the least-squares offsets, in which a pair counts with its messages over the square of its round trip.
func (d messageDelays) solveOffsets() map[string]time.Duration {
	type neighbor struct {
		machine string
		// lead is by how much the other machine's clock is ahead of the neighbor's.
		lead   time.Duration
		weight float64
	}
	neighbors := map[string][]neighbor{}
	for pair := range d {
		reverse := machinePair{pair.to, pair.from}
		if len(d[reverse]) == 0 {
			continue
		}
		delay, returnDelay := d.findShortDelay(pair), d.findShortDelay(reverse)
		if roundTrip := (delay + returnDelay).Seconds(); roundTrip > 0 {
			weight := float64(min(len(d[pair]), len(d[reverse]))) / (roundTrip * roundTrip)
			neighbors[pair.to] = append(neighbors[pair.to], neighbor{pair.from, (delay - returnDelay) / 2, weight})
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
