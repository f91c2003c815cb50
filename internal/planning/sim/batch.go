package sim

import (
	"time"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/wire"
)

// batchRun is the course of one batch on a slot, up to its checkpoint or its end.
type batchRun struct {
	batch     replica.Batch[*workerLink]
	scheduled *scheduler.Batch
	startedAt time.Duration
	slowdown  float64
	result    *wire.BatchResult
	// items are the indexes in the batch of documents, which enter nextMember.
	documents  []workload.Document
	items      []int
	nextMember int
	// poison is PoisonNone, or else PoisonCrash or PoisonHang at lastMember.
	poison     workload.PoisonMode
	lastMember int
}

// beginBatch replaces runner.run. scheduled has the dispatcher's predictions.
func (w *worker) beginBatch(runner *slot, batch replica.Batch[*workerLink], scheduled *scheduler.Batch) {
	run := &runner.run
	*run = batchRun{
		batch: batch, scheduled: scheduled, startedAt: w.cluster.now, slowdown: 1, documents: run.documents[:0], items: run.items[:0],
		result: wire.NewGroupResult(len(batch.Accepts), batch.CountMembers()), poison: workload.PoisonNone,
	}
	if w.slowBatchCount > 0 {
		w.slowBatchCount--
		run.slowdown = w.initialSlowdown
	}
	// In a loop of their own, the cache misses of these loads overlap.
	for index, accept := range batch.Accepts {
		run.documents, run.items = append(run.documents, w.cluster.requests.findDocument(accept)), append(run.items, index)
	}
}

// isAtCheckpoint follows runMembers.
func (r *batchRun) isAtCheckpoint() bool {
	return r.poison == workload.PoisonNone && len(r.items) > 0 && r.batch.NeedsConfirmation(r.nextMember)
}

// keepItems takes indexes in the batch.
func (r *batchRun) keepItems(isKept func(index int) bool) {
	keptCount := 0
	for position, index := range r.items {
		if isKept(index) {
			r.items[keptCount], r.documents[keptCount] = index, r.documents[position]
			keptCount++
		}
	}
	r.items, r.documents = r.items[:keptCount], r.documents[:keptCount]
}

// runMembers passes the batch of runner through its next members, and returns the time that this takes.
func (w *worker) runMembers(runner *slot) (totalTime time.Duration) {
	c, run := w.cluster, &runner.run
	for batch := run.batch.Batch; run.nextMember < batch.CountMembers() && len(run.items) > 0; {
		member := run.nextMember
		hosted := batch.GetMemberStage(member)
		replica, stage, startAt := runner.replicas[hosted], w.stages[hosted], c.now+totalTime
		cost := replica.DrawBatchCost(startAt, run.documents)
		c.collector.RecordTrueCost(startAt, stage, run.scheduled.PredictMember(member), cost)
		c.collector.RecordBatchSize(startAt, stage, len(run.items), len(run.items))
		runTime := cost.Total()
		if member == 0 {
			runTime += c.computeBatchOverhead(batch)
		} else if c.collector.IsMeasured(startAt) {
			// Passing a batch to the next stage costs about as much as a message.
			c.workerActivity.Add(Activity{Messages: 1, Items: float64(len(run.items))}, 1)
		}
		runTime = time.Duration(float64(runTime) * run.slowdown)
		run.lastMember, run.poison = member, w.setResults(replica, stage, run)
		switch timeout := batch.GetMemberTimeout(member); {
		case run.poison == workload.PoisonCrash:
			return totalTime
		case run.poison == workload.PoisonHang || runTime > timeout:
			run.poison = workload.PoisonHang
			return totalTime + timeout
		}
		totalTime += runTime
		if batch.CountMembers() > 1 {
			run.result.StageRunUs[member] = runTime.Microseconds()
			run.dropEndedItems()
		}
		if run.nextMember++; run.isAtCheckpoint() {
			break
		}
	}
	return totalTime
}

// computeBatchOverhead returns the worker's own time on a slot. It takes the result to be as large as the batch, and every item to enter every member.
func (c *cluster) computeBatchOverhead(batch *wire.Batch) time.Duration {
	platform := &c.config.Platform
	activity, passCount := measureBatch(batch).getActivity(received), float64(batch.CountMembers()+1)
	activity = Activity{Messages: passCount, Items: passCount * activity.Items, Bytes: 2 * activity.Bytes}
	return max(platform.BatchOverhead, convertMicros(platform.Costs.Worker.sumMicros(activity)))
}

// setResults applies one stage to run.items. worstPoison is PoisonCrash, PoisonHang or PoisonNone.
func (w *worker) setResults(replica *workload.Replica, stage int, run *batchRun) (worstPoison workload.PoisonMode) {
	c, batch, result, worstPoison := w.cluster, run.batch, run.result, workload.PoisonNone
	for position, index := range run.items {
		result.Outputs[index] = zeros[:c.outputBytes[stage]]
		switch item := replica.FindItemResult(run.documents[position]); {
		case item.IsFinal:
			result.Statuses[index] = wire.ItemStatus_ITEM_STATUS_FINAL
		case item.PartCount > 0:
			splitItem(result, index, item.PartCount, c.requests.findRequest(batch.Accepts[index]).SizeBytes)
		case item.SkipTo != "":
			result.SetSkipTarget(index, item.SkipTo)
		case item.Poison == workload.PoisonError:
			result.Statuses[index], result.Outputs[index] = wire.ItemStatus_ITEM_STATUS_FAILED, nil
		case item.Poison != workload.PoisonNone && worstPoison != workload.PoisonCrash:
			worstPoison = item.Poison
		}
	}
	return worstPoison
}

// dropEndedItems counts a member for r.items, and keeps those that enter the next one.
func (r *batchRun) dropEndedItems() {
	r.keepItems(func(index int) bool {
		r.result.EnteredStages[index]++
		if r.result.NeedsResumeInput(index, r.batch.IsTransactional) {
			r.result.SetResumeInput(index, nil) // nothing reads it, and the workloads retry no failure
		}
		return r.result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_SUCCEEDED
	})
}
