package admission

import (
	"iter"
	"time"

	"example.com/vireo/internal/core/scheduler"
)

// minRateSeconds is the shortest time over which the rates of the classes are averaged.
const minRateSeconds = 0.2

// stageQueue estimates this cell's work that has yet to start at one stage, wherever
// in the chain it is. Work is in worker seconds, and includes setup unless stated otherwise.
type stageQueue struct {
	// workers is the cell's part of the stage's usable workers. It is 0 only
	// before the first one, and keeps its value during an outage.
	workers float64
	// The stage last had that many workers at workersSeenAt, and any at servedAt.
	workersSeenAt, servedAt time.Duration
	// progressedAt is the last time at which it had a usable worker, and had completed an item or had no queue.
	progressedAt time.Duration

	// itemWork, without setup, and work are means over the admitted requests.
	itemWork, work movingMean
	// extraWork and inputBytes are means over the growth of the totals in load.
	extraWork, inputBytes movingMean
	load                  scheduler.StageLoad

	classes []classQueue
}

type classQueue struct {
	// backlog covers this class and all tighter ones, and workers is the number that can serve it soon.
	backlog, workers float64
	// workRate is the recent admitted work of this class per second.
	workRate float64
	// addedWork was admitted since the last call of advance.
	addedWork float64
}

// observeLoad follows a fall in the workers only after grantLifetime. After a stall all of them
// look overdue for a moment, and those of a stage that has moved take a moment to rejoin.
func (q *stageQueue) observeLoad(now time.Duration, load scheduler.StageLoad, cellCount float64) {
	if load.Requests > q.load.Requests && load.InputBytes >= q.load.InputBytes {
		count := float64(load.Requests - q.load.Requests)
		q.extraWork.add(max(load.ExtraWork-q.load.ExtraWork, 0).Seconds(), count)
		q.inputBytes.add(float64(load.InputBytes-q.load.InputBytes), count)
	} else if load.Requests == q.load.Requests {
		load.ExtraWork = q.load.ExtraWork // the next requests carry it
	}
	if load.Workers > 0 && (load.Queued == 0 || load.CompletedItems != q.load.CompletedItems) || q.workers == 0 {
		q.progressedAt = now
	}
	q.load = load
	if workers := float64(load.Workers) / cellCount; workers > 0 {
		if q.servedAt = now; workers >= q.workers || now-q.workersSeenAt > grantLifetime {
			q.workers, q.workersSeenAt = workers, now
		}
	}
}

// getStallTime returns the seconds for which the stage has made no progress, beyond what a batch of
// runTime seconds explains. A stall is expected to last as long again, so it adds to every backlog.
func (q *stageQueue) getStallTime(now time.Duration, runTime float64) float64 {
	return max((now-q.progressedAt-grantLifetime).Seconds()-runTime, 0)
}

// updateRates finds the workers that each class can count on: all, less those that still run looser batches.
func (q *stageQueue) updateRates(elapsed float64, slacks, runTimes []float64) {
	timeConstant := max(slacks[len(slacks)-1], minRateSeconds)
	kept := computeDecay(elapsed, timeConstant)
	for index := range q.classes {
		class := &q.classes[index]
		class.workRate = kept * (class.workRate + class.addedWork/timeConstant)
	}
	var ownRate float64
	for index, slack := range slacks {
		ownRate += q.classes[index].workRate
		var looserRate, blockingRate float64
		for looser := index + 1; looser < len(slacks); looser++ {
			yieldTime := yieldBatches * runTimes[looser]
			looserRate += q.classes[looser].workRate
			blockingRate += q.classes[looser].workRate * yieldTime / (yieldTime + slack)
		}
		blockedShare := blockingRate / max(looserRate, q.workers, minimumWork)
		q.classes[index].workers = min(max(q.workers*(1-blockedShare), ownRate+q.workers*minWorkerShare), q.workers)
	}
}

// advance serves the backlogs for elapsed seconds and corrects them by the measured work. An estimate
// above the measurement is work that the stages have not reported yet, or an error, and decays within lag.
func (q *stageQueue) advance(elapsed, measured, lag float64, slacks []float64) {
	kept, addedWork := computeDecay(elapsed, lag), 0.0
	for index := range q.classes {
		class := &q.classes[index]
		addedWork, class.addedWork = addedWork+class.addedWork, 0
		predicted := max(class.backlog+addedWork-class.workers*elapsed, 0)
		class.backlog = min(predicted, measured+(predicted-measured)*kept)
	}
	// Work beyond the estimate has come back, or runs slower than predicted. It yields to requests
	// that can still be on time, so it counts in proportion to a class's slack.
	last := len(slacks) - 1
	excess := max(measured-q.classes[last].backlog, 0)
	for index, slack := range slacks {
		q.classes[index].backlog += excess * min(slack/slacks[last], 1)
	}
}

// listLimits yields, for each class, the seconds of backlog that it can wait for. Once its slack
// exceeds that of a tighter class, the arrivals of that class overtake it. overload is throttle.overload.
func (q *stageQueue) listLimits(slacks []float64, overload float64) iter.Seq2[int, float64] {
	lastingShare := lastingRateShare + overload*(overloadRateShare-lastingRateShare)
	return func(yield func(int, float64) bool) {
		var limit, previousSlack, tighterRate float64
		for index, slack := range slacks {
			limit += max(slack-previousSlack, 0) * max(1-lastingShare*tighterRate/q.workers, 0)
			if !yield(index, overcommit*limit) {
				return
			}
			previousSlack, tighterRate = max(slack, previousSlack), tighterRate+q.classes[index].workRate
		}
	}
}
