package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

// addedClassTimeout is how long an added class outlasts its last request.
const addedClassTimeout = 10 * time.Second

// addedClass is a deadline class for requests whose own deadline is far longer than that of their stream.
// In the stream's class, their backlog would refuse the requests that overtake it.
type addedClass struct {
	deadlineUs      int64
	unfinishedCount int
	usedAt          time.Duration
}

// trackAddedClass counts a request with timeLeft in its added class, and returns that, or nil if it needs none.
func (c *Controller) trackAddedClass(now, timeLeft time.Duration, streamDeadlineUs int64) *addedClass {
	timeLeftUs := float64(timeLeft.Microseconds())
	if timeLeftUs <= classRatio*float64(streamDeadlineUs) {
		return nil
	}
	// Powers of classRatio bound the number of classes.
	deadlineUs := int64(math.Pow(classRatio, math.Floor(math.Log(timeLeftUs)/math.Log(classRatio))))
	class := c.addedClasses[deadlineUs]
	if class == nil {
		class = &addedClass{deadlineUs: deadlineUs}
		c.addedClasses[deadlineUs] = class
		c.updateClasses()
	}
	class.unfinishedCount, class.usedAt = class.unfinishedCount+1, now
	return class
}

// updateUnfinishedClasses finds the longest deadline of the unfinished requests at each stage, and removes the unused added classes.
func (c *Controller) updateUnfinishedClasses(now time.Duration) {
	var addedDeadlineUs int64
	for deadlineUs, class := range c.addedClasses {
		if class.unfinishedCount > 0 {
			addedDeadlineUs, class.usedAt = max(addedDeadlineUs, deadlineUs), now
		} else if now-class.usedAt > addedClassTimeout {
			delete(c.addedClasses, deadlineUs)
			c.updateClasses()
		}
	}
	for stage := range c.queues {
		c.queues[stage].unfinishedDeadlineUs = addedDeadlineUs
	}
	for index, settings := range c.chain.Streams {
		if stream := &c.streams[index]; stream.unfinished.requestCount > 0 {
			for stage := range stream.route.All() {
				c.queues[stage].unfinishedDeadlineUs = max(c.queues[stage].unfinishedDeadlineUs, settings.DeadlineUs)
			}
		}
	}
}

// updateMinBacklogs charges each class for the queued requests that outnumber the unfinished ones of looser classes.
// Otherwise the work that the model misses would count for the loosest class in use, however few its requests.
func (c *Controller) updateMinBacklogs(cellCount float64) {
	counts := make([][]float64, len(c.queues))
	for stage := range counts {
		counts[stage] = make([]float64, len(c.capacity.deadlinesUs))
		for deadlineUs, class := range c.addedClasses {
			counts[stage][findClass(c.capacity.deadlinesUs, deadlineUs)] += float64(class.unfinishedCount)
		}
	}
	for index, settings := range c.chain.Streams {
		stream, class := &c.streams[index], findClass(c.capacity.deadlinesUs, settings.DeadlineUs)
		for stage := range stream.route.All() {
			counts[stage][class] += float64(stream.unfinished.requestCount)
		}
	}
	for stage, classCounts := range counts {
		queue, costs := &c.queues[stage], &c.capacity.stages[stage]
		for tier, queued := range queue.load.SumTiers() {
			meanItemWork := queued.Work.Seconds() / float64(max(queued.Count, 1))
			for class := range classCounts {
				// The factor allows for other cells that hold more of the looser requests than this one.
				looserCount := cellCount * floats.Sum(classCounts[class+1:])
				count := min(max(float64(queued.Count)/cellCount-looserCount, 0), floats.Sum(classCounts[:class+1]))
				queue.accounts[tier][class].minBacklog = count * (min(costs.itemWork[class], meanItemWork) + costs.setupWork[class])
			}
		}
	}
}

// updateClasses adopts the classes of the chain and the added ones. A new class starts with the backlog of the next tighter one.
func (c *Controller) updateClasses() {
	previousUs := c.capacity.deadlinesUs
	c.capacity = newCapacityModel(c.chain, slices.Collect(maps.Keys(c.addedClasses)))
	classCount := len(c.capacity.deadlinesUs)
	for stage := range c.queues {
		queue := &c.queues[stage]
		previous := *queue
		queue.itemWork, queue.classVisits = make([]movingMean, classCount), make([]float64, classCount)
		queue.lostShares = make([]float64, classCount)
		for tier := range queue.accounts {
			queue.accounts[tier] = make(accountQueue, classCount)
		}
		for class := 0; class < classCount && len(previous.itemWork) > 0; class++ {
			queue.copyClass(class, &previous, findClass(previousUs, c.capacity.deadlinesUs[class]), slices.Contains(previousUs, c.capacity.deadlinesUs[class]))
		}
	}
}

// copyClass copies the traffic and the efficiency too if isSameClass.
func (q *stageQueue) copyClass(class int, source *stageQueue, sourceClass int, isSameClass bool) {
	q.itemWork[class] = source.itemWork[sourceClass]
	if isSameClass {
		q.classVisits[class], q.lostShares[class] = source.classVisits[sourceClass], source.lostShares[sourceClass]
	}
	for tier, classes := range source.accounts {
		if q.accounts[tier][class].backlog = classes[sourceClass].backlog; isSameClass {
			q.accounts[tier][class] = classes[sourceClass]
		}
	}
}
