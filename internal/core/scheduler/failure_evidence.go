package scheduler

// A document that crashes its worker looks like a fault of the machine or the network, except that it does so
// whenever it runs. So the loss of a batch uses up an attempt only if its one request was running, and
//   - the worker has reported that the handler did not return, as the first of its machine, or
//   - the batch was sent after an earlier loss, no other loss has been counted since, and no other slot of the machine ran a batch
//     or, if only the service was lost, lost another request with it.
//
// The loss of a service also needs the evidence of shared_service.go. In a batch with several members, only a report can tell which stage lost it.
//
// One fault of the platform thus uses no attempt, however many copies of a request it takes, and each further one at most one.

// attemptEvidence is what is known of the first request of a batch.
type attemptEvidence struct {
	// lostAttempts and failedAttempts are the request's counts when the batch was sent.
	lostAttempts, failedAttempts int
	hasStarted, hasTimedOut      bool
	isServiceLost, isOnlyLoss    bool
	isExclusive, followsTimeout  bool
	// hasOverlap is set by recordOverlaps, and isSerial is the result of needsSerialRetry.
	hasOverlap, isSerial bool
	// timedOutMember goes with hasTimedOut.
	timedOutMember int
}

func newAttemptEvidence(batch *Batch) attemptEvidence {
	request := batch.Items[0].Request
	isExclusive := len(batch.Items) == 1 && batch.Worker.Machine.isShared() && request.needsExclusiveRun() && request.liveAttempts == 1
	return attemptEvidence{
		lostAttempts: request.LostAttempts, failedAttempts: request.FailedAttempts,
		isExclusive: isExclusive, isSerial: batch.Worker.pool.stage.needsSerialRetry(request),
	}
}

// NeedsStartReport reports whether the worker must confirm the start of the batch, for MarkStarted.
func (b *Batch) NeedsStartReport() bool { return len(b.Items) == 1 && b.evidence.lostAttempts > 0 }

// MarkStarted reports that the worker has given the batch to its handler.
func (b *Batch) MarkStarted() { b.evidence.hasStarted = true }

// MarkTimedOut reports that the worker exits because the handler of one of the batch's members has not returned.
func (b *Batch) MarkTimedOut(member int) {
	b.evidence.hasTimedOut, b.evidence.timedOutMember = true, member
}

// MarkEarlierTimeout reports that another handler of the worker's process had hung before, which can hang this one too.
func (b *Batch) MarkEarlierTimeout() { b.evidence.followsTimeout = true }

// MarkServiceLost reports that the worker has lost the connection to the handler's service during the
// batch. An item in doubt then counts like one whose worker was lost. isOnlyLoss means that the machine lost no other request.
func (b *Batch) MarkServiceLost(isOnlyLoss bool) {
	b.evidence.hasStarted, b.evidence.isServiceLost, b.evidence.isOnlyLoss = true, true, isOnlyLoss
}

// mayHaveCrashedOtherSlots reports whether only an exclusive run can tell if request, which is in doubt, ends the batches of other slots.
// That run stops a whole machine, so a serial retry comes first: two documents that each close their own connection can coincide.
func (b *Batch) mayHaveCrashedOtherSlots(request *Request) bool {
	return b.evidence.isServiceLost && (request.isCrashSuspect || b.evidence.isSerial && !b.evidence.isOnlyLoss)
}

// isDoubtAttributable reports whether an item that the worker reports as in doubt counts against Stage.max_attempts.
func (b *Batch) isDoubtAttributable() bool {
	return len(b.Items) == 1 && (!b.evidence.isServiceLost || b.isLossAttributable() && !b.evidence.hasOverlap)
}

// isLossAttributable reports whether the loss of the batch counts against Stage.max_attempts.
func (b *Batch) isLossAttributable() bool {
	if b.evidence.hasTimedOut {
		return len(b.Items) == 1 && !b.evidence.followsTimeout && (b.evidence.timedOutMember == 0 || len(b.later) == 0)
	}
	isAlone := b.evidence.isOnlyLoss || b.evidence.isExclusive || !b.Worker.Machine.isShared()
	return isAlone && len(b.later) == 0 && b.isRetryLost() && b.Items[0].Request.FailedAttempts == b.evidence.failedAttempts
}

// isRetryLost takes a batch that has no result, or whose service was lost.
func (b *Batch) isRetryLost() bool { return b.NeedsStartReport() && b.evidence.hasStarted }
