// Package autoscale estimates the replicas that each stage needs. Utilization cannot
// tell that, because batches shrink until they keep all workers busy. The estimate
// instead starts from the planned work, which depends little on the fleet.
//
// No replica starts within a tight deadline, so tight requests are sized by the peak of
// their arrivals. Loose ones are sized by the work that is due (backlog.go).
package autoscale

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

// SampleInterval is the least time between two calls of Estimator.Update.
const SampleInterval = demandInterval

const (
	demandInterval = 100 * time.Millisecond
	// The peak of demandIntervals is held, so that a fleet does not shrink between
	// bursts. Three windows of trendIntervals show whether the load is rising.
	trendIntervals  = 100
	demandIntervals = 3 * trendIntervals
	// Queues absorb a short burst, so demand is smoothed over bufferedDeadlineShare
	// of the mean deadline, between these limits.
	bufferedDeadlineShare        = 0.5
	minBufferTime, maxBufferTime = 200 * time.Millisecond, 2 * time.Second
	// setupTimeConstant smooths the share of setup in the work.
	setupTimeConstant = 3 * time.Second
	// A smoothed demand below idleDemand, in workers, is 0.
	idleDemand = 1e-3

	// Random arrivals alone lift the peak by about noiseDeviations of the smoothed demand.
	// That is no burst, and the square roots below already cover it.
	noiseDeviations = 2

	// baseQuantile of a window is its demand between bursts.
	baseQuantile = 0.3
	// A rising load is extrapolated to scalingDelay from now, from samples that
	// are taken to be at most maxTrendAge old. The measured growth lags the true
	// one by growthHeadroom, mostly at the start of a rise.
	scalingDelay, maxTrendAge = 3 * time.Second, 15 * time.Second
	growthHeadroom            = 1.5

	// The desired fleet is demandHeadroom times the peak demand, plus some square
	// roots of it, because small pools queue longer at the same utilization. Up to
	// tightnessHeadroom more are added where budgets leave no time for such waits, which
	// shows as a large share of setup, or a buffer time below minBufferTime.
	// journal/planned-changes.md compares other values.
	demandHeadroom                     = 1.05
	poolingHeadroom, tightnessHeadroom = 0.2, 0.9
	// shortageHeadroom square roots are added where such waits still cause misses.
	shortageHeadroom = 6
	// backlogDrainTime is how fast the desired fleet would clear late work.
	backlogDrainTime = 2 * time.Second
	// The refused work counts as at most maxRefusedRatio times the admitted work, or that many
	// workers. A larger shortfall takes more than one scaling step.
	maxRefusedRatio = 3
	// Batches of one item do not tell the setup from the item cost. The predicted savings of batches
	// count once minBatchedItemCount items have shared a batch with an earlier one.
	minBatchedItemCount = 32
)

// Sample is the state of one stage.
type Sample struct {
	// IsWarm means that the stage's costs have been learned.
	IsWarm bool
	// CanBatch means that max_batch is above 1.
	CanBatch bool
	// Work and SetupWork are running totals. Work charges each request its item cost and
	// its SetupWork: its share of the setup of the largest batch that its budget allows.
	Work, SetupWork time.Duration
	// LooseWork is the part of Work for loose requests, and RefusedLooseWork the total of the refused ones.
	LooseWork, RefusedLooseWork LooseTotals
	// Due lists the loose requests that wait. UpstreamWork sums those that wait at earlier stages.
	Due          []DueWork
	UpstreamWork [ClassCount]time.Duration
	// HasBackgroundWork means that some of Due is of a background stream.
	HasBackgroundWork bool
	// ReadyWorkers is the number that background batches leave ready for tight requests.
	ReadyWorkers float64
	// RefusedWork is the running total of the refused tight requests. Without it, a fleet that is too small would ask only for what it has.
	RefusedWork time.Duration
	// RefusedCount is the running total of all refusals. It replaces RefusedWork until IsWarm.
	RefusedCount float64
	// RequestCount is the running total of the requests behind Work.
	RequestCount uint64
	// BatchCount, ItemCount and BusyTime are running totals of the completed batches.
	BatchCount, ItemCount uint64
	BusyTime              time.Duration
	// LateWork is the cost of the queued tight requests that are past their stage budget.
	LateWork    time.Duration
	WorkerCount int
	// MeanDeadline is weighted by item cost.
	MeanDeadline time.Duration
	// UrgentWait is the queue time of the requests with the tightest deadlines.
	UrgentWait time.Duration
}

// Estimator follows the demand of one chain. It reads no clock.
type Estimator struct {
	meters []demandMeter
	// shortage, in [0, 1], is the integral of the tightest class's miss rate above shortageMissRate.
	shortage float64
}

// NewEstimator returns an estimator that has seen no demand.
func NewEstimator(stageCount int) *Estimator {
	return &Estimator{meters: make([]demandMeter, stageCount)}
}

// Grow adds stages without demand, until there are at least stageCount.
func (e *Estimator) Grow(stageCount int) {
	e.meters = append(e.meters, make([]demandMeter, max(stageCount-len(e.meters), 0))...)
}

// Update takes one sample per stage, elapsed after the previous ones. urgentSlack
// is the slack of a new request with the tightest deadline.
func (e *Estimator) Update(elapsed time.Duration, samples []Sample, urgentSlack time.Duration) {
	for index, sample := range samples {
		e.meters[index].closeInterval(elapsed, sample)
		e.meters[index].backlog.recordDemand(e.meters[index].listDueWork(), sample.ReadyWorkers)
		e.meters[index].saturation.observe(elapsed, sample)
		e.meters[index].updateState()
	}
	e.divideShortage(samples, urgentSlack)
}

// EstimateReplicas returns the desired replicas of the stage at index, at least 1.
func (e *Estimator) EstimateReplicas(index int) int { return e.meters[index].estimateReplicas() }

type demandMeter struct {
	// last is the sample at the start of the interval.
	last       Sample
	setupShare float64
	// requestRate and refusedRate, per second, are smoothed like setupShare.
	requestRate, refusedRate float64
	// These are per second too, and smoothed over trendIntervals. busyRate is in workers.
	meanRequestRate, itemRate, busyRate float64
	// shortage, in [0, 1], is how far waits at this stage explain missed deadlines.
	shortage   float64
	saturation saturation
	// itemTimes holds a cold stage's run time per item in the last intervals that completed any, newest first.
	// It has one more than there are workers, so that not all are first batches.
	itemTimes []time.Duration
	// hasRepeatedBatch means that some worker has completed a second batch.
	hasRepeatedBatch bool
	// history holds the smoothed demand of tight requests in the last intervals, in workers, newest first.
	history [demandIntervals]float64
	// intervalCount counts the intervals that history has received since the last one with background work.
	intervalCount int
	backlog       backlogMeter
	state         State
}

func (m *demandMeter) closeInterval(elapsed time.Duration, sample Sample) {
	previous := m.last
	m.requestRate = smooth(m.requestRate, float64(sample.RequestCount-previous.RequestCount)/elapsed.Seconds(), elapsed, setupTimeConstant)
	m.refusedRate = smooth(m.refusedRate, (sample.RefusedCount-previous.RefusedCount)/elapsed.Seconds(), elapsed, setupTimeConstant)
	m.measureRates(elapsed, &previous, &sample)
	if m.last = sample; !previous.IsWarm {
		if itemCount := sample.ItemCount - previous.ItemCount; itemCount > 0 {
			itemTime := (sample.BusyTime - previous.BusyTime) / time.Duration(itemCount)
			m.itemTimes = slices.Insert(m.itemTimes[:min(len(m.itemTimes), max(sample.WorkerCount, 1))], 0, itemTime)
			m.hasRepeatedBatch = m.hasRepeatedBatch || sample.BatchCount > uint64(max(sample.WorkerCount, 1))
		}
		return // the totals include guessed costs, or the time before the first sample
	}
	m.backlog.observeArrivals(elapsed, &previous, &sample)
	totalWork := sample.Work - previous.Work
	work := float64(totalWork - (sample.LooseWork.Sum() - previous.LooseWork.Sum()))
	demand := offeredDemand{
		accepted: work/float64(elapsed) + float64(sample.LateWork)/float64(backlogDrainTime),
		refused:  float64(sample.RefusedWork-previous.RefusedWork) / float64(elapsed), refusedLimit: maxRefusedRatio * max(work/float64(elapsed), 1),
		peak: slices.Max(m.history[:]),
	}
	m.intervalCount++
	if sample.HasBackgroundWork {
		m.intervalCount = 0
	}
	copy(m.history[1:], m.history[:])
	if m.history[0] = demand.updateMean(m.history[0], elapsed, m.selectSmoothingTime()); m.history[0] < idleDemand {
		m.history[0] = 0
	}
	if totalWork > 0 {
		m.setupShare = smooth(m.setupShare, float64(sample.SetupWork-previous.SetupWork)/float64(totalWork), elapsed, setupTimeConstant)
	}
}

// offeredDemand describes one interval, in workers. peak is the highest recent mean.
type offeredDemand struct{ accepted, refused, refusedLimit, peak float64 }

// updateMean lets the refused work above refusedLimit hold the mean at peak, but not raise it further.
// An outage, in which nothing is accepted, thus keeps the fleet, and the retries of its clients do not grow it.
func (d offeredDemand) updateMean(mean float64, elapsed, timeConstant time.Duration) float64 {
	limited := smooth(mean, d.accepted+min(d.refused, d.refusedLimit), elapsed, timeConstant)
	return max(limited, min(smooth(mean, d.accepted+d.refused, elapsed, timeConstant), d.peak))
}

func (m *demandMeter) measureRates(elapsed time.Duration, previous, sample *Sample) {
	updateRate := func(rate *float64, amount float64) {
		*rate = smooth(*rate, amount/elapsed.Seconds(), elapsed, trendIntervals*demandInterval)
	}
	updateRate(&m.meanRequestRate, float64(sample.RequestCount-previous.RequestCount))
	updateRate(&m.itemRate, float64(sample.ItemCount-previous.ItemCount))
	updateRate(&m.busyRate, (sample.BusyTime - previous.BusyTime).Seconds())
}

// estimateUnbatchedDemand uses the measured run time of an item until the stage has shown what batches save.
// It is at most the present fleet, since a fleet that is too small forms batches.
func (m *demandMeter) estimateUnbatchedDemand() float64 {
	if !m.last.CanBatch || m.last.ItemCount >= m.last.BatchCount+minBatchedItemCount || m.itemRate == 0 {
		return 0
	}
	return min(m.meanRequestRate*(m.busyRate/m.itemRate), float64(m.last.WorkerCount))
}

// estimateBufferTime returns the length of a burst that the queues absorb.
func (m *demandMeter) estimateBufferTime() time.Duration {
	return time.Duration(bufferedDeadlineShare * float64(m.last.MeanDeadline))
}

func (m *demandMeter) selectSmoothingTime() time.Duration {
	return min(max(m.estimateBufferTime(), minBufferTime), maxBufferTime)
}

// removeNoise returns peak without the part that Poisson arrivals explain, and at least the mean demand.
func (m *demandMeter) removeNoise(peak float64) float64 {
	mean := floats.Sum(m.history[:trendIntervals]) / trendIntervals
	deviation := mean / math.Sqrt(max(2*m.requestRate*m.selectSmoothingTime().Seconds(), 1))
	return max(peak-noiseDeviations*deviation, mean)
}

// estimateSustainedDemand returns the highest mean of the history's windows, at most peak. It returns peak until
// a window is full, and beside background work, which cannot use the workers that stay ready for a burst.
func (m *demandMeter) estimateSustainedDemand(peak float64) (demand float64) {
	if m.intervalCount < trendIntervals {
		return peak
	}
	for window := range slices.Chunk(m.history[:], trendIntervals) {
		demand = max(demand, floats.Sum(window)/trendIntervals)
	}
	return min(demand, peak)
}

// estimateGrowth returns the share by which the demand between bursts rises per
// second. It is the lesser of two successive rises, so a step or a burst gives 0.
func (m *demandMeter) estimateGrowth() float64 {
	sorted := m.history
	var bases [demandIntervals / trendIntervals]float64
	for index := range bases {
		window := sorted[index*trendIntervals:][:trendIntervals]
		slices.Sort(window)
		bases[index] = window[int(baseQuantile*trendIntervals)]
	}
	rise := min(bases[0]-bases[1], bases[1]-bases[2])
	if rise <= 0 {
		return 0
	}
	return rise / bases[0] / (trendIntervals * demandInterval).Seconds()
}

// estimateColdDemand uses the measured run times until the costs have been learned. A worker's first batch may load
// a model, so there must be a further one. Early batches are small and share little setup, so the step is bounded.
func (m *demandMeter) estimateColdDemand() float64 {
	if m.last.IsWarm || !m.hasRepeatedBatch {
		return 0
	}
	return min((m.requestRate+m.refusedRate)*slices.Min(m.itemTimes).Seconds(), (1+maxRefusedRatio)*float64(m.last.WorkerCount))
}

// listDueWork uses the same run times as estimateColdDemand until the costs have been learned.
func (m *demandMeter) listDueWork() []DueWork {
	if m.last.IsWarm {
		return m.last.Due
	}
	if !m.hasRepeatedBatch {
		return nil
	}
	due, itemTime := slices.Clone(m.last.Due), slices.Min(m.itemTimes)
	for index := range due {
		due[index].Work = time.Duration(due[index].Count * float64(itemTime))
	}
	return due
}

// estimateReplicas sizes the stage for the highest recent burst of tight requests, as it would be at the present load,
// or for their sustained demand and the loose work that is due, whichever is more.
func (m *demandMeter) estimateReplicas() int {
	peak, growth := 0.0, m.estimateGrowth()
	for index, demand := range m.history {
		age := min(time.Duration(index)*demandInterval, maxTrendAge)
		peak = max(peak, demand*(1+growthHeadroom*growth*(age+scalingDelay).Seconds()))
	}
	peak = m.removeNoise(peak)
	unbufferedShare := 1 - float64(m.estimateBufferTime())/float64(minBufferTime)
	rootCount := poolingHeadroom + tightnessHeadroom*max(m.setupShare, unbufferedShare) + shortageHeadroom*m.shortage
	// A backlog keeps every worker busy, so only arrivals need headroom for random waits.
	addHeadroom := func(demand, arrivalDemand float64) float64 {
		return demandHeadroom*demand + rootCount*math.Sqrt(arrivalDemand)
	}
	// Loose work waits during a tight burst, and runs after it.
	tightDemand, sustainedDemand := max(peak, m.estimateColdDemand(), m.estimateUnbatchedDemand()), m.estimateSustainedDemand(peak)
	demand := max(addHeadroom(tightDemand, tightDemand),
		addHeadroom(sustainedDemand+float64(m.state.LoosePeak), sustainedDemand+m.backlog.sumExpectedRates()))
	return max(int(math.Ceil(demand)), m.saturation.workerCount+1)
}

func smooth(mean, sample float64, elapsed, timeConstant time.Duration) float64 {
	return mean + min(float64(elapsed)/float64(timeConstant), 1)*(sample-mean)
}
