package scheduler

import (
	"math/bits"
	"slices"
)

// Several workers may call one service, and a document that crashes it then loses all their batches. Those are retried at the same
// time, and would be lost together again. So the loss of a service uses no attempt if it has overlapped with another request's retry
// after a loss. The request then runs apart from all such retries, which shows whether it is the cause. That follows from
// its attempt counts alone, because a queue moves to another shard when all its workers have left.
// Repeated faults of the service look the same, so each retry that finishes lets one more run beside the others, until the next loss.

// needsSerialRetry reports whether request has lost a retry in a batch of its own without using an attempt.
func (s *Stage) needsSerialRetry(request *Request) bool {
	splitCount := max((bits.Len(uint(s.maxBatch-1))+isolationSplitBits-1)/isolationSplitBits, 1)
	return request.LostAttempts-request.FailedAttempts > splitCount
}

// findRunningRetry returns the worker's running batch if that has a request, other than except, that has been lost before.
func (w *Worker) findRunningRetry(except *Request) *Batch {
	if len(w.batches) == 0 || w.batches[0].kind != batchIsolated || !w.batches[0].IsLive() {
		return nil
	}
	isRetry := func(item Item) bool {
		return item.isCurrent() && item.Request != except && item.Request.LostAttempts > 0
	}
	if !slices.ContainsFunc(w.batches[0].Items, isRetry) {
		return nil
	}
	return w.batches[0]
}

// recordOverlaps takes an isolated batch that is being sent. The rules of machine.go cover the other slots of its machine.
func (p *Pool) recordOverlaps(batch *Batch) {
	if batch.Worker.findRunningRetry(nil) == nil {
		return
	}
	for _, worker := range p.workers {
		if other := worker.findRunningRetry(batch.Items[0].Request); other != nil && other != batch && !worker.isOnMachine(batch.Worker.Machine) {
			other.evidence.hasOverlap, batch.evidence.hasOverlap = true, true
		}
	}
}

// awaitsOtherRetry reports whether request must not start beside the running retries. One that is overdue enough to be hedged delays no other.
func (p *Pool) awaitsOtherRetry(request *Request) bool {
	if request.LostAttempts == 0 {
		return false
	}
	runningCount, hasSerial := 0, p.stage.needsSerialRetry(request)
	// A request that has used an attempt is the likely cause, and only a retry without an overlap can use the next.
	hasSuspect := hasSerial && request.FailedAttempts > 0
	for _, worker := range p.workers {
		if other := worker.findRunningRetry(request); other != nil && other.escalation < escalationHedged {
			runningCount++
			hasSerial = hasSerial || other.evidence.isSerial
			hasSuspect = hasSuspect || other.evidence.isSerial && other.evidence.failedAttempts > 0
		}
	}
	return hasSuspect && runningCount > 0 || hasSerial && runningCount > p.finishedRetryCount
}
