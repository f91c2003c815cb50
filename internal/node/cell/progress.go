package cell

import (
	"cmp"
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file runs on the dispatcher's loop. It moves a request along the chain and
// decides what is logged on the way.

// progressRecord is a checkpoint or a completion on its way to the log. It holds
// all that it needs of the request's progress, which may move on meanwhile.
type progressRecord struct {
	request *request
	timings []uint32
	// effects starts at firstEffectStage.
	effects          [][]byte
	firstEffectStage int
	// output is the input of the next stage, or the result.
	output []byte
	// sizeBytes counts output, effects and failure.
	sizeBytes int

	// awaitsCommit means that a checkpoint's request is enqueued by its commit.
	awaitsCommit bool

	isCompletion, isLate bool
	failure              *pb.Error
	// outcome is set when a completion is encoded.
	outcome []byte
}

// getStage returns the stage that follows the record.
func (p *progressRecord) getStage() int { return p.firstEffectStage + len(p.effects) }

// takeRecord hands r's progress since its last checkpoint to a record.
func (d *dispatcher) takeRecord(r *request) progressRecord {
	taken := progressRecord{
		request: r, timings: r.timings, effects: r.effects[r.checkpointStage:r.stage], firstEffectStage: r.checkpointStage,
		output: r.input, sizeBytes: len(r.input) + r.effectBytes,
	}
	d.unfinishedBytes -= int64(r.effectBytes)
	r.checkpointStage, r.effectBytes = r.stage, 0
	return taken
}

func (d *dispatcher) enqueue(r *request) {
	r.prepareStage()
	d.scheduler.Stage(d.unitIndexes[r.stage]).Enqueue(d.now, &r.scheduled)
}

// prepareStage sets what the scheduler needs to know at the start of each stage.
func (r *request) prepareStage() {
	r.scheduled.Bytes, r.scheduled.LostAttempts, r.scheduled.FailedAttempts = r.payloadBytes+len(r.input), 0, 0
	if r.retry != nil && int(r.retry.Stage) == r.stage {
		r.scheduled.LostAttempts, r.scheduled.FailedAttempts = int(r.retry.LostAttempts), int(r.retry.FailedAttempts)
	}
}

// advance applies the item of result at index, which decides r's current stage.
func (d *dispatcher) advance(r *request, result *wire.BatchResult, index int) {
	var stage *pb.Stage
	failure := result.GetItemError(index)
	d.unfinishedBytes -= r.countBytes()
	for member := range result.GetEnteredCount(index) {
		effect := result.GetEffect(index, member)
		stage, r.stage = d.stages[r.stage], r.stage+1
		if len(effect) > 0 && stage.Effect != pb.EffectMode_EFFECT_MODE_TRANSACTIONAL {
			failure = cmp.Or(failure, &pb.Error{Code: pb.CodeStageError, Message: fmt.Sprintf(
				"stage %q returned an effect, but its effect mode is not transactional", stage.Name)})
			break
		}
		if len(effect) > 0 {
			r.effects[r.stage-1], r.effectBytes = effect, r.effectBytes+len(effect)
		}
	}
	r.input, r.lastError = result.Outputs[index], nil
	d.unfinishedBytes += r.countBytes()
	if failure != nil || result.Statuses[index] == wire.ItemStatus_ITEM_STATUS_FINAL || r.stage == len(d.stages) {
		d.complete(r, failure)
		return
	}
	// A checkpoint after an at_most_once stage clears its intent, so that a later
	// failover resumes the request instead of failing it.
	next := d.stages[r.stage]
	if next.Effect.IsExternal() || stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE || d.checkpointsEveryStage {
		d.checkpoint(r, needsCommittedInput(next))
	}
	if !needsCommittedInput(next) {
		d.enqueue(r)
	}
}

// needsCommittedInput reports whether a request stays out of stage's queue until
// its input has committed. At an at_most_once stage it is the batch that waits,
// for its intent, which comes later in the log.
func needsCommittedInput(stage *pb.Stage) bool {
	return stage.Effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT
}

func (d *dispatcher) checkpoint(r *request, awaitsCommit bool) {
	checkpoint := d.takeRecord(r)
	checkpoint.awaitsCommit = awaitsCommit
	d.records = append(d.records, checkpoint)
}

// complete ends r with failure, or with its input as the result if that is nil.
func (d *dispatcher) complete(r *request, failure *pb.Error) {
	completion := d.takeRecord(r)
	completion.isCompletion, r.hasEnded = true, true
	if failure != nil {
		completion.output, completion.failure = nil, failure
		completion.sizeBytes += len(failure.Message)
	}
	d.records = append(d.records, completion)
}

// failRequest ends a request that will not be attempted again.
func (d *dispatcher) failRequest(r *request, code string) {
	cause := "its worker crashed, timed out or became unreachable"
	if r.lastError != nil {
		cause = r.lastError.Message
	}
	d.complete(r, &pb.Error{Code: code, Message: fmt.Sprintf("stage %q: %s", d.units[d.unitIndexes[r.stage]].Stage.Name, cause)})
}

func (d *dispatcher) reportRetry(r *request) {
	retry := &wire.Retry{
		Id: &r.id, Stage: uint32(r.stage),
		LostAttempts: uint32(r.scheduled.LostAttempts), FailedAttempts: uint32(r.scheduled.FailedAttempts),
	}
	d.report(func() { d.leader.logRetry(retry) })
}
