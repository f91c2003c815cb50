package dispatch

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// A part ends with a checkpoint at the end of its route, which commits its effects and holds its result or its failure.
// After the last one, the parent gets a checkpoint at the join with all of them, or its outcome.

// maxKeptListBytes limits what a kept failure holds of its parts. A larger one cannot be retried.
const maxKeptListBytes = 4 * pb.MaxInlinePartBytes

// finishPart takes what would be the outcome of a whole request.
func (l *Leader) finishPart(part *Request, outcome *wire.Item) {
	last := &wire.Item{Step: uint32(len(part.Route)), Input: bytes.Clone(outcome.Input), Effects: outcome.Effects, Timings: slices.Clone(outcome.Timings)}
	record := Record{Kind: RecordCheckpoint, Request: part, Item: last}
	if outcome.Failure != nil {
		failed := &wire.Part{Error: outcome.Failure, HasIntent: part.HasIntent, ResumePoint: findPartResumePoint(part, outcome)}
		last.Input = wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{failed}})
		// No claim covers the input of the checkpoint, and a cancellation must not wait for one. So the log gets no second copy.
		if content, _ := wire.DecodeOutput(part.Input); bytes.Equal(content, failed.ResumePoint.GetInput()) {
			record.RepeatedBytes = len(content)
		}
	}
	// The parent's timings then omit a wait or an attempt, which admission must not take for the platform's delay.
	s := part.split
	s.parent.hasWaited = s.parent.hasWaited || part.hasWaited || part.postponedCount > 0 || part.Retry != nil || outcome.Failure != nil
	l.requests.Remove(&part.entry)
	l.setProgress(part, nil)
	l.memory.countCheckpoint(part, -1)
	l.unfinishedBytes += int64(len(last.Input) - len(part.Input))
	l.log(record)
	l.memory.countCheckpoint(part, 1)
	s.recordEndedPart(part)
	l.partCount--
	s.unfinishedCount--
	l.joinParts(s)
}

// findPartResumePoint follows the ledger's rule for a whole request. It returns nil if a retry would repeat an effect of outcome.
// It does not depend on keep_failed, which may be set before the parent fails.
//
// Once the resume points of the split exceed pb.MaxInlinePartBytes, it prefers the part's checkpoint to a later input, so that their list can be kept.
func findPartResumePoint(part *Request, outcome *wire.Item) *wire.Checkpoint {
	s := part.split
	points := []*wire.Checkpoint{wire.NewResumePoint(part.Step, part.Input)}
	if reported := outcome.ResumePoint; reported != nil && reported.Step >= part.Step && int(reported.Step) < len(part.Route) {
		points = append(points, wire.NewResumePoint(reported.Step, reported.EncodeInput()))
		if s.resumeBytes+int64(reported.SizeVT()) <= pb.MaxInlinePartBytes {
			slices.Reverse(points)
		}
	}
	for _, point := range points {
		point.Step = max(point.Step, s.list.Parts[part.partIndex].ResumePoint.GetStep())
		isRepeated := func(effect *wire.StageEffect) bool { return slices.Contains(part.Route[point.Step:], effect.Stage) }
		if !slices.ContainsFunc(outcome.Effects, isRepeated) && s.resumeBytes <= maxKeptListBytes {
			return point
		}
	}
	return nil
}

// joinParts does nothing until every part of s has ended.
func (l *Leader) joinParts(s *split) {
	r := s.parent
	if s.unfinishedCount > 0 || r.split != s {
		return
	}
	for _, part := range s.parts {
		if part != nil {
			l.unfinishedBytes -= int64(part.PayloadBytes + len(part.Input))
			l.memory.countCheckpoint(part, -1)
		}
	}
	r.split, r.PartCounts = nil, r.PartCounts.add(countParts(s.list))
	if outcome := l.buildJoinFailure(s); outcome != nil {
		// A request must end even on a full disk, so its outcome waits for no claim.
		listBytes := CountOutputBytes(outcome)
		if r.ListExceedsDiskSpace = !l.hasRoomForList(listBytes); !r.ListExceedsDiskSpace || r.IsRetry {
			l.disk.deductBytes(DiskBytesPerLoggedByte * int64(listBytes))
		}
		l.complete(r, outcome)
		return
	}
	for index, listed := range s.list.Parts {
		if listed.Error != nil {
			s.list.Parts[index] = &wire.Part{Name: listed.Name, Type: listed.Type, Error: listed.Error}
		}
	}
	// The checkpoint replaces the parts' records, so it needs no claim.
	checkpoint := &wire.Item{Step: s.list.JoinStep, Input: wire.EncodePartList(s.list), Timings: s.mergeTimings(s.findSlowestPart())}
	checkpoint.TotalTimeUs = r.totalTime.Microseconds()
	l.disk.deductBytes(DiskBytesPerLoggedByte * int64(len(checkpoint.Input)))
	l.replaceCheckpoint(r, checkpoint)
}

// recordEndedPart updates the list from the last checkpoint of part. A failed part keeps its payload, for a retry.
func (s *split) recordEndedPart(part *Request) {
	listed, ended := s.list.Parts[part.partIndex], &wire.Part{HasSucceeded: true}
	if described := wire.DecodePartList(part.Input).GetParts(); len(described) > 0 {
		ended = described[0]
	} else {
		ended.Content, ended.Object = wire.DecodeOutput(part.Input)
	}
	ended.Name, ended.Type, ended.SizeBytes = listed.Name, listed.Type, listed.SizeBytes
	if ended.HasSucceeded {
		s.resultBytes += ended.CountInlineBytes()
	} else {
		ended.Content, ended.Object = listed.Content, listed.Object
		s.resumeBytes += int64(ended.ResumePoint.SizeVT())
	}
	s.list.Parts[part.partIndex], part.state = ended, stateEnded
}

// buildJoinFailure returns nil if the joining stage should run.
func (l *Leader) buildJoinFailure(s *split) *wire.Item {
	r := s.parent
	findFailure := func(codes ...string) int {
		return slices.IndexFunc(s.list.Parts, func(listed *wire.Part) bool {
			return listed.Error != nil && (len(codes) == 0 || slices.Contains(codes, listed.Error.Code))
		})
	}
	join := l.table.GetStage(r.Route[s.list.JoinStep])
	// The cancellation of a part is that of its parent, perhaps in an earlier term. A cancellation before the join must not hide an effect in doubt.
	isAborted := findFailure(pb.CodeCancelled, pb.CodeDeadlineExceeded) >= 0 || r.isCancelled && findFailure(pb.CodeEffectUnknown) >= 0
	failedCount := countParts(s.list).Failed
	if failedCount == 0 || s.continuesOnPartFailure && !isAborted {
		return s.checkResultSizes(join)
	}
	index := findFailure()
	for _, code := range []string{pb.CodeDeadlineExceeded, pb.CodeCancelled, pb.CodeEffectUnknown} { // in ascending precedence
		if found := findFailure(code); found >= 0 {
			index = found
		}
	}
	listed := s.list.Parts[index]
	failure := &pb.Error{Code: listed.Error.Code, Message: listed.Error.Message}
	if failure.Code != pb.CodeCancelled {
		failure.Message = fmt.Sprintf("%d of %d parts failed; part %d (%q): %s", failedCount, len(s.parts), index, listed.Name, failure.Message)
	}
	return s.buildOutcome(failure, s.parts[index])
}

// checkResultSizes returns the parent's outcome if the results of its parts do not fit into one item of join, or nil.
func (s *split) checkResultSizes(join *pb.Stage) *wire.Item {
	succeeded := &wire.PartList{Parts: slices.DeleteFunc(slices.Clone(s.list.Parts), func(listed *wire.Part) bool { return !listed.HasSucceeded })}
	inlineBytes, totalBytes := succeeded.CountBytes()
	if inlineBytes <= pb.MaxInlinePartBytes && totalBytes <= pb.MaxObjectBytes {
		return nil
	}
	return s.buildOutcome(&pb.Error{Code: pb.CodeStageError, Message: fmt.Sprintf(
		"the results of the parts for stage %q have %d bytes, limit is %d, or %d with object_store",
		join.GetName(), totalBytes, pb.MaxInlinePartBytes, pb.MaxObjectBytes)}, s.findSlowestPart())
}

// buildOutcome returns the parent's failure with the timings of part, which may be nil. A retry resumes at its list, so it runs only the failed parts.
func (s *split) buildOutcome(failure *pb.Error, part *Request) *wire.Item {
	kept := s.list
	if kept.SizeVT() > maxKeptListBytes {
		kept = &wire.PartList{JoinStep: s.list.JoinStep, Parts: []*wire.Part{{Error: failure}}}
	}
	step := s.parent.Step
	return &wire.Item{Step: step, Failure: failure, Timings: s.mergeTimings(part), ResumePoint: wire.NewResumePoint(step, wire.EncodePartList(kept))}
}

// findSlowestPart returns nil if no part has run in this generation.
func (s *split) findSlowestPart() (slowest *Request) {
	for _, part := range s.parts {
		if part != nil && (slowest == nil || wire.SumStageMicroseconds(part.Timings) > wire.SumStageMicroseconds(slowest.Timings)) {
			slowest = part
		}
	}
	return slowest
}

// mergeTimings returns the parent's timings with those of part, which may be nil. A stage that part has not completed
// gets the timing of another part, so that the outcome lists each stage with an effect. It updates the parent's ParallelStages.
func (s *split) mergeTimings(part *Request) []uint32 {
	r, merged := s.parent, s.parent.Timings
	if part == nil {
		return merged
	}
	merged = wire.MergeTimings(merged, part.Timings)
	for _, id := range part.Route {
		for _, other := range s.parts {
			if other != nil && wire.HasFurtherTiming(other.Timings, merged, id) {
				merged = wire.CopyTiming(merged, other.Timings, id)
			}
		}
		if wire.HasTiming(merged, id) && !wire.HasTiming(part.Timings, id) {
			r.ParallelStages |= route.Set(1) << id
		}
	}
	return merged
}

// OmitParallelTimings returns the timings of an outcome of r without ParallelStages. Their sum is then a time that r has taken.
func (r *Request) OmitParallelTimings(timings []uint32) []uint32 {
	if r.ParallelStages == 0 {
		return timings
	}
	timings = slices.Clone(timings)
	for id := range r.ParallelStages.All() {
		timings = wire.CopyTiming(timings, nil, uint32(id))
	}
	return timings
}

// revealPartInDoubt returns outcome with pb.CodeEffectUnknown if its code would promise that no effect of r is in doubt.
func (r *Request) revealPartInDoubt(outcome *wire.Item) *wire.Item {
	if code := outcome.Failure.GetCode(); !r.PartCounts.IsInDoubt || code != pb.CodeCancelled && code != pb.CodeDeadlineExceeded {
		return outcome
	}
	revealed := proto.CloneOf(outcome)
	revealed.Failure = &pb.Error{Code: pb.CodeEffectUnknown, Message: "a part may have had the effect of an at_most_once stage; afterwards: " + outcome.Failure.Message}
	return revealed
}
