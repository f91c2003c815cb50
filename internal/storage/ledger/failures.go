package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file stores the failures that can be listed and retried.
//
// Pebble can be ahead of the state file, and stays so in a restored copy, where a request that
// it has as failed may end differently. So a retry's accept deletes nothing, and a stored failure
// counts only while the newest record of its key refers to it.

// FailurePositionBytes is the length of a GetFailurePosition.
const FailurePositionBytes = 24

// finishedDetails is what the store needs of a request that is a retry or a kept failure.
type finishedDetails struct {
	accept, checkpoint []byte
	hasIntent          bool
	// effects are those of the completion.
	effects []wire.StageEffect

	// extendRecord sets the fields of the wire.StoredRecord.
	expiryClockUS, failureExpiryClockUS int64
	earlierGenerations                  []*wire.Generation
}

// GetFailurePosition returns the part of a failure's keys that follows its stream.
func GetFailurePosition(stored *wire.StoredFailure) []byte {
	return makeFailurePosition(stored.GetExpiryClockUs(), stored.GetFailure().GetRequestId())
}

func makeFailurePosition(expiryClockUS int64, id *pb.RequestID) []byte {
	position := binary.BigEndian.AppendUint64(make([]byte, 0, FailurePositionBytes), uint64(expiryClockUS))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(position, id.GetTerm()), id.GetSequence())
}

// RefersTo reports whether stored is the failure that r has kept.
func (r *Record) RefersTo(stored *wire.StoredFailure) bool {
	return r.ID.IsSame(stored.Failure.RequestId) && r.failureExpiryClockUS == stored.ExpiryClockUs
}

func makeFailureKey(prefix byte, stream string, position []byte) []byte {
	return slices.Concat([]byte{prefix}, []byte(stream), []byte{0}, position)
}

// makeUnexpiredKey returns the lowest key of the failures that outlast clockUS.
func makeUnexpiredKey(prefix byte, stream string, clockUS int64) []byte {
	return makeFailureKey(prefix, stream, binary.BigEndian.AppendUint64(nil, uint64(clockUS)+1))
}

// encodeFailures writes the kept failures of out, and completes the records of those and of retries.
func encodeFailures(batch *pebble.Batch, out *output, chain *pb.Chain, clockUS int64) error {
	for index := range out.finished {
		finished := &out.finished[index]
		if finished.details == nil {
			continue
		}
		accept, err := new(wire.AcceptDecoder).Decode(finished.details.accept)
		if err == nil {
			finished.extendRecord(accept.Origin, clockUS)
		}
		if err == nil && finished.completion.FailureRetention != nil {
			err = writeFailure(batch, finished, accept, chain)
		}
		if err != nil {
			return fmt.Errorf("store request %s: %w", finished.completion.Id.Format(), err)
		}
	}
	return nil
}

// extendRecord retains the key while its failure is kept. A retry's record outlasts that of the
// previous generation, which could otherwise be retried again.
func (f *finishedRequest) extendRecord(origin *wire.RetryOrigin, clockUS int64) {
	retentionUS := max(f.retention.Microseconds(), f.completion.FailureRetention.GetDurationUs(), origin.GetExpiryClockUs()+1-clockUS)
	f.retention, f.details.expiryClockUS = wire.FromMicroseconds(retentionUS), clockUS+retentionUS
	f.details.earlierGenerations = origin.GetGenerations()
	if kept := f.completion.FailureRetention; kept != nil {
		f.details.failureExpiryClockUS = clockUS + kept.DurationUs
	}
}

func writeFailure(batch *pebble.Batch, finished *finishedRequest, accept *wire.Accept, chain *pb.Chain) error {
	var outcome wire.PackedOutcome
	resumePoint, retention := &wire.Checkpoint{}, finished.completion.FailureRetention
	if err := errors.Join(outcome.UnmarshalVTUnsafe(finished.completion.Outcome), resumePoint.UnmarshalVTUnsafe(finished.details.checkpoint)); err != nil {
		return err
	}
	stageIDs, checkpoint := GetRoute(accept, chain), resumePoint
	if logged := retention.ResumePoint; logged != nil && logged.Step >= resumePoint.Step && int(logged.Step) < len(stageIDs) {
		resumePoint = logged
	}
	// At the start of a group, a retry that resumed inside it has the input of that member.
	step := max(resumePoint.Step, accept.Origin.GetResumeStep())
	resumePoint = &wire.Checkpoint{
		Step: step, Input: resumePoint.Input, InputObject: resumePoint.InputObject, PartList: resumePoint.PartList,
		PartCounts: checkpoint.PartCounts, HasPartInDoubt: checkpoint.HasPartInDoubt,
	}
	firstStep, hasPartIntent, repeatsEffect := inspectFailedParts(resumePoint)
	// A restore keeps the list from before the parts ran, so a retry would run all of them again.
	if list := resumePoint.DecodePartList(); IsRestoreError(outcome.Error) && list.IsOpenAt(step) && int(list.JoinStep) < len(stageIDs) {
		repeatsEffect = repeatsEffect || HasEffect(chain, stageIDs[step:list.JoinStep])
	}

	request, remainingRoute := accept.Request, stageIDs[min(int(step), len(stageIDs)):]
	failure := &pb.Failure{
		Stream: request.Stream, Key: request.Key, RequestId: accept.Id, Generation: accept.GetGeneration(), Error: outcome.Error,
		WorkerVersion: wire.ParseWorkerVersion(outcome.Error.GetMessage()),
		FailedUnixMs:  retention.FailedUnixMs, KeptUntilUnixMs: retention.FailedUnixMs + retention.DurationUs/1000,
		AtMostOnceStarted: finished.details.hasIntent || hasPartIntent || retention.IsInDoubt || repeatsEarlierStart(accept.Origin, chain, stageIDs, step, firstStep),
		SizeBytes:         request.SizeBytes, Type: request.Type, DeadlineUs: accept.DeadlineUs,
	}
	for index, id := range remainingRoute {
		if index == 0 || wire.HasTiming(outcome.Timings, id) && !route.Set(retention.ParallelStages).Contains(int(id)) {
			failure.Stage = getStageName(chain, id)
		}
	}
	remainingRoute = stageIDs[min(int(firstStep), len(stageIDs)):]
	for index := range finished.details.effects {
		repeatsEffect = repeatsEffect || slices.Contains(remainingRoute, finished.details.effects[index].Stage)
	}
	if len(remainingRoute) > 0 && !repeatsEffect && !retention.OmitsContent {
		failure.ResumeStage = getStageName(chain, remainingRoute[0])
	}
	stored := &wire.StoredFailure{
		Failure: failure, ExpiryClockUs: finished.details.failureExpiryClockUS,
		ContentBytes: int64(len(request.Payload) + len(resumePoint.Input) + len(resumePoint.PartList)), RemainingRoute: remainingRoute,
		OmitsContent: retention.OmitsContent,
	}
	position := GetFailurePosition(stored)
	summary, err := stored.MarshalVT()
	if err == nil {
		err = batch.Set(makeFailureKey(failurePrefix, request.Stream, position), summary, nil)
	}
	if err != nil || retention.OmitsContent {
		return err
	}
	encodedPoint, pointError := resumePoint.MarshalVT()
	content, contentError := (&wire.FailureContent{Accept: finished.details.accept, ResumePoint: encodedPoint}).MarshalVT()
	return errors.Join(pointError, contentError, batch.Set(makeFailureKey(contentPrefix, request.Stream, position), content, nil))
}

// repeatsEarlierStart reports whether a retry from firstStep would run an at_most_once stage that a generation of origin may have started.
// step is that of the resume point, which precedes firstStep in a split.
func repeatsEarlierStart(origin *wire.RetryOrigin, chain *pb.Chain, stageIDs []uint32, step, firstStep uint32) bool {
	hasAtMostOnceStage := func(ids []uint32) bool {
		return slices.ContainsFunc(ids, func(id uint32) bool {
			return int(id) < len(chain.GetStages()) && chain.Stages[id].Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
		})
	}
	step, firstStep = min(step, uint32(len(stageIDs))), min(firstStep, uint32(len(stageIDs)))
	if !origin.GetAtMostOnceStarted() || !hasAtMostOnceStage(stageIDs[firstStep:]) {
		return false
	}
	// After a restore, the original cluster may have started every later stage too.
	wasRestored := slices.ContainsFunc(origin.Generations, func(earlier *wire.Generation) bool { return IsRestoreError(earlier.Outcome.GetError()) })
	return wasRestored || !hasAtMostOnceStage(stageIDs[min(origin.ResumeStep, step):step])
}

// GetRoute returns the IDs of the stages that the request of accept passes.
func GetRoute(accept *wire.Accept, chain *pb.Chain) []uint32 {
	if len(accept.Route) == 0 {
		return route.ListOriginalStages(chain)
	}
	return accept.Route
}

func getStageName(chain *pb.Chain, id uint32) string {
	if int(id) >= len(chain.GetStages()) {
		return ""
	}
	return chain.Stages[id].Name
}
