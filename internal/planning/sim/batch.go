package sim

import (
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/wire"
)

// batchRun is the whole course of one batch on a slot, which is known at its start.
type batchRun struct {
	result  *wire.BatchResult
	runTime time.Duration
	// poison is PoisonNone, or else PoisonCrash or PoisonHang at lastMember, after runTime.
	poison     workload.PoisonMode
	lastMember int
}

// runBatch passes batch through its members. scheduled has the dispatcher's predictions.
func (w *worker) runBatch(runner *slot, batch *wire.Batch, scheduled *scheduler.Batch) batchRun {
	c, slowdown := w.cluster, 1.0
	if w.slowBatchCount > 0 {
		w.slowBatchCount--
		slowdown = w.initialSlowdown
	}
	run := batchRun{result: wire.NewGroupResult(len(batch.Accepts), batch.CountMembers()), poison: workload.PoisonNone}
	w.documents, w.items = w.documents[:0], w.items[:0]
	// In a loop of their own, the cache misses of these loads overlap.
	for index, accept := range batch.Accepts {
		w.documents, w.items = append(w.documents, c.requests.findDocument(accept)), append(w.items, index)
	}
	overhead := c.computeBatchOverhead(batch)
	for member := 0; member < batch.CountMembers() && len(w.items) > 0; member++ {
		hosted := batch.GetMemberStage(member)
		replica, stage, startAt := runner.replicas[hosted], w.stages[hosted], c.now+run.runTime
		cost := replica.DrawBatchCost(startAt, w.documents)
		c.collector.RecordTrueCost(startAt, stage, scheduled.PredictMember(member), cost)
		c.collector.RecordBatchSize(startAt, stage, len(w.items), len(w.items))
		runTime := time.Duration(float64(cost.Total()+overhead) * slowdown)
		if member > 0 && c.collector.IsMeasured(startAt) {
			// Passing a batch to the next stage costs about as much as a message.
			c.workerActivity.Add(Activity{Messages: 1, Items: float64(len(w.items))}, 1)
		}
		overhead, run.lastMember, run.poison = 0, member, w.setResults(replica, stage, batch, run.result)
		switch timeout := batch.GetMemberTimeout(member); {
		case run.poison == workload.PoisonCrash:
			return run
		case run.poison == workload.PoisonHang || runTime > timeout:
			run.runTime, run.poison = run.runTime+timeout, workload.PoisonHang
			return run
		}
		run.runTime += runTime
		if batch.CountMembers() > 1 {
			run.result.StageRunUs[member] = runTime.Microseconds()
			w.dropEndedItems(batch, run.result)
		}
	}
	return run
}

// computeBatchOverhead returns the worker's own time on a slot. It takes the result to be as large as the batch, and every item to enter every member.
func (c *cluster) computeBatchOverhead(batch *wire.Batch) time.Duration {
	platform := &c.config.Platform
	activity, passCount := measureBatch(batch).getActivity(received), float64(batch.CountMembers()+1)
	activity = Activity{Messages: passCount, Items: passCount * activity.Items, Bytes: 2 * activity.Bytes}
	return max(platform.BatchOverhead, convertMicros(platform.Costs.Worker.sumMicros(activity)))
}

// setResults applies one stage to w.items. worstPoison is PoisonCrash, PoisonHang or PoisonNone.
func (w *worker) setResults(replica *workload.Replica, stage int, batch *wire.Batch, result *wire.BatchResult) (worstPoison workload.PoisonMode) {
	c, worstPoison := w.cluster, workload.PoisonNone
	for position, index := range w.items {
		result.Outputs[index] = zeros[:c.outputBytes[stage]]
		switch item := replica.FindItemResult(w.documents[position]); {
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

// dropEndedItems counts a member for w.items, and keeps those that enter the next one.
func (w *worker) dropEndedItems(batch *wire.Batch, result *wire.BatchResult) {
	keptCount := 0
	for position, index := range w.items {
		result.EnteredStages[index]++
		if result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_SUCCEEDED {
			w.items[keptCount], w.documents[keptCount] = index, w.documents[position]
			keptCount++
		} else if result.NeedsResumeInput(index, batch.IsTransactional) {
			result.SetResumeInput(index, nil) // nothing reads it, and the workloads retry no failure
		}
	}
	w.items, w.documents = w.items[:keptCount], w.documents[:keptCount]
}
