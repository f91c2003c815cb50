package cell

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/admission"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/wire"
)

// dispatcher is the event loop that owns a term's scheduler, admission and
// workers. It moves a request from stage to stage by itself and reports each
// step to the leader's loop, so that logging and replies are not on that path.
type dispatcher struct {
	eventLoop
	leader    *leader
	stages    []*pb.Stage
	scheduler *scheduler.Scheduler
	admission *admission.Controller

	// reports go to the leader's loop at the end of the pass, in order.
	reports []func()

	// exposedBatches counts the at_most_once batches with an intent and no result.
	exposedBatches int
	isHandingOver  bool
}

// handoff is what one pass of the leader's loop gives to the dispatcher.
type handoff struct {
	added []*request
	// released are ready for their stage. A request is added before it is released.
	released []*request
	finished []*request
}

func newDispatcher(l *leader, chain *pb.Chain) (*dispatcher, error) {
	cellCount := l.node.identity.CellCount
	core, err := scheduler.New(scheduler.Config{Chain: chain, CellCount: cellCount, Model: l.node.ledger.Model()})
	if err != nil {
		return nil, fmt.Errorf("start the scheduler of term %d: %w", l.term, err)
	}
	d := &dispatcher{leader: l, stages: chain.Stages, scheduler: core, admission: admission.NewController(chain, cellCount)}
	d.init(l.now)
	return d, nil
}

// finishPass carries out the scheduler's decisions.
func (d *dispatcher) finishPass() (wakeAt time.Duration) {
	decisions := d.scheduler.Schedule(d.now)
	for _, scheduled := range decisions.Batches {
		d.startBatch(scheduled)
	}
	for _, retried := range decisions.Retried {
		d.reportRetry(getRequest(retried))
	}
	for _, failure := range decisions.Failures {
		d.reportFailure(failure)
	}
	wakeAt = decisions.WakeAt
	for _, scheduled := range decisions.Revocations {
		d.revokeBatch(scheduled)
		wakeAt = d.now // an unsent batch has gone back to its queue
	}
	if len(d.reports) > 0 {
		d.leader.post(d.reports...)
		d.reports = slices.Delete(d.reports, 0, len(d.reports))
	}
	return wakeAt
}

// report runs event on the leader's loop, after all earlier reports.
func (d *dispatcher) report(event func()) { d.reports = append(d.reports, event) }

func (d *dispatcher) updateChain(chain *pb.Chain) {
	d.stages = chain.Stages
	d.scheduler.UpdateChain(chain)
	d.admission.UpdateChain(chain)
}

func (d *dispatcher) receiveHandoff(requests handoff) {
	prefetchProgress(requests.added)
	for _, r := range requests.added {
		r.ticket = d.admission.Track(d.now, r.scheduled.Stream, r.scheduled.Deadline, r.payloadBytes)
		d.scheduler.Add(d.now, &r.scheduled)
	}
	prefetchProgress(requests.released)
	for _, r := range requests.released {
		d.enqueue(r)
	}
	prefetchProgress(requests.finished)
	for _, r := range requests.finished {
		d.scheduler.Finish(d.now, &r.scheduled)
		d.admission.Release(d.now, r.ticket)
	}
}

func (d *dispatcher) enqueue(r *request) {
	r.scheduled.Bytes, r.scheduled.LostAttempts, r.scheduled.FailedAttempts = r.payloadBytes+len(r.input), 0, 0
	if r.retry != nil && int(r.retry.Stage) == r.stage {
		r.scheduled.LostAttempts, r.scheduled.FailedAttempts = int(r.retry.LostAttempts), int(r.retry.FailedAttempts)
	}
	d.scheduler.Enqueue(d.now, &r.scheduled, r.stage)
}

// advance applies the result that decides r's current stage, and reports whether
// it ends the chain.
func (d *dispatcher) advance(r *request, result *wire.ItemResult) (isLast bool) {
	if stage := d.stages[r.stage]; len(result.Effect) > 0 && stage.Effect != pb.EffectMode_EFFECT_MODE_TRANSACTIONAL {
		result.Effect, result.Error = nil, cmp.Or(result.Error, &pb.Error{Code: pb.CodeStageError, Message: fmt.Sprintf(
			"stage %q returned an effect, but its effect mode is not transactional", stage.Name)})
	}
	if result.Error != nil || result.Final || r.stage == len(d.stages)-1 {
		return true
	}
	r.stage, r.input, r.lastError = r.stage+1, result.Output, nil
	if !needsCommittedInput(d.stages[r.stage]) {
		d.enqueue(r)
	}
	return false
}

// needsCommittedInput reports whether a request stays out of stage's queue until
// its input has committed. At an at_most_once stage it is the batch that waits,
// for its intent, which comes later in the log.
func needsCommittedInput(stage *pb.Stage) bool {
	return stage.Effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT
}

func (d *dispatcher) reportRetry(r *request) {
	retry := &wire.Retry{
		Id: r.id, Stage: uint32(r.stage),
		LostAttempts: uint32(r.scheduled.LostAttempts), FailedAttempts: uint32(r.scheduled.FailedAttempts),
	}
	d.report(func() { d.leader.logRetry(retry) })
}

// reportFailure ends a request that the scheduler will not attempt again.
func (d *dispatcher) reportFailure(failure scheduler.Failure) {
	r := getRequest(failure.Request)
	cause := "its worker crashed, timed out or became unreachable"
	if r.lastError != nil {
		cause = r.lastError.Message
	}
	outcomeError := &pb.Error{Code: failure.Code, Message: fmt.Sprintf("stage %q: %s", d.stages[r.stage].Name, cause)}
	d.report(func() { d.leader.complete(r, nil, outcomeError) })
}

func (d *dispatcher) getStageStatus() []*pb.StageStatus { return d.scheduler.Stats() }
