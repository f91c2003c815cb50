package cell

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
)

// This file accepts background requests into the ledger's queues, and answers the calls that find them there.
//
// A queued request is in the leader's index until the store holds it, again for evictionDelay after a call has found
// it, and without its accept while calls wait for it. A start therefore meets all its waiters.

const (
	// maxResidentBytes bounds the queued requests in the index, and with it the rate at which they arrive.
	maxResidentBytes = 32 << 20
	// maxLookupBytes bounds the submissions that wait for a lookup in the queues.
	maxLookupBytes = 8 << 20
	// Beside interactive requests, a grant allows maxSharedCreditBytes, or less if a commit takes over sharedCommitDelay.
	maxSharedCreditBytes = 1 << 20
	sharedCommitDelay    = 10 * time.Millisecond
)

// backgroundState belongs to the event loop.
type backgroundState struct {
	// lookupBytes, which any goroutine may use, counts the submissions that wait for a lookup in the queues.
	lookupBytes atomic.Int64
	// residentBytes counts the queued requests that have their accept in the index.
	residentBytes int64
	// doubtTerm is that of the ledger.
	doubtTerm uint64
	disk      backgroundDisk
	// No round of starts begins before startAt. The last one committed at startedIndex.
	startAt      time.Duration
	startedIndex uint64
}

// recoverQueues precedes the event loop, with a current store.
func (l *leader) recoverQueues() {
	l.background.doubtTerm = l.node.ledger.GetDoubtTerm()
	for _, queue := range l.node.ledger.ListQueues() {
		l.core.AddWaiting(l.now, l.streamIndexes[queue.Stream], queue.Count, queue.AcceptBytes)
	}
	l.updateWaitingGroups()
}

func (l *leader) updateWaitingGroups() {
	for _, queue := range l.node.ledger.ListQueues() {
		l.core.SetWaitingGroups(l.streamIndexes[queue.Stream], queue.Groups)
	}
}

// computeBackgroundCredit returns the wire.Grant.BackgroundBytes of one of gatewayCount gateways.
func (l *leader) computeBackgroundCredit(gatewayCount uint32, commitDelay time.Duration) int64 {
	creditBytes := min(maxResidentBytes-l.background.residentBytes, maxLookupBytes-l.background.lookupBytes.Load())
	if l.core.HasInteractiveRequests() {
		creditBytes = min(creditBytes, maxSharedCreditBytes*int64(sharedCommitDelay)/int64(max(commitDelay, sharedCommitDelay)))
	}
	return creditBytes / int64(max(gatewayCount, 1))
}

// checkQueueSpace returns nil if r may be queued. The queues may take half of the space that
// neither the reserve nor other data takes, which leaves the rest to their outcomes and to the other streams.
func (l *leader) checkQueueSpace(r *request) *pb.Error {
	l.measureSpareDisk()
	if l.core.IsBacklogFull(r.Stream) {
		return &pb.Error{Code: pb.CodeOverloaded, Message: fmt.Sprintf("the stream's backlog has reached its max_backlog of %d", l.chain.Streams[r.Stream].MaxBacklog)}
	}
	disk := &l.background.disk
	if disk.isStalledBy(l.node.ledger.EstimateQueueGrowth(l.chain.Streams[r.Stream].Name)) {
		return &pb.Error{Code: pb.CodeStorageFull, Message: "the log nodes' disks have no room for the outcomes of the stream's backlog"}
	}
	if _, waitingBytes := l.core.CountWaiting(); waitingBytes >= disk.spareBytes || disk.isShort() || !l.core.ClaimAcceptSpace(&r.Request) {
		return &pb.Error{Code: pb.CodeStorageFull, Message: "background requests have used up their half of the log nodes' free disk space"}
	}
	return nil
}

// queueRequest proposes r, which is new and has its stream, or refuses it.
func (l *leader) queueRequest(caller waiter, r *request) {
	if cause := l.checkQueueSpace(r); cause != nil {
		l.streamStatus[r.Stream].Refused++
		l.replyError(caller, pb.Status_STATUS_REFUSED, cause.Code, cause.Message)
		return
	}
	r.isQueued = true
	l.index.insert(r)
	l.addWaiter(caller, r)
	l.countResident(r)
	l.core.AddWaiting(l.now, r.Stream, 1, int64(len(r.Accept)))
	open := l.proposals.open(l.now, len(r.Accept))
	open.entry.QueuedAccepts, open.queued = append(open.entry.QueuedAccepts, r.Accept), append(open.queued, r)
}

func (l *leader) countResident(r *request) {
	r.residentBytes = int32(len(r.Accept) + admission.BackgroundOverheadBytes)
	l.background.residentBytes += int64(r.residentBytes)
}

// confirmQueued precedes the records of the same entry, which may have cancelled the requests.
func (l *leader) confirmQueued(requests []*request, commitIndex uint64) {
	for _, r := range requests {
		l.confirmAccept(r)
		l.index.finished = append(l.index.finished, finishedKey{request: r, commitIndex: commitIndex, isQueued: true})
	}
}

// unloadQueued follows the eviction of a finishedKey with isQueued.
func (l *leader) unloadQueued(r *request) {
	l.background.residentBytes -= int64(r.residentBytes)
	if r.isQueued {
		r.Accept = nil
		l.index.dropUnused(r)
	}
}

// dropUnused removes r if it is queued, and only its calls have kept it.
func (x *requestIndex) dropUnused(r *request) {
	if r.isQueued && r.Accept == nil && len(r.waiters) == 0 && r.readCount == 0 {
		x.byDigest.Remove(&r.indexEntry)
	}
}

// buildQueued returns the request of an accept from a queue. Any goroutine may call it. Its stream is not set.
func buildQueued(decoder *wire.AcceptDecoder, encoded []byte) (*request, error) {
	accept, err := decoder.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode a queued request: %w", err)
	}
	r := newRequest(accept, encoded, slices.Clone(accept.Route))
	r.state, r.isQueued, r.dueAt = stateAccepted, true, wire.FromMicroseconds(accept.DueClockUs)
	return r, nil
}

// loadQueued takes a result of buildQueued, from a store at or after the index's floor. It
// returns the index's request of that key, which has its accept and may have started since.
func (l *leader) loadQueued(stored *request, stream int) *request {
	r := l.index.find(stored.digest)
	switch {
	case r == nil:
		r = stored
		l.convertDueTime(r, stream)
		l.index.insert(r)
	case r.Accept == nil:
		r.Accept = stored.Accept
	default:
		return r
	}
	l.countResident(r)
	l.index.finished = append(l.index.finished, finishedKey{request: r, commitIndex: max(l.proposals.committedIndex, l.index.floor), isQueued: true})
	return r
}

// lookUpQueued sets the queued requests of batch. It runs beside the event loop.
func (l *leader) lookUpQueued(batch *submissionBatch, contents []*pb.Request) error {
	accepts, err := l.node.ledger.LookupQueued(contents)
	batch.queued = make([]*request, len(accepts))
	var decoder wire.AcceptDecoder
	for index := 0; err == nil && index < len(accepts); index++ {
		if accepts[index] != nil {
			batch.queued[index], err = buildQueued(&decoder, accepts[index])
		}
	}
	return err
}

// findNewest returns the unfinished or recently finished request with the key of the submission at index, or nil.
func (l *leader) findNewest(batch *submissionBatch, index, stream int) *request {
	if index < len(batch.queued) && batch.queued[index] != nil {
		return l.loadQueued(batch.queued[index], stream)
	}
	return l.index.find(batch.getDigest(index))
}

func (l *leader) hasQueue(submission *wire.Submission) bool {
	return l.node.ledger.HasQueue(submission.Request.GetStream())
}

// divertBackground takes the submissions of the streams that have a queue out of batch, so that no other waits for their lookups.
// It never blocks the link. Their credit and the gateway's window of lookups bound those that wait.
func (l *leader) divertBackground(batch *submissionBatch, lookupSlots *semaphore.Weighted) {
	if len(l.node.ledger.ListQueues()) == 0 {
		return
	}
	l.divertSubmissions(batch, l.isQueueCancellation, l.cancellations.lookupSlots, l.receiveCancellations)
	l.divertSubmissions(batch, l.hasQueue, lookupSlots, l.receiveSubmissions)
}

// divertSubmissions takes the selected submissions out of batch, and passes them to receive in a goroutine that holds one of slots.
func (l *leader) divertSubmissions(batch *submissionBatch, isSelected func(*wire.Submission) bool, slots *semaphore.Weighted, receive func(*submissionBatch)) {
	if !slices.ContainsFunc(batch.submissions, isSelected) {
		return
	}
	diverted, submissions, sizeBytes := new(*batch), batch.submissions, int64(0)
	batch.submissions, diverted.submissions = nil, nil
	for _, submission := range submissions {
		if isSelected(submission) {
			diverted.submissions = append(diverted.submissions, submission)
			sizeBytes += int64(len(submission.Request.Payload) + admission.BackgroundOverheadBytes)
		} else {
			batch.submissions = append(batch.submissions, submission)
		}
	}
	l.background.lookupBytes.Add(sizeBytes)
	l.node.tasks.Go(func() {
		defer l.background.lookupBytes.Add(-sizeBytes)
		if slots.Acquire(l.ctx, 1) == nil {
			defer slots.Release(1)
			receive(diverted)
		}
	})
}

// describeQueued returns the progress of a queued request.
func (l *leader) describeQueued(r *request) *pb.Progress {
	progress := &pb.Progress{
		State: pb.ProgressState_PROGRESS_STATE_IN_BACKLOG, StateAgeUs: max(l.now-r.dueAt+r.deadline, 0).Microseconds(),
		Detail: fmt.Sprintf("it waits on disk for spare capacity, in a backlog of %d requests in its cell", l.core.DescribeBacklog(l.now, r.Stream).GetCount()),
	}
	if l.chain.Streams[r.Stream].IsPaused() {
		progress.Detail = "it waits on disk, and its stream is paused"
	} else if l.background.disk.countAllowedStarts(l.node.ledger.EstimateQueueGrowth(l.chain.Streams[r.Stream].Name)) == 0 {
		progress.Detail = "it waits on disk until the log nodes have room for the outcomes of its stream's backlog"
	}
	return progress
}

// isInDoubt reports whether r waited on disk in a backup, after which the original cluster may have applied its effects.
func (l *leader) isInDoubt(r *request) bool {
	return r.wasQueued && r.ID.Term <= l.background.doubtTerm && ledger.HasEffect(l.chain, r.Route)
}

// startQueued makes r, which is queued and has its accept, an unfinished request like any other. With a failure, it ends
// at once. The caller has claimed the disk space.
func (l *leader) startQueued(r *request, failure *pb.Error) {
	r.isQueued, r.wasQueued = false, true
	if l.isInDoubt(r) {
		failure = ledger.NewRestoreError()
	}
	l.core.Start(l.now, &r.Request, failure)
}

// appendToStart adds a completion to the open entry, even if that is full, if its last record is the request's start.
// A failover between the two would run a request that has to fail.
func (p *proposals) appendToStart(completion dispatch.Record) (isAppended bool) {
	if len(p.uncommitted) == p.proposedCount {
		return false
	}
	open := p.uncommitted[len(p.uncommitted)-1]
	last := len(open.records) - 1
	if last < 0 || open.records[last].Kind != dispatch.RecordAccept || open.records[last].Request != completion.Request || completion.Item.Failure == nil {
		return false
	}
	open.records = append(open.records, completion)
	return true
}

// cancelRequest returns false if the disk has no room to take r out of its queue.
func (l *leader) cancelRequest(r *request) bool {
	switch {
	case !r.isQueued:
		l.core.Cancel(&r.Request)
	case l.core.ClaimCancellationSpace(&r.Request):
		l.startQueued(r, dispatch.NewCancelledError())
	default:
		return false
	}
	return true
}

// CountQueueBufferBytes returns 0, or the memory of the buffers that background requests fill while they wait: the store's, and the log's tail.
func (n *Node) CountQueueBufferBytes() int64 {
	if sizeBytes := n.ledger.CountQueueBufferBytes(); sizeBytes > 0 {
		return sizeBytes + raftlog.TailBytes
	}
	return 0
}

// computeBacklogTime returns how long r has waited on disk, or 0 if an earlier term has started it.
func (r *request) computeBacklogTime() time.Duration {
	if !r.wasQueued {
		return 0
	}
	return max(r.deadline-r.GetTimeLeftAtStart(), 0)
}
