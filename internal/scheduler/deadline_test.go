package scheduler

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestIdleCellRunsALoneRequestAtOnceAndABurstAsOneBatch(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	lone, startedAt := c.submitAll(1, 10*time.Second)[0], c.now
	c.advance(time.Second)
	if elapsed := lone.finioverloadedAt - startedAt; !lone.isFinished || elapsed > 12*ms {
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
		{"grouping by slack", "ready_score=0", []testStage{newTestStage(40)}, 33600, []time.Duration{32 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms, 400 * ms}},
		{"grouping by size", "regroup_gain=0", []testStage{padded}, 13500, []time.Duration{500 * ms}},
		{"a worker reserved for short batches", "reserved_workers=0", []testStage{newTestStage(2)}, 1200, append(slices.Repeat([]time.Duration{2 * time.Second}, 99), 50*ms)},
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
	return slices.DeleteFunc(slices.Clone(requests), func(r *testRequest) bool { return r.totalTime() != deadline })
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
		onTime := countRequests(c.requests, func(r *testRequest) bool { return r.isOnTime() && r.finioverloadedAt > startedAt+1500*ms })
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
	low := measure(large, 1000, (demandIntervals+2)*demandInterval)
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

func TestBudgetCurve(t *testing.T) {
	type stage struct{ weight, fullItemTime float64 }
	for _, test := range []struct {
		name            string
		stages          []stage
		slack, expected time.Duration
	}{
		{"no slack", []stage{{1, 100}, {3, 100}}, -5, 0},
		{"in proportion to the weights", []stage{{1, 100}, {3, 100}}, 40, 10},
		{"a full later stage leaves the rest", []stage{{1, 100}, {3, 30}}, 80, 50},
		{"a full first stage takes no more", []stage{{3, 30}, {1, 100}}, 80, 30},
		{"beyond full batches", []stage{{1, 100}, {3, 300}}, 800, 200},
		{"a later stage that cannot batch", []stage{{1, 100}, {3, 0}}, 40, 40},
		{"no stage can batch", []stage{{1, 0}, {3, 0}}, 40, 0},
		{"the last stage", []stage{{2, 100}}, 250, 250},
	} {
		plan := newChainPlan(len(test.stages))
		for i, stage := range test.stages {
			plan.stages[i].weight, plan.stages[i].fullItemTime = stage.weight, stage.fullItemTime
		}
		plan.buildBudgetCurve(0)
		if got := plan.stages[0].allotItemTime(test.slack); got != test.expected {
			t.Errorf("%s: allotItemTime(%d) = %d, expected %d", test.name, test.slack, got, test.expected)
		}
	}
}

func TestAdjustMargin(t *testing.T) {
	const raised = 0.3
	for _, test := range []struct {
		name         string
		margin       float64
		misses       int
		level        loadLevel
		headroom     float64
		expectedSign float64
	}{
		{"misses above the target", initialMargin, 50, loadBusy, 1, 1},
		{"misses below the target", initialMargin, 0, loadBusy, 1, -1},
		{"misses despite spare capacity", initialMargin, 50, loadSpare, 1, 1},
		{"spare capacity keeps the initial margin", initialMargin, 0, loadSpare, 1, 0},
		{"spare capacity lowers a raised margin", raised, 0, loadSpare, 1, -1},
		{"overload does not raise it", initialMargin, 900, loadOverloaded, 1, 0},
		{"overload lowers a raised margin", raised, 900, loadOverloaded, 1, -1},
		{"no headroom", initialMargin, 50, loadBusy, 0, 0},
		{"upper limit", maxMargin, 900, loadBusy, 1, 0},
		{"lower limit", minMargin, 0, loadBusy, 1, 0},
	} {
		class := deadlineClass{margin: test.margin, outcomes: 1000, misses: test.misses}
		class.adjustMargin(feedbackInterval, 0.01, test.headroom, test.level)
		if change := class.margin - test.margin; (change == 0) != (test.expectedSign == 0) || math.Signbit(change) != (test.expectedSign < 0) {
			t.Errorf("%s: the margin changed by %v, expected the sign %v", test.name, change, test.expectedSign)
		}
	}
}
