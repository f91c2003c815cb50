package admission

import (
	"math"

	"example.com/vireo/internal/core/quota"
)

// measureBacklogs sets each class's measured to the work for stage that the dispatchers report. The requests that wait
// at an earlier stage count as far as they are likely to arrive. They count in possible instead, by account, if some route
// through that stage omits this one. lag is the seconds that an admitted request may take to show in the reports.
func (c *Controller) measureBacklogs(stage int) (possible [quota.TierCount]float64, lag float64) {
	queue, costs := &c.queues[stage], &c.capacity.stages[stage]
	for _, classes := range queue.accounts {
		for class := range classes {
			classes[class].measured, classes[class].dueWork = 0, classes[class].dueWork[:0]
		}
	}
	setupWork := queue.setupWork.getValue(costs.setupWork[0]) + costs.setup*float64(queue.load.Isolated)/float64(max(queue.load.Queued, 1))
	c.addMeasuredWork(queue, stage, 1, setupWork)
	typicalWork := costs.itemWork[0] + costs.setupWork[0]
	lag = loadLag.Seconds()
	for index := range c.capacity.stages {
		upstream, upstreamCosts := &c.queues[index], &c.capacity.stages[index]
		// This is the work here per second of item work there.
		ratio := (queue.recentWork + typicalWork) / (upstream.recentItemWork + upstreamCosts.itemWork[0])
		switch {
		case !upstreamCosts.possibleSuccessors.Contains(stage):
		case upstreamCosts.successors.Contains(stage):
			lag += upstreamCosts.runTimes[0]
			c.addMeasuredWork(queue, index, ratio, 0)
		default:
			for _, class := range upstream.load.Classes {
				var work float64
				for tier, queued := range class.Tiers {
					work += ratio * queued.Work.Seconds()
					possible[tier] += work
				}
			}
		}
	}
	return possible, lag
}

// addMeasuredWork adds the queue of sourceStage to the classes of target, with a factor on its work and setupWork for each request.
// Work that has been shed lets all other requests go first, and that of an earlier stage has yet to arrive. Both count only for the loosest class in use.
func (c *Controller) addMeasuredWork(target *stageQueue, sourceStage int, factor, setupWork float64) {
	source, looseShare := &c.queues[sourceStage], 1.0
	if source == target {
		looseShare = min(float64(source.load.ShedWork)/float64(max(source.load.QueuedWork, 1)), 1)
	}
	for _, reported := range source.load.Classes {
		class := findClass(c.capacity.deadlinesUs, reported.MaxDeadline.Microseconds())
		slack, work := reported.DueIn.Seconds()-c.capacity.stages[sourceStage].leadTimes[class], 0.0
		for tier, queued := range reported.Tiers {
			work += factor*queued.Work.Seconds() + setupWork*float64(queued.Count)
			if work > 0 && slack > 0 {
				target.accounts[tier][class].dueWork = append(target.accounts[tier][class].dueWork, dueWork{slack, work})
			}
			if work > 0 {
				target.accounts[tier][class].measured += (1 - looseShare) * work
				target.accounts[tier][max(target.findLoosestClass(quota.Tier(tier)), class)].measured += looseShare * work
			}
		}
	}
}

// dueWork is measured work that must start within slack.
type dueWork struct{ slack, work float64 }

// sumUrgentWork returns the work of looser classes that has waited for so long that it competes with the class at index. It is the
// most by which the work that is due at any time up to the next class's slack exceeds what spareRate serves beyond the class's own slack.
func (q accountQueue) sumUrgentWork(index int, slacks []float64, spareRate float64) (excess float64) {
	if index+1 == len(q) {
		return 0
	}
	var steps [8]float64
	stepTime := max(slacks[index+1]-slacks[index], minimumWork) / float64(len(steps)-1)
	for looser := index + 1; looser < len(q); looser++ {
		for _, due := range q[looser].dueWork {
			if step := math.Ceil(max(due.slack-slacks[index], 0) / stepTime); step < float64(len(steps)) {
				steps[int(step)] += due.work
			}
		}
	}
	var sum float64
	for step, work := range steps {
		sum += work
		excess = max(excess, sum-spareRate*stepTime*float64(step))
	}
	return excess
}

// sumMeasured returns the measured work of all classes.
func (q accountQueue) sumMeasured() (work float64) {
	for index := range q {
		work += q[index].measured
	}
	return work
}

// GetBacklog returns the worker seconds of the admitted work that has yet to start at stage.
func (c *Controller) GetBacklog(stage int) float64 {
	classes := c.queues[stage].accounts[quota.TierSurplus]
	return classes[len(classes)-1].backlog
}
