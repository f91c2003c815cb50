package dispatch

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Dispatcher's side of its links to workers.

// rejoinTime is how long after a stage's arrival a joining worker is taken to have
// served its previous host, which is no event.
const rejoinTime = 2 * time.Second

// workerLink is a worker's connection, whether or not its stage is placed here.
type workerLink struct {
	link  LinkID
	hello *wire.WorkerHello
	// stageID is valid once the hello has been checked against the chain.
	stageID                uint32
	isResolved, isRejected bool
	// placement and nextPlacement are what the worker's last directory was made of.
	placement, nextPlacement *wire.Placement
	// sessions has one element for each stay of the stage that the worker has joined.
	sessions   []*workerSession
	hasDrained bool
}

// workerSession is a worker as one hostedStage sees it.
type workerSession struct {
	worker    *workerLink
	stage     *hostedStage
	scheduled *scheduler.Worker
	// batches are dispatched and not answered, oldest first.
	batches []*batch
}

// HandleWorkerMessage takes a message from a worker. The first on a link is its hello.
func (d *Dispatcher) HandleWorkerMessage(now time.Duration, link LinkID, message *wire.FromWorker) {
	switch worker := d.workerByLink[link]; {
	case worker == nil:
		worker = &workerLink{link: link, hello: message.Hello}
		d.workers, d.workerByLink[link] = append(d.workers, worker), worker
		d.resolveWorker(worker)
	case message.Result != nil:
		d.handleResult(now, worker, message.Result)
	case message.Transfer != nil:
		d.receiveForwarded(now, worker, message.Transfer)
	case message.RevokedBatch != 0:
		if revoked := worker.findBatch(message.RevokedBatch); revoked != nil {
			d.withdrawBatch(now, revoked)
		}
	case message.Drain:
		d.drainWorker(now, worker)
	case message.ReadyEpoch != 0:
		d.joinWorker(now, worker, message.ReadyEpoch)
	}
}

// resolveWorker checks the worker's hello once the chain is known.
func (d *Dispatcher) resolveWorker(worker *workerLink) {
	if d.table == nil || worker.isResolved || worker.isRejected {
		return
	}
	unitIndex, err := route.FindWorkerUnit(d.table.Chain, worker.hello.GetStage(), worker.hello.GetMembers())
	if err != nil {
		worker.isRejected = true
		d.sendToWorker(worker, &wire.ToWorker{Rejection: err.Error()})
		return
	}
	worker.stageID, worker.isResolved = d.table.GetUnitID(unitIndex), true
	d.sendDirectory(worker)
	if stage := d.findActiveStage(worker.stageID); stage != nil {
		d.sendClaim(worker, stage)
	}
}

func (d *Dispatcher) sendDirectory(worker *workerLink) {
	if !worker.isResolved {
		return
	}
	placement, target := d.placements.find(worker.stageID), d.findForwardingTarget(worker.stageID)
	if placement == nil || (placement == worker.placement && target.next == worker.nextPlacement) {
		return
	}
	worker.placement, worker.nextPlacement = placement, target.next
	// The sum rises with either version.
	directory := &wire.Directory{
		Version: placement.Version + target.next.GetVersion(), Addresses: listAddresses(placement),
		NextAddress: target.address, IsCellMissing: d.isCellMissing,
	}
	if target.next != nil {
		directory.Addresses = append(directory.Addresses, listAddresses(target.next)...)
	}
	d.sendToWorker(worker, &wire.ToWorker{Directory: directory})
}

func (d *Dispatcher) announceClaim(stage *hostedStage) {
	for _, worker := range d.workers {
		if worker.isResolved && worker.stageID == stage.id {
			d.sendClaim(worker, stage)
		}
	}
}

// releaseWorkers lets a stage's workers close their links, once its last stay here has closed.
func (d *Dispatcher) releaseWorkers(stageID uint32) {
	if slices.ContainsFunc(d.stages, func(stage *hostedStage) bool { return stage.id == stageID && !stage.isClosed }) {
		return
	}
	for _, worker := range d.workers {
		if worker.isResolved && worker.stageID == stageID {
			d.sendToWorker(worker, &wire.ToWorker{Claim: &wire.Claim{}})
		}
	}
}

func (d *Dispatcher) sendClaim(worker *workerLink, stage *hostedStage) {
	d.sendToWorker(worker, &wire.ToWorker{Claim: &wire.Claim{Epoch: stage.epoch, IsActive: !stage.isRetired}})
}

func (w *workerLink) findSession(stage *hostedStage) *workerSession {
	for _, session := range w.sessions {
		if session.stage == stage {
			return session
		}
	}
	return nil
}

func (d *Dispatcher) joinWorker(now time.Duration, worker *workerLink, epoch uint64) {
	stage := d.findActiveStage(worker.stageID)
	if !worker.isResolved || worker.hasDrained || stage == nil || stage.epoch != epoch || worker.findSession(stage) != nil {
		return
	}
	if slices.ContainsFunc(stage.sessions, func(other *workerSession) bool {
		return other.worker.hello.Name == worker.hello.Name && other.worker.hello.Incarnation != worker.hello.Incarnation
	}) {
		d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_DEPLOY, fmt.Sprintf("joined under the name %.64q, which another one has", worker.hello.Name))
	} else if now-stage.startedAt > rejoinTime {
		d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_DEPLOY, "joined")
	}
	session := &workerSession{worker: worker, stage: stage}
	session.scheduled = stage.scheduler.AddWorker(now, scheduler.WorkerOptions{Pool: int(worker.hello.Pool), Version: worker.hello.Version, Owner: session})
	worker.sessions, stage.sessions = append(worker.sessions, session), append(stage.sessions, session)
}

func (d *Dispatcher) removeWorker(now time.Duration, worker *workerLink) {
	for _, session := range worker.sessions {
		stage := session.stage
		d.withdrawUnsentBatches(now, session)
		stage.scheduler.RemoveWorker(now, session.scheduled)
		stage.sessions = slices.DeleteFunc(stage.sessions, func(other *workerSession) bool { return other == session })
		if !stage.isRetired && !worker.hasDrained {
			d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
		}
	}
	d.workers = slices.DeleteFunc(d.workers, func(other *workerLink) bool { return other == worker })
	delete(d.workerByLink, worker.link)
}

func (d *Dispatcher) drainWorker(now time.Duration, worker *workerLink) {
	worker.hasDrained = true
	for _, session := range worker.sessions {
		session.stage.scheduler.DrainWorker(now, session.scheduled)
		d.withdrawUnsentBatches(now, session)
		if !session.stage.isRetired {
			d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_DEPLOY, "drained")
		}
	}
	d.sendToWorker(worker, &wire.ToWorker{Drained: true})
}

func (d *Dispatcher) recordWorkerEvent(worker *workerLink, kind pb.EventKind, action string) {
	message := fmt.Sprintf("a worker of stage %s %s", worker.hello.Stage, action)
	if worker.hello.Version != "" {
		message += fmt.Sprintf(", version %.64q", worker.hello.Version)
	}
	d.recordEvent(kind, message)
}
