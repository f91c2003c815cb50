package scheduler

import (
	"math"
	"slices"
	"time"
)

type candidate struct {
	queue              *deadlineQueue
	builder            *batchBuilder
	now                time.Duration
	anchor, nextAnchor int
	maxRunTime, limit  time.Duration
	minItemTime        time.Duration
	runTime            time.Duration
	score, need        float64
	squareSum          float64
}

func (c *candidate) restart() {
	c.builder.reset()
	c.queue.indexes = c.queue.indexes[:0]
	c.limit, c.runTime, c.score, c.need, c.squareSum = c.maxRunTime, 0, 0, 0, 0
}

func (c *candidate) allotItemTime(entry heapEntry) time.Duration {
	q := c.queue
	return max(q.plan.allotItemTime(entry.key-c.builder.resultBase), c.minItemTime, scaleDuration(entry.request.minItemTime, q.policy.tuning.keep))
}

func (c *candidate) tryAdd(index int, itemTime time.Duration) bool {
	q, builder := c.queue, c.builder
	request, setup := q.waiting.window[index].request, q.plan.setup
	runTime := builder.predictWith(request)
	ownLimit := min(setup+request.cost+itemTime, c.maxRunTime)
	cost := float64(request.cost)
	risk := time.Duration(0)
	if q.pool.stage.index == len(q.policy.plan.stages)-1 && runTime >= setup+c.minItemTime {
		batchVariance, itemVariance := builder.profile.Variances()
		risk = time.Duration(q.policy.tuning.lastDeviations * math.Sqrt(batchVariance*float64(runTime)*float64(runTime)+itemVariance*(c.squareSum+cost*cost)))
	}
	if len(builder.requests) > 0 && runTime+risk > min(c.limit, ownLimit) {
		return false
	}
	builder.add(request)
	c.squareSum += cost * cost
	q.indexes = append(q.indexes, index)
	c.limit, c.runTime = min(c.limit, ownLimit), runTime
	inverse := 1 / float64(max(ownLimit-setup-risk, request.cost))
	need := max(cost*inverse*builder.slowdown, 1/float64(builder.maxCount))
	c.need += need
	c.score += need * (1 + q.policy.tuning.waitWeight*float64(c.now-request.enqueuedAt)*inverse)
	return true
}

func (q *deadlineQueue) buildCandidate(now time.Duration, builder *batchBuilder, anchor int, maxRunTime time.Duration) *candidate {
	tuning, window, c := &q.policy.tuning, q.waiting.window, &q.candidate
	*c = candidate{
		queue: q, builder: builder, now: now, anchor: anchor, nextAnchor: len(window), maxRunTime: maxRunTime,
		minItemTime: max(scaleDuration(q.plan.setup, tuning.minItemTime), max(minRunTime, q.pool.stage.dispatchLatency.value())-q.plan.setup),
	}
	c.restart()
	anchorItemTime := scaleDuration(c.allotItemTime(window[anchor]), tuning.anchorStep)
	for index, skips := anchor, 0; index < len(window); index++ {
		itemTime := c.allotItemTime(window[index])
		isFull := skips >= maxSkips || !builder.hasRoomFor(window[index].request)
		if isFull || itemTime > anchorItemTime {
			c.nextAnchor = min(c.nextAnchor, index)
		}
		if isFull {
			if skips < maxSkips && len(builder.requests) < builder.maxCount {
				c.score = 1
			}
			break
		}
		if !c.tryAdd(index, itemTime) {
			skips++
		}
	}
	return c
}

func (q *deadlineQueue) regroupBySize(c *candidate) {
	builder, window, tuning := c.builder, q.waiting.window, &q.policy.tuning
	if builder.predictPadding() < scaleDuration(q.plan.setup+batchOverhead, tuning.padSkip) || len(window)-c.anchor <= len(builder.requests) {
		return
	}
	anchorCost := builder.profile.SizeCost(window[c.anchor].request.document)
	q.ranking = q.ranking[:0]
	for index := c.anchor + 1; index < len(window); index++ {
		entry := window[index]
		difference := float64(anchorCost - builder.profile.SizeCost(entry.request.document))
		padding := builder.padding * max(difference, -tuning.y*difference)
		need := max(float64(q.pool.stage.meanItemCost.value())/float64(entry.cost+c.allotItemTime(entry)), 1/float64(builder.maxCount))
		loss := padding + float64(q.plan.setup)*(1-min(need, 1))
		q.ranking = append(q.ranking, uint64(math.Float32bits(float32(loss)))<<32|uint64(index))
	}
	slices.Sort(q.ranking)
	c.restart()
	c.tryAdd(c.anchor, c.allotItemTime(window[c.anchor]))
	skips := 0
	for _, rank := range q.ranking {
		index := int(uint32(rank))
		if skips >= maxSkips || !builder.hasRoomFor(window[index].request) {
			break
		}
		if !c.tryAdd(index, c.allotItemTime(window[index])) {
			skips++
		}
	}
	slices.Sort(q.indexes)
}
