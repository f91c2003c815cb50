package cell

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
)

// dispatcher is the event loop that owns a term's scheduler, admission and
// workers. It moves a request from stage to stage by itself, and the
// leader's loop hears only of the steps that are logged.
type dispatcher struct {
	eventLoop
	leader *leader
	stages []*pb.Stage
	units  []route.Unit
	// unitIndexes maps an index in stages to one in units, which the scheduler uses.
	unitIndexes []int
	scheduler   *scheduler.Scheduler
	admission   *admission.Controller

	// reports go to the leader's loop at the end of the pass, in order.
	reports []func()
	// records is the next report.
	records []progressRecord

	unfinishedBytes int64
	// exposedBatches counts the at_most_once batches with an intent and no result.
	exposedBatches int
	// A handover sets these three, in order.
	checkpointsEveryStage, withholdsIntents, hasStopped bool

	workers map[*workerSession]struct{}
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
	core, err := scheduler.New(scheduler.Config{Chain: route.FuseChain(chain), CellCount: cellCount, Model: l.node.ledger.Model(), ParsePolicy: l.node.parsePolicy})
	if err != nil {
		return nil, fmt.Errorf("start the scheduler of term %d: %w", l.term, err)
	}
	d := &dispatcher{
		leader: l, stages: chain.Stages, scheduler: core, admission: admission.NewController(route.FuseChain(chain), cellCount),
		units: route.ListUnits(chain), unitIndexes: route.IndexUnits(route.ListUnits(chain)),
		workers: map[*workerSession]struct{}{},
	}
	d.init(l.now)
	return d, nil
}

func (d *dispatcher) finishPass() (wakeAt time.Duration) {
	wakeAt = scheduler.Never
	if !d.hasStopped {
		wakeAt = d.carryOutDecisions()
	}
	if d.reportRecords(); len(d.reports) > 0 {
		d.leader.post(d.reports...)
		d.reports = truncate(d.reports)
	}
	return wakeAt
}

func (d *dispatcher) carryOutDecisions() (wakeAt time.Duration) {
	decisions := d.scheduler.Schedule(d.now)
	for _, scheduled := range decisions.Batches {
		d.startBatch(scheduled)
	}
	for _, retried := range decisions.Retried {
		d.reportRetry(getRequest(retried))
	}
	for _, failure := range decisions.Failures {
		d.failRequest(getRequest(failure.Request), failure.Code)
	}
	wakeAt = decisions.WakeAt
	for _, scheduled := range decisions.Revocations {
		d.revokeBatch(scheduled)
		wakeAt = d.now // an unsent batch has gone back to its queue
	}
	return wakeAt
}

// report runs event on the leader's loop, after all earlier reports.
func (d *dispatcher) report(event func()) {
	d.reportRecords()
	d.reports = append(d.reports, event)
}

func (d *dispatcher) reportRecords() {
	if len(d.records) > 0 {
		records := slices.Clone(d.records)
		d.records = truncate(d.records)
		d.reports = append(d.reports, func() { d.leader.logProgress(records) })
	}
}

func (d *dispatcher) updateChain(chain *pb.Chain) {
	d.stages, d.units = chain.Stages, route.ListUnits(chain)
	d.scheduler.UpdateChain(route.FuseChain(chain))
	d.admission.UpdateChain(route.FuseChain(chain))
}

func (d *dispatcher) receiveHandoff(requests handoff) {
	prefetchProgress(requests.added)
	for _, r := range requests.added {
		d.addRequest(r)
	}
	prefetchProgress(requests.released)
	for _, r := range requests.released {
		d.enqueue(r)
	}
	prefetchProgress(requests.finished)
	for _, r := range requests.finished {
		d.scheduler.Finish(d.now, &r.scheduled)
		d.admission.Release(d.now, r.stageTime, r.ticket)
		d.unfinishedBytes -= r.countBytes()
		r.input = nil // it keeps a whole batch result in memory
	}
}

func (d *dispatcher) addRequest(r *request) {
	r.ticket = d.admission.Track(d.now, r.scheduled.Stream, r.scheduled.Deadline, r.payloadBytes)
	d.unfinishedBytes += r.countBytes()
	d.scheduler.Add(d.now, &r.scheduled)
}

func (d *dispatcher) getStageStatus() []*pb.StageStatus {
	stages := d.scheduler.Stats()
	for _, stage := range stages {
		stage.Dispatcher = d.leader.node.name
	}
	return stages
}
