package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// addedClassTimeout is how long an added class outlasts its last request.
const addedClassTimeout = 10 * time.Second

// addedClass is a deadline class for requests whose own deadline is far longer than that of any tighter class.
// In that class, their backlog would refuse the requests that overtake it.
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
	class := c.openAddedClass(roundToAddedClass(timeLeftUs))
	class.unfinishedCount, class.usedAt = class.unfinishedCount+1, max(now, class.usedAt)
	return class
}

// KeepShorterClass reports whether deadline is positive and below that of the stream. If so, its class exists until dueAt,
// also at a new leader. Without it, the request's queued work would count in a far tighter class.
func (c *Controller) KeepShorterClass(now time.Duration, streamIndex int, deadline, dueAt time.Duration) bool {
	deadlineUs := deadline.Microseconds()
	if deadlineUs <= 0 || deadlineUs >= c.chain.Streams[streamIndex].DeadlineUs {
		return false
	}
	classDeadlineUs := c.capacity.deadlinesUs[findClass(c.capacity.deadlinesUs, deadlineUs)]
	class := c.addedClasses[classDeadlineUs]
	if float64(deadlineUs) > classRatio*float64(classDeadlineUs) {
		class = c.openAddedClass(roundToAddedClass(float64(deadlineUs)))
	}
	if class != nil {
		class.usedAt = max(class.usedAt, now, dueAt)
	}
	return true
}

// roundToAddedClass rounds down to a power of classRatio, which bounds the number of classes.
func roundToAddedClass(deadlineUs float64) int64 {
	return int64(math.Pow(classRatio, math.Floor(math.Log(deadlineUs)/math.Log(classRatio))))
}

// adoptClasses adds the classes that a gateway has inserted. No Ticket counts a request below its
// stream's deadline in its class, so such a class counts as used until those requests are due.
func (c *Controller) adoptClasses(now time.Duration, traffic []*wire.ClassDemand) {
	for _, row := range traffic {
		class := c.addedClasses[row.DeadlineUs]
		if class == nil && c.capacity.deadlinesUs[findClass(c.capacity.deadlinesUs, row.DeadlineUs)] < row.DeadlineUs {
			class = c.openAddedClass(row.DeadlineUs)
			class.usedAt = now
		}
		if class != nil && len(row.AdmittedWork) > 0 && row.DeadlineUs < c.capacity.longestStreamDeadlineUs {
			class.usedAt = max(class.usedAt, now+wire.FromMicroseconds(row.DeadlineUs))
		}
	}
}

func (c *Controller) openAddedClass(deadlineUs int64) *addedClass {
	class := c.addedClasses[deadlineUs]
	if class == nil {
		class = &addedClass{deadlineUs: deadlineUs}
		c.addedClasses[deadlineUs] = class
		c.updateClasses()
	}
	return class
}

func (c *Controller) removeUnusedClasses(now time.Duration) {
	for deadlineUs, class := range c.addedClasses {
		if class.unfinishedCount > 0 {
			class.usedAt = max(now, class.usedAt)
		} else if now-class.usedAt > addedClassTimeout {
			delete(c.addedClasses, deadlineUs)
			c.updateClasses()
		}
	}
}

// updateClassesOfChain follows a change of the chain. Queued requests keep their deadlines, so a class
// in use that the chain no longer has becomes an added one until they are due.
func (c *Controller) updateClassesOfChain() {
	nextUs := newCapacityModel(c.chain, nil).deadlinesUs
	for class, deadlineUs := range c.capacity.deadlinesUs {
		isInUse := slices.ContainsFunc(c.queues, func(queue stageQueue) bool {
			return class < len(queue.accounts[quota.TierSurplus]) && queue.accounts[quota.TierSurplus][class].isInUse()
		})
		if isInUse && c.addedClasses[deadlineUs] == nil && !slices.Contains(nextUs, deadlineUs) {
			c.addedClasses[deadlineUs] = &addedClass{deadlineUs: deadlineUs, usedAt: c.updatedAt + wire.FromMicroseconds(deadlineUs)}
		}
	}
	c.updateClasses()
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
