package scheduler

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/vireo/internal/core/quota"
)

// offerKeys is offer with the key that drawKey returns. It fails the test if a batch has two keys.
func (c *testCell) offerKeys(rate float64, duration time.Duration, drawKey func() string, deadlines ...time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.enqueue(deadlines[len(c.requests)%len(deadlines)], c.drawSize()).BatchKey = drawKey()
		c.advance(scaleDuration(time.Second, c.random.ExpFloat64()/rate))
		for _, worker := range c.workers {
			for _, batch := range worker.batches {
				if slices.ContainsFunc(batch.Items, func(item Item) bool { return item.Request.BatchKey != batch.Items[0].Request.BatchKey }) {
					c.tb.Fatalf("a batch of kind %d has several keys", batch.kind)
				}
			}
		}
	}
}

func TestInterleavedKeysFillTheirOwnBatches(t *testing.T) {
	for name, deadline := range map[string]time.Duration{"on time": time.Minute, "late": -time.Second} {
		c := newWarmCell(t, "", newTestStage(4))
		for index, request := range c.submitAll(60, deadline) {
			request.BatchKey = strconv.Itoa(index % 3)
		}
		c.drain()
		if sizes := c.listBatchSizes(); !slices.Equal(sizes, []int{20, 20, 20}) {
			t.Errorf("%s: batch sizes are %v, expected one batch of 20 for each key", name, sizes)
		}
	}
}

// Batches of one would hold 900 requests/s, and full ones 7,000.
func TestRareKeysAndTightRequestsAreOnTimeUnderLoad(t *testing.T) {
	skipIfShort(t)
	for _, test := range []struct {
		name      string
		rate      float64
		rareCount int
		rareShare float64
	}{{"one rare key", 5000, 1, 0.01}, {"20 rare keys", 4000, 20, 0.05}, {"four equal keys", 4000, 4, 1}, {"unique keys", 700, 1 << 30, 1}} {
		t.Run(test.name, func(t *testing.T) {
			c := newWarmCell(t, "", newTestStage(8))
			drawKey := func() string {
				if c.random.Float64() >= test.rareShare {
					return "common"
				}
				return strconv.Itoa(c.random.IntN(test.rareCount))
			}
			c.offerKeys(test.rate, 10*time.Second, drawKey, 100*ms, 2*time.Second, 2*time.Second)
			c.drain()
			var rare, tight []*testRequest
			for index, request := range c.requests {
				if request.BatchKey != "common" {
					rare = append(rare, request)
				}
				if index%3 == 0 {
					tight = append(tight, request)
				}
			}
			t.Logf("on time: all %.4f, rare %.4f, tight %.4f; %d batches", computeOnTimeShare(c.requests), computeOnTimeShare(rare), computeOnTimeShare(tight), len(c.listBatchSizes()))
			expectOnTime(t, rare, 0.99)
			expectOnTime(t, tight, 0.99)
		})
	}
}

func TestHedgesAndRetriesKeepKeysApart(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(8))
	drawKey := func() string { return strconv.Itoa(c.random.IntN(3)) }
	c.offerKeys(3000, time.Second, drawKey, time.Second)
	c.workers[0].isSilent, c.workers[1].isSilent = true, true
	c.kill(c.workers[2])
	c.kill(c.workers[3])
	c.offerKeys(3000, 2*time.Second, drawKey, time.Second)
	c.kill(c.workers[0])
	c.kill(c.workers[1])
	c.drain()
	if repeatedCount := countRequests(c.requests, func(r *testRequest) bool { return r.starts[0] > 1 }); repeatedCount == 0 || countFailed(c.requests) > 0 {
		t.Errorf("%d requests ran again and %d failed, expected some and none", repeatedCount, countFailed(c.requests))
	}
}

// The surplus alone would need 1.5 times the workers.
func TestSurplusWithUniqueKeysLeavesReservedRequestsOnTime(t *testing.T) {
	skipIfShort(t)
	c := newWarmCell(t, "", newTestStage(8))
	var reserved []*testRequest
	for index := range 6000 {
		c.tier = quota.TierReserved
		reserved = append(reserved, c.enqueue(100*ms, c.drawSize()))
		c.tier = quota.TierSurplus
		c.enqueueOnStream(1, 2*time.Second, c.drawSize()).BatchKey = strconv.Itoa(index)
		c.advance(scaleDuration(time.Second, c.random.ExpFloat64()/1350))
	}
	c.drain()
	expectOnTime(t, reserved, 0.99)
}

func TestSearchForABatchDoesNotScanTheQueueForEachRequest(t *testing.T) {
	const requestCount = 5000
	for name, setKey := range map[string]func(request *Request, index int){
		"many values": func(request *Request, index int) { request.BatchKey = strconv.Itoa(index % 500) },
		"two routes":  func(request *Request, index int) { request.laterCount = uint8(index % 2) },
	} {
		c := newWarmCell(t, "", newTestStage(1))
		stage := c.scheduler.Stage(0)
		stage.maxBatch = 10 * requestCount
		for index := range requestCount {
			setKey(&c.enqueue(time.Hour, 1).Request, index)
		}
		queue := stage.pools[0].queue.(*deadlineQueue)
		stage.builder.Begin(c.now, c.workers[0].handle)
		queue.FillBatch(c.now, &stage.builder)
		if count := queue.candidate.totalExcludedCount; stage.builder.Len() < 10 || count > 2*maxExcludedCount {
			t.Errorf("%s: a batch of %d requests skipped %d, expected at least 10 and at most %d", name, stage.builder.Len(), count, 2*maxExcludedCount)
		}
	}
}
