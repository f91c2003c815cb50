package autoscale

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// A request is loose if its deadline is long enough for a queue to spread its work. Such work is
// sized by its due time. Each of the ClassCount classes of loose deadlines covers one doubling.
const (
	minLooseDeadlineBits = 34
	// MinLooseDeadline is about 17 s.
	MinLooseDeadline time.Duration = 1 << minLooseDeadlineBits
	// ClassCount classes reach 13 days.
	ClassCount = 16

	// reactionTime covers the period of an autoscaler and the start of a replica.
	reactionTime = 75 * time.Second
	// The margin of a deadline is at least 1/marginDivisor of it, for errors of the cost model and for load that is not expected.
	marginDivisor = 10
	// Arrivals are expected to continue at the lower of their rate over recentTimeConstant, which is 0 soon
	// after a burst, and over half of their class's deadline, which a short burst hardly raises.
	recentTimeConstant = 5 * time.Second
)

// FindClass returns the class of a deadline, which is negative below MinLooseDeadline.
func FindClass(deadline time.Duration) int {
	return min(bits.Len64(uint64(max(deadline, 0)))-1-minLooseDeadlineBits, ClassCount-1)
}

// GetClassDeadline returns the shortest deadline of class.
func GetClassDeadline(class int) time.Duration { return MinLooseDeadline << class }

// ComputeMargin returns how long before its deadline a loose request is due.
func ComputeMargin(deadline time.Duration) time.Duration {
	return max(deadline/marginDivisor, min(reactionTime, deadline/2))
}

// DueWork describes accepted loose requests that wait at a stage or before it.
type DueWork struct {
	Class int
	// TimeLeft ends at the due time of the requests, less their run time. It may be negative.
	TimeLeft time.Duration
	// Count is the expected number of items at the stage, and Work their run time with setup.
	Count float64
	Work  time.Duration
}

// computeHorizon returns the seconds in which the work must be done. Work that is nearly or past due gets as long as a peak is held.
func (w *DueWork) computeHorizon() float64 {
	return max(w.TimeLeft, min(demandIntervals*demandInterval, GetClassDeadline(w.Class)/4)).Seconds()
}

// LooseTotals holds running totals of work, by class.
type LooseTotals [ClassCount]time.Duration

// Sum may wrap around, like its terms.
func (t *LooseTotals) Sum() (sum time.Duration) {
	for _, work := range t {
		sum += work
	}
	return sum
}

// backlogMeter follows the loose requests of one stage. Its rates are in workers, by class.
type backlogMeter struct {
	recentRates, sustainedRates [ClassCount]float64
	// history holds the results of computeDemand for the last intervals, newest first.
	history [demandIntervals]float64
}

// observeArrivals counts work when the chain accepts or refuses it. What only moves here from an earlier stage is no arrival.
func (m *backlogMeter) observeArrivals(elapsed time.Duration, previous, sample *Sample) {
	peak := slices.Max(m.history[:])
	for class := range ClassCount {
		rate := float64(sample.LooseWork[class]-previous.LooseWork[class]+sample.UpstreamWork[class]-previous.UpstreamWork[class]) / float64(elapsed)
		demand := offeredDemand{
			accepted: rate, refused: float64(sample.RefusedLooseWork[class]-previous.RefusedLooseWork[class]) / float64(elapsed),
			refusedLimit: maxRefusedRatio * max(rate, float64(sample.WorkerCount), 1), peak: peak,
		}
		m.recentRates[class] = demand.updateMean(m.recentRates[class], elapsed, recentTimeConstant)
		m.sustainedRates[class] = demand.updateMean(m.sustainedRates[class], elapsed, GetClassDeadline(class)/2)
	}
}

func (m *backlogMeter) estimateRate(class int) float64 {
	rate := min(m.recentRates[class], m.sustainedRates[class])
	if rate < idleDemand {
		return 0
	}
	return rate
}

// sumExpectedRates returns the workers that keep up with the expected arrivals.
func (m *backlogMeter) sumExpectedRates() (sum float64) {
	for class := range ClassCount {
		sum += m.estimateRate(class)
	}
	return sum
}

// computeDemand returns the least workers that finish the accepted and the expected work in time:
// the largest ratio, over all horizons, of the work that is due within a horizon to its length. It sorts due.
func (m *backlogMeter) computeDemand(due []DueWork) float64 {
	slices.SortStableFunc(due, func(a, b DueWork) int { return cmp.Compare(a.computeHorizon(), b.computeHorizon()) })
	demand := m.sumExpectedRates() // the ratio of an infinite horizon
	var acceptedSeconds, itemCount float64
	for _, work := range due {
		horizon := work.computeHorizon()
		acceptedSeconds += work.Work.Seconds()
		itemCount += work.Count
		ratio := min(acceptedSeconds/horizon, itemCount) // an item occupies one worker at most
		for class := range ClassCount {
			deadline := GetClassDeadline(class)
			ratio += m.estimateRate(class) * max(1-(deadline-ComputeMargin(deadline)).Seconds()/horizon, 0)
		}
		demand = max(demand, ratio)
	}
	return demand
}

// recordDemand adds readyWorkers, at most as many as the work itself needs.
func (m *backlogMeter) recordDemand(due []DueWork, readyWorkers float64) {
	copy(m.history[1:], m.history[:])
	demand := m.computeDemand(due)
	m.history[0] = demand + min(readyWorkers, demand)
}

// State is what a new Estimator takes over for one stage, in workers. Its fields are exported for encoding/binary.
type State struct {
	TightPeak, LoosePeak float32
	LooseRates           [ClassCount]float32
}

// GetState returns the state of the stage at index.
func (e *Estimator) GetState(index int) State { return e.meters[index].state }

// RestoreState raises the demand of the stage at index to that of another estimator's state.
func (e *Estimator) RestoreState(index int, state *State) {
	meter := &e.meters[index]
	meter.history[0] = max(meter.history[0], float64(state.TightPeak))
	backlog := &meter.backlog
	backlog.history[0] = max(backlog.history[0], float64(state.LoosePeak))
	for class, rate := range state.LooseRates {
		backlog.recentRates[class] = max(backlog.recentRates[class], float64(rate))
		backlog.sustainedRates[class] = max(backlog.sustainedRates[class], float64(rate))
	}
	meter.updateState()
}

func (m *demandMeter) updateState() {
	m.state.TightPeak, m.state.LoosePeak = float32(m.removeNoise(slices.Max(m.history[:]))), float32(slices.Max(m.backlog.history[:]))
	for class := range ClassCount {
		m.state.LooseRates[class] = float32(m.backlog.estimateRate(class))
	}
}
