package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
)

const (
	ms = time.Millisecond

	testTimeout = 4 * time.Second

	effectNone       = pb.EffectMode_EFFECT_MODE_NONE
	effectIdempotent = pb.EffectMode_EFFECT_MODE_IDEMPOTENT
	effectAtMostOnce = pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
)

// testStage gives a stage's true costs. itemCost is that of a 100 KiB document.
type testStage struct {
	workers         int
	setup, itemCost time.Duration
	isPadded        bool
	effect          pb.EffectMode
}

func newTestStage(workers int) testStage {
	return testStage{workers: workers, setup: 8 * ms, itemCost: ms, effect: effectNone}
}

type poison uint8

const (
	poisonNone poison = iota
	poisonRetryable
	poisonPanic
	// poisonBatch leaves its whole batch in doubt, and poisonSticky also every later batch of its worker.
	poisonBatch
	poisonSticky
	poisonCrash
	poisonHang
)

type testRequest struct {
	Request
	poison poison
	// hiddenCost is added to the run time of each of its batches.
	hiddenCost time.Duration
	// nextStage is where the request must be seen next; starts counts its runs per stage.
	nextStage  int
	starts     []int
	isFinished bool
	finishedAt time.Duration
	code       string
	// versions holds the worker's version for each run.
	versions []string
}

func (r *testRequest) isOnTime() bool {
	return r.isFinished && r.code == "" && r.finishedAt <= r.Deadline
}

type testWorker struct {
	// handle is nil from an exit to the restart.
	handle  *Worker
	options WorkerOptions
	// batches[0] is running, and ends at endsAt.
	batches            []*Batch
	startedAt, endsAt  time.Duration
	isFatal, isInDoubt bool
	isCorrupt          bool
	slowdown           float64
	isSilent, isBroken bool
	// sizes holds the size of every batch received.
	sizes []int
}

// testCell plays the log node and the workers on a virtual clock, and fails the
// test if the scheduler breaks an invariant of the package.
type testCell struct {
	tb        testing.TB
	scheduler *testScheduler
	stages    []testStage
	workers   []*testWorker
	random    *rand.Rand
	// latency delays the start of a batch that is sent to an idle worker.
	latency      time.Duration
	restartDelay time.Duration
	now, wakeAt  time.Duration
	requests     []*testRequest
	// tier is that of new requests.
	tier quota.Tier
	// failsAtOnce makes the workers report a hundredth of the run time, and an error for every item.
	failsAtOnce bool
}

func newTestChain(policy string, stages []testStage) *pb.Chain {
	chain := &pb.Chain{Policy: policy, Streams: []*pb.Stream{{Name: "stream", DeadlineUs: 1e6}}}
	for _, stage := range stages {
		chain.Stages = append(chain.Stages, &pb.Stage{
			Effect: stage.effect, MaxBatch: 64, MaxAttempts: 3, TimeoutUs: testTimeout.Microseconds(),
		})
	}
	return chain
}

func newColdCell(tb testing.TB, chain *pb.Chain, model []byte, stages ...testStage) *testCell {
	c := &testCell{tb: tb, scheduler: newTestScheduler(tb, chain, model), stages: stages, random: rand.New(rand.NewPCG(1, 2)), latency: ms / 4}
	c.restartDelay = time.Second
	for index, stage := range stages {
		for range stage.workers {
			c.addWorker(WorkerOptions{Stage: index})
		}
	}
	return c
}

// newWarmCell returns an idle cell that has learned its costs.
func newWarmCell(tb testing.TB, policy string, stages ...testStage) *testCell {
	c := newColdCell(tb, newTestChain(policy, stages), nil, stages...)
	for round := range 60 {
		c.submitAll(1+round*stages[0].workers%200, time.Minute)
		c.drain()
	}
	c.advance(2 * classIdleTimeout)
	c.requests = nil
	for _, worker := range c.workers {
		worker.sizes = nil
	}
	return c
}

func (c *testCell) addWorker(options WorkerOptions) *testWorker {
	worker := &testWorker{options: options, slowdown: 1, endsAt: Never}
	worker.options.Owner = worker
	worker.handle = c.scheduler.Stage(worker.options.Stage).AddWorker(c.now, worker.options)
	c.workers = append(c.workers, worker)
	return worker
}

// enqueue adds a request without calling Schedule.
func (c *testCell) enqueue(deadline time.Duration, sizeBytes int64) *testRequest {
	return c.enqueueOnStream(0, deadline, sizeBytes)
}

func (c *testCell) enqueueOnStream(stream int, deadline time.Duration, sizeBytes int64) *testRequest {
	request := &testRequest{starts: make([]int, len(c.stages))}
	request.Request = Request{Owner: request, Stream: stream, Deadline: c.now + deadline, SizeBytes: sizeBytes, Tier: c.tier}
	request.Hash = uint32(len(c.requests)) * 0x9e3779b9
	c.requests = append(c.requests, request)
	c.scheduler.Add(c.now, &request.Request)
	c.scheduler.Stage(0).Enqueue(c.now, &request.Request)
	return request
}

func (c *testCell) drawSize() int64 { return int64(20+c.random.IntN(160)) << 10 }

// submitAll adds count requests at once. They are scheduled by the next advance.
func (c *testCell) submitAll(count int, deadline time.Duration) []*testRequest {
	for range count {
		c.enqueue(deadline, c.drawSize())
	}
	return c.requests[len(c.requests)-count:]
}

// offer sends Poisson traffic, taking the deadlines in turn.
func (c *testCell) offer(rate float64, duration time.Duration, deadlines ...time.Duration) []*testRequest {
	first := len(c.requests)
	for end := c.now + duration; c.now < end; {
		c.enqueue(deadlines[len(c.requests)%len(deadlines)], c.drawSize())
		c.advance(scaleDuration(time.Second, c.random.ExpFloat64()/rate))
	}
	return c.requests[first:]
}

func (c *testCell) advance(duration time.Duration) {
	for end := c.now + duration; ; {
		c.schedule()
		next := slices.MinFunc(c.workers, func(a, b *testWorker) int { return int(a.nextEventAt() - b.nextEventAt()) })
		if at := min(next.nextEventAt(), c.wakeAt); at > end {
			c.now = end
			return
		} else if c.now = max(c.now, at); at == next.nextEventAt() {
			c.handleEvent(next)
		}
	}
}

// drain runs until every request has ended, and checks that nothing is left over.
func (c *testCell) drain() {
	c.tb.Helper()
	limit := c.now + 10*time.Minute
	for _, request := range c.requests {
		for !request.isFinished {
			if c.advance(10 * ms); c.now > limit {
				c.tb.Fatalf("a request is still unfinished at stage %d: %+v", request.nextStage, c.scheduler.Load(c.now).Stages[request.nextStage])
			}
		}
	}
	c.advance(2 * ExchangeInterval)
	for index, load := range c.scheduler.Load(c.now).Stages {
		if load.Queued != 0 || load.QueuedWork != 0 || load.LateWork != 0 {
			c.tb.Fatalf("stage %d has no requests but reports %+v", index, load)
		}
	}
}

func (w *testWorker) nextEventAt() time.Duration {
	if w.isSilent {
		return Never
	}
	return w.endsAt
}

func (c *testCell) schedule() {
	decisions := c.scheduler.Schedule(c.now)
	if c.wakeAt = decisions.WakeAt; c.wakeAt <= c.now {
		c.tb.Fatalf("WakeAt = %v is not after now = %v", c.wakeAt, c.now)
	}
	for _, batch := range decisions.Batches {
		worker := batch.Worker.Owner.(*testWorker)
		if worker.handle != batch.Worker || len(batch.Items) == 0 || len(batch.Items) > 64 {
			c.tb.Fatalf("batch of %d items for a worker that is connected: %v", len(batch.Items), worker.handle == batch.Worker)
		}
		worker.sizes = append(worker.sizes, len(batch.Items))
		if worker.batches = append(worker.batches, batch); len(worker.batches) == 1 {
			c.startBatch(worker, c.now+c.latency)
		}
	}
	for _, failure := range decisions.Failures {
		c.finish(failure.Request.Owner.(*testRequest), failure.Code)
	}
	isChanged := false
	for _, batch := range decisions.Revocations {
		worker := batch.Worker.Owner.(*testWorker)
		if index := slices.Index(worker.batches, batch); index > 0 && !worker.isSilent {
			worker.batches, isChanged = slices.Delete(worker.batches, index, index+1), true
			c.scheduler.Stage(batch.Stage).ConfirmRevocation(c.now, batch)
		}
	}
	if isChanged {
		c.schedule()
	}
}

func (c *testCell) startBatch(worker *testWorker, at time.Duration) {
	batch := worker.batches[0]
	stage := c.stages[batch.Stage]
	var sizeSum, largest int64
	worst := poisonNone
	for _, item := range batch.Items {
		request := item.Request.Owner.(*testRequest)
		sizeSum, largest, worst = sizeSum+request.SizeBytes, max(largest, request.SizeBytes), max(worst, request.poison)
		stage.setup += request.hiddenCost
		request.versions = append(request.versions, worker.options.Version)
		if request.starts[batch.Stage]++; stage.effect == effectAtMostOnce && request.starts[batch.Stage] > 1 {
			c.tb.Fatal("a request started twice at an at_most_once stage")
		}
	}
	if stage.isPadded {
		sizeSum = largest * int64(len(batch.Items))
	}
	noise := 1 + 0.02*c.random.NormFloat64()
	runTime := max(scaleDuration(stage.setup+stage.itemCost*time.Duration(sizeSum)/(100<<10), worker.slowdown*noise), time.Microsecond)
	worker.isCorrupt = worker.isCorrupt || worst == poisonSticky
	worker.isInDoubt = worker.isCorrupt || worst == poisonBatch
	switch worker.isFatal = worst >= poisonCrash; {
	case worst == poisonHang:
		runTime = testTimeout
	case worst == poisonCrash || worker.isBroken || worker.isInDoubt:
		runTime = time.Microsecond
	}
	worker.startedAt, worker.endsAt = at, at+runTime
}

func (c *testCell) handleEvent(worker *testWorker) {
	switch {
	case worker.handle == nil:
		c.scheduler.Stage(worker.options.Stage).ReplaceExitedWorker(worker.options)
		worker.handle, worker.endsAt = c.scheduler.Stage(worker.options.Stage).AddWorker(c.now, worker.options), Never
	case worker.isFatal:
		worker.batches[0].MarkStarted()
		if worker.endsAt-worker.startedAt == testTimeout {
			worker.batches[0].MarkTimedOut(0)
		}
		c.kill(worker)
	default:
		c.completeBatch(worker)
	}
}

// kill closes the worker's connection. It restarts after restartDelay.
func (c *testCell) kill(worker *testWorker) {
	if worker.handle != nil {
		c.scheduler.Stage(worker.options.Stage).RemoveWorker(c.now, worker.handle)
		worker.handle, worker.batches, worker.isSilent, worker.endsAt = nil, nil, false, c.now+c.restartDelay
	}
}

func (c *testCell) completeBatch(worker *testWorker) {
	batch, runTime := worker.batches[0], worker.endsAt-worker.startedAt
	isInDoubt := worker.isInDoubt
	if worker.isBroken || isInDoubt {
		runTime = 0
	}
	if c.failsAtOnce {
		runTime /= 100
		batch.MarkOnlyErrors()
	}
	c.scheduler.Stage(batch.Stage).CompleteBatch(c.now, batch, runTime, max(worker.startedAt-batch.sentAt-c.latency, 0))
	if worker.batches, worker.endsAt = worker.batches[1:], Never; len(worker.batches) > 0 {
		c.startBatch(worker, max(c.now, worker.batches[0].sentAt+c.latency))
	}
	for _, item := range batch.Items {
		request := item.Request.Owner.(*testRequest)
		switch {
		case item.Superseded:
		case request.isFinished || request.nextStage != batch.Stage:
			c.tb.Fatalf("a second result of stage %d is not superseded", batch.Stage)
		case request.poison == poisonRetryable || worker.isBroken:
			c.scheduler.Stage(batch.Stage).Retry(c.now, item.Request)
		case request.poison == poisonPanic || isInDoubt:
			c.scheduler.Stage(batch.Stage).MarkInDoubt(c.now, item.Request)
		case batch.Stage == len(c.stages)-1:
			c.finish(request, "")
		default:
			request.nextStage++
			request.LostAttempts, request.FailedAttempts = 0, 0
			c.scheduler.Stage(request.nextStage).Enqueue(c.now, item.Request)
		}
	}
}

func (c *testCell) finish(request *testRequest, code string) {
	if request.isFinished {
		c.tb.Fatal("a request ended twice")
	}
	request.isFinished, request.finishedAt, request.code = true, c.now, code
	c.scheduler.Finish(c.now, &request.Request)
}

// listBatchSizes returns the sizes of all batches sent, in ascending order.
func (c *testCell) listBatchSizes() []int {
	var sizes []int
	for _, worker := range c.workers {
		sizes = append(sizes, worker.sizes...)
	}
	slices.Sort(sizes)
	return sizes
}

// skipIfShort spares the race detector a long run of single-threaded code.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates hundreds of thousands of requests")
	}
}

func countRequests(requests []*testRequest, matches func(*testRequest) bool) (count int) {
	for _, request := range requests {
		if matches(request) {
			count++
		}
	}
	return count
}

func countFailed(requests []*testRequest) int {
	return countRequests(requests, func(r *testRequest) bool { return r.code != "" })
}

func computeOnTimeShare(requests []*testRequest) float64 {
	return float64(countRequests(requests, (*testRequest).isOnTime)) / float64(len(requests))
}

func expectOnTime(t *testing.T, requests []*testRequest, minShare float64) {
	t.Helper()
	if share := computeOnTimeShare(requests); !(share >= minShare) {
		t.Errorf("%.4f of %d requests are on time, expected at least %v", share, len(requests), minShare)
	}
}
