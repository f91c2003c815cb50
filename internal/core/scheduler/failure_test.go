package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func withEffect(stage testStage, effect pb.EffectMode) testStage {
	stage.effect = effect
	return stage
}

// findBusyWorker returns a worker with batchCount unanswered batches, advancing
// the clock until there is one.
func (c *testCell) findBusyWorker(batchCount int) *testWorker {
	c.tb.Helper()
	for range 100_000 {
		c.advance(10 * time.Microsecond)
		if index := slices.IndexFunc(c.workers, func(w *testWorker) bool { return len(w.batches) == batchCount }); index >= 0 {
			return c.workers[index]
		}
	}
	c.tb.Fatalf("no worker has %d batches", batchCount)
	return nil
}

func TestLostBatchIsRetriedOrFailedByEffectMode(t *testing.T) {
	for effect, expectedCode := range map[pb.EffectMode]string{
		effectNone:                              "",
		pb.EffectMode_EFFECT_MODE_TRANSACTIONAL: "",
		effectIdempotent:                        "",
		effectAtMostOnce:                        pb.CodeEffectUnknown,
	} {
		t.Run(effect.String(), func(t *testing.T) {
			c := newWarmCell(t, "", withEffect(newTestStage(8), effect))
			requests := c.submitAll(10, 150*ms)
			c.kill(c.findBusyWorker(1))
			c.drain()
			for _, request := range requests {
				if request.code != expectedCode || request.finishedAt > request.Deadline {
					t.Fatalf("request ended with code %q at %v, expected %q by %v",
						request.code, request.finishedAt, expectedCode, request.Deadline)
				}
			}
		})
	}
}

func TestLostRequestsAreRequeuedInDeadlineOrder(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	for i := range 40 {
		c.enqueue(time.Minute+time.Duration(i*7%40)*ms, 100<<10)
	}
	c.kill(c.findBusyWorker(1))
	c.drain()
	slices.SortFunc(c.requests, func(a, b *testRequest) int { return int(a.Deadline - b.Deadline) })
	if !slices.IsSortedFunc(c.requests, func(a, b *testRequest) int { return int(a.finishedAt - b.finishedAt) }) {
		t.Error("a request finished before one with an earlier deadline")
	}
	if sizes := c.listBatchSizes(); !slices.Equal(sizes, []int{8, 8, 8, 8, 8, 40}) {
		t.Errorf("batch sizes are %v, expected the lost 40 to be retried 8 at a time", sizes)
	}
}

func TestPoisonDocumentFailsAloneWithBoundedAttempts(t *testing.T) {
	for _, test := range []struct {
		name      string
		poison    poison
		effect    pb.EffectMode
		code      string
		maxStarts int
	}{
		{"retryable error", poisonRetryable, effectNone, pb.CodeAttemptsExhausted, 3},
		{"panic", poisonPanic, effectNone, pb.CodeAttemptsExhausted, 4},
		{"crash", poisonCrash, effectNone, pb.CodeAttemptsExhausted, 5},
		{"hang", poisonHang, effectNone, pb.CodeAttemptsExhausted, 7},
		{"crash with an external effect", poisonCrash, effectIdempotent, pb.CodeEffectUnknown, 5},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newWarmCell(t, "", withEffect(newTestStage(16), test.effect))
			poisoned := c.submitAll(64, 2*time.Second)[20]
			poisoned.poison = test.poison
			c.offer(2000, 6*time.Second, 300*ms)
			c.drain()
			if poisoned.code != test.code || poisoned.starts[0] > test.maxStarts || countFailed(c.requests) != 1 {
				t.Errorf("poison ended with %q after %d starts and %d requests failed, expected %q, at most %d and 1",
					poisoned.code, poisoned.starts[0], countFailed(c.requests), test.code, test.maxStarts)
			}
			expectOnTime(t, c.requests[:64], 63.0/64)
			expectOnTime(t, c.requests[64:], 0.999)
		})
	}
}

func TestLoggedAttemptsCountAfterAFailover(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	request := &testRequest{starts: []int{0}, poison: poisonCrash}
	request.Request = Request{Owner: request, Deadline: c.now + time.Second, LostAttempts: 4, FailedAttempts: 2}
	c.requests = append(c.requests, request)
	c.scheduler.Add(c.now, &request.Request)
	c.scheduler.Stage(0).Enqueue(c.now, &request.Request)
	c.submitAll(30, time.Second)
	c.drain()
	if request.code != pb.CodeAttemptsExhausted || request.starts[0] != 1 {
		t.Errorf("request ended with %q after %d starts, expected its last attempt only", request.code, request.starts[0])
	}
	if retried := countRequests(c.requests, func(r *testRequest) bool { return r.starts[0] > 1 }); retried > 0 {
		t.Errorf("%d other requests shared a batch with the suspect", retried)
	}
}

func TestSuspectsUseAQuarterOfTheWorkers(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(16))
	c.submitAll(4*64, time.Minute)
	c.advance(ms)
	for _, worker := range c.workers {
		if len(worker.batches) > 0 {
			c.kill(worker)
		}
	}
	c.advance(ms)
	busy := slices.DeleteFunc(slices.Clone(c.workers), func(w *testWorker) bool { return len(w.batches) == 0 })
	if len(busy) != 3 {
		t.Errorf("%d of 12 workers run suspects, expected 3", len(busy))
	}
	c.drain()
}

func TestSilentWorkerIsHedgedAndUsedAgainOnceItAnswers(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(8))
	c.offer(2000, time.Second, 200*ms)
	silent := c.findBusyWorker(1)
	silent.isSilent = true
	batchCount := len(silent.sizes)
	c.offer(2000, 2*time.Second, 200*ms)
	if extra := len(silent.sizes) - batchCount; extra > 1 || int(c.scheduler.Load(c.now).Stages[0].Workers) != 7 {
		t.Errorf("the silent worker got %d more batches and Load is %+v", extra, c.scheduler.Load(c.now))
	}
	silent.isSilent = false
	c.offer(2000, time.Second, 200*ms)
	c.drain()
	if len(silent.sizes) < batchCount+10 {
		t.Errorf("the worker got %d batches in the second after it answered", len(silent.sizes)-batchCount)
	}
	expectOnTime(t, c.requests, 0.995)
}

func TestAtMostOnceBatchOnASilentWorkerEndsAsEffectUnknownAtTheTimeout(t *testing.T) {
	c := newWarmCell(t, "", withEffect(newTestStage(4), effectAtMostOnce))
	requests := c.submitAll(10, time.Second)
	silent := c.findBusyWorker(1)
	silent.isSilent = true
	c.advance(testTimeout)
	if countRequests(requests, func(r *testRequest) bool { return r.isFinished }) > 0 {
		t.Error("a request ended before the batch timeout")
	}
	c.advance(2 * timeoutGrace)
	silent.isSilent = false
	c.advance(time.Second)
	if count := countRequests(requests, func(r *testRequest) bool { return r.code == pb.CodeEffectUnknown }); count != 10 {
		t.Errorf("%d of 10 requests ended as effect_unknown", count)
	}
}

func TestPrefetchedAtMostOnceBatchMovesOnlyIfItsRevocationIsConfirmed(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		c := newWarmCell(t, "", withEffect(newTestStage(2), effectAtMostOnce))
		c.latency = 3 * ms
		c.offer(1400, 5*time.Second, time.Second)
		c.submitAll(500, time.Minute)
		stuck := c.findBusyWorker(2)
		expectedFailures := len(stuck.batches[0].Items)
		if stuck.endsAt, stuck.isSilent = Never, !isConfirmed; !isConfirmed {
			expectedFailures += len(stuck.batches[1].Items)
		}
		c.drain()
		if got := countFailed(c.requests); got != expectedFailures {
			t.Errorf("isConfirmed = %v: %d requests failed, expected %d", isConfirmed, got, expectedFailures)
		}
	}
}

func TestSlowdownOfAWholeStageAddsFewHedges(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(40))
	c.offer(3000, time.Second, 300*ms)
	for _, worker := range c.workers {
		worker.slowdown = 5
	}
	requests := c.offer(3000, 2*time.Second, 300*ms)
	c.drain()
	if repeated := countRequests(requests, func(r *testRequest) bool { return r.starts[0] > 1 }); repeated > len(requests)/50 {
		t.Errorf("%d of %d requests ran twice, expected at most 2%%", repeated, len(requests))
	}
	if setup := c.scheduler.CostModel().SetupCost(0); setup < 30*ms || setup > 50*ms {
		t.Errorf("SetupCost = %v, expected the model to follow to about 40ms", setup)
	}
}

func TestStageWhoseWorkersAllStopHasNoUsableWorker(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(40))
	c.offer(3000, time.Second, 300*ms)
	for _, worker := range c.workers {
		worker.slowdown = 1000
	}
	c.offer(3000, 1500*ms, 300*ms)
	if workerCount := c.scheduler.Stats()[0].Workers; workerCount != 0 {
		t.Errorf("Workers = %d after 1.5s without a result, expected 0", workerCount)
	}
}

func TestStragglerIsTakenOutAndRampsBackIn(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(12))
	c.offer(4000, time.Second, 50*ms)
	straggler := c.workers[0]
	straggler.slowdown = 8
	c.offer(4000, time.Second, 50*ms)
	straggler.sizes = nil
	whileSlow := c.offer(4000, 3*time.Second, 50*ms)
	if len(straggler.sizes) == 0 || len(straggler.sizes) > 4 || slices.Max(straggler.sizes) > 1 {
		t.Errorf("the straggler got batches of %v, expected one probe a second", straggler.sizes)
	}
	straggler.slowdown, straggler.sizes = 1, nil
	c.offer(4000, 4*time.Second, 50*ms)
	c.drain()
	if len(straggler.sizes) < 30 || slices.Max(straggler.sizes[:3]) > 2 {
		t.Errorf("the recovered worker got batches of %v, expected many, starting small", straggler.sizes)
	}
	expectOnTime(t, whileSlow, 0.995)
}

func TestOnlyWorkerIsNeverAStraggler(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(1))
	c.workers[0].slowdown = 10
	for range 20 {
		request, startedAt := c.submitAll(1, 10*time.Second)[0], c.now
		if c.drain(); request.finishedAt-startedAt > 150*ms {
			t.Fatalf("a lone request took %v on a worker that needs about 90ms", request.finishedAt-startedAt)
		}
	}
}

func TestWorkerThatFailsEveryItemDoesNotUseUpAttempts(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	c.workers[0].isBroken = true
	c.offer(1000, 5*time.Second, 300*ms)
	c.drain()
	if batchCount := len(c.workers[0].sizes); batchCount > 20 || countFailed(c.requests) > 0 {
		t.Errorf("the broken worker got %d batches and %d requests failed", batchCount, countFailed(c.requests))
	}
}

func TestNewWorkerRampsUpButAFleetJoinsANewLeaderAtFullCapacity(t *testing.T) {
	old := newWarmCell(t, "", newTestStage(2))
	joined := old.addWorker(WorkerOptions{})
	old.submitAll(2000, time.Minute)
	old.drain()
	if expected := []int{1, 2, 4, 8, 16, 32, 64}; !slices.Equal(joined.sizes[:7], expected) {
		t.Errorf("a new worker's batches are %v, expected %v first", joined.sizes, expected)
	}

	successor := newColdCell(t, old.scheduler.chain, old.scheduler.EncodeModel(), newTestStage(8))
	successor.submitAll(8*64, time.Minute)
	successor.advance(0)
	if sizes := successor.listBatchSizes(); !slices.Equal(sizes, slices.Repeat([]int{64}, 8)) {
		t.Errorf("a new leader's first batches are %v, expected 8 full ones", sizes)
	}
}

func TestRolloutOfASlowerVersionKeepsDeadlinesAndBecomesTheCostModel(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(10))
	for _, old := range c.workers[:10] {
		c.addWorker(WorkerOptions{Version: "v2"}).slowdown = 1.5
		c.scheduler.Stage(0).DrainWorker(c.now, old.handle)
		batchCount := len(old.sizes)
		c.offer(3000, 500*ms, 100*ms, time.Second)
		if len(old.sizes) != batchCount || old.handle.BatchCount() != 0 {
			t.Fatal("a draining worker got a batch or still has one")
		}
		c.scheduler.Stage(0).RemoveWorker(c.now, old.handle)
	}
	c.drain()
	expectOnTime(t, c.requests, 0.995)
	if cost := c.scheduler.CostModel().ItemCost(0, 0, 100<<10, ""); cost < 1300*time.Microsecond || cost > 1700*time.Microsecond {
		t.Errorf("ItemCost = %v, expected that of the new version, 1.5ms", cost)
	}
}

// The harness checks the invariants: one end per visit, no second start at an
// at_most_once stage, no batch for a removed worker, and no request left behind.
func TestEveryRequestEndsOnceUnderRandomFaults(t *testing.T) {
	for seed := range uint64(24) {
		poisons := []poison{poisonNone, poisonRetryable, poisonPanic, poisonCrash, poisonHang}
		if seed >= 18 {
			poisons = append(poisons, poisonBatch)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			stages := make([]testStage, 1+random.IntN(4))
			for i := range stages {
				stages[i] = withEffect(newTestStage(1+random.IntN(8)), pb.EffectMode(1+random.IntN(4)))
			}
			c := newColdCell(t, newTestChain("", stages), nil, stages...)
			c.latency = time.Duration(random.Int64N(int64(5 * ms)))
			for range 100 {
				c.offer(50+500*random.Float64(), 100*ms, 0, 80*ms, time.Second)
				injectRandomFault(c, random, poisons)
			}
			for _, worker := range c.workers {
				worker.isSilent, worker.isBroken, worker.slowdown = false, false, 1
			}
			c.drain()
			c.advance(time.Minute)
			for _, status := range c.scheduler.Stats() {
				if status.Running != 0 {
					t.Errorf("an idle stage reports %d running requests", status.Running)
				}
			}
			if wakeAt := slices.Min(c.scheduler.wakeAts); wakeAt != Never {
				t.Errorf("an idle stage asks to be woken at %v", wakeAt)
			}
		})
	}
}

func injectRandomFault(c *testCell, random *rand.Rand, poisons []poison) {
	worker := c.workers[random.IntN(len(c.workers))]
	switch random.IntN(8) {
	case 0:
		c.kill(worker)
	case 1:
		worker.isSilent = true
	case 2:
		worker.slowdown = 1 + 20*random.Float64()
	case 3:
		worker.isBroken = true
	case 4:
		c.submitAll(1, time.Second)[0].poison = poisons[random.IntN(len(poisons))]
	default:
		worker.isSilent, worker.isBroken, worker.slowdown = false, false, 1
	}
}

func TestStallOfTheCallerHedgesOnlyTheWorkerThatStaysSilent(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(8))
	c.offer(2000, 200*ms, 60*ms)
	silent := c.findBusyWorker(1)
	silent.isSilent = true
	c.now += 100 * ms
	c.schedule() // the results of the stall are still unread
	if workers := int(c.scheduler.Load(c.now).Stages[0].Workers); workers != 8 {
		t.Fatalf("%d workers are usable after the stall, expected 8", workers)
	}
	c.advance(2 * maxStallAllowance)
	if workers := int(c.scheduler.Load(c.now).Stages[0].Workers); workers != 7 {
		t.Errorf("%d workers are usable once the results are read, expected 7", workers)
	}
}

func TestBatchOfUnknownCostIsNotHedgedOnTheLastWorker(t *testing.T) {
	stages := []testStage{newTestStage(2)}
	c := newColdCell(t, newTestChain("", stages), nil, stages...)
	request := c.submitAll(1, 150*ms)[0]
	request.poison = poisonHang
	c.advance(testTimeout - ms)
	if request.starts[0] != 1 {
		t.Errorf("the request started %d times before its timeout, expected 1", request.starts[0])
	}
}

func TestLongRequestsRunAfterADrainingWorkerFinishesTheFirst(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	c.offer(100, time.Second, 100*ms)
	c.drain()
	for range 3 {
		c.enqueue(time.Minute, 50<<20)
	}
	busy := c.findBusyWorker(1)
	require.Equal(t, 2, c.scheduler.Stage(0).queuedCount, "the idle worker is kept for the tight class")
	c.scheduler.Stage(0).DrainWorker(c.now, busy.handle)
	busy.endsAt = c.now + 10*ms
	c.drain()
	expectOnTime(t, c.requests, 1)
}

func TestRunningBatchKeepsItsTimeout(t *testing.T) {
	c := newWarmCell(t, "", withEffect(newTestStage(1), effectAtMostOnce))
	request := c.enqueue(time.Minute, 1)
	request.hiddenCost = testTimeout * 3 / 4
	c.findBusyWorker(1)
	chain := newTestChain("", c.stages)
	chain.Stages[0].TimeoutUs = (100 * ms).Microseconds()
	c.scheduler.Stage(0).UpdateChain(chain)
	c.drain()
	require.Empty(t, request.code)
}

// newCellWithFailingBacklog returns an at_most_once stage whose workers have all backed off from retryable errors of stream 1.
func newCellWithFailingBacklog(t *testing.T) *testCell {
	c := newWarmCell(t, "", testStage{workers: 6, setup: ms, itemCost: 30 * ms, effect: effectAtMostOnce})
	for range 6000 {
		c.enqueueOnStream(1, 10*time.Minute, 100<<10).poison = poisonRetryable
	}
	c.advance(30 * time.Second)
	return c
}

func TestRetryableErrorsOfABacklogDoNotSuspendWorkersForAnotherStream(t *testing.T) {
	c := newCellWithFailingBacklog(t)
	requests := c.offer(80, 10*time.Second, time.Second)
	c.advance(time.Second)
	expectOnTime(t, requests, 0.99)
}

func TestAnotherStreamEndsTheBackoffOfABrokenWorkerOnlyOnce(t *testing.T) {
	c := newCellWithFailingBacklog(t)
	for _, worker := range c.workers {
		worker.isBroken = true
	}
	earlierCount := countFailed(c.requests)
	for index := range 500 {
		c.enqueueOnStream(index%5, time.Minute-time.Duration(index)*100*ms, 100<<10)
		c.advance(10 * ms)
	}
	if failedCount := countFailed(c.requests) - earlierCount; failedCount > len(c.workers) {
		t.Errorf("%d broken workers failed %d requests", len(c.workers), failedCount)
	}
}

func TestRetryableErrorsOfABacklogDoNotSuspendWorkersForAStreamWithALaterDeadline(t *testing.T) {
	c := newCellWithFailingBacklog(t)
	require.Less(t, countFailed(c.requests), 3000, "the backlog is tested one request at a time")
	requests := c.offer(80, 3*time.Second, time.Hour)
	c.advance(time.Second)
	require.Equal(t, len(requests), countRequests(requests, (*testRequest).isOnTime))
}
