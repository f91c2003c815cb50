package scheduler

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	"example.com/vireo/internal/core/autoscale"
)

// This file merges the summaries of a stage's shards into one view of the stage.

const (
	// A shard no longer counts once another one's Summary is newer by maxSummaryLag.
	maxSummaryLag = 8 * ExchangeInterval
	// The first Summary of an instance adds its totals only if the instance is younger than this and than the Planner.
	maxNewInstanceAge = time.Second
)

// Shard is the origin of a Summary.
type Shard struct {
	Name string
	// LinkedWorkers counts the stage's workers that could join the shard, and JoinedWorkers those that have.
	LinkedWorkers, JoinedWorkers int
	// SlotGroups has those of LinkedWorkers that host other stages too.
	SlotGroups []SlotGroup
}

// observedSummary is the last Summary of one shard.
type observedSummary struct {
	*Summary
	observedAt time.Duration
}

// ObserveSummary takes the summaries of each shard, in order. One for a stage outside the chain is ignored.
func (p *Planner) ObserveSummary(now time.Duration, summary *Summary) {
	if summary.Stage >= len(p.stages) {
		return
	}
	stage, record := p.stages[summary.Stage], &summary.record
	if len(stage.shards) == 0 {
		stage.firstObservedAt, stage.logPrice = now, record.LogPrice
		if p.outcomeDelays.total == 0 {
			p.outcomeDelays = unpackHistogram(&record.OutcomeDelays)
		}
	}
	if record.Replicas != (autoscale.State{}) && !stage.hasReplicaState {
		stage.hasReplicaState = true
		p.replicas.RestoreState(summary.Stage, &record.Replicas)
	}
	previous := stage.replaceSummary(now, summary)
	stage.totals.addDifference(previous, &record.Totals)
	p.newRequestCount += record.Totals.Requests - previous.Requests
	p.limit.release(record.Totals.DelayedBatches - previous.DelayedBatches)
	stage.mergeQueues()
	if summary.costs == nil {
		return
	}
	if summary.costs.IsWarm() && stage.findBusiestShard() == summary || !stage.costs.IsWarm() {
		stage.costs = summary.costs
	}
}

// replaceSummary returns the totals of the summary's instance that must not be counted now.
func (s *plannedStage) replaceSummary(now time.Duration, summary *Summary) (previous *stageTotals) {
	record := &summary.record
	previous = &record.Totals
	if record.Age < min(maxNewInstanceAge, now-s.firstObservedAt) {
		previous = &stageTotals{}
	}
	s.shards = slices.DeleteFunc(s.shards, func(last observedSummary) bool {
		if last.Shard.Name != summary.Shard.Name {
			return now-last.observedAt > maxSummaryLag
		}
		if last.record.InstanceID == record.InstanceID && last.record.Totals.Requests <= record.Totals.Requests {
			previous = &last.record.Totals
		}
		return true
	})
	s.shards = append(s.shards, observedSummary{summary, now})
	return previous
}

func (s *plannedStage) findBusiestShard() (busiest *Summary) {
	for _, shard := range s.shards {
		if busiest == nil || shard.record.Measured.Demand > busiest.record.Measured.Demand {
			busiest = shard.Summary
		}
	}
	return busiest
}

// mergeQueues counts a worker that is between two shards, or that two of them list, once.
func (s *plannedStage) mergeQueues() {
	s.queue, s.classes = queueState{}, nil
	var linkedCount, joinedCount int
	for _, shard := range s.shards {
		s.queue.add(&shard.record.Queue)
		s.classes.addAll(shard.classes)
		linkedCount, joinedCount = max(linkedCount, shard.Shard.LinkedWorkers), joinedCount+shard.Shard.JoinedWorkers
	}
	s.workerCount = max(int(s.queue.Workers)+linkedCount-joinedCount, 0)
	s.queue.Workers = uint32(s.workerCount)
	s.workerCount = max(s.workerCount-int(math.Round(s.queue.LostCapacity)), min(s.workerCount, 1))
	s.capacity = float64(s.workerCount) * s.slotFraction
}

// mergeMeasurements sums the rates of the shards, and weights their means by demand.
func (s *plannedStage) mergeMeasurements() {
	// An instance that has had no Plan must not erase what that Plan will tell it.
	shards := slices.DeleteFunc(slices.Clone(s.shards), func(shard observedSummary) bool { return !shard.record.HasPlan && s.measured.MeanItemCost != 0 })
	if len(shards) == 0 {
		return
	}
	s.measured = shards[0].record.Measured
	for _, shard := range shards[1:] {
		s.measured.add(&shard.record.Measured)
	}
}

func (m *Measurements) add(other *Measurements) {
	if other.MeanItemCost == 0 || other.Demand == 0 && m.MeanItemCost != 0 {
		return
	}
	if m.Demand == 0 {
		*m = *other
		return
	}
	m.Demand += other.Demand
	m.ReservedDemand += other.ReservedDemand
	m.UrgentBatchRate += other.UrgentBatchRate
	share := other.Demand / m.Demand
	blend := func(mean *time.Duration, sample time.Duration) { *mean += scaleDuration(sample-*mean, share) }
	blend(&m.MeanItemCost, other.MeanItemCost)
	blend(&m.MeanDeadline, other.MeanDeadline)
	blend(&m.MedianLatency, other.MedianLatency)
	blend(&m.MeanLatency, other.MeanLatency)
	blend(&m.LatencyDeviation, other.LatencyDeviation)
	blend(&m.MeanOverrun, other.MeanOverrun)
	blend(&m.EntryDelay, other.EntryDelay)
	blend(&m.UrgentWait, other.UrgentWait)
	m.Utilization += share * (other.Utilization - m.Utilization)
	m.PlatformLoad += share * (other.PlatformLoad - m.PlatformLoad)
	m.UrgentVariance += share * (other.UrgentVariance - m.UrgentVariance)
	if other.UrgentClass < m.UrgentClass {
		m.UrgentClass, m.UrgentDeadline = other.UrgentClass, other.UrgentDeadline
	}
	delays, otherDelays := m.Delays.unpack(), other.Delays.unpack()
	floats.Scale(1-share, delays[:])
	floats.AddScaled(delays[:], share, otherDelays[:])
	m.Delays = delays.pack()
}
