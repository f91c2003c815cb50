package scheduler

import (
	"math"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/quota"
)

const (
	// predictionErrorBuckets are 1% wide; the last has no upper limit.
	predictionErrorBuckets = 101
	// utilizationInterval is the shortest time over which utilization is measured.
	utilizationInterval = 200 * time.Millisecond
	// On a fleet without spare workers, about 1/fullLoadItemTimeDivisor of a deadline is item time.
	fullLoadItemTimeDivisor = 3
	// continuedShareGain is the weight of one request in stageMeters.continuedShare.
	continuedShareGain = 1.0 / 64
	// noClass is above every deadline class.
	noClass = classCount
)

// stageTotals holds counters that only grow. Durations may wrap around, which
// their differences survive. The fields are exported for encoding/binary.
type stageTotals struct {
	// Requests counts the calls of Enqueue. Each request is charged its InputBytes, its ItemWork, and
	// the share of a batch's setup that it takes within its budget, in SetupWork.
	Requests, InputBytes uint64
	ItemWork, SetupWork  time.Duration
	// LooseWork is the part of both for loose requests.
	LooseWork autoscale.LooseTotals
	// ExtraWork is the predicted time of padding and of isolated batches.
	ExtraWork time.Duration
	// DelayedBatches counts the urgent batches that were queued behind others.
	DelayedBatches uint64

	// The remaining counters cover completed batches. RunTime, QueueTime and BudgetTime are sums over items.
	Batches, Items                           uint64
	BusyTime, RunTime, QueueTime, BudgetTime time.Duration
	PredictionErrors                         [predictionErrorBuckets]uint64
}

func (t *stageTotals) recordBatch(batch *Batch, runTime time.Duration) {
	itemCount := 0
	for i := range batch.Items {
		if item := &batch.Items[i]; !item.isOmitted {
			itemCount++
			t.QueueTime += item.QueueTime
			t.BudgetTime += batch.getMemberBudget(item, 0)
		}
	}
	t.recordRun(itemCount, runTime, batch.firstPrediction.Mean)
}

func (t *stageTotals) recordRun(itemCount int, runTime, predicted time.Duration) {
	t.Batches++
	t.Items += uint64(itemCount)
	t.BusyTime += runTime
	t.RunTime += runTime * time.Duration(itemCount)
	percent := 100 * float64((runTime - predicted).Abs()) / float64(predicted)
	t.PredictionErrors[int(min(percent, predictionErrorBuckets-1))]++
}

// addDifference adds what a stage counted between previous and current.
func (t *stageTotals) addDifference(previous, current *stageTotals) {
	t.Requests += current.Requests - previous.Requests
	t.InputBytes += current.InputBytes - previous.InputBytes
	t.ItemWork += current.ItemWork - previous.ItemWork
	t.SetupWork += current.SetupWork - previous.SetupWork
	t.ExtraWork += current.ExtraWork - previous.ExtraWork
	t.DelayedBatches += current.DelayedBatches - previous.DelayedBatches
	t.Batches += current.Batches - previous.Batches
	t.Items += current.Items - previous.Items
	t.BusyTime += current.BusyTime - previous.BusyTime
	t.RunTime += current.RunTime - previous.RunTime
	t.QueueTime += current.QueueTime - previous.QueueTime
	t.BudgetTime += current.BudgetTime - previous.BudgetTime
	for class := range t.LooseWork {
		t.LooseWork[class] += current.LooseWork[class] - previous.LooseWork[class]
	}
	for index := range t.PredictionErrors {
		t.PredictionErrors[index] += current.PredictionErrors[index] - previous.PredictionErrors[index]
	}
}

func (t *stageTotals) sumWork() time.Duration { return t.ItemWork + t.SetupWork + t.ExtraWork }

// Measurements is what a stage has learned besides its cost model. It goes to the
// planners in a Summary, and from there to a successor in a Plan.
type Measurements struct {
	MeanItemCost time.Duration
	// MeanDeadline is the mean History.TotalTime, weighted by item cost.
	MeanDeadline time.Duration
	// These describe the dispatch latency: the time that a batch and its result spend in transit.
	MedianLatency, MeanLatency, LatencyDeviation time.Duration
	// MeanOverrun is the mean run time of a batch above its prediction, which leaves out stalls.
	MeanOverrun time.Duration
	// EntryDelay is the mean time from the previous stage's predicted result to Enqueue.
	EntryDelay time.Duration
	// Demand is the rate of work, in workers. ReservedDemand is that of the requests before quota.TierSurplus, over a longer time.
	Demand, ReservedDemand float64
	// Utilization is the share of time that the workers ran batches.
	Utilization float64
	// PlatformLoad is the argument of SetPlatformLoad.
	PlatformLoad float64

	// UrgentClass is the tightest deadline class in use that can be on time, or
	// noClass. The remaining fields describe it; see stageMeters.
	UrgentClass                     uint8
	UrgentDeadline, UrgentWait      time.Duration
	UrgentBatchRate, UrgentVariance float64
	Delays                          packedCurve
}

// stageMeters is the state behind a stage's Measurements.
type stageMeters struct {
	totals                            stageTotals
	meanItemCost, entryDelay, overrun movingAverage
	// Dispatch is timed by the median of its latency, because one pause
	// inflates the mean and the deviation for seconds.
	dispatchLatency movingAverage
	medianLatency   movingMedian
	stalls          stallDetector
	// workSum and deadlineWorkSum decay alike, and their ratio is MeanDeadline.
	workSum, deadlineWorkSum float64
	streamWork               streamWork
	classes                  [classCount]classActivity
	// uncountedWork is the work of totals that other stages' workers run, less the work that this stage's run for later ones.
	uncountedWork time.Duration
	// reservedWork is that of the recent requests before quota.TierSurplus, with the later stages of the span, and reservedOwnWork
	// leaves those out. Both decay with trafficTimeConstant.
	reservedWork, reservedOwnWork float64
	// reservationIdleAt is reservationIdleTime after the last such request.
	reservationIdleAt time.Duration
	// continuedShare is the recent mean of Request.HasPassedStage.
	continuedShare float64
	// sizeSum covers the documents of totals.Requests.
	sizeSum float64
	// arrivedAt is the time of the last Enqueue. Classes expire by it, so a plan outlasts a time without traffic.
	arrivedAt time.Duration

	// The rates were updated at sampledAt, from the counters beside them.
	firstSampledAt, sampledAt time.Duration
	demand                    float64
	sampledWork               time.Duration
	// utilization covers the interval that ended at busySampledAt.
	utilization                    float64
	busySampledAt, sampledBusyTime time.Duration

	// urgentBatchRate, per nanosecond, is the smoothed sum of the needs of the
	// tightest class. urgentNeed is that sum since sampledAt.
	urgentBatchRate, urgentNeed float64
	// urgentVariance is the mean variance of the run time of that class's batches.
	urgentVariance float64
	// urgentWait is the queue time of those requests of that class that lead a batch.
	urgentWait movingAverage
	// delays holds, for that class, the time from the predicted result of the
	// previous stage to the start of its batch here. Other classes wait because they can afford to.
	delays delayHistogram
}

// classActivity holds the mean History.TotalTime of a deadline class, last sampled at activeAt.
type classActivity struct {
	deadline movingAverage
	activeAt time.Duration
	// reservedWork is that of its recent requests before quota.TierSurplus, apart from long ones. It decays with trafficTimeConstant.
	reservedWork float64
}

func newStageMeters() stageMeters {
	return stageMeters{firstSampledAt: Never, continuedShare: 1}
}

func (s *Stage) measureArrival(now time.Duration, request *Request) {
	if request.History.ResultSlack != 0 {
		s.entryDelay.addDelay(now, request.History.ResultSlack-(request.Deadline-now))
	}
	s.continuedShare *= 1 - continuedShareGain
	if request.HasPassedStage {
		s.continuedShare += continuedShareGain
	}
	need, laterSetup := computeNeed(request.cost, request.stageDeadline-now-s.plan.getSetup(request), s.maxBatch), time.Duration(0)
	if len(s.span.later) > 0 {
		laterSetup = s.plan.setup - s.profile().SetupCost()
		s.uncountedWork -= request.cost - request.ownCost + scaleDuration(laterSetup-request.unusedSetup, need)
	}
	request.need = float32(need)
	s.measureWork(now, request, request.ownCost, scaleDuration(s.plan.batchCost-laterSetup, need))

	routeTime := max(request.History.TotalTime, 0) * time.Duration(1+request.laterCount)
	leastNeed := computeNeed(request.cost, routeTime/time.Duration(fullLoadItemTimeDivisor*s.GetRoute(request.Stream).Len()), s.maxBatch)
	leastWork := request.cost + scaleDuration(s.plan.batchCost-request.unusedSetup, leastNeed)
	s.streamWork.add(request.Stream, leastWork)
	if request.Tier != quota.TierSurplus {
		s.reservedWork += float64(leastWork)
		s.reservationIdleAt = now + reservationIdleTime
	}
}

// measureWork counts a request with its item cost and its share of a setup at this stage alone.
func (s *Stage) measureWork(now time.Duration, request *Request, cost, setupWork time.Duration) {
	s.meanItemCost.add(now, cost)
	totalTime, class := max(request.History.TotalTime, 0), &s.classes[request.class]
	class.activeAt, s.arrivedAt = now, now
	class.deadline.add(now, totalTime)
	s.workSum += float64(cost)
	s.deadlineWorkSum += float64(cost) * float64(totalTime)

	s.totals.Requests++
	s.totals.InputBytes += uint64(request.Bytes)
	s.totals.ItemWork += cost
	s.totals.SetupWork += setupWork
	if request.Tier != quota.TierSurplus {
		s.reservedOwnWork += float64(cost + setupWork)
	}
	if request.looseDeadline != 0 {
		s.totals.LooseWork[autoscale.FindClass(request.looseDeadline)] += cost + setupWork
	}
}

// streamWork holds sums that decay alike: the work of each stream at full load, the requests of all, and the time that they cover.
type streamWork struct {
	sums                         []float64
	total, requestCount, elapsed float64
}

func (w *streamWork) add(stream int, work time.Duration) {
	for len(w.sums) <= stream {
		w.sums = append(w.sums, 0)
	}
	w.sums[stream] += float64(work)
	w.total += float64(work)
	w.requestCount++
}

func (w *streamWork) decay(kept float64, elapsed time.Duration) {
	w.elapsed += float64(elapsed)
	if w.requestCount < 1 {
		return
	}
	for stream, sum := range w.sums {
		w.sums[stream] = math.Floor(kept * sum) // so that a silent stream reaches 0
	}
	w.total, w.requestCount, w.elapsed = kept*w.total, kept*w.requestCount, kept*w.elapsed
}

// estimateStreamDemand returns the workers that stream needs at its recent rate, and at its reserved rate of mean requests.
func (s *Stage) estimateStreamDemand(stream int) (recent, reserved float64) {
	work := &s.streamWork
	if stream < len(work.sums) {
		recent = work.sums[stream] / max(work.elapsed, float64(ExchangeInterval))
	}
	if stream < len(s.routes) && s.IsUsedBy(stream) {
		reserved = s.chain.GetStreams()[stream].GetReservedRate() * work.total / max(work.requestCount, 1) / float64(time.Second)
	}
	return recent, reserved
}

func (m *stageMeters) observeLatency(now, latency time.Duration) {
	m.dispatchLatency.addDelay(now, latency)
	m.medianLatency.add(latency)
}

// observeOverrun limits the sample, since one stream's document can exceed its prediction by any factor, and all streams are charged the mean.
func (m *stageMeters) observeOverrun(now, runTime, predicted time.Duration) {
	m.overrun.add(now, min(runTime-predicted, delayOutlierFactor*predicted))
}

// updateRates brings the smoothed values up to now.
func (s *Stage) updateRates(now time.Duration) {
	if s.firstSampledAt == Never {
		s.firstSampledAt, s.sampledAt, s.busySampledAt = now, now-ExchangeInterval, now
	}
	elapsed := now - s.sampledAt
	if elapsed <= 0 {
		return
	}
	s.demand = smooth(s.demand, float64(s.totals.sumWork()-s.sampledWork)/float64(elapsed), elapsed, demandTimeConstant)
	s.urgentBatchRate = smooth(s.urgentBatchRate, s.urgentNeed/float64(elapsed), elapsed, demandTimeConstant)
	s.sampledAt, s.sampledWork, s.urgentNeed = now, s.totals.sumWork(), 0
	kept := smooth(1, 0, elapsed, trafficTimeConstant)
	s.workSum, s.deadlineWorkSum = kept*s.workSum, kept*s.deadlineWorkSum
	s.streamWork.decay(kept, elapsed)
	s.reservedWork, s.reservedOwnWork = kept*s.reservedWork, kept*s.reservedOwnWork
	for index := range s.classes {
		s.classes[index].reservedWork *= kept
	}
	s.delays.decay(elapsed)
	// Idle workers add no samples, and refusals for a past overrun would keep them idle.
	s.overrun.sum = smooth(s.overrun.sum, 0, scaleDuration(elapsed, 1-s.utilization), delayTimeConstant)
	if interval := now - s.busySampledAt; interval >= utilizationInterval {
		s.utilization = min(float64(s.totals.BusyTime-s.sampledBusyTime)/float64(interval)/float64(max(s.usableWorkers, 1)), 1)
		s.busySampledAt, s.sampledBusyTime = now, s.totals.BusyTime
	}
}

func (s *Stage) takeMeasurements() Measurements {
	measured := Measurements{
		MeanItemCost: s.meanItemCost.value(), MeanDeadline: time.Duration(s.deadlineWorkSum / max(s.workSum, 1)),
		MedianLatency: s.medianLatency.value(), MeanOverrun: s.overrun.value(),
		MeanLatency: s.dispatchLatency.value(), LatencyDeviation: s.dispatchLatency.deviation(), EntryDelay: s.entryDelay.value(),
		Demand: s.demand, ReservedDemand: s.reservedOwnWork / float64(trafficTimeConstant), Utilization: s.utilization, PlatformLoad: s.platformLoad,
		UrgentClass: noClass, UrgentWait: s.urgentWait.value(), UrgentBatchRate: s.urgentBatchRate, UrgentVariance: s.urgentVariance,
		Delays: s.delays.weights.pack(),
	}
	for index := range s.classes {
		if class := &s.classes[index]; s.arrivedAt-class.activeAt < classIdleTimeout && class.deadline.value() > s.plan.FixedTime {
			measured.UrgentClass, measured.UrgentDeadline = uint8(index), class.deadline.value()
			break
		}
	}
	s.protectIdleReservation(&measured)
	return measured
}

// restoreMeasurements continues from those of the other shards, except for the rates, which add up.
func (m *stageMeters) restoreMeasurements(now time.Duration, saved *Measurements) {
	m.meanItemCost, m.entryDelay = newMovingAverage(now, saved.MeanItemCost, 0), newMovingAverage(now, saved.EntryDelay, 0)
	m.dispatchLatency = newMovingAverage(now, saved.MeanLatency, saved.LatencyDeviation)
	m.medianLatency, m.overrun = newMovingMedian(saved.MedianLatency), newMovingAverage(now, saved.MeanOverrun, 0)
	m.workSum = saved.Demand * float64(trafficTimeConstant)
	m.deadlineWorkSum = m.workSum * float64(saved.MeanDeadline)
	m.utilization = saved.Utilization
	if saved.UrgentClass < noClass {
		m.classes[saved.UrgentClass] = classActivity{deadline: newMovingAverage(now, saved.UrgentDeadline, 0), activeAt: now}
	}
	m.urgentVariance, m.urgentWait = saved.UrgentVariance, newMovingAverage(now, saved.UrgentWait, 0)
	m.delays = unpackHistogram(&saved.Delays)
}
