package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/sys/prefetch"
)

const (
	// maxSkips requests that do not fit end the search for one that does.
	maxSkips = 8
	// maxExcludedCount requests of other keys end a build, and also the search for a further anchor, each of which scans the window again.
	maxExcludedCount = 1 << 16
	// The next anchor is the first request with anchorStep times the item time.
	anchorStep = 1.4
	// waitWeight converts the slack that waiting has used up into score.
	waitWeight = 4
	// errorDeviations of a batch's run time must fit into the slack that it leaves.
	errorDeviations = 2.5
	// A request with less slack than minPassOverGaps worker gaps is never passed over.
	minPassOverGaps = 4
	// A document larger than the anchor pads the whole batch, a smaller one only itself.
	largerDocumentWeight = 3
)

// candidate is a possible batch: its anchor, and the less urgent requests that
// fit into the time that every member allows.
//
// The need of a request is the share that it would take of a batch of its
// equals, so the needs in a batch sum to at most 1, and the rest is wasted
// setup. Waiting for more urgent requests reduces that waste but uses up slack,
// which raises the need at later stages. The score adds the two: a batch is
// dispatched when the cost of the wait so far has reached the waste.
type candidate struct {
	queue   *deadlineQueue
	builder *BatchBuilder
	// workerGap is the mean time from now until another worker is free.
	now, workerGap time.Duration
	// maxRunTime applies whatever the members allow.
	maxRunTime time.Duration
	// drainItemTime clears the queued urgent requests soonest. It is at most the fixed cost of a
	// batch, and takes at most half of a slack.
	drainItemTime time.Duration
	batchVariance float64

	// totalExcludedCount is the number of times that the builds since begin have skipped a request for its key.
	totalExcludedCount int

	anchor int
	// Requests with up to groupItemTime are about as urgent as the anchor. Others
	// only top the batch up, to topUpLimit, which ignores the anchor's keptItemTime.
	groupItemTime, topUpLimit time.Duration
	// leftSlack is what the anchor has left after its item time, and maxAllowance
	// the part of that item time that an uncertain batch may give up.
	leftSlack    float64
	maxAllowance time.Duration
	// indexes are the members' positions in the window, ascending.
	indexes []int
	shape   batchShape
	// limit is the shortest run time that a member allows.
	runTime, limit time.Duration
	score          float64
	// costVariance is the sum of the variances of the members' costs.
	costVariance float64
	// modeCost is the largest of a member. protectedSlack is the least delay that a member can afford,
	// which is half of what its item time leaves, among those that can afford their own costly mode.
	modeCost, protectedSlack time.Duration
	ranking                  []uint64
}

// computeNeed returns the share of a batch with itemTime that cost takes.
func computeNeed(cost, itemTime time.Duration, maxCount int) float64 {
	if cost*time.Duration(maxCount) <= itemTime {
		return 1 / float64(maxCount)
	}
	return float64(cost) / float64(max(itemTime, cost, 1))
}

func (c *candidate) begin(now time.Duration, queue *deadlineQueue, builder *BatchBuilder) {
	stage := queue.pool.stage
	c.queue, c.builder, c.anchor, c.totalExcludedCount = queue, builder, -1, 0
	c.now, c.workerGap = now, queue.plan.UrgentRunTime/time.Duration(max(stage.usableWorkers, 1))
	c.maxRunTime = stage.computeMaxRunTime()
	c.batchVariance = stage.span.batchVariance
	// With urgent work w and a free worker every g, batches of item time x end
	// the last of them after x + g*w/x, which is least at the square root of g*w.
	urgentWork := queue.waiting.sumWindowCostBefore(builder.resultBase + queue.plan.UrgentSlack)
	drainItemTime := time.Duration(queue.tuning.drainGain * math.Sqrt(float64(urgentWork)*float64(c.workerGap)))
	c.drainItemTime = min(drainItemTime, queue.plan.batchCost)
}

func (c *candidate) getRequest(index int) *Request { return c.queue.waiting.getRequest(index) }

// clear removes all members and keeps the anchor.
func (c *candidate) clear() {
	plan, anchor := c.queue.plan, &c.queue.waiting.window[c.anchor]
	slack, itemTime := anchor.key-c.builder.resultBase, c.allotItemTime(c.anchor)
	c.groupItemTime = scaleDuration(itemTime, anchorStep)
	c.topUpLimit = plan.getSetup(c.getRequest(c.anchor)) + anchor.cost + max(c.getRequest(c.anchor).budget.allotItemTime(slack), min(c.drainItemTime, slack/2))
	c.leftSlack, c.maxAllowance = float64(max(slack-itemTime, 0)), itemTime-max(plan.MinItemTime, min(c.drainItemTime, slack/2), c.getRequest(c.anchor).keptItemTime)
	c.indexes, c.shape = c.indexes[:0], c.builder.batchShape
	c.runTime, c.limit, c.score, c.costVariance = 0, c.maxRunTime, 0, 0
	c.modeCost, c.protectedSlack = 0, Never
}

// allotItemTime returns the item time that the request at index allows now.
func (c *candidate) allotItemTime(index int) time.Duration {
	request, slack := c.getRequest(index), c.queue.waiting.window[index].key-c.builder.resultBase
	return max(request.budget.allotItemTime(slack), min(c.drainItemTime, slack/2), request.keptItemTime)
}

// findFirstAnchor returns 0, except that a straggler or a distant worker passes over the requests
// that it would delay too much.
func (c *candidate) findFirstAnchor() int {
	if !c.builder.isStraggler {
		return 0
	}
	plan, index := c.queue.plan, 0
	minRunTime := scaleDuration(plan.UrgentRunTime, c.builder.slowdown)
	isTooSlow := func() bool {
		return c.builder.worker.health.isStraggler && plan.setup+c.allotItemTime(index) < minRunTime && !c.isSoonerOnStraggler(index)
	}
	for index < len(c.queue.waiting.window) && (!c.canAffordLink(index) || isTooSlow()) {
		index++
	}
	return index
}

// isSoonerOnStraggler reports whether the request at index can afford the builder's worker, and has waited for a faster one in vain.
func (c *candidate) isSoonerOnStraggler(index int) bool {
	request := c.getRequest(index)
	delay := scaleDuration(c.queue.plan.getSetup(request)+request.cost, c.builder.slowdown-1)
	return delay < c.queue.waiting.window[index].key-c.queue.plan.getReserve(request)-c.builder.resultBase && c.now-request.enqueuedAt > delay/2
}

// build fills the candidate in queue order from anchor on, and returns the next
// anchor worth trying.
func (c *candidate) build(anchor int) (nextAnchor int) {
	window := c.queue.waiting.window
	c.anchor, nextAnchor = anchor, len(window)
	c.clear()
	excludedCount, totalExcludedLimit := 0, c.totalExcludedCount+maxExcludedCount
	for index, skips := anchor, 0; index < len(window); index++ {
		if c.shape.excludesByKey(c.getRequest(index)) {
			nextAnchor = min(nextAnchor, index)
			c.totalExcludedCount++
			if c.totalExcludedCount > totalExcludedLimit {
				return nextAnchor
			}
			if c.getRequest(index).BatchKey == c.shape.batchKey {
				continue // the routes form few classes, which all fill their batches
			}
			excludedCount++
			if excludedCount == min(c.shape.maxCount, maxSkippedKeys) {
				c.score++ // with that many of other keys behind it, waiting for its own only adds to the queue
			}
			continue
		}
		if !c.shape.HasRoomFor(c.getRequest(index)) {
			if c.shape.count < c.shape.maxCount {
				c.score = max(c.score, 1) // full by bytes or by the timeout, which the needs do not count
			}
			return min(nextAnchor, index)
		}
		itemTime := c.allotItemTime(index)
		if itemTime > c.groupItemTime {
			nextAnchor = min(nextAnchor, index)
		}
		if !c.tryAdd(index, itemTime) {
			if skips++; skips == maxSkips {
				return min(nextAnchor, index)
			}
		}
	}
	if len(c.indexes) == len(window)-anchor {
		return len(window) // every later candidate is a subset of this one
	}
	return nextAnchor
}

// tryAdd adds the request at index unless the batch would become too long for
// it or for a member, or if the costly mode of one could make another late. The first request is always added, if it can afford the link.
func (c *candidate) tryAdd(index int, itemTime time.Duration) bool {
	if !c.canAffordLink(index) {
		return false
	}
	plan, request := c.queue.plan, c.getRequest(index)
	runTime := c.shape.PredictWith(request)
	ownLimit := min(plan.getSetup(request)+request.cost+itemTime, c.maxRunTime)
	costVariance := c.costVariance + request.costVariance
	allowance := c.computeAllowance(runTime, costVariance)
	limit := min(c.limit, ownLimit)
	if len(c.indexes) > 0 && (runTime+allowance > limit || (itemTime > c.groupItemTime && runTime+allowance > c.topUpLimit)) {
		return false
	}
	modeCost, protectedSlack := max(c.modeCost, request.modeCost), c.protectedSlack
	if slack := max(c.queue.waiting.window[index].key-c.builder.resultBase-itemTime, 0) / 2; request.modeCost <= slack {
		protectedSlack = min(protectedSlack, slack)
	}
	if modeCost > protectedSlack {
		return false
	}
	c.modeCost, c.protectedSlack = modeCost, protectedSlack
	c.shape.include(request)
	c.indexes = append(c.indexes, index)
	c.runTime, c.limit, c.costVariance = runTime, limit, costVariance

	ownItemTime := max(ownLimit-plan.getSetup(request)-allowance, request.cost)
	need := computeNeed(scaleDuration(request.cost, c.shape.slowdown), ownItemTime, c.shape.maxCount)
	c.score += need * (1 + waitWeight*float64(c.now+c.workerGap-request.enqueuedAt)/float64(ownItemTime))
	return true
}

func (c *candidate) computeVariance(runTime time.Duration, costVariance float64) float64 {
	return c.batchVariance*float64(runTime)*float64(runTime) + costVariance
}

// computeAllowance returns the time to keep free in a batch that is less
// predictable than an urgent one. Independent errors add in quadrature, so it is
// near 0 while much slack is left, and matters at the end of the chain.
func (c *candidate) computeAllowance(runTime time.Duration, costVariance float64) time.Duration {
	excess := c.computeVariance(runTime, costVariance) - c.queue.pool.stage.urgentVariance
	if excess <= 0 {
		return 0
	}
	return min(time.Duration(math.Sqrt(c.leftSlack*c.leftSlack+errorDeviations*errorDeviations*excess)-c.leftSlack), c.maxAllowance)
}

// mustDispatchNow reports whether the anchor could not afford to be passed over,
// which happens in small pools, where workers are seldom free.
func (c *candidate) mustDispatchNow() bool {
	return c.queue.waiting.window[c.anchor].key-c.queue.plan.getReserve(c.getRequest(c.anchor))-c.builder.resultBase < minPassOverGaps*c.workerGap
}

// computeMaxStartDeviation returns how uncertain the end of a running batch may be for the candidate
// to be queued behind it. Otherwise it is better off on the next idle worker.
func (c *candidate) computeMaxStartDeviation() time.Duration {
	saving := c.queue.pool.stage.medianLatency.value() / 2
	return max(scaleDuration(c.allotItemTime(c.anchor), startDeviationShare), saving)
}

// regroupBySize rebuilds a batch with much padding from its anchor and the
// requests that add the least waste: their padding, less the setup that they
// would cost elsewhere. The anchor stays, so no request is passed over for ever.
func (c *candidate) regroupBySize() {
	q, window := c.queue, c.queue.waiting.window
	setup := float64(q.plan.setup + BatchOverhead)
	if float64(c.shape.predictPadding())*q.tuning.regroupGain < setup || len(window)-c.anchor == len(c.indexes) {
		return
	}
	anchorCost, meanCost := c.getRequest(c.anchor).sizeCost, q.pool.stage.sumMeanItemCosts()
	for index := c.anchor + 1; index < len(window); index++ {
		request := c.getRequest(index)
		prefetch.Object(&request.BatchKey)
		prefetch.Object(&request.sizeCost)
	}
	c.ranking = c.ranking[:0]
	for index := c.anchor + 1; index < len(window); index++ {
		if !c.shape.hasKeyOf(c.getRequest(index)) {
			continue
		}
		difference := float64(anchorCost - c.getRequest(index).sizeCost)
		need := computeNeed(meanCost, window[index].cost+c.allotItemTime(index), c.shape.maxCount)
		waste := c.shape.padding*max(difference, -largerDocumentWeight*difference) + setup*(1-need)
		// The bits of non-negative floats sort as the floats do.
		c.ranking = append(c.ranking, uint64(math.Float32bits(float32(waste)))<<32|uint64(index))
	}
	slices.Sort(c.ranking)
	c.clear()
	c.tryAdd(c.anchor, c.allotItemTime(c.anchor))
	skips := 0
	for _, rank := range c.ranking {
		index := int(uint32(rank))
		if skips == maxSkips || !c.shape.HasRoomFor(c.getRequest(index)) {
			break
		}
		if !c.tryAdd(index, c.allotItemTime(index)) {
			skips++
		}
	}
	slices.Sort(c.indexes)
}
