package admission

import "example.com/vireo/internal/core/quota"

// measureBacklogs sets each class's measured to the work for stage that the dispatchers report. The requests that wait
// at an earlier stage count as far as they are likely to arrive. They count in possible instead, by account, if some route
// through that stage omits this one. lag is the seconds that an admitted request may take to show in the reports.
func (c *Controller) measureBacklogs(stage int) (possible [quota.TierCount]float64, lag float64) {
	queue, costs := &c.queues[stage], &c.capacity.stages[stage]
	for _, classes := range queue.accounts {
		for class := range classes {
			classes[class].measured = 0
		}
	}
	setupWork, isolatedWork := queue.setupWork.getValue(costs.setupWork[0]), costs.setup*float64(queue.load.Isolated)/float64(max(queue.load.Queued, 1))
	c.addMeasuredWork(queue, queue, 1, func(tier, class int) float64 {
		if costs.hasBatchKeys { // one stream's unshared setups must not count for the others' requests
			return queue.accounts[tier][class].setupWork.getValue(setupWork) + isolatedWork
		}
		return setupWork + isolatedWork
	})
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
			c.addMeasuredWork(queue, upstream, ratio, func(int, int) float64 { return 0 })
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

// addMeasuredWork adds the queue of source to the classes of target, with a factor on its work and a setup for each request.
// Work that has been shed lets all other requests go first, and that of an earlier stage has yet to arrive. Both count only for the loosest class in use.
func (c *Controller) addMeasuredWork(target, source *stageQueue, factor float64, getSetupWork func(tier, class int) float64) {
	looseShare := 1.0
	if source == target {
		looseShare = min(float64(source.load.ShedWork)/float64(max(source.load.QueuedWork, 1)), 1)
	}
	for _, reported := range source.load.Classes {
		class := findClass(c.capacity.deadlinesUs, reported.MaxDeadline.Microseconds())
		var work float64
		for tier, queued := range reported.Tiers {
			work += factor*queued.Work.Seconds() + getSetupWork(tier, class)*float64(queued.Count)
			if work > 0 {
				target.accounts[tier][class].measured += (1 - looseShare) * work
				target.accounts[tier][max(target.findLoosestClass(quota.Tier(tier)), class)].measured += looseShare * work
			}
		}
	}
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
