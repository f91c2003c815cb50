package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
)

// Request is allocated by the caller, usually inside its own struct.
type Request struct {
	Owner     any
	Stream    int
	SizeBytes int64
	Type      string
	Tier      quota.Tier
	// Hash is uniform over the requests, and the same for all copies of one. It decides whether a canary's share includes it.
	Hash uint32
	// Deadline is the time, on the stage's clock, by which the outcome should commit.
	Deadline time.Duration
	// Bytes is the size of the payload and the current input. The caller sets
	// it before each Enqueue.
	Bytes int
	// LostAttempts counts the attempts at the current stage that ended in a
	// crash or a timeout, and FailedAttempts those that count against
	// Stage.max_attempts. The caller sets both before each Enqueue.
	LostAttempts, FailedAttempts int
	// WasPostponed means that a worker has left the request to its leader. A canary treats it as a retry.
	WasPostponed bool
	// WasDeclined means that the request has left this stage before, because Decline or Delay returned false.
	WasDeclined bool
	// HasPassedStage means that this is not the request's first stage.
	HasPassedStage bool
	// IsCancelled means that the request only waits for its running attempts, so no hedge of it starts.
	IsCancelled bool
	// IsBackground means that the request runs only on workers that no other needs.
	IsBackground bool
	// BatchKey is equal for all requests of a batch.
	BatchKey string
	// History comes from the previous stage, and is ready for the next one once the request is in a batch.
	History History

	// visit has no stage between stages.
	visit visitID
	// lastWorker ran the batch that ended the last visit; it is nil during a visit.
	lastWorker *Worker
	document   predictor.Document
	// attempts counts the dispatches of this visit, liveAttempts those that can
	// still end it, and hedgeCount those that became overdue.
	attempts, liveAttempts, hedgeCount int32
	// requeueCount counts the times that the request was left without a live attempt.
	requeueCount int32
	// declinedCount counts the calls of Decline and Delay since Enqueue, and 1 for WasDeclined. isDeferred means that one was of Delay.
	declinedCount int32
	isDeferred    bool
	// hedgedBatch is the overdue batch of the latest hedge.
	hedgedBatch *Batch
	// No hedge is queued before nextHedgeAt.
	nextHedgeAt time.Duration
	// lostMachine had the last attempt that failed, was lost, or was declined or deferred. It may be nil.
	lostMachine *Machine
	// isCrashSuspect means that a machine was lost while the request ran alone in one of its several slots.
	isCrashSuspect bool
	// wasOnlyLoss means that its last lost attempt ended no other request of its machine, so the next one needs no exclusive run to count.
	wasOnlyLoss bool
	// hasQueuedHedge means that an isolation queue has a hedge that is not stale.
	hasQueuedHedge bool
	// isLarge means that the document is far larger than those before it.
	isLarge bool
	// class is the deadline class.
	class uint8

	// maxDeadline names the request's ClassLoad.
	maxDeadline time.Duration
	// looseDeadline is the nominal deadline if that is at least autoscale.MinLooseDeadline, and otherwise 0.
	looseDeadline time.Duration

	enqueuedAt time.Duration
	// cost is the predicted run time that the request adds to a batch of its stage's span, and ownCost
	// the part at that stage. sizeCost leaves out the document's type, and determines padding.
	cost, ownCost, sizeCost time.Duration
	// laterCount is the number of later stages of the span that are next on its route. It shares batches only with
	// requests that have as many. unusedSetup is the setup cost of the others.
	laterCount  uint8
	unusedSetup time.Duration
	// need is the share of a batch that the request takes within its budget.
	need float32
	// timeoutShare is 0 without a span, and otherwise the largest result of computeTimeoutShare among its members.
	timeoutShare float32
	// costVariance and modeCost are those of predictor.ItemPrediction.
	costVariance float64
	modeCost     time.Duration
	// isUnmeasured means that the request runs alone because cost is a guess.
	isUnmeasured bool
	// stageDeadline is the end of the stage budget.
	stageDeadline time.Duration

	// The remaining fields belong to the deadline policy.

	// budget is that of the request's route.
	budget *routeBudget
	// keptItemTime is the least item time that the request allows its batch.
	keptItemTime time.Duration
	// infeasibleAt is the start time from which the request cannot be on time.
	infeasibleAt time.Duration
	// deferral is how much later than its key the request is ordered in an orderedQueue.
	deferral time.Duration
}

// History is what a request carries from stage to stage. It refers to no clock.
type History struct {
	// TotalTime is the time that the request had left when its cell's leader
	// received it. The leader sets it, and the stages set the other fields.
	TotalTime time.Duration
	// ShorterDeadline is the deadline that it was submitted with if that is below its stream's, and otherwise 0. The leader sets it too.
	ShorterDeadline time.Duration
	// EarlierWait is the queue time before the current visit.
	EarlierWait time.Duration
	// ResultSlack is the time from the predicted result of the last batch to the deadline, or 0 if there was none.
	ResultSlack time.Duration
	// PlannedSlack is the same, but 0 unless the deadline policy planned that batch to be on time.
	PlannedSlack time.Duration
}

// visitID identifies one stay of a request at a stage. Values never recur, so an
// item of an old batch cannot match, even if the caller reuses the request.
type visitID struct {
	stage    *Stage
	sequence uint64
}

// Cost returns the predicted run time that the request adds to a batch.
func (r *Request) Cost() time.Duration { return r.cost }

// CountLiveAttempts returns the number of batches that can still end the request's visit.
func (r *Request) CountLiveAttempts() int { return int(r.liveAttempts) }

// EnqueuedAt returns the time of Enqueue.
func (r *Request) EnqueuedAt() time.Duration { return r.enqueuedAt }

// StageDeadline returns the last result of Queue.Push.
func (r *Request) StageDeadline() time.Duration { return r.stageDeadline }

// Enqueue makes request ready for the stage.
func (s *Stage) Enqueue(now time.Duration, request *Request) {
	request.document = s.describeDocument(request).WithInput(request.Bytes)
	s.predictCost(request)
	deadline := getNominalDeadline(s.chain, request.Stream, request.History.TotalTime)
	request.class, request.looseDeadline = computeClassIndex(deadline), 0
	if deadline >= autoscale.MinLooseDeadline {
		request.looseDeadline = deadline
	}
	if request.IsBackground {
		s.classifyBackground(request)
	}
	request.attempts = int32(max(request.LostAttempts, request.FailedAttempts))
	request.enqueuedAt, request.stageDeadline, request.declinedCount = now, request.Deadline, 0
	request.isUnmeasured, request.isDeferred = false, false
	if request.WasDeclined {
		request.declinedCount = 1
	}
	request.maxDeadline = s.computeMaxDeadline(request)
	s.classifySize(request)
	s.beginVisit(request)
	s.pushRequest(now, request)
	if !request.IsBackground {
		s.measureArrival(now, request)
	}
}

func (s *Stage) predictCost(request *Request) {
	prediction := s.profile().PredictItem(request.document)
	request.cost, request.ownCost, request.sizeCost = prediction.Mean, prediction.Mean, prediction.SizeCost
	request.costVariance, request.modeCost = prediction.Variance, prediction.ModeCost
	request.laterCount, request.unusedSetup, request.timeoutShare = 0, 0, 0
	if len(s.span.later) > 0 {
		s.addLaterCosts(request)
	}
}

// TakeQueued removes and returns every request that is in no batch.
func (s *Stage) TakeQueued(now time.Duration) []*Request {
	var requests []*Request
	for _, pool := range s.pools {
		requests = append(requests, pool.queue.TakeAll()...)
		for _, account := range pool.accounts {
			requests = slices.Concat(requests, account.quarantine.TakeAll(), account.isolation.takeAll())
		}
	}
	for _, request := range requests {
		request.visit = visitID{}
		request.History.EarlierWait += now - request.enqueuedAt
	}
	s.queuedCount, s.queuedWork, s.queuedOwnWork = 0, 0, 0
	s.queuedClasses, s.queuedDue, s.surplus = nil, nil, queuedSurplus{}
	s.background.queuedCount, s.background.queuedWork = 0, 0
	return requests
}

// DeleteQueued ends the visits of the matching requests that are in no batch. It calls
// matches once for each of those, which must not call the Stage.
func (s *Stage) DeleteQueued(matches func(*Request) bool) {
	endVisitIfMatching := func(request *Request) bool {
		if !matches(request) {
			return false
		}
		request.visit = visitID{}
		s.recordDequeue(request)
		return true
	}
	for _, pool := range s.pools {
		pool.queue.DeleteFunc(endVisitIfMatching)
		for _, account := range pool.accounts {
			account.quarantine.DeleteFunc(endVisitIfMatching)
			account.isolation.deleteFunc(endVisitIfMatching)
		}
	}
}

func (s *Stage) beginVisit(request *Request) {
	s.lastVisit++
	request.visit = visitID{s, s.lastVisit}
	request.liveAttempts, request.hedgeCount, request.hasQueuedHedge = 0, 0, false
	request.lastWorker, request.nextHedgeAt = nil, -Never
}

func (s *Stage) pushRequest(now time.Duration, request *Request) {
	s.countQueued(1, request)
	s.assignPool(now, request).push(now, request)
}

func (p *Pool) isQuarantined(now time.Duration, stream int) bool {
	account := p.accountOfStream[stream]
	return account != nil && (account.isRestricted || account.isFailing(now))
}

// push puts request in the queue that its attempt counts call for.
func (p *Pool) push(now time.Duration, request *Request) {
	switch {
	case request.LostAttempts > 0 || request.declinedCount > 0 && !p.tryRelease(request) || request.mayNeedStore() && p.hasPartialStoreOutage():
		p.isolate(now, request, false)
	case p.isQuarantined(now, request.Stream):
		account := p.accountOfStream[request.Stream]
		account.failingRequests--
		request.stageDeadline = account.quarantine.Push(now, request)
	default:
		request.stageDeadline = p.queue.Push(now, request)
	}
	p.requestDispatch()
}
