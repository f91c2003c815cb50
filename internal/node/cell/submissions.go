package cell

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// submissionBatch is one gateway message on its way to the event loop.
type submissionBatch struct {
	gateway *gatewaySession
	// sentAt is delay before the message was read.
	sentAt, delay time.Duration
	// minSentClock is a lower bound of the log clock at which the gateway sent the message.
	minSentClock time.Duration
	submissions  []*wire.Submission
	// candidates holds, by submission, the request to track if the key is new.
	// It is nil where the mode accepts nothing.
	candidates []*request
	// table gave the candidates their routes and stream options.
	table *route.Table
	// records holds, by submission, what a store at storedIndex or later held.
	records     []*ledger.Record
	storedIndex uint64
	// queued is empty, or holds by submission what waited in a queue of such a store.
	queued []*request
	// cancellationBytes is what the batch holds of cancellationLimits.uncommittedBytes.
	cancellationBytes int64
}

// waiter is a submission that has not had its last reply.
type waiter struct {
	gateway        *gatewaySession
	tag            uint64
	waitForOutcome bool
	isDuplicate    bool
	// hasConflict is reported only once the original has committed.
	hasConflict bool
	// hasWaited is that of outcomeClass.
	hasWaited bool
	// stream is an index in the chain.
	stream int32
	// progress is nil unless the submission has asked for it.
	progress *pb.Progress
}

// receiveSubmissions does the work that needs no leader state, beside the loop.
func (l *leader) receiveSubmissions(batch *submissionBatch) {
	batch.candidates = make([]*request, len(batch.submissions))
	accept := &wire.Accept{Id: &pb.RequestID{Cell: uint32(l.node.identity.Cell), Term: l.term}}
	batch.table = l.publishedTable.Load()
	capabilities := make([]byte, 8*len(batch.submissions))
	_, _ = rand.Read(capabilities) // it never fails
	for index, submission := range batch.submissions {
		if submission.Request == nil {
			submission.Request = &pb.Request{} // answered as an unknown stream
		}
		if submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_ACCEPT {
			accept.Id.Sequence, accept.Request, accept.DeadlineUs = l.lastSequence.Add(1), submission.Request, submission.DeadlineUs
			accept.Capability = binary.LittleEndian.Uint64(capabilities[8*index:])
			accept.Route = batch.table.GetRoute(submission.Request.Stream)
			accept.Splits = batch.table.GetSplits(submission.Request.Stream)
			accept.StreamOptions = batch.table.GetOptions(submission.Request.Stream)
			accept.DueClockUs = (batch.getDueTime(submission) + l.clockOffset).Microseconds()
			accept.StartErrorUs, accept.MinRetentionUs = submission.StartErrorUs, submission.MinRetentionUs
			accept.MinDueClockUs, accept.AdmissionKind = submission.MinDueClockUs, submission.AdmissionKind
			accept.QueueClockUs, accept.DueBound = 0, nil
			if accept.AdmissionKind == wire.AdmissionKind_ADMISSION_KIND_BACKGROUND {
				accept.QueueClockUs = accept.DueClockUs + l.clockLags.find(0).Microseconds()
				accept.DueBound = l.node.readClocks().buildDueBound(batch.getDueTime(submission) - wire.FromMicroseconds(submission.StartErrorUs))
			}
			batch.candidates[index] = newRequest(accept, wire.EncodeAccept(accept), accept.Route)
		}
	}
	if batch.records != nil {
		l.postSubmissions(batch)
		return
	}
	select {
	case <-l.storeIsCurrent:
		l.lookUpKeys(batch, 0)
	case <-l.ctx.Done():
	}
}

func (b *submissionBatch) getDueTime(submission *wire.Submission) time.Duration {
	return b.sentAt + wire.FromMicroseconds(submission.RemainingUs)
}

// getTransit omits the part of the way here that sentAt already accounts for.
func (b *submissionBatch) getTransit(submission *wire.Submission) time.Duration {
	transit := wire.FromMicroseconds(submission.TransitUs)
	return transit - min(b.delay, transit/2)
}

// getDigest returns the digest of the key of the submission at index.
func (b *submissionBatch) getDigest(index int) slot.Digest {
	if candidate := b.candidates[index]; candidate != nil {
		return candidate.digest
	}
	return slot.Hash(b.submissions[index].Request.Stream, b.submissions[index].Request.Key)
}

func (b *submissionBatch) listContents() []*pb.Request {
	contents := make([]*pb.Request, len(b.submissions))
	for index, submission := range b.submissions {
		contents[index] = submission.Request
	}
	return contents
}

// lookUpKeys reads the store once it has reached floor, and posts the batch.
func (l *leader) lookUpKeys(batch *submissionBatch, floor uint64) {
	if l.node.ledger.WaitUntilStored(l.ctx, floor) != nil {
		return // the term or the node has ended
	}
	batch.storedIndex = l.node.ledger.StoredIndex()
	contents := batch.listContents()
	err := l.lookUpQueued(batch, contents)
	if err == nil {
		batch.records, err = l.node.ledger.Lookup(contents)
	}
	if err != nil {
		l.node.stop(fmt.Errorf("look up keys: %w", err))
		return
	}
	l.postSubmissions(batch)
}

func (l *leader) postSubmissions(batch *submissionBatch) {
	select {
	case l.submissionSlots <- struct{}{}:
		l.post(func() { l.handleSubmissions(batch) })
	case <-l.ctx.Done():
	}
}

func (l *leader) handleSubmissions(batch *submissionBatch) {
	<-l.submissionSlots
	if floor := l.index.floor; batch.storedIndex < floor {
		l.node.tasks.Go(func() { l.lookUpKeys(batch, floor) })
		return
	}
	l.prefetchSubmissions(batch)
	if batch.table != l.publishedTable.Load() { // a stream may have been changed or added
		l.node.tasks.Go(func() { l.receiveSubmissions(batch) })
		return
	}
	var movedTags []uint64
	var reads []unconfirmedRead
	fence, possibleFence := l.node.identity.getFence(l.chain), l.getPossibleFence()
	for index, submission := range batch.submissions {
		candidate := batch.candidates[index]
		stream, isKnown := l.streamIndexes[submission.Request.Stream]
		caller := waiter{gateway: batch.gateway, tag: submission.Tag, waitForOutcome: submission.WaitForOutcome, stream: int32(stream)}
		objectRefusal := l.checkPayloadObject(submission.Request.PayloadObject)
		digest := batch.getDigest(index)
		original, record := l.selectGeneration(submission, l.findNewest(batch, index, stream), batch.records[index])
		switch {
		case !isKnown:
			l.replyError(caller, pb.Status_STATUS_ERROR, pb.CodeUnknownStream, fmt.Sprintf("stream %q does not exist", submission.Request.Stream))
		case original != nil && original.state != stateFinished && submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_GET && submission.RequestId == nil:
			caller.isDuplicate = true
			original.readCount++
			reads = append(reads, unconfirmedRead{caller, original, submission})
		case original != nil:
			l.attachDuplicate(caller, submission, original)
		case record != nil:
			l.replyStored(caller, submission, record)
		case possibleFence != fence && possibleFence.Excludes(digest) && !fence.Excludes(digest):
			l.replyError(caller, pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable, l.describeLostFence())
		case l.mayHaveExpired(batch, submission, l.chain.Streams[stream]): // the gateway still reads a moved key at its owner
			l.replyError(caller, pb.Status_STATUS_REFUSED, pb.CodeResendExpired,
				"the key is not stored, but the first attempt may have run and expired under the retention that the stream had then")
		case fence.Excludes(digest):
			movedTags = append(movedTags, submission.Tag)
		case submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_ACCEPT && objectRefusal != "":
			l.replyError(caller, pb.Status_STATUS_REFUSED, pb.CodeUnavailable, objectRefusal)
		case submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_ACCEPT && !l.hasRoomToKeep(l.chain.Streams[stream]):
			l.refuseForKeptFailures(caller, stream)
		case submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_ACCEPT:
			candidate.assignStream(stream, batch.getDueTime(submission), batch.getTransit(submission))
			if candidate.IsBackground() {
				l.queueRequest(caller, candidate)
				continue
			}
			if !l.disk.claimAcceptSpace(candidate) {
				l.streamStatus[stream].Refused++
				l.replyError(caller, pb.Status_STATUS_REFUSED, pb.CodeStorageFull, "the log nodes' disks are nearly full")
				continue
			}
			candidate.waiters = append(candidate.waiters, caller)
			candidate.IsDelayed = admission.IsDelayed(submission)
			l.index.insert(candidate)
			l.traceAccept(candidate, batch)
			l.core.Accept(l.now, &candidate.Request)
		case !hasContent(submission):
			reads = append(reads, unconfirmedRead{caller: caller})
		default:
			l.replyError(caller, pb.Status_STATUS_UNKNOWN, pb.CodeOverloaded, "the key is not accepted yet and there is no room; resend it")
		}
	}
	l.releaseCancellationBytes(batch.cancellationBytes)
	if len(movedTags) > 0 {
		l.send(batch.gateway.peer, &wire.ToGateway{MovedTags: movedTags})
	}
	if len(reads) > 0 {
		l.node.tasks.Go(func() { l.confirmReads(reads) })
	}
}

func (l *leader) attachDuplicate(caller waiter, submission *wire.Submission, original *request) {
	caller.isDuplicate = true
	if submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_CANCEL && (submission.RequestId == nil || submission.RequestId.IsSame(&original.id)) {
		if !l.cancelRequest(original) {
			l.replyError(caller, pb.Status_STATUS_UNKNOWN, pb.CodeStorageFull, "the log nodes must first free disk space; repeat the cancellation")
			return
		}
	}
	if hasContent(submission) { // a new leader gets one of these per open call
		accept, err := new(wire.AcceptDecoder).Decode(original.Accept)
		if err != nil {
			l.node.stop(fmt.Errorf("decode the accept of request %s: %w", original.id.Format(), err))
			return
		}
		caller.hasConflict = hasConflict(submission, ledger.HashContent(accept.Request))
	}
	l.addWaiter(caller, original)
}

// hasContent is false for a submission that only names a key.
func hasContent(submission *wire.Submission) bool {
	return submission.Mode != wire.SubmissionMode_SUBMISSION_MODE_GET && submission.Mode != wire.SubmissionMode_SUBMISSION_MODE_CANCEL
}

func hasConflict(submission *wire.Submission, original ledger.ContentHash) bool {
	if len(submission.ContentHash) > 0 {
		return !bytes.Equal(submission.ContentHash, original[:])
	}
	return hasContent(submission) && ledger.HashContent(submission.Request) != original
}

// unconfirmedRead has found its request unfinished, or else its key absent.
type unconfirmedRead struct {
	caller     waiter
	unfinished *request
	submission *wire.Submission
}

// confirmReads answers once a quorum has confirmed that this node still led after
// the reads. Otherwise a newer leader might have accepted or finished their requests.
func (l *leader) confirmReads(reads []unconfirmedRead) {
	if l.node.log.ReadBarrier(l.ctx, l.term) != nil {
		return // the term has ended, and the gateway resends the reads to the next leader
	}
	l.post(func() {
		for _, read := range reads {
			if read.unfinished != nil {
				l.continueRead(read.caller, read.submission, read.unfinished)
				read.unfinished.readCount--
				l.index.dropUnused(read.unfinished)
			} else {
				l.replyError(read.caller, pb.Status_STATUS_ERROR, pb.CodeNotFound, "no request has this key and generation, or its retention period has ended")
			}
		}
	})
}
