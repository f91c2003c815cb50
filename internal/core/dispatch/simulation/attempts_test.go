package simulation

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file checks that a fault of the platform does not use up a request's attempts.

type batchKey struct {
	worker    *process
	epoch, id uint64
}

type sentBatchKey struct {
	sender *machine
	id     uint64
}

// singleItemBatch is kept until its result reaches its shard within the stage's timeout.
type singleItemBatch struct {
	sentAt time.Duration
	// request is nil until the handler has started.
	request    *request
	stageIndex int
}

// observeBatch accepts a nil link and a nil batch.
func (w *world) observeBatch(link *endpoint, sent *wire.Batch) {
	if link == nil || sent == nil {
		return
	}
	w.unansweredBatches[sentBatchKey{link.process.machine, sent.Id}] = sent.Accepts
	if len(sent.Accepts) == 1 {
		w.singleItemBatches[batchKey{link.peer.process, sent.Epoch, sent.Id}] = &singleItemBatch{sentAt: w.now}
	}
}

func (w *world) isInUnansweredBatch(r *request, sender *machine) bool {
	for key, accepts := range w.unansweredBatches {
		if key.sender == sender && slices.ContainsFunc(accepts, func(accept []byte) bool { return w.findRequest(accept) == r }) {
			return true
		}
	}
	return false
}

func (w *world) observeStart(s *session, started *wire.Batch) {
	if batch := w.singleItemBatches[batchKey{s.process, started.Epoch, started.Id}]; batch != nil {
		batch.request, batch.stageIndex = w.findRequest(started.Accepts[0]), s.worker.stages[started.Stage]
	}
}

// observeAnswer takes any message that a host receives from a worker.
func (w *world) observeAnswer(link *endpoint, received *wire.FromWorker) {
	result := received.Result
	delete(w.unansweredBatches, sentBatchKey{link.process.machine, max(result.GetId(), received.RevokedBatch)})
	key := batchKey{link.peer.process, result.GetEpoch(), result.GetId()}
	if batch := w.singleItemBatches[key]; batch != nil && w.now-batch.sentAt < stageTimeout {
		delete(w.singleItemBatches, key)
	}
}

// checkExhaustedAttempts takes a request that a shard will not attempt again. Each attempt that its handler
// did not fail must have been lost while the handler ran the request alone, and each to another fault.
func (w *world) checkExhaustedAttempts(r *request, stageIndex int, failure *pb.Error) {
	stage := w.table.Chain.Stages[stageIndex]
	missingCount := int(stage.MaxAttempts) - r.failedCounts[stageIndex]
	if missingCount <= 0 || (isAtMostOnce(stage) && r.failedCounts[stageIndex] > 0) {
		return
	}
	w.counters["failures by a lost worker"]++
	var lostRunCount int
	for _, batch := range w.singleItemBatches {
		if batch.request == r && batch.stageIndex == stageIndex {
			lostRunCount++
		}
	}
	faultCount := w.faultCount + w.counters["crashes by a poison document"]
	switch {
	case !w.hasOutageSince(r.submittedAt, stageIndex):
		w.reportViolation("failure_without_cause", "%s fails although no worker was lost: %v", r.name, failure)
	case !isAtMostOnce(stage) && min(lostRunCount, faultCount) < missingCount:
		w.reportViolation("attempts_without_runs", "%s has used %d attempts, with %d failed runs, %d lost runs and %d faults: %v",
			r.name, stage.MaxAttempts, r.failedCounts[stageIndex], lostRunCount, faultCount, failure)
	}
}

// hasOutageSince covers the hosts and the workers of one stage.
func (w *world) hasOutageSince(start time.Duration, stageIndex int) bool {
	return slices.ContainsFunc(w.workers, func(k *worker) bool { return slices.Contains(k.stages, stageIndex) && k.sumOutages(start) > 0 }) ||
		slices.ContainsFunc(w.nodes, func(n *node) bool { return n.sumOutages(start) >= stageTimeout })
}
