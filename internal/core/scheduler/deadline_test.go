package scheduler

import (
	"slices"
	"testing"
	"time"
)

func TestIdleCellRunsALoneRequestAtOnceAndABurstAsOneBatch(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	lone, startedAt := c.submitAll(1, 10*time.Second)[0], c.now
	c.advance(time.Second)
	if elapsed := lone.finishedAt - startedAt; !lone.isFinished || elapsed > 12*ms {
		t.Errorf("the lone request took %v, expected its run time of about 9ms", elapsed)
	}
	c.submitAll(40, time.Second)
	c.drain()
	if sizes := c.listBatchSizes(); !slices.Equal(sizes, []int{1, 40}) {
		t.Errorf("batch sizes are %v, expected 1 and 40", sizes)
	}
}

func TestBatchIsLimitedByPredictedTime(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(8))
	for range 10 {
		c.enqueue(60*ms, 170<<10)
		c.enqueue(60*ms, 170<<10)
		c.submitAll(6, 60*ms)
	}
	c.drain()
	expectOnTime(t, c.requests, 1)
	if sizes := c.listBatchSizes(); len(sizes) < 3 || len(sizes) > 5 {
		t.Errorf("batch sizes are %v, expected 95ms of items in 3 to 5 batches", sizes)
	}
}

func TestBatchIsLimitedByBytes(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(8))
	for _, request := range c.submitAll(9, time.Minute) {
		request.Bytes = maxBatchBytes / 4
	}
	c.submitAll(1, 2*time.Minute)[0].Bytes = 2 * maxBatchBytes
	c.drain()
	if sizes := c.listBatchSizes(); !slices.Equal(sizes, []int{1, 1, 4, 4}) {
		t.Errorf("batch sizes are %v, expected 4, 4, 1 and the oversize request alone", sizes)
	}
}

func TestDocumentsWithACostlyModeStayOutOfTightBatches(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(16))
	var tight []*testRequest
	for range 6000 {
		tight = append(tight, c.enqueue(100*ms, c.drawSize()))
		loose := c.enqueueOnStream(1, 3*time.Second, c.drawSize())
		if c.random.IntN(50) == 0 {
			loose.hiddenCost = 200 * ms
		}
		c.advance(ms)
	}
	c.drain()
	expectOnTime(t, tight[2000:], 0.995)
}

// Each case sits between the capacity that the policy has with the mechanism
// and the capacity that it has without.
func TestMechanismDecidesWhetherALoadHolds(t *testing.T) {
	skipIfShort(t)
	padded := newTestStage(20)
	padded.isPadded = true
	for _, test := range []struct {
		name, disabled string
		stages         []testStage
		rate           float64
		deadlines      []time.Duration
	}{
		{"grouping by slack", "ready_score=0", []testStage{newTestStage(40)}, 33800, []time.Duration{32 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms}},
		{"grouping by size", "regroup_gain=0", []testStage{padded}, 13500, []time.Duration{500 * ms}},
		{"a worker reserved for short batches", "reserved_workers=0", []testStage{newTestStage(2)}, 1400, append(slices.Repeat([]time.Duration{2 * time.Second}, 99), 50*ms)},
	} {
		t.Run(test.name, func(t *testing.T) {
			measure := func(policy string) float64 {
				c := newWarmCell(t, policy, test.stages...)
				c.offer(test.rate, time.Second, test.deadlines...)
				c.submitAll(200, test.deadlines[len(test.deadlines)/2])
				requests := c.offer(test.rate, 3*time.Second, test.deadlines...)
				c.drain()
				worst := 1.0
				for _, deadline := range slices.Compact(slices.Clone(test.deadlines)) {
					worst = min(worst, computeOnTimeShare(selectByDeadline(requests, deadline)))
				}
				return worst
			}
			if with, without := measure("deadline"), measure("deadline:"+test.disabled); with < 0.99 || without > 0.97 {
				t.Errorf("the worst class is %.3f on time with it and %.3f without, expected at least 0.99 and at most 0.97", with, without)
			}
		})
	}
}

func selectByDeadline(requests []*testRequest, deadline time.Duration) []*testRequest {
	return slices.DeleteFunc(slices.Clone(requests), func(r *testRequest) bool { return r.History.TotalTime != deadline })
}

func TestUrgentRequestsPassAGiantDocument(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	giant := c.enqueue(time.Minute, 300<<20)
	urgent := c.offer(300, 2*time.Second, 60*ms)
	c.drain()
	if !giant.isOnTime() {
		t.Error("the giant document is late")
	}
	expectOnTime(t, urgent[len(urgent)/10:], 0.99)
}

func TestGoodputStaysNearCapacityUnderOverload(t *testing.T) {
	skipIfShort(t)
	const capacity = 10 * 64 / 0.072
	for _, factor := range []float64{2, 10} {
		c := newWarmCell(t, "", newTestStage(10), newTestStage(10))
		startedAt := c.now
		c.offer(factor*capacity, 2500*ms, 500*ms)
		onTime := countRequests(c.requests, func(r *testRequest) bool { return r.isOnTime() && r.finishedAt > startedAt+1500*ms })
		if share := float64(onTime) / capacity; share < 0.7 {
			t.Errorf("at %v times the capacity, on-time throughput is %.2f of it, expected at least 0.7", factor, share)
		}
	}
}

func TestLateBacklogNeitherStarvesNorDelaysNewRequests(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(10), newTestStage(10))
	late := c.submitAll(10_000, -time.Second)
	fresh := c.offer(6000, 2*time.Second, 120*ms, 600*ms)
	finished := countRequests(late, func(r *testRequest) bool { return r.isFinished })
	if load := c.scheduler.Load(c.now).Stages[0]; finished < 1000 || load.LateWork == 0 {
		t.Errorf("%d late requests finished and the load is %+v, expected progress and the rest as LateWork", finished, load)
	}
	c.drain()
	expectOnTime(t, fresh, 0.99)
}

func TestLateRequestProgressesWhileTheStageIsSaturated(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	c.submitAll(20_000, time.Hour)
	c.advance(time.Second)
	late := c.submitAll(1, -time.Second)[0]
	if c.advance(500 * ms); !late.isFinished {
		t.Error("a late request is starved by a backlog that is on time")
	}
}

func TestLoneLateRequestRunsInUrgentBatches(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(20), newTestStage(20))
	c.offer(12_000, time.Second, 80*ms, time.Second)
	submittedAt, late := c.now, c.enqueue(-time.Second, 100<<10)
	fresh := c.offer(12_000, 500*ms, 80*ms, time.Second)
	c.drain()
	expectOnTime(t, fresh, 0.99)
	if latency := late.finishedAt - submittedAt; latency > 80*ms {
		t.Errorf("the late request took %v, expected no more than the urgent deadline", latency)
	}
}

func TestLoadedPlatformGetsFewerBatches(t *testing.T) {
	countBatches := func(load float64) int {
		c := newWarmCell(t, "", newTestStage(80))
		c.scheduler.Stage(0).SetPlatformLoad(load)
		c.offer(10_000, 2*time.Second, 150*ms)
		c.drain()
		expectOnTime(t, c.requests, 0.99)
		return len(c.listBatchSizes())
	}
	if idle, loaded := countBatches(0), countBatches(1); loaded > idle/2 {
		t.Errorf("%d batches at the platform's limit and %d without load, expected at most half as many", loaded, idle)
	}
}

func TestStagesWithoutCostStillFormLargeBatches(t *testing.T) {
	c := newWarmCell(t, "", testStage{workers: 16, effect: effectNone})
	c.offer(50_000, 500*ms, 150*ms, 2*time.Second)
	c.drain()
	expectOnTime(t, c.requests, 1)
	if mean := len(c.requests) / len(c.listBatchSizes()); mean < 40 {
		t.Errorf("the mean batch has %d requests, expected at least 40", mean)
	}
}

func TestPrefetchHidesTheDispatchLatency(t *testing.T) {
	skipIfShort(t)
	c := newWarmCell(t, "", testStage{workers: 2, setup: 4 * ms, itemCost: ms / 4, effect: effectNone})
	c.latency = 4 * ms
	c.submitAll(200_000, time.Hour)
	c.advance(20 * time.Second)
	c.scheduler.Load(c.now)
	c.advance(2 * time.Second)
	if utilization := c.scheduler.Load(c.now).Stages[0].Utilization; utilization < 0.95 {
		t.Errorf("Utilization = %.3f with a backlog, expected at least 0.95 (0.83 without prefetch)", utilization)
	}
}

func TestBatchesShorterThanTheLatencyArePipelined(t *testing.T) {
	c := newWarmCell(t, "", testStage{workers: 1, effect: effectNone})
	c.latency = 4 * ms
	c.offer(20_000, 5*time.Second, 150*ms)
	// Two batches in flight would carry 32,000 requests/s.
	requests := c.offer(64_000, time.Second, 150*ms)
	c.drain()
	expectOnTime(t, requests, 1)
}

func TestDesiredReplicasFollowTheLoadAndNotTheFleet(t *testing.T) {
	deadlines := []time.Duration{100 * ms, time.Second}
	measure := func(c *testCell, rate float64, duration time.Duration) int {
		c.offer(rate, duration, deadlines...)
		return int(c.scheduler.Stats()[0].DesiredReplicas)
	}
	large := newWarmCell(t, "", newTestStage(60))
	high := measure(large, 8000, 2*time.Second)
	low := measure(large, 1000, 32*time.Second)
	fromSmallFleet := measure(newWarmCell(t, "", newTestStage(4)), 8000, 2*time.Second)
	if high < 9 || high > 14 || low > 4 || fromSmallFleet < high {
		t.Errorf("desired replicas are %d at 8000/s, %d at 1000/s and %d at 8000/s on too few, expected about 12, 3 and at least 12",
			high, low, fromSmallFleet)
	}
	sized := newWarmCell(t, "", newTestStage(high))
	measure(sized, 8000, 3*time.Second)
	sized.drain()
	expectOnTime(t, sized.requests, 0.99)
}

func TestStoredChainWithARetiredParameterStillOpens(t *testing.T) {
	if _, err := ParsePolicy("deadline:spare_margin=0,pressure_gain=0,margin_gain=0"); err != nil {
		t.Error(err)
	}
}
