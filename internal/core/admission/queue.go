package admission

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// An overload decays as if the slack were at least minOverloadSeconds.
	minOverloadSeconds = 0.2
	// A stage is paused once it has completed nothing for pauseBatchGaps times the mean gap between two results.
	pauseBatchGaps = 10
	// It is slowed once it is as far behind slowedRateShare of its recent throughput. A service that stalls seldom stops all of its batches.
	slowedRateShare = 2.0 / 3
	// A stage without workers is expected to stay so for outageFactor times as long as it has been. Lost workers seldom return sooner.
	outageFactor = 4
)

// stageQueue estimates the partition's work that has yet to start at one stage, wherever
// in the chain it is. Work is in worker seconds, and includes setup unless stated otherwise.
type stageQueue struct {
	// workers counts the stage's usable workers. It is 0 only
	// before the first one, and keeps its value during an outage.
	workers float64
	// missingWorkers is the part of workers, at most half, that has just become unusable.
	missingWorkers float64
	// The stage last had all of its workers at workersSeenAt, and any at servedAt.
	workersSeenAt, servedAt time.Duration
	// progressedAt is the last time at which it had a usable worker, and had completed an item or had no queue.
	progressedAt time.Duration
	// completedAt is the last time at which it had completed an item. At slowedRateShare, it would have completed all of them by keptUpAt.
	completedAt, keptUpAt time.Duration
	// recentCompletions counts those items, and decays with rateSeconds.
	recentCompletions float64

	// These are means over the admitted requests. itemWork is by class, and has no setup.
	itemWork  []movingMean
	setupWork movingMean
	// These are means over the growth of the totals in load.
	extraWork, queuedItemWork, inputBytes movingMean
	load                                  scheduler.StageLoad

	efficiency efficiencyMeter
	// lostShares holds the mean of the efficiencySamples for each class.
	lostShares []float64

	// These sums over the admitted requests decay with rateSeconds.
	recentWork, recentItemWork float64
	classVisits                []float64
	// recentWait is the mean seconds that the workers need for the stage's own queue.
	recentWait float64
	// recentSlowCount decays alike, and counts the slow outcomes on the routes through the stage.
	recentSlowCount float64

	accounts [quota.TierCount]accountQueue
	// shortfall is the share by which the reservations in use exceed the workers.
	shortfall float64
	// limit is the last result of resource.
	resource quota.Resource
	limit    quota.Limit
}

// accountQueue covers the requests of one tier and of those before it. It is indexed by class.
type accountQueue []classQueue

type classQueue struct {
	// backlog covers this class and all tighter ones, and workers is the number that can serve it soon.
	backlog, workers float64
	// measured is the work of this class alone that the dispatchers report.
	measured float64
	// setupWork is the mean over the admitted requests of this class and tier alone.
	setupWork movingMean
	// workRate is the recent admitted work of this class per second.
	workRate float64
	overloadLevel
	// fill is the highest ratio of a backlog to its limit, over this class and the looser ones.
	fill float64
	// Since the last call of advance, addedWork was admitted, and blockedWork refused because of this backlog.
	addedWork, blockedWork float64
}

// isInUse reports whether the class has recent traffic or queued work.
func (c *classQueue) isInUse() bool { return c.workRate > minimumWork || c.measured > 0 }

// recordAdmissions takes the values at stage from traffic. Each refusal counts refusalWeight times for the quota of refusalTier.
func (q *stageQueue) recordAdmissions(traffic []*wire.ClassDemand, stage int, deadlinesUs []int64, refusalTier quota.Tier, refusalWeight float64) {
	getValue := func(list []float32) float64 {
		if stage >= len(list) {
			return 0
		}
		return float64(list[stage])
	}
	var visits, work, itemWork float64
	for _, row := range traffic {
		class := findClass(deadlinesUs, row.DeadlineUs)
		for _, classes := range q.accounts[quota.NewTier(row.Tier):] {
			classes[class].addedWork += getValue(row.AdmittedWork)
			classes[class].blockedWork += getValue(row.BlockedWork)
		}
		if count := refusalWeight * getValue(row.RefusedReserved); count > 0 {
			q.resource.Record(refusalTier, wire.FromMicroseconds(deadlinesUs[class]), quota.Outcomes{Requests: count, Refusals: count})
		}
		q.accounts[quota.NewTier(row.Tier)][class].setupWork.add(getValue(row.AdmittedWork)-getValue(row.ItemWork), getValue(row.Visits))
		q.itemWork[class].add(getValue(row.ItemWork), getValue(row.Visits))
		q.classVisits[class] += getValue(row.Visits)
		visits += getValue(row.Visits)
		itemWork += getValue(row.ItemWork)
		work += getValue(row.AdmittedWork)
	}
	q.setupWork.add(work-itemWork, visits)
	q.recentWork, q.recentItemWork = q.recentWork+work, q.recentItemWork+itemWork
}

// observeLoad follows a fall in the workers only after grantLifetime. After a stall all of them
// look overdue for a moment, and those of a stage that has moved take a moment to rejoin.
func (q *stageQueue) observeLoad(now time.Duration, load scheduler.StageLoad) {
	if load.Requests > q.load.Requests && load.InputBytes >= q.load.InputBytes {
		count := float64(load.Requests - q.load.Requests)
		q.extraWork.add(max(load.ExtraWork-q.load.ExtraWork, 0).Seconds(), count)
		q.queuedItemWork.add(max(load.ItemWork-q.load.ItemWork, 0).Seconds(), count)
		q.inputBytes.add(float64(load.InputBytes-q.load.InputBytes), count)
	} else if load.Requests == q.load.Requests {
		load.ExtraWork = q.load.ExtraWork // the next requests carry it
	}
	if load.Workers > 0 && (load.Queued == 0 || load.CompletedItems != q.load.CompletedItems) || q.workers == 0 {
		q.progressedAt = now
	}
	if load.CompletedItems != q.load.CompletedItems {
		q.recordCompletions(now, load)
	}
	q.load = load
	if workers := load.Workers; workers > 0 {
		q.servedAt = now
		if workers >= q.workers || now-q.workersSeenAt > grantLifetime {
			q.workers, q.workersSeenAt = workers, now
		}
		q.missingWorkers = min(q.workers-workers, q.workers/2)
	}
}

// recordCompletions precedes the update of q.load. A stage without a queue is never behind, since it has only run out of work.
func (q *stageQueue) recordCompletions(now time.Duration, load scheduler.StageLoad) {
	count := float64(load.CompletedItems - min(q.load.CompletedItems, load.CompletedItems))
	coveredSeconds := rateSeconds * count / (slowedRateShare * q.recentCompletions)
	if load.Queued > 0 && coveredSeconds < (now-q.keptUpAt).Seconds() {
		q.keptUpAt += time.Duration(coveredSeconds * float64(time.Second))
	} else {
		q.keptUpAt = now
	}
	q.completedAt, q.recentCompletions = now, q.recentCompletions+count
}

func (q *stageQueue) isOverloaded() bool {
	return slices.ContainsFunc(q.accounts[quota.TierSurplus], func(class classQueue) bool { return class.currentOverload > overloadThreshold })
}

// isSaturated reports whether even the loosest class in use has a backlog of half its limit, or many refusals.
func (q *stageQueue) isSaturated() bool {
	return q.accounts[quota.TierSurplus][q.findLoosestClass(quota.TierSurplus)].fill > 0.5
}

// exceedsBatchGaps reports whether a delay of the stage's results is longer than the gaps between batches of runTime seconds explain.
func (q *stageQueue) exceedsBatchGaps(delay time.Duration, runTime float64) bool {
	busyWorkers := min(q.recentWork/rateSeconds, q.workers)
	return busyWorkers >= 1 && (delay-loadLag).Seconds() > pauseBatchGaps*runTime/busyWorkers
}

// getStallTime returns the seconds for which the stage has made no progress, beyond what a batch of
// runTime seconds explains. A stall is expected to last as long again, so it adds to every backlog.
func (q *stageQueue) getStallTime(now time.Duration, runTime float64) float64 {
	var outageTime float64
	if q.load.Running == 0 { // workers that hold batches are only overdue
		outageTime = outageFactor * (now - q.servedAt).Seconds()
	}
	return max((now-q.progressedAt-grantLifetime).Seconds()-runTime, outageTime)
}

// hasSpareWorker reports whether a usable worker is idle beside running ones. Any queue then consists of long requests,
// which the scheduler keeps off that worker for the reserved requests of the tightest class.
func (q *stageQueue) hasSpareWorker() bool {
	return q.load.Running > 0 && float64(q.load.Running+1) <= q.load.Workers
}

// updateRates finds the workers that each class can count on: all, less those that still run looser batches.
func (q accountQueue) updateRates(elapsed float64, tier quota.Tier, stage *stageQueue, costs *stageCosts, deadlinesUs []int64) {
	workers, reserved := stage.workers, stage.accounts[quota.TierReserved]
	hasSlowOutcomes := stage.recentSlowCount > targetLateShare*floats.Sum(stage.classVisits)
	for index := range q {
		class, slack := &q[index], costs.slacks[index]
		timeConstant := max(slack, rateSeconds)
		class.workRate = computeDecay(elapsed, timeConstant) * (class.workRate + class.addedWork/timeConstant)
		rise, elapsedSlacks := class.blockedWork/(overloadShare*slack*max(workers, minimumWork)), elapsed/max(slack, minOverloadSeconds)
		class.update(elapsedSlacks, rise, hasSlowOutcomes)
		class.blockedWork = 0
	}
	var ownRate float64
	for index, slack := range costs.slacks {
		ownRate += reserved[index].workRate
		var looserRate, blockingRate float64
		for looser := index + 1; looser < len(q); looser++ {
			yieldTime := yieldBatches * costs.runTimes[looser]
			looserRate += q[looser].workRate
			blockingRate += q[looser].workRate * yieldTime / (yieldTime + slack)
		}
		effective := stage.getEffectiveWorkers(tier, index, slack)
		blockedShare := blockingRate / max(looserRate, effective, minimumWork)
		q[index].workers = min(max(effective*(1-blockedShare), ownRate+effective*minWorkerShare), effective*stage.computeTimelyShare(deadlinesUs[index]))
		loneRate := costs.computeLoneRate(index, q[index].setupWork.getValue(0))
		q[index].workers = min(q[index].workers, loneRate*max(float64(stage.load.Slots), workers, minimumWork))
	}
}

// computeTimelyShare returns the share of the stage's slots whose batches end within deadlineUs. It is at least that of one slot.
func (q *stageQueue) computeTimelyShare(deadlineUs int64) float64 {
	return float64(max(q.load.Slots-q.load.Busy.CountBeyond(wire.FromMicroseconds(deadlineUs)), 1)) / float64(max(q.load.Slots, 1))
}

// findLoosestClass returns the last class with recent traffic or queued work in the account of tier, or the last of all.
func (q *stageQueue) findLoosestClass(tier quota.Tier) int {
	classes := q.accounts[tier]
	for index := range slices.Backward(classes) {
		if classes[index].isInUse() {
			return index
		}
	}
	return len(classes) - 1
}

// advance serves the backlogs for elapsed seconds. A backlog is at least the measured work of its class and the tighter ones.
// An estimate above all measured work is work that the stages have not reported yet, or an error, and decays within lag.
// possible is further work that may be waiting at earlier stages.
// While isBusy, one batch of it may be the remainder of the running batch that frees the next worker.
func (q accountQueue) advance(elapsed, possible, lag float64, costs *stageCosts, isBusy bool) {
	kept, total := computeDecay(elapsed, lag), q.sumMeasured()
	var addedWork, measured float64
	for index := range q {
		class := &q[index]
		addedWork += class.addedWork
		measured += class.measured
		class.addedWork = 0
		predicted := max(class.backlog+addedWork-class.workers*elapsed, 0)
		explained := total + possible
		if isBusy {
			explained += costs.runTimes[index]
		}
		class.backlog = max(min(predicted, explained+(predicted-explained)*kept), measured)
	}
}

// computeUsableShare returns the share of a class's slack that its backlog may take. The rest covers the errors of the model.
func (q *stageQueue) computeUsableShare(costs *stageCosts, class int) float64 {
	classes := q.accounts[quota.TierSurplus]
	otherRate := -classes[class].workRate
	for index := range classes {
		otherRate += classes[index].workRate
	}
	errorTime := errorLags*loadLag.Seconds() + costs.runTimes[class]
	share := max(maxLimitShare-otherRate/q.workers-errorTime/costs.slacks[class], minLimitShare)
	// This is the squared coefficient of variation of the time that the pool needs for a backlog of one slack.
	variance := (costs.itemVariance*costs.itemWork[class] + costs.batchVariance*costs.runTimes[class]) / (costs.slacks[class] * max(q.load.Workers, 1))
	return max(1-math.Hypot(1-share, errorDeviations*math.Sqrt(variance)), minNoisyLimitShare)
}

// fillColumn sets the column of stage in grant.
// A backlog may take its usableShares of the time that its class can wait. Once a class's slack exceeds that of a tighter one, the arrivals of that class overtake it.
func (q accountQueue) fillColumn(grant *wire.AccountGrant, stage int, slacks, usableShares, workers []float64, stallTime float64, firstStalledClass int) {
	stageCount, fill := len(grant.Backlogs)/len(q), 0.0
	for last := len(q) - 1; last >= 0; last-- {
		class, index := &q[last], last*stageCount+stage
		var limit, previousSlack, tighterRate float64
		for tighter, slack := range slacks[:last+1] {
			slack = max(min(slack, slacks[last]), previousSlack)
			limit += usableShares[last] * (slack - previousSlack) * max(1-tighterRate/workers[last], 0)
			previousSlack, tighterRate = slack, tighterRate+q[tighter].workRate
		}
		wait := class.backlog / class.workers
		if last >= firstStalledClass {
			wait += stallTime
		}
		grant.Backlogs[index], grant.BacklogLimits[index] = float32(wait), float32(limit)
		grant.Workers[index], grant.Overloads[index] = float32(class.workers), float32(class.overload)
		fill = max(fill, wait/limit, class.overload)
		class.fill = fill
	}
}
