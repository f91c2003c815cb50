package scheduler

import (
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	"example.com/vireo/internal/core/predictor"
)

// This file gives each later stage its part of a completed batch.

// MemberResult is what one stage of a batch with several members has done.
type MemberResult struct {
	RunTime time.Duration
	// LostCount items have neither a result nor a permanent error from it. IsComplete means that it ran all its items to their end.
	LostCount  int
	IsComplete bool
}

// getFirstRunTime returns the part of runTime that the batch's own stage took.
func (b *Batch) getFirstRunTime(runTime time.Duration) time.Duration {
	if len(b.later) == 0 || runTime == 0 {
		return runTime
	}
	return max(b.Results[0].RunTime, 1)
}

// getMemberBudget divides the part of an item's budget that its wait has left in proportion to the predicted run times.
func (b *Batch) getMemberBudget(item *Item, member int) time.Duration {
	if len(b.later) == 0 {
		return item.Budget
	}
	wait := min(item.QueueTime, item.Budget)
	budget := scaleDuration(item.Budget-wait, float64(b.PredictMember(member))/float64(b.Predicted))
	if member == 0 {
		return wait + budget
	}
	return budget
}

// IsWorkerAtFault reports whether a later member has failed entirely in its worker's previous batch too. That
// is after CompleteBatch, and means that a failure there says nothing about the request.
func (b *Batch) IsWorkerAtFault(member int) bool { return b.later[member-1].failedCount > 1 }

// completeLaterMembers follows the marking of the superseded items.
func (s *Stage) completeLaterMembers(now time.Duration, batch *Batch) {
	for index := range batch.later {
		member, result := &batch.later[index], batch.Results[1+index]
		documents := s.documents[:0]
		for position := range batch.Items {
			if item := &batch.Items[position]; item.LaterCount > index {
				documents = append(documents, member.documents[position])
				member.stage.measurePassage(now, batch, position, 1+index)
			}
		}
		s.documents = documents
		if len(documents) > 0 {
			member.observeResult(now, batch, result, documents)
		}
	}
	batch.Worker.updateSpanFactor()
	s.refundLaterWork(batch)
}

// measurePassage counts the item at position, which has entered s as a later member of batch.
func (s *Stage) measurePassage(now time.Duration, batch *Batch, position, member int) {
	item := &batch.Items[position]
	s.totals.BudgetTime += batch.getMemberBudget(item, member)
	if item.Superseded || item.Request.IsBackground {
		return
	}
	cost := s.profile().PredictItem(batch.later[member-1].documents[position]).Mean
	setupWork := scaleDuration(s.profile().SetupCost(), float64(item.Request.need))
	s.measureWork(now, item.Request, cost, setupWork)
	s.streamWork.add(item.Request.Stream, cost+setupWork)
	s.uncountedWork += cost + setupWork
}

func (m *laterMember) observeResult(now time.Duration, batch *Batch, result MemberResult, documents []predictor.Document) {
	stage, predicted := m.stage, m.prediction.Mean
	if len(documents) < len(batch.Items) {
		predicted = m.profile.PredictBatch(documents, &m.replica).Mean
	}
	stage.totals.recordRun(len(documents), result.RunTime, predicted)
	if result.LostCount == len(documents) {
		m.failedCount++
		if m.failedCount > 1 {
			m.suspendedUntil = now + min(minFailureBackoff<<min(m.failedCount, fullRamp), maxFailureBackoff)
		}
		return
	}
	m.failedCount = 0
	if result.IsComplete && !batch.Worker.health.isUntested {
		batch.observeProfile(m.profile, documents, &m.replica, max(result.RunTime, 1))
	}
	if now-stage.reviewedAt >= reviewInterval {
		stage.reviewWorkers(now)
	}
}

func (b *Batch) observeProfile(profile *predictor.Profile, documents []predictor.Document, replica *predictor.Replica, runTime time.Duration) {
	if !b.hasSharedStall && slices.ContainsFunc(b.Items, func(item Item) bool { return !item.Superseded }) {
		profile.Observe(documents, replica, runTime)
	} else {
		profile.ObserveSuperseded(documents, replica, runTime)
	}
}

// refundLaterWork takes the stages that an item has not entered out of the need for workers. Its next queue counts them.
func (s *Stage) refundLaterWork(batch *Batch) {
	for position := range batch.Items {
		item := &batch.Items[position]
		if item.Superseded || item.Request.IsBackground {
			continue
		}
		request := item.Request
		shares := s.span.shares[1:][:min(int(request.laterCount), len(s.span.later))]
		if item.LaterCount >= len(shares) {
			continue
		}
		laterWork := request.cost - request.ownCost + scaleDuration(s.plan.getSetup(request)-s.profile().SetupCost(), float64(request.need))
		s.uncountedWork += scaleDuration(laterWork, floats.Sum(shares[item.LaterCount:])/floats.Sum(shares))
	}
}

// addExtraWork divides work among the members of batch.
func (s *Stage) addExtraWork(batch *Batch, work time.Duration) {
	if batch.Items[0].Request.IsBackground {
		return
	}
	ownWork := work
	for _, member := range batch.later {
		part := scaleDuration(work, float64(member.prediction.Mean)/float64(batch.Predicted))
		member.stage.totals.ExtraWork += part
		member.stage.uncountedWork += part
		ownWork -= part
	}
	s.totals.ExtraWork += ownWork
	s.uncountedWork -= work - ownWork
}

// convertToOwnWork takes the later stages out of a Summary's queue, since the planner and admission count work by stage.
func (s *Stage) convertToOwnWork(queue *queueState, classes classLoads) {
	if s.queuedOwnWork == s.queuedWork {
		return
	}
	share := float64(s.queuedOwnWork) / float64(max(s.queuedWork, 1))
	for _, work := range []*time.Duration{&queue.Work, &queue.LateWork, &queue.ShedWork, &queue.OverdueLooseWork} {
		*work = scaleDuration(*work, share)
	}
	for index := range classes {
		for tier := range classes[index].Tiers {
			load := &classes[index].Tiers[tier]
			load.Work = scaleDuration(load.Work, share)
		}
	}
}

// hasSuspectStream reports whether documents have recently failed whole batches or lost workers here.
func (s *Stage) hasSuspectStream(now time.Duration) bool {
	return slices.ContainsFunc(s.pools, func(pool *Pool) bool {
		return slices.ContainsFunc(pool.accounts, func(account *failureAccount) bool {
			return account.isRestricted && account.hasEvidence(now) || now < account.failingUntil && account.failingUntil > 0
		})
	})
}
