package dispatch

import (
	"cmp"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file starts the parts of a split request, and leader_join.go ends them.
//
// The list of parts is a checkpoint of their parent. Once that has committed, each part is a request of its own, whose
// route is the stages before the join. Hosts cannot tell it from any other. Its ID and content follow from the list,
// so every term starts the same parts, and a new leader starts those whose accept was lost.

const (
	// A part's term is its parent's, with the step of the list above partStepShift.
	partStepShift = 56
	// partSequenceStride is at least pb.MaxPartCount. It is odd, so that the sequences fill all buckets of an index.
	partSequenceStride = pb.MaxPartCount | 1
	// partOverheadBytes is the memory of a part in its leader, ledger and dispatcher, without its accept.
	partOverheadBytes = 2 << 10
	// partRecordBytes is what a part's accept and last checkpoint add to the result of decodePartAccept, besides its wire.Part and its result.
	partRecordBytes = 128
	// The leader and its ledger each hold the accept of a part.
	acceptCopyCount = 2
)

// PartCounts is a pb.PartCounts, which sums the splits whose parts have ended. It is zero for a request that was not split.
type PartCounts struct {
	Total, Failed uint32
	// IsInDoubt means that one of those parts has ended with pb.CodeEffectUnknown.
	IsInDoubt bool
}

// ReadPartCounts takes a checkpoint of the log, or nil.
func ReadPartCounts(checkpoint *wire.Checkpoint) PartCounts {
	return PartCounts{checkpoint.GetPartCounts().GetTotal(), checkpoint.GetPartCounts().GetFailed(), checkpoint.GetHasPartInDoubt()}
}

// Encode returns nil for the zero value.
func (c PartCounts) Encode() *pb.PartCounts {
	if c.Total == 0 {
		return nil
	}
	return &pb.PartCounts{Total: c.Total, Failed: c.Failed}
}

func (c PartCounts) add(other PartCounts) PartCounts {
	return PartCounts{c.Total + other.Total, c.Failed + other.Failed, c.IsInDoubt || other.IsInDoubt}
}

func countParts(list *wire.PartList) (counts PartCounts) {
	for _, listed := range list.GetParts() {
		counts.Total++
		if listed.Error != nil {
			counts.Failed++
			counts.IsInDoubt = counts.IsInDoubt || listed.Error.Code == pb.CodeEffectUnknown
		}
	}
	return counts
}

// split is the state of a request that waits for its parts, which refer to it too.
type split struct {
	parent *Request
	list   *wire.PartList
	// continuesOnPartFailure is the setting of the join.
	continuesOnPartFailure bool
	// parts is indexed like list.Parts. It has nil for those that succeeded in an earlier generation.
	parts           []*Request
	unfinishedCount int
	// endedPrefixCount is a lower bound of the index of the first unfinished part.
	endedPrefixCount int
	// resultBytes sums the results in list that are outside the object store, and resumeBytes the resume points of this generation's failures.
	resultBytes, resumeBytes int64
}

// IsPart reports whether r is a part of another request. A part has no RecordCompletion.
func (r *Request) IsPart() bool { return r.ID.isPart() }

func (id RequestID) isPart() bool { return id.Term>>partStepShift != 0 }

// CountParts returns zeros unless r waits for its parts.
func (r *Request) CountParts() (finishedCount, totalCount int) {
	if r.state != stateSplit {
		return 0, 0
	}
	return len(r.split.parts) - r.split.unfinishedCount, len(r.split.parts)
}

// ListUnfinishedParts returns the parts that r waits for.
func (r *Request) ListUnfinishedParts() (parts []*Request) {
	if r.state != stateSplit {
		return nil
	}
	for _, part := range r.split.parts {
		if part != nil && part.state != stateEnded {
			parts = append(parts, part)
		}
	}
	return parts
}

// locateInParent converts a step of a part to its parent's route. It returns a whole request and its step as they are.
func (r *Request) locateInParent(step uint32) (*Request, uint32) {
	if !r.IsPart() {
		return r, step
	}
	return r.split.parent, r.split.list.JoinStep - uint32(len(r.Route)) + step
}

func (r *Request) computePartID(index int) RequestID {
	return RequestID{Term: r.ID.Term | uint64(r.Step)<<partStepShift, Sequence: r.ID.Sequence*partSequenceStride + uint64(index)}
}

// partCost is what the parts of a list take besides the list. Only diskBytes includes their contents.
type partCost struct {
	memoryBytes int
	diskBytes   int64
}

// estimatePartCost returns zeros unless r would wait for its parts with input at step.
func (r *Request) estimatePartCost(step uint32, input []byte) (cost partCost) {
	list := wire.DecodePartList(input)
	if !list.IsOpenAt(step) {
		return cost
	}
	acceptBytes := r.decodePartAccept().SizeVT() + partRecordBytes
	for _, listed := range list.Parts {
		if !listed.HasSucceeded {
			cost.memoryBytes += partOverheadBytes + acceptCopyCount*(acceptBytes+len(listed.Name))
			cost.diskBytes += DiskBytesPerLoggedByte * int64(acceptBytes+listed.SizeVT())
		}
	}
	return cost
}

// decodePartAccept returns what the accepts of all parts of r have in common.
func (r *Request) decodePartAccept() *wire.Accept {
	accept := decodeAccept(r.Accept)
	accept.Part = &wire.PartOrigin{ParentId: accept.Id, FirstId: accept.GetFirstID()}
	accept.Origin, accept.Splits, accept.Request.Payload, accept.Request.PayloadObject = nil, nil, nil, nil
	return accept
}

func (l *Leader) buildSplitClaim(r *Request, step uint32, cost partCost) diskClaim {
	return diskClaim{sizeBytes: cost.diskBytes, marginBytes: l.disk.computeMargin(r, int(step)), claimant: claimant{request: r}}
}

// logSplit takes a checkpoint whose input is a list of parts. It drops one that only the host's version of the chain allows.
func (l *Leader) logSplit(r *Request, report *wire.Item) {
	list := wire.DecodePartList(report.Input)
	settings, stageCount, err := l.table.ResolveSplit(decodeAccept(r.Accept).Splits, r.Route[report.Step-1], r.Route[report.Step:], len(list.GetParts()))
	if err != nil || r.IsPart() {
		return
	}
	list.JoinStep, list.ContinuesOnPartFailure = report.Step+uint32(stageCount), new(settings.ContinuesOnPartFailure)
	for _, part := range list.Parts {
		part.Type, part.HasSucceeded = cmp.Or(part.Type, r.Type), stageCount == 0
	}
	checkpoint := cloneWork(report)
	checkpoint.Kind, checkpoint.Input = report.Kind, wire.EncodePartList(list)
	cost := r.estimatePartCost(checkpoint.Step, checkpoint.Input)
	if !l.checkMemory(r, report.Step, len(checkpoint.Input)+cost.memoryBytes) ||
		!l.checkDiskSpace(r, l.buildSplitClaim(r, report.Step, cost)) || !l.claimDiskSpace(r, checkpoint) {
		l.retainProgress(r, checkpoint)
		return
	}
	if stageCount == 0 { // the checkpoint is at the join already
		r.PartCounts = r.PartCounts.add(countParts(list))
	}
	l.replaceCheckpoint(r, checkpoint)
	l.oldestSplit.add(r)
	l.observeParts(r, list)
}

// findFailurePolicy returns whether the join of list, the input of r, continues on a part's failure. A
// retry has the setting at its own accept. Only a list of an earlier release depends on the present one.
func (l *Leader) findFailurePolicy(r *Request, list *wire.PartList) (continuesOnPartFailure bool) {
	joinID := r.Route[list.JoinStep]
	if accepted := route.FindSplit(decodeAccept(r.Accept).Splits, r.Route[r.Step-1]); accepted != nil && accepted.JoinStage == joinID {
		return accepted.ContinuesOnPartFailure
	}
	if list.ContinuesOnPartFailure != nil {
		return *list.ContinuesOnPartFailure
	}
	return l.table.GetStage(joinID).GetJoin().GetContinuesOnPartFailure()
}

// mayStartRetriedParts claims the space that logSplit claims for other requests. If it returns false, an inventory sends r again.
func (l *Leader) mayStartRetriedParts(r *Request, list *wire.PartList, logged map[RequestID]LoggedState) bool {
	if logged == nil {
		return l.checkDiskSpace(r, l.buildSplitClaim(r, r.Step, r.estimatePartCost(r.Step, r.Input)))
	}
	for index := range list.Parts {
		if _, hasStarted := logged[r.computePartID(index)]; hasStarted {
			return true
		}
	}
	return false // a new leader has not measured the disks yet
}

// RecoverParts follows the last call of Recover. logged has the state of each part in the log, and is not nil.
func (l *Leader) RecoverParts(now time.Duration, logged map[RequestID]LoggedState) {
	for _, r := range l.recoveredParents {
		l.startParts(now, r, logged)
	}
	l.recoveredParents = nil
}

// startParts takes a request whose committed input is a list of parts, and returns false if that is at the join.
// logged is nil except in a recovery.
func (l *Leader) startParts(now time.Duration, r *Request, logged map[RequestID]LoggedState) bool {
	list := wire.DecodePartList(r.Input)
	if err := r.validatePartList(r.Step, list); err != nil {
		l.failInvalidRequest(r, err)
		return true
	}
	if !list.IsOpenAt(r.Step) {
		// An earlier release logged no IsInDoubt, and not always the counts.
		counts := countParts(list)
		r.PartCounts = cmp.Or(r.PartCounts, counts).add(PartCounts{IsInDoubt: counts.IsInDoubt})
		return false
	}
	if r.IsRetry && !l.mayStartRetriedParts(r, list, logged) {
		return true
	}
	s := &split{parent: r, list: list, continuesOnPartFailure: l.findFailurePolicy(r, list), parts: make([]*Request, len(list.Parts))}
	r.state, r.split = stateSplit, s
	accept := r.decodePartAccept()
	accept.Part.LaterStages = r.Route[list.JoinStep:]
	var added []*Request
	for index, listed := range list.Parts {
		if listed.HasSucceeded {
			s.resultBytes += listed.CountInlineBytes()
			continue
		}
		part := l.buildPart(s, accept, index)
		if state, isLogged := logged[part.ID]; isLogged {
			part.LoggedState, part.state, part.missingAt = state, stateDispatched, Never
		} else {
			added = append(added, part)
		}
		s.parts[index] = part
		l.trackPart(part)
	}
	for _, part := range added {
		l.disk.deductBytes(DiskBytesPerLoggedByte * int64(len(part.Accept)+len(part.Input)))
		switch {
		case list.Parts[part.partIndex].ResumePoint != nil:
			l.logResumedAccept(part)
		case logged != nil && l.startsEarly(part): // an earlier leader may have sent it
			l.log(Record{Kind: RecordAccept, Request: part})
			part.state, part.missingAt = stateDispatched, Never
		default:
			l.logAccept(now, part)
		}
	}
	l.joinParts(s)
	return true
}

// buildPart returns the part at index, in the state in which it starts. It overwrites accept, which is from decodePartAccept.
func (l *Leader) buildPart(s *split, accept *wire.Accept, index int) *Request {
	parent, listed := s.parent, s.list.Parts[index]
	id := parent.computePartID(index)
	part := l.config.NewPart(parent, id, index)
	part.ID, part.Route = id, parent.Route[parent.Step:s.list.JoinStep]
	part.Stream, part.SizeBytes, part.Type, part.PayloadBytes = parent.Stream, listed.SizeBytes, listed.Type, len(listed.Content)
	part.AdmissionKind, part.Transit, part.Deadline, part.totalTime = parent.AdmissionKind, parent.Transit, parent.Deadline, parent.totalTime
	part.SubmittedDeadline, part.hasShorterDeadline = parent.SubmittedDeadline, parent.hasShorterDeadline
	part.split, part.partIndex = s, int32(index)

	accept.Part.Index, accept.Part.Count, accept.Part.Name = uint32(index), uint32(len(s.parts)), listed.Name
	accept.Id = &pb.RequestID{Cell: uint32(l.config.Cell), Term: id.Term, Sequence: id.Sequence}
	accept.Route, accept.Capability, accept.Origin = part.Route, part.Capability, nil
	request := accept.Request
	request.Payload, request.PayloadObject, request.SizeBytes, request.Type = listed.Content, listed.Object, listed.SizeBytes, listed.Type
	if point := listed.ResumePoint; point != nil {
		accept.Origin = &wire.RetryOrigin{ResumeStep: point.Step}
		part.Step, part.Input = point.Step, point.EncodeInput()
	}
	if part.Accept == nil {
		part.Accept = wire.EncodeAccept(accept)
	}
	return part
}

// trackPart is track without admission, which knows only the parent. The bytes of a part count until the join.
func (l *Leader) trackPart(part *Request) {
	l.unfinishedBytes += int64(part.PayloadBytes + len(part.Input))
	l.memory.countCheckpoint(part, 1)
	if int(part.Step) == len(part.Route) {
		part.split.recordEndedPart(part)
		return
	}
	l.requests.Insert(part.ID.computeHash(), part.ID, part, &part.entry)
	l.disk.countIntent(part, 1)
	part.split.unfinishedCount++
	l.partCount++
}
