package scheduler

import (
	"time"

	"example.com/vireo/internal/core/predictor"
)

// Request is allocated by the caller, usually inside its own struct.
type Request struct {
	Owner     any
	Stream    int
	SizeBytes int64
	Type      string
	// Deadline is the time by which Finish should be called.
	Deadline time.Duration
	// Bytes is the size of the payload and the current input. The caller sets
	// it before each Enqueue.
	Bytes int
	// LostAttempts counts the attempts at the current stage that ended in a
	// crash or a timeout, and FailedAttempts those that count against
	// Stage.max_attempts. The caller sets both before each Enqueue.
	LostAttempts, FailedAttempts int

	// visit identifies the current stay at a stage, or is 0 between stages.
	// Values never recur, so an item of an old batch cannot match.
	visit uint64
	// lastWorker ran the batch that ended the last visit; it is nil during a visit.
	lastWorker *Worker
	document   predictor.Document
	stage      int32
	// attempts counts the dispatches of this visit, liveAttempts those that can
	// still end it, and hedgeCount those that became overdue.
	attempts, liveAttempts, hedgeCount int32

	// enqueuedAt is the start of the visit, and completedAt the end of the previous one.
	addedAt, enqueuedAt, completedAt time.Duration
	// cost is the predicted run time that the request adds to a batch of its
	// stage. sizeCost leaves out the document's type, and determines padding.
	cost, sizeCost time.Duration
	// stageDeadline is the end of the stage budget. The policy's queue sets it.
	stageDeadline time.Duration

	// The remaining fields belong to the deadline policy.

	// class indexes deadlinePolicy.classes, and is 0 until the first push.
	class uint8
	// plannedAt is the predicted result of the last batch, at plannedStage. It is
	// 0 if there was none, or if the request has since been in the late lane.
	plannedStage uint8
	plannedAt    time.Duration
	// earlierWait is the queue time before the current visit.
	earlierWait time.Duration
	// keptItemTime is the least item time that the request allows its batch.
	keptItemTime time.Duration
	// hopelessAt is the start time from which the request cannot be on time.
	hopelessAt time.Duration
}

// totalTime returns the time that the request had left when it was added.
func (r *Request) totalTime() time.Duration { return r.Deadline - r.addedAt }

func (r *Request) describeInput() predictor.Document { return r.document.WithInput(r.Bytes) }

// Add registers a new or recovered request.
func (s *Scheduler) Add(now time.Duration, request *Request) {
	request.document = s.model.DescribeDocument(request.SizeBytes, request.Type)
	request.addedAt, request.earlierWait, request.class, request.plannedAt = now, 0, 0, 0
	request.lastWorker = nil
	s.addedCount++
	s.intake.addedCount++
}

// Enqueue makes request ready for the stage with index stageIndex.
func (s *Scheduler) Enqueue(now time.Duration, request *Request, stageIndex int) {
	stage := s.stages[stageIndex]
	s.enterStage(now, request, stage)
	s.pushRequest(now, request)
	stage.demand.addRequest(request, stage)
	s.demandStartedAt = min(s.demandStartedAt, now)
}

func (s *Scheduler) enterStage(now time.Duration, request *Request, stage *stage) {
	if request.lastWorker != nil {
		stage.entryDelay.addDelay(now, now-request.completedAt)
	}
	request.stage = int32(stage.index)
	request.attempts = int32(max(request.LostAttempts, request.FailedAttempts))
	request.enqueuedAt = now
	profile := stage.profile()
	request.cost, request.sizeCost = profile.ItemCost(request.describeInput()), profile.SizeCost(request.document)
	stage.meanItemCost.add(now, request.cost)
	s.beginVisit(request)
	request.stageDeadline = request.Deadline
}

// Finish reports that the outcome of request has committed.
func (s *Scheduler) Finish(now time.Duration, request *Request) {
	if request.lastWorker != nil {
		s.outcomeDelay.addDelay(now, now-request.completedAt)
		s.policy.observeOutcome(now, request)
	}
	request.visit = 0
}

func (s *Scheduler) beginVisit(request *Request) {
	s.lastVisit++
	request.visit = s.lastVisit
	request.liveAttempts, request.hedgeCount = 0, 0
	request.lastWorker = nil
}

// pushRequest puts request in the queue that its attempt counts call for.
func (s *Scheduler) pushRequest(now time.Duration, request *Request) {
	stage := s.stages[request.stage]
	pool := s.getPool(stage, s.policy.selectPool(request.Stream))
	stage.queuedCount++
	stage.queuedWork += request.cost
	if request.LostAttempts > 0 {
		pool.suspects.push(request, false)
	} else {
		pool.queue.push(now, request)
	}
	pool.requestDispatch()
}
