package scheduler

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

// This file prepares the samples from which package autoscale estimates the desired replicas.

// RecordRefusals reports requests with deadline that the partition refused for lack of capacity, which count toward the desired replicas.
// visits is their number by stage. work, in seconds, may be empty.
func (p *Planner) RecordRefusals(deadline time.Duration, work, visits []float32) {
	if len(visits) > 0 {
		p.allowance.refusedCount += float64(slices.Max(visits)) / float64(p.cellCount)
	}
	for index, count := range visits[:min(len(visits), len(p.stages))] {
		p.stages[index].refusedCount += float64(count)
	}
	for index, seconds := range work[:min(len(work), len(p.stages))] {
		total := &p.stages[index].refusedWork
		if class := autoscale.FindClass(deadline); class >= 0 {
			total = &p.stages[index].refusedLooseWork[class]
		}
		*total += scaleDuration(time.Second, float64(seconds))
	}
}

// EstimateArrivalWorkers returns the part of the desired replicas of the stage at index that is for arrivals, without headroom.
func (p *Planner) EstimateArrivalWorkers(index int) float32 {
	state := p.replicas.GetState(index)
	workers := state.TightPeak
	for _, rate := range state.LooseRates {
		workers += rate
	}
	return workers
}

// SetPartTable gives the planner the cell's table, which it reads during Update.
func (p *Planner) SetPartTable(parts predictor.PartTable) { p.parts = parts }

func (p *Planner) updateReplicaEstimates(elapsed time.Duration) {
	if p.sinceSampled += elapsed; p.sinceSampled < autoscale.SampleInterval {
		return
	}
	samples := make([]autoscale.Sample, len(p.stages))
	for index, stage := range p.stages {
		samples[index] = autoscale.Sample{
			IsWarm: stage.costs.IsWarm(), Work: stage.totals.sumWork(), SetupWork: stage.totals.SetupWork, RefusedWork: stage.refusedWork,
			RequestCount: stage.totals.Requests, MeanDeadline: stage.measured.MeanDeadline, UrgentWait: stage.measured.UrgentWait,
			BatchCount: stage.totals.Batches, ItemCount: stage.totals.Items, BusyTime: stage.totals.BusyTime, RefusedCount: stage.refusedCount,
			LooseWork: stage.totals.LooseWork, RefusedLooseWork: stage.refusedLooseWork, CanBatch: stage.maxBatch > 1,
		}
		if stage.workerCount > 0 {
			samples[index].LateWork, samples[index].WorkerCount = max(stage.queue.LateWork-stage.queue.OverdueLooseWork, 0), stage.countWholeWorkers()
		}
	}
	model := p.CostModel()
	for index, stage := range p.stages {
		for _, shard := range stage.shards {
			for _, group := range shard.due {
				p.addDueWork(samples, &model, index, &group)
			}
		}
	}
	for index := range p.waitingGroups {
		if waiting := &p.waitingGroups[index]; waiting.Stages != 0 && waiting.Stages.From(len(p.stages)) == 0 {
			p.addDueWork(samples, &model, p.order.First(waiting.Stages), new(waiting.describeDueWork()))
		}
	}
	for index, stage := range p.stages {
		if samples[index].HasBackgroundWork && stage.measured.UrgentClass != noClass {
			samples[index].ReadyWorkers = countBackgroundReserve(p.budget.BackgroundAllowance, stage.capacity)
		}
	}
	p.replicas.Update(p.sinceSampled, samples, p.entry.budget.UrgentSlack)
	p.sinceSampled = 0
}

// addDueWork adds a group that waits at the stage source to the samples of that stage and of the rest of its
// route. No replica can serve work at or behind a held stage, so the route ends there.
func (p *Planner) addDueWork(samples []autoscale.Sample, model *predictor.Snapshot, source int, group *dueGroup) {
	ahead := route.Set(1)<<source | group.waitingRoute
	if group.waitingRoute == 0 && group.stream < len(p.streamRoutes) {
		ahead |= p.order.From(p.streamRoutes[group.stream], source)
	}
	requestCount := float64(group.count)
	if parts := p.parts.Find(source, group.stream, group.documentType); parts != nil {
		requestCount /= float64(parts.Count)
	}
	var runTime time.Duration
	var reached route.Set
	for _, index := range p.order.List(ahead) {
		stage := p.stages[index]
		if stage.isHeld {
			break
		}
		count, sizeBytes, documentType := requestCount, group.sizeBytes/group.count, group.documentType
		visitShare := model.VisitProbability(index, group.stream, documentType)
		if parts := p.parts.Find(index, group.stream, documentType); parts != nil {
			count *= float64(parts.Count)
			if !parts.Stages.Contains(source) {
				sizeBytes, documentType = int64(parts.PartBytes), parts.PartType
			}
		}
		if index != source {
			count *= visitShare
		}
		itemCost, setup := model.ItemCost(index, group.stream, sizeBytes, documentType), stage.costs.SetupCost()
		itemTime := min(stage.timeout/2, autoscale.GetClassDeadline(group.class)/time.Duration(fullLoadItemTimeDivisor*ahead.Len()))
		batchCost := setup + estimateBatchOverhead(stage.measured.MedianLatency, stage.measured.MeanOverrun)
		work := scaleDuration(itemCost+scaleDuration(batchCost, computeNeed(itemCost, itemTime, stage.maxBatch)), count)

		sample := &samples[index]
		sample.Due = append(sample.Due, autoscale.DueWork{Class: group.class, Count: count, Work: work})
		sample.HasBackgroundWork = sample.HasBackgroundWork || slices.Contains(p.backgroundStreams, group.stream)
		if index != source && group.waitingRoute == 0 { // a backlog on disk predicts no further arrivals
			sample.UpstreamWork[group.class] += work
		}
		runTime += setup + itemCost
		reached |= 1 << index
	}
	for index := range reached.All() {
		due := samples[index].Due
		due[len(due)-1].TimeLeft = group.dueAt - runTime
	}
}
