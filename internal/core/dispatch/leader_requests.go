package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file decides what a Leader logs for a request, and when it sends it to a stage.
//
// A request's state changes when a record is proposed, not when it commits. A term's
// records commit in order or not at all, so a later record can rely on an earlier one.

// Request is an unfinished request. The caller allocates it, usually inside its own
// struct, and sets the fields up to Deadline. None of those is modified afterwards.
type Request struct {
	Owner any
	ID    RequestID
	// Accept is the encoded wire.Accept. The workers get all but its last UnreadAcceptBytes.
	Accept            []byte
	UnreadAcceptBytes int
	Route             []uint32
	Stream            int
	SizeBytes         int64
	Type              string
	PayloadBytes      int
	// AdmissionKind is that of the accept.
	AdmissionKind wire.AdmissionKind
	// IsDelayed is the result of admission.IsDelayed, and is not logged.
	IsDelayed bool
	// IsRetry means that the accept has an origin.
	IsRetry bool
	// ResumeStep is that of the origin. Earlier releases logged the checkpoint of a retry inside a group at the group's first stage.
	ResumeStep uint32
	// Capability is that of the accept.
	Capability uint64
	// Deadline is the time by which the outcome should commit. The client's deadline is Transit later.
	Transit, Deadline time.Duration
	// SubmittedDeadline is the whole deadline of the accept, or 0 for that of the stream.
	SubmittedDeadline time.Duration

	LoggedState
	// ParallelStages holds the stages that some part has entered, but not the slowest or the failing one. It is not logged.
	ParallelStages route.Set
	// ListExceedsDiskSpace means that the request has failed at its join, and the disk has no room to log the list of its parts. It is not logged.
	ListExceedsDiskSpace bool

	entry     hashindex.Entry[RequestID, Request]
	state     requestState
	totalTime time.Duration
	ticket    admission.Ticket
	// intentHost was granted the last intent of this term, or is nil.
	intentHost *host
	// running is read through getRunningIntent.
	running *runningIntent
	// isContended means that a revocation may leave no copy: one was dropped because another had the intent, or no host lists any.
	isContended bool
	isCancelled bool
	// hasShorterDeadline means that SubmittedDeadline has a tighter admission class than the stream.
	hasShorterDeadline bool
	// isResent means that a copy was lost in this term.
	isResent bool
	// isPostponed means that a shard has dropped the last copy that was sent, for the postponedCount-th time in this term.
	isPostponed    bool
	postponedCount uint32
	postponement   *postponement
	// progress is nil, or that of the furthest copy since the last checkpoint that was postponed or dropped.
	progress *retainedProgress
	// seenRound is the last inventory that listed the request or began before it was
	// sent. Since missingAt, none has listed it.
	seenRound uint64
	missingAt time.Duration
	// deniedClaim is zero, or that of the report that was dropped for lack of disk space.
	deniedClaim diskClaim
	// droppedOutput is zero, or the last output that was dropped for lack of memory, until the request has passed that step.
	droppedOutput memoryClaim
	// hasWaited means that either has happened in this term.
	hasWaited bool
	// isOutsideWindow is set by excludeFromWindow.
	isOutsideWindow bool
	// split is set in stateSplit, and in a part, which has partIndex there.
	partIndex int32
	split     *split
}

// LoggedState is what the log holds of a request besides its accept.
type LoggedState struct {
	// Step, Input and Timings are those of the last checkpoint.
	Step    uint32
	Input   []byte
	Timings []uint32
	// Retry is nil, or the attempt counts at the furthest step that has any.
	Retry       *wire.Retry
	HasIntent   bool
	IntentNonce uint64
	// IntentOwner is nil for an intent of an earlier release.
	IntentOwner *wire.IntentOwner
	// PartCounts is logged with the next checkpoint or completion.
	PartCounts PartCounts
}

// Apply changes s as the log does when record commits.
func (s *LoggedState) Apply(record Record) {
	switch item := record.Item; record.Kind {
	case RecordCheckpoint:
		retry := s.Retry
		if retry.GetStep() < item.Step {
			retry = nil
		}
		*s = LoggedState{Step: item.Step, Input: item.Input, Timings: item.Timings, Retry: retry, PartCounts: record.PartCounts}
	case RecordRetry:
		s.Retry = item.Retry
	case RecordIntent:
		s.HasIntent, s.IntentNonce, s.IntentOwner = true, item.Nonce, item.IntentOwner
	case RecordRevocation:
		s.HasIntent, s.IntentNonce, s.IntentOwner = false, 0, nil
	case RecordAccept, RecordCompletion, RecordBarrier:
	}
}

type requestState uint8

const (
	// stateCommitting means that the request is sent once its accept or checkpoint has committed.
	stateCommitting requestState = iota
	stateDispatched
	// stateSplit means that it waits for its parts, and that no host has it.
	stateSplit
	// stateEnded means that its outcome is proposed.
	stateEnded
)

// RecordKind says what a Record logs.
type RecordKind uint8

// The kinds of record.
const (
	// RecordAccept logs Request.Accept, and with an Item also the checkpoint at which a retry resumes.
	RecordAccept RecordKind = iota
	// RecordCheckpoint logs the step, input, effects and timings of Item.
	RecordCheckpoint
	// RecordCompletion logs the outcome and effects of Item.
	RecordCompletion
	// RecordRetry logs Item.Retry.
	RecordRetry
	// RecordIntent and RecordRevocation log the step and nonce of Item.
	RecordIntent
	RecordRevocation
	// RecordBarrier logs nothing, and has no Request, but commits in order like the others.
	RecordBarrier
)

// Record is a change on its way to the log. What it points to does not change, except
// for the fields of Request from LoggedState on.
type Record struct {
	Kind    RecordKind
	Request *Request
	Item    *wire.Item
	// PartCounts is that of Request, for a checkpoint or a completion.
	PartCounts PartCounts
	// RepeatedBytes is 0, or the size of the content that the last checkpoint of a failed part has in common with the one before.
	RepeatedBytes int

	// link takes the answer to an intent, or the acknowledgement of sequence.
	link                 LinkID
	sequence             uint64
	needsAcknowledgement bool
	// cellCount is that of the partition, and minRoundTrip that of getKnownRoundTrip.
	cellCount    int
	minRoundTrip time.Duration
}

func (l *Leader) log(record Record) {
	if record.Request != nil {
		record.PartCounts = record.Request.PartCounts
		l.disk.countIntent(record.Request, -1)
		record.Request.Apply(record)
		l.disk.countIntent(record.Request, 1)
	}
	record.cellCount, record.minRoundTrip = l.config.CellCount, l.getKnownRoundTrip()
	l.pending.Records = append(l.pending.Records, record)
}

// Accept logs a new request. A first stage without an external effect starts at once.
func (l *Leader) Accept(now time.Duration, r *Request) {
	l.track(now, r)
	l.logAccept(now, r)
}

func (l *Leader) logAccept(now time.Duration, r *Request) {
	l.log(Record{Kind: RecordAccept, Request: r})
	if l.startsEarly(r) {
		l.dispatch(now, r, scheduler.History{TotalTime: r.totalTime})
	}
}

func (l *Leader) startsEarly(r *Request) bool {
	return !l.table.GetStage(r.Route[0]).GetEffect().IsExternal()
}

// Recover adds a request of an earlier term, with its LoggedState set. It is sent again
// only if no dispatcher has it. Call it, and then RecoverParts, before any other method.
func (l *Leader) Recover(now time.Duration, r *Request) {
	l.track(now, r)
	r.state, r.missingAt = stateDispatched, Never
	if wire.IsPartList(r.Input) {
		l.recoveredParents = append(l.recoveredParents, r)
	}
}

func (l *Leader) track(now time.Duration, r *Request) {
	l.requests.Insert(r.ID.computeHash(), r.ID, r, &r.entry)
	l.unfinishedBytes += int64(r.PayloadBytes + len(r.Input))
	l.countRoute(r, 1)
	if r.hasSplit() {
		l.oldestSplit.add(r)
	}
	l.memory.countCheckpoint(r, 1)
	l.disk.countIntent(r, 1)
	l.requestedAt, l.tickAt = now, min(l.tickAt, l.tickedAt+scheduler.ExchangeInterval)
	if r.IsBackground() {
		l.trackBackground(now, r)
		return
	}
	r.hasShorterDeadline = l.admission.KeepShorterClass(now, r.Stream, r.SubmittedDeadline, r.Deadline)
	trackRequest := l.admission.Track
	if r.IsDelayed {
		trackRequest = l.admission.TrackDelayed
	}
	r.totalTime, r.ticket = r.Deadline-now, trackRequest(now, r.Stream, r.Deadline, r.PayloadBytes, r.AdmissionKind)
}

// findRequest returns nil unless the request is unfinished.
func (l *Leader) findRequest(id RequestID) *Request { return l.requests.Find(id.computeHash(), id) }

// dispatch sends r to the stage of its last checkpoint, unless it is cancelled.
func (l *Leader) dispatch(now time.Duration, r *Request, history scheduler.History) {
	r.state, r.seenRound, r.missingAt, r.isContended = stateDispatched, l.inventory.round, Never, false
	r.isPostponed = false
	if r.isCancelled || wire.IsPartList(r.Input) && l.startParts(now, r, nil) {
		return
	}
	step, input, effects, timings := l.findResumePoint(now, r)
	work := l.buildWork(r, max(step, r.ResumeStep), history)
	work.Input, work.Effects, work.Timings, work.Accept = input, effects, timings, r.Accept[:len(r.Accept)-r.UnreadAcceptBytes]
	removeUnreadPayload(l.table, work)
	if r.postponedCount > 0 {
		work.Retry = r.buildPostponedRetry()
	}
	if l.table.Chain.Streams[r.Stream].FailLate {
		work.TransitUs = r.Transit.Microseconds()
	}
	timeLeft := linger.Shorten(r.Deadline-now, r.totalTime, l.getKnownRoundTrip())
	l.router.getOutbox(work.Route[0]).addLingering(now, work, linger.Stretch(timeLeft, l.config.CellCount))
}

// buildWork returns a copy of r at step, without its accept and what its stages have produced.
func (l *Leader) buildWork(r *Request, step uint32, history scheduler.History) *wire.Item {
	work := &wire.Item{
		Cell: uint32(l.config.Cell), Term: r.ID.Term, Sequence: r.ID.Sequence, Base: r.Step, Step: step,
		Route: r.Route[step:], Stream: uint32(r.Stream), SizeBytes: r.SizeBytes, Type: r.Type,
		DueClockUs: (r.Deadline + l.config.ClockOffset).Microseconds(), Retry: r.Retry, Capability: r.Capability,
		Tier: r.encodeTier(), IsResent: r.isResent,
	}
	if r.hasShorterDeadline {
		history.ShorterDeadline = r.SubmittedDeadline
	}
	writeHistory(work, history)
	return work
}

// resend replaces a copy of r that no host holds. If that copy had an intent, or r must not run, r fails instead.
func (l *Leader) resend(now time.Duration, r *Request) {
	if !r.HasIntent {
		switch {
		case r.isCancelled:
			l.completeCancelled(r)
		case l.mustFailLate(now, r):
			l.failLate(r)
		default:
			r.isResent = true
			l.dispatch(now, r, scheduler.History{TotalTime: r.totalTime})
		}
		return
	}
	l.failLostIntent(r)
}

// failAtCheckpoint fails r at the stage of its last checkpoint. format takes the name of that stage.
func (l *Leader) failAtCheckpoint(r *Request, code, format string) {
	l.complete(r, l.buildFailure(r, &wire.Item{Step: r.Step, Timings: r.Timings}, code, format))
}

// buildFailure returns the outcome of r if it fails at the step of progress, with the effects and timings of that.
func (l *Leader) buildFailure(r *Request, progress *wire.Item, code, format string) *wire.Item {
	id := r.Route[progress.Step]
	return &wire.Item{
		Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Step: progress.Step, Effects: progress.Effects,
		Timings: wire.SetTiming(slices.Clip(progress.Timings), id, &pb.StageTiming{Attempts: 1}),
		Failure: &pb.Error{Code: code, Message: fmt.Sprintf(format, l.table.GetStage(id).GetName())},
	}
}

func (l *Leader) complete(r *Request, outcome *wire.Item) {
	r.state = stateEnded
	if r.IsPart() {
		l.finishPart(r, outcome)
		return
	}
	l.log(Record{Kind: RecordCompletion, Request: r, Item: r.revealPartInDoubt(outcome)})
}

// HandleWorkerReports takes the copy of its outputs that a worker has sent ahead of its shard's reports.
func (l *Leader) HandleWorkerReports(now time.Duration, reports []*wire.Item) {
	for _, report := range reports {
		r := l.findRequest(getRequestID(report))
		isProgress := report.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT || report.Kind == wire.ItemKind_ITEM_KIND_COMPLETION
		if isProgress && int(report.Cell) == l.config.Cell && r != nil && !r.HasIntent {
			l.handleReport(now, nil, report)
		}
	}
}

// handleReport needs h only for an intent.
func (l *Leader) handleReport(now time.Duration, h *host, report *wire.Item) {
	r := l.findRequest(getRequestID(report))
	isCurrent := r != nil && report.Capability == r.Capability && r.state == stateDispatched && report.Base == r.Step
	if isCurrent {
		if err := r.validateReport(report); err != nil {
			l.failInvalidRequest(r, err)
			isCurrent = false
		}
	}
	switch {
	case report.Kind == wire.ItemKind_ITEM_KIND_INTENT:
		l.handleIntent(h, r, report, isCurrent)
	case !isCurrent:
	case report.Failure != nil && report.Nonce != 0 && report.Nonce != r.IntentNonce: // its intent has been revoked
	case report.Kind == wire.ItemKind_ITEM_KIND_RUNNING && report.Nonce == r.IntentNonce:
		r.markIntentRunning()
	case report.Failure.GetCode() == pb.CodeEffectUnknown && report.Nonce != 0 && r.getRunningIntent() != nil:
		r.running.failure = report
	case r.HasIntent && report.Failure.GetCode() == pb.CodeDeadlineExceeded:
		r.isContended = true // another copy may be running
	case now <= r.Deadline+r.Transit && report.Failure.GetCode() == pb.CodeDeadlineExceeded:
		l.retainProgress(r, report)
		l.resend(now, r) // a host only estimates this clock
	case report.Failure.GetCode() == pb.CodeDeadlineExceeded && report.Step < r.getProgressStep():
		if l.checkRetryListSpace(r) {
			l.failLate(r)
		}
	case report.Kind == wire.ItemKind_ITEM_KIND_COMPLETION:
		l.logOutcome(r, report)
	case report.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT && report.Step > r.Step && int(report.Step) < len(r.Route):
		if wire.IsPartList(report.Input) {
			l.logSplit(r, report)
		} else {
			l.logCheckpoint(r, report)
		}
	case report.Kind == wire.ItemKind_ITEM_KIND_RETRY && report.Retry != nil:
		l.log(Record{Kind: RecordRetry, Request: r, Item: &wire.Item{Retry: mergeRetries(r.Retry, report.Retry)}})
	case report.Kind == wire.ItemKind_ITEM_KIND_POSTPONEMENT:
		l.handlePostponement(now, r, report)
	case report.Kind == wire.ItemKind_ITEM_KIND_REVOCATION && r.HasIntent && report.Nonce == r.IntentNonce:
		l.log(Record{Kind: RecordRevocation, Request: r, Item: report})
		if r.isContended {
			l.resend(now, r)
		}
	}
}

// logOutcome drops report if there is no room for it.
func (l *Leader) logOutcome(r *Request, report *wire.Item) {
	outcome := report
	if r.IsPart() {
		outcome = l.claimPartOutcome(r, report)
	} else if !l.claimDiskSpace(r, report) {
		outcome = nil
	}
	if outcome == nil {
		l.retainProgress(r, report)
		return
	}
	if report.IsUnstarted && r.HasIntent { // an open intent would count as a start
		l.log(Record{Kind: RecordRevocation, Request: r, Item: &wire.Item{Step: r.Step, Nonce: r.IntentNonce}})
	}
	l.complete(r, outcome)
}

// logCheckpoint drops report if the memory or the disk has no room for it.
func (l *Leader) logCheckpoint(r *Request, report *wire.Item) {
	if !l.checkMemory(r, report.Step, len(report.Input)) || !l.claimDiskSpace(r, report) {
		l.retainProgress(r, report)
		return
	}
	l.replaceCheckpoint(r, report)
}

func (l *Leader) replaceCheckpoint(r *Request, report *wire.Item) {
	l.setProgress(r, nil)
	l.unfinishedBytes += int64(len(report.Input) - len(r.Input))
	r.state, r.droppedOutput = stateCommitting, memoryClaim{}
	l.memory.countCheckpoint(r, -1)
	l.log(Record{Kind: RecordCheckpoint, Request: r, Item: report})
	r.Input = bytes.Clone(r.Input) // it aliases a message with the outputs of other requests
	l.memory.countCheckpoint(r, 1)
}

// handleIntent grants a nonce again that it has granted before, since the first verdict
// may have been lost with its term.
func (l *Leader) handleIntent(h *host, r *Request, report *wire.Item, isCurrent bool) {
	if isCurrent && report.Step == r.Step && (r.HasIntent || !r.isCancelled) && (!r.HasIntent || r.IntentNonce == report.Nonce) &&
		l.checkMemory(r, r.Step+1, pb.MaxPayloadBytes) && l.checkDiskSpace(r, l.disk.buildIntentClaim(r)) {
		r.missingAt, r.intentHost = Never, h
		l.log(Record{Kind: RecordIntent, Request: r, Item: report, link: h.link})
		return
	}
	if isCurrent {
		r.isContended = true
	}
	h.verdicts = append(h.verdicts, &wire.IntentVerdict{Nonce: report.Nonce, Term: report.Term, Sequence: report.Sequence})
}

// CommitRecords does the work that waited for the oldest records to commit. After a
// RecordCompletion the Leader no longer refers to its request.
func (l *Leader) CommitRecords(now time.Duration, records []Record) {
	for index := range records {
		switch record, r := &records[index], records[index].Request; record.Kind {
		case RecordAccept:
			// A request that started early may already wait for a later record.
			if r.state == stateCommitting && r.Step == record.Item.GetStep() {
				l.dispatch(now, r, scheduler.History{TotalTime: r.totalTime})
			}
		case RecordCheckpoint:
			if r.state != stateEnded { // the last one of a part
				l.dispatch(now, r, readHistory(record.Item))
			}
		case RecordCompletion:
			l.observeVisits(now, r, record.Item)
			l.finish(now, r, record.Item)
		case RecordIntent:
			if h := l.findHostByLink(record.link); h != nil {
				h.verdicts = append(h.verdicts, &wire.IntentVerdict{Nonce: record.Item.Nonce, Term: r.ID.Term, Sequence: r.ID.Sequence, IsGranted: true})
			}
		case RecordBarrier:
			if h := l.findHostByLink(record.link); h != nil {
				h.committedSequence, h.needsAcknowledgement = record.sequence, h.needsAcknowledgement || record.needsAcknowledgement
			}
		case RecordRetry, RecordRevocation:
		}
	}
}

func (l *Leader) observeVisits(now time.Duration, r *Request, outcome *wire.Item) {
	if outcome.Failure != nil || r.IsRetry {
		return
	}
	var stages, visited route.Set
	for _, id := range r.Route {
		stages |= 1 << id
		if wire.HasTiming(outcome.Timings, id) && !r.ParallelStages.Contains(int(id)) {
			visited |= 1 << id
		}
	}
	l.planner.ObserveVisits(now, r.Stream, r.Type, stages, visited)
	if l.table.HasSplit && r.PartCounts.Total == 0 {
		l.observeWholeRequest(r, outcome.Timings)
	}
}

func (l *Leader) finish(now time.Duration, r *Request, outcome *wire.Item) {
	l.requests.Remove(&r.entry)
	l.setProgress(r, nil)
	l.unfinishedBytes -= int64(r.PayloadBytes + len(r.Input))
	l.countRoute(r, -1)
	l.oldestSplit.remove(r)
	l.memory.countCheckpoint(r, -1)
	if l.requests.Len() == 0 {
		l.memory.waitingStreams = nil // no inventory follows
	}
	l.disk.countIntent(r, -1)
	if r.IsBackground() {
		l.finishBackground(now, r, outcome)
		r.LoggedState = LoggedState{}
		return
	}
	timings := r.OmitParallelTimings(outcome.Timings)
	stageTime := wire.FromMicroseconds(wire.SumStageMicroseconds(timings))
	if outcome.Failure != nil || r.Retry != nil || r.postponedCount > 0 || r.hasWaited {
		stageTime = admission.UnknownStageTime
	}
	r.LoggedState = LoggedState{} // its input keeps a whole message in memory
	if history := readHistory(outcome); history != (scheduler.History{}) {
		l.planner.ObserveOutcome(now, r.Stream, r.Deadline, history)
	}
	l.admission.Release(now, stageTime, wire.FromMicroseconds(wire.SumQueueMicroseconds(timings)), r.ticket)
}
