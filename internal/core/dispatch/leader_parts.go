package dispatch

import (
	"cmp"
	"time"

	pb "example.com/vireo/api/vireov1"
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
	// partRecordBytes is what a part's accept and last checkpoint add to the accept of its parent.
	partRecordBytes = 128
)

// PartCounts is a pb.PartCounts. It is zero for a request that was not split.
type PartCounts struct{ Total, Failed uint32 }

// Encode returns nil for the zero value.
func (c PartCounts) Encode() *pb.PartCounts {
	if c.Total == 0 {
		return nil
	}
	return &pb.PartCounts{Total: c.Total, Failed: c.Failed}
}

func countParts(list *wire.PartList) (counts PartCounts) {
	for _, listed := range list.GetParts() {
		counts.Total++
		if listed.Error != nil {
			counts.Failed++
		}
	}
	return counts
}

// split is the state of a request that waits for its parts, which refer to it too.
type split struct {
	parent *Request
	list   *wire.PartList
	// parts is indexed like list.Parts. It has nil for those that succeeded in an earlier generation.
	parts           []*Request
	unfinishedCount int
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
	acceptBytes := max(len(r.Accept)-r.PayloadBytes, 0) + partRecordBytes
	for _, listed := range list.Parts {
		if !listed.HasSucceeded {
			cost.memoryBytes += partOverheadBytes + acceptBytes
			cost.diskBytes += DiskBytesPerLoggedByte * int64(acceptBytes+listed.SizeVT())
		}
	}
	return cost
}

// logSplit takes a checkpoint whose input is a list of parts. It drops one that only the host's version of the chain allows.
func (l *Leader) logSplit(r *Request, report *wire.Item) {
	list := wire.DecodePartList(report.Input)
	stageCount, err := l.table.CountPartStages(r.Route[report.Step-1], r.Route[report.Step:], len(list.GetParts()))
	if err != nil || r.IsPart() {
		return
	}
	list.JoinStep = report.Step + uint32(stageCount)
	for _, part := range list.Parts {
		part.Type, part.HasSucceeded = cmp.Or(part.Type, r.Type), stageCount == 0
	}
	checkpoint := cloneWork(report)
	checkpoint.Kind, checkpoint.Input = report.Kind, wire.EncodePartList(list)
	cost := r.estimatePartCost(checkpoint.Step, checkpoint.Input)
	claim := diskClaim{sizeBytes: cost.diskBytes, marginBytes: l.disk.computeMargin(r, int(report.Step)), isSplit: true}
	if !l.checkMemory(r, report.Step, len(checkpoint.Input)+cost.memoryBytes) || !l.checkDiskSpace(r, claim) {
		l.retainProgress(r, checkpoint)
		return
	}
	l.logCheckpoint(r, checkpoint)
	if r.Step == report.Step {
		l.observeParts(r, list)
	}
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
		r.PartCounts = countParts(list)
		return false
	}
	s := &split{parent: r, list: list, parts: make([]*Request, len(list.Parts))}
	r.state, r.split = stateSplit, s
	accept, _ := new(wire.AcceptDecoder).Decode(r.Accept) // the log has it
	var added []*Request
	for index, listed := range list.Parts {
		if listed.HasSucceeded {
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

// buildPart returns the part at index, in the state in which it starts. It overwrites accept, which is the parent's.
func (l *Leader) buildPart(s *split, accept *wire.Accept, index int) *Request {
	parent, listed := s.parent, s.list.Parts[index]
	id := parent.computePartID(index)
	part := l.config.NewPart(parent, id, index)
	part.ID, part.Route = id, parent.Route[parent.Step:s.list.JoinStep]
	part.Stream, part.SizeBytes, part.Type, part.PayloadBytes = parent.Stream, listed.SizeBytes, listed.Type, len(listed.Content)
	part.AdmissionKind, part.Transit, part.Deadline, part.totalTime = parent.AdmissionKind, parent.Transit, parent.Deadline, parent.totalTime
	part.split, part.partIndex = s, int32(index)

	if accept.Part == nil {
		accept.Part = &wire.PartOrigin{ParentId: accept.Id, FirstId: accept.GetFirstID(), Count: uint32(len(s.parts))}
	}
	accept.Part.Index, accept.Part.Name = uint32(index), listed.Name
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
	if int(part.Step) == len(part.Route) {
		part.state = stateEnded
		return
	}
	l.requests.Insert(part.ID.computeHash(), part.ID, part, &part.entry)
	l.memory.countCheckpoint(part, 1)
	l.disk.countIntent(part, 1)
	part.split.unfinishedCount++
	l.partCount++
}
