package scheduler

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/route"
)

// This file keeps background requests out of a stage's demand and backlog, so that admission and the
// headroom of the desired replicas are those of the other requests. deadline_background.go decides when they run.

const (
	// Background work raises a stage's need for slots up to backgroundSlotShare of those that it has. It then takes
	// slots only from stages that are less busy than that.
	backgroundSlotShare = 0.8
	// bestEffortDeferral orders the requests without a promised time after all others.
	bestEffortDeferral = 2 * pb.MaxBackgroundDeadline
)

// backgroundLoad describes the background requests of a stage.
type backgroundLoad struct {
	queuedCount int
	// queuedWork and totalWork include the later stages of the span. totalWork only grows, and includes the setups of the batches.
	queuedWork, totalWork time.Duration
	served                workRate
	// lastBatchTime is the predicted run time of the latest background batch.
	lastBatchTime time.Duration
	// tightestDeadline is that of the interactive streams whose route has the stage, or Never. That route has tightestStageCount stages.
	tightestDeadline   time.Duration
	tightestStageCount int
}

func (s *Stage) updateTightestDeadline() {
	s.background.tightestDeadline = Never
	for index, stream := range s.chain.GetStreams() {
		deadline := time.Duration(stream.DeadlineUs) * time.Microsecond
		if deadline < s.background.tightestDeadline && !stream.IsBackground() && !stream.IsPaused() && s.IsUsedBy(index) {
			s.background.tightestDeadline, s.background.tightestStageCount = deadline, s.GetRoute(index).Len()
		}
	}
}

// classifyBackground gives request a looseDeadline, and so a due time, unless no time is promised.
func (s *Stage) classifyBackground(request *Request) {
	request.looseDeadline = max(request.looseDeadline, autoscale.MinLooseDeadline)
	if streams := s.chain.GetStreams(); request.Stream < len(streams) && streams[request.Stream].IsBestEffort() {
		request.looseDeadline = 0
	}
}

// getBackgroundKey orders the requests with a promised time by their deadlines, and then the others by their arrival.
func (r *Request) getBackgroundKey() time.Duration {
	if r.looseDeadline == 0 {
		return r.enqueuedAt + 2*bestEffortDeferral
	}
	return max(r.Deadline, r.enqueuedAt) + bestEffortDeferral
}

// countQueued takes a sign of 1 for a request that enters a queue, and -1 for one that leaves it.
func (s *Stage) countQueued(sign int, request *Request) {
	s.queuedDue.addRequest(int64(sign), request)
	if request.IsBackground {
		s.background.queuedCount += sign
		s.background.queuedWork += time.Duration(sign) * request.cost
		return
	}
	s.queuedCount += sign
	s.queuedWork += time.Duration(sign) * request.cost
	s.queuedOwnWork += time.Duration(sign) * request.ownCost
	s.surplus.add(int64(sign), request)
	s.queuedClasses.addRequest(int64(sign), request)
}

// addBackgroundNeed returns the workers that the stage asks for if its other requests need needed.
func (s *Stage) addBackgroundNeed(now time.Duration, needed float64) float64 {
	load := &s.background
	if load.totalWork == 0 && load.queuedCount == 0 {
		return needed
	}
	backgroundNeed := load.served.update(now, load.totalWork) + float64(load.queuedWork)/float64(sharedNeedHorizon)
	return needed + min(backgroundSlotShare*backgroundNeed, max(backgroundSlotShare*float64(max(s.usableWorkers, 1))-needed, 0))
}

// WaitingGroup counts the background requests of a partition that wait on disk, are due together and have similar costs.
type WaitingGroup struct {
	Stream           int
	Stages           route.Set
	Type             string
	Count, SizeBytes int64
	// Deadline is the whole one, and TimeLeft what remains of it.
	Deadline, TimeLeft time.Duration
	// MinDuration is the least time in which the requests can start.
	MinDuration time.Duration
}

// SetWaitingGroups replaces the work on disk that counts toward the desired replicas.
func (p *Planner) SetWaitingGroups(groups []WaitingGroup) { p.waitingGroups = groups }

// describeDueWork gives a backlog that is behind half of its time left, or after its deadline another margin. The rule for overdue
// work in memory would ask for the replicas that finish millions of requests in seconds.
func (g *WaitingGroup) describeDueWork() dueGroup {
	margin := autoscale.ComputeMargin(g.Deadline)
	dueAt := max(g.TimeLeft-margin, g.TimeLeft/2)
	if g.TimeLeft <= 0 {
		dueAt = margin
	}
	return dueGroup{
		dueAt: max(dueAt, g.MinDuration), class: max(autoscale.FindClass(g.Deadline), 0), stream: g.Stream, documentType: g.Type,
		count: g.Count, sizeBytes: g.SizeBytes, waitingRoute: g.Stages,
	}
}

// DescribeSlots returns the slots of stages, and the highest platform load among them.
func (p *Planner) DescribeSlots(stages route.Set) (slotCount, platformLoad float64) {
	for index := range (stages & route.NewFullSet(len(p.stages))).All() {
		slotCount += p.stages[index].capacity
		platformLoad = math.Max(platformLoad, p.stages[index].measured.PlatformLoad)
	}
	return slotCount, platformLoad
}
