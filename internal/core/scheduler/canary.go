package scheduler

import (
	"container/heap"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// A stage's canary is a worker version with a pool of its own, and a selection of the requests. The selection is an
// upper bound: that pool runs no other request, and a selected one is diverted to the stable workers, which are those
// of all other versions, rather than wait for long. A slow or absent canary therefore builds no backlog.

// A request waits for the canary for at most 1/canaryWaitDivisor of the slack that it had at Enqueue.
const canaryWaitDivisor = 8

type canary struct {
	config *pb.Canary
	pool   *Pool
	// isListed is indexed by stream, and nil if config selects every stream.
	isListed []bool

	// hasWorkers and hasStableWorkers are the values of Pool.hasWorkers at the last review.
	hasWorkers, hasStableWorkers bool
	// hasStableLinks is the value of findStableLink at the last review.
	hasStableLinks bool
	// reviewAt is the earliest end of a wait limit.
	reviewAt time.Duration

	attemptCount, failedCount, lostCount, divertedCount uint64
}

// updateCanary applies the canary of s.chain. The next Schedule moves the workers and the queued requests.
func (s *Stage) updateCanary() {
	config := s.chain.GetStages()[s.index].GetCanary()
	s.isCanaryChanged = s.isCanaryChanged || s.canary != nil || config != nil
	if config == nil {
		s.canary = nil
		return
	}
	if s.canary == nil || s.canary.config.Version != config.Version {
		s.canary = &canary{pool: s.getPool(1 + slices.Max(s.poolOfStream))}
	}
	s.canary.config, s.canary.isListed = config, nil
	if len(config.Streams) > 0 {
		for _, stream := range s.chain.GetStreams() {
			s.canary.isListed = append(s.canary.isListed, slices.Contains(config.Streams, stream.GetName()))
		}
	}
}

// SelectsEveryRequest reports whether config has a share of 1 and no list of streams.
func SelectsEveryRequest(config *pb.Canary) bool {
	return config.Share == 1 && len(config.Streams) == 0
}

func (c *canary) getShare(stream int) float64 {
	if c.isListed != nil && !c.isListed[stream] {
		return 0
	}
	return c.config.Share
}

func (c *canary) isSelected(request *Request) bool {
	return float64(request.Hash) < c.getShare(request.Stream)*(1<<32)
}

// computeCanaryWaitLimit allows a background request only the wait that its leader's window has room for, since it keeps another on disk meanwhile.
func (s *Stage) computeCanaryWaitLimit(request *Request) time.Duration {
	limit := (request.Deadline - request.enqueuedAt - s.predictAloneTime(request, s.selectBudget(request))) / canaryWaitDivisor
	if request.IsBackground {
		fullBatchTime := s.plan.getSetup(request) + time.Duration(s.maxBatch)*request.cost
		return min(limit, min(s.background.lastBatchTime, fullBatchTime)+backgroundRefillTime)
	}
	return limit
}

// hasWorkers includes a broken worker that waits for its next test.
func (p *Pool) hasWorkers() bool {
	return slices.ContainsFunc(p.workers, func(worker *Worker) bool { return worker.isUsable || worker.IsReady() })
}

// findStableLink reports whether any stable worker is connected, even if it is busy with an overdue batch or serves another shard.
func (c *canary) findStableLink() bool {
	stage := c.pool.stage
	return slices.ContainsFunc(stage.getPool(0).workers, func(worker *Worker) bool { return !worker.isDraining }) ||
		slices.ContainsFunc(stage.linkedWorkers, func(worker WorkerOptions) bool { return worker.Version != c.config.Version })
}

// IsCanary reports whether the worker runs the version of its stage's canary.
func (w *Worker) IsCanary() bool {
	c := w.pool.stage.canary
	return c != nil && w.Version == c.config.Version
}

func (s *Stage) selectWorkerPool(options WorkerOptions) *Pool {
	if s.canary != nil && options.Version == s.canary.config.Version {
		return s.canary.pool
	}
	return s.getWorkerPool(options.Pool)
}

// assignPool returns the pool for the next attempt of request, which the caller must queue there.
func (s *Stage) assignPool(now time.Duration, request *Request) *Pool {
	stable := s.getStreamPool(request.Stream)
	if s.canary == nil {
		return stable
	}
	return s.canary.assignPool(now, request, stable)
}

func (c *canary) assignPool(now time.Duration, request *Request, stable *Pool) *Pool {
	if !c.isSelected(request) {
		return stable
	}
	isFirstAttempt, waitLimit := request.attempts == 0 && !request.WasPostponed, c.pool.stage.computeCanaryWaitLimit(request)
	// Diverting at half of the limit lets one review serve the requests of that long a period.
	mayWait := isFirstAttempt && now-request.enqueuedAt < waitLimit/2 && !stable.isQuarantined(now, request.Stream)
	switch {
	case !c.pool.hasWorkers():
	case !stable.hasWorkers() && (isFirstAttempt || !c.findStableLink()):
		return c.pool
	case mayWait:
		c.reviewAt = min(c.reviewAt, request.enqueuedAt+waitLimit)
		return c.pool
	}
	if isFirstAttempt {
		c.divertedCount++
	}
	return stable
}

// reviewCanary moves the workers and requests that belong in another pool by now. It returns the time of the next call.
func (s *Stage) reviewCanary(now time.Duration) (wakeAt time.Duration) {
	c, isChanged := s.canary, s.isCanaryChanged
	if isChanged {
		s.isCanaryChanged = false
		s.reassignWorkers(now)
	}
	if c == nil {
		s.reassignRequests(now, s.pools...)
		return Never
	}
	hadWorkers, wasAlone, hadStableLinks := c.hasWorkers, c.isAlone(), c.hasStableLinks
	c.hasStableLinks = c.findStableLink()
	c.hasWorkers, c.hasStableWorkers = c.pool.hasWorkers(), s.getPool(0).hasWorkers()
	switch {
	case isChanged || c.isAlone() != wasAlone || c.hasStableLinks != hadStableLinks:
		c.reviewAt = Never
		s.reassignRequests(now, s.pools...)
	case now >= c.reviewAt || c.hasWorkers != hadWorkers:
		c.reviewAt = Never
		s.reassignRequests(now, c.pool)
	}
	return c.reviewAt
}

func (c *canary) isAlone() bool { return c.hasWorkers && !c.hasStableWorkers }

func (s *Stage) reassignWorkers(now time.Duration) {
	for _, source := range s.pools {
		for _, worker := range slices.Clone(source.workers) {
			target := s.selectWorkerPool(worker.WorkerOptions)
			if target == source {
				continue
			}
			source.recordAnswer(worker)
			updateCount(&source.healthyWorkers, &worker.isHealthy, false)
			source.workers = slices.DeleteFunc(source.workers, func(other *Worker) bool { return other == worker })
			worker.pool, target.workers = target, append(target.workers, worker)
			s.updateWorker(now, worker)
		}
	}
}

func (s *Stage) reassignRequests(now time.Duration, sources ...*Pool) {
	for _, source := range sources {
		moveQueued := func(request *Request) bool {
			target := s.assignPool(now, request)
			if target != source {
				target.push(now, request)
			}
			return target != source
		}
		source.queue.DeleteFunc(moveQueued)
		for _, account := range source.accounts {
			account.quarantine.DeleteFunc(moveQueued)
			s.reassignIsolated(now, account)
		}
		source.requestDispatch()
	}
}

func (s *Stage) reassignIsolated(now time.Duration, source *failureAccount) {
	for rank := range source.isolation.ranks {
		entries := &source.isolation.ranks[rank]
		*entries = slices.DeleteFunc(*entries, func(entry isolatedRequest) bool {
			if entry.isStale() {
				return true
			}
			target := s.assignPool(now, entry.request)
			if target != source.pool {
				heap.Push(&target.getAccount(source.stream).isolation.ranks[rank], entry)
				target.requestDispatch()
			}
			return target != source.pool
		})
		heap.Init(entries)
	}
}

// countUnusedWorkers returns how many usable workers of the canary its selection leaves without work when the
// stable workers are saturated. They are no capacity. Beside 3 stable workers, a share of 0.25 uses 1.
func (c *canary) countUnusedWorkers() int {
	return c.pool.stage.CountUnusedCanaryWorkers(c.pool.stage.usableWorkers, c.countUsableWorkers())
}

// CountUnusedCanaryWorkers is canary.countUnusedWorkers for workerCount workers, of which canaryCount are of the canary. It requires HasCanary.
func (s *Stage) CountUnusedCanaryWorkers(workerCount, canaryCount int) int {
	c := s.canary
	share := c.config.Share
	if SelectsEveryRequest(c.config) {
		return 0
	}
	if c.isListed != nil {
		selectedWork, totalWork := 0.0, 1.0 // which keeps the quotient below 1
		for stream, work := range s.streamWork.sums {
			selectedWork += c.getShare(stream) * work
			totalWork += work
		}
		share = selectedWork / totalWork
	}
	return canaryCount - int(min(float64(max(workerCount-canaryCount, 0))*share/(1-share), float64(canaryCount)))
}

func (c *canary) countUsableWorkers() (count int) {
	for _, worker := range c.pool.workers {
		if worker.isUsable {
			count++
		}
	}
	return count
}

// HasCanary reports whether the chain gives the stage a canary.
func (s *Stage) HasCanary() bool { return s.canary != nil }

// RecordCanaryResult counts the items of a result from a worker for which IsCanary holds.
func (s *Stage) RecordCanaryResult(itemCount, errorCount int) {
	s.canary.attemptCount += uint64(itemCount)
	s.canary.failedCount += uint64(errorCount)
}

func (s *Stage) recordCanaryLoss(batch *Batch) {
	if batch.Worker.IsCanary() {
		s.canary.attemptCount += uint64(len(batch.Items))
		s.canary.lostCount += uint64(len(batch.Items))
	}
}

// DescribeCanary returns nil if the stage has no canary.
func (s *Stage) DescribeCanary() *pb.CanaryStatus {
	c := s.canary
	if c == nil {
		return nil
	}
	return &pb.CanaryStatus{
		Version: c.config.Version, Workers: uint32(c.countUsableWorkers()),
		Attempts: c.attemptCount, FailedAttempts: c.failedCount, LostAttempts: c.lostCount, DivertedRequests: c.divertedCount,
	}
}
