package dispatch

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A shard without a worker of the stage's canary diverts the selected requests, so those workers
// follow the work apart from the others.

// A worker of the canary moves if a sibling would have canaryMoveGain times as much traffic for it.
const canaryMoveGain = 1.5

// computeSampleHash spreads the consecutive requests of a term evenly over all 32 bits, so a
// share of the hashes is nearly that share of any run of requests.
func (id RequestID) computeSampleHash() uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint32((id.Sequence + id.Term) * goldenRatio >> 32)
}

func (s *hostedStage) listCanaryWorkers() (slots []*workerSlot) {
	if !s.scheduler.HasCanary() {
		return nil
	}
	for _, slot := range s.pool.slots {
		if slot.hasJoined(s) && slot.joined.scheduled.IsCanary() {
			slots = append(slots, slot)
		}
	}
	return slots
}

// countLimitedWorkers returns how many linked slots may run only some requests. A host that reaches no other cannot serve the stage.
func (d *Dispatcher) countLimitedWorkers(pool *workerPool) (count int) {
	version := d.findLimitedVersion(pool)
	if version == noVersion {
		return 0
	}
	for _, slot := range pool.slots {
		if slot.worker.getVersion(pool) == version {
			count++
		}
	}
	return count
}

// redirectCanaryWorker moves at most one worker per moveInterval, by when the sibling's load includes it.
func (d *Dispatcher) redirectCanaryWorker(now time.Duration, stage *hostedStage, siblings []sibling) {
	workers := stage.listCanaryWorkers()
	if len(workers) == 0 || now < stage.canaryMovableAt {
		return
	}
	bestAddress, bestNeed := "", canaryMoveGain*stage.estimateNeed(now)/float64(len(workers))
	for _, other := range siblings {
		if need := other.needed / (other.canaryWorkers + 1); need > bestNeed && other.needed >= minExcessWorkers {
			bestAddress, bestNeed = other.address, need
		}
	}
	if bestAddress != "" {
		stage.canaryMovableAt = now + moveInterval
		d.redirectSlot(now, workers[0], stage.pool, bestAddress)
	}
}

// countStartedItems omits the items that were not started or were postponed.
func countStartedItems(result *wire.BatchResult) (itemCount, errorCount int) {
	for index, status := range result.Statuses {
		if status == wire.ItemStatus_ITEM_STATUS_UNSTARTED || status == wire.ItemStatus_ITEM_STATUS_POSTPONED {
			continue
		}
		itemCount++
		if result.GetItemError(index) != nil {
			errorCount++
		}
	}
	return itemCount, errorCount
}

func findCanaryStatus(reports []*wire.StageReport, stageID uint32) *pb.CanaryStatus {
	for _, report := range reports {
		if report.Stage == stageID {
			return report.Canary
		}
	}
	return nil
}
