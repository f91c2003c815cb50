package dispatch

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Dispatcher's side of its links to workers.

// workerPool holds the workers of one unit that have a link to this host, whichever shard they serve.
type workerPool struct {
	stageID   uint32
	unitIndex int
	role      wire.ShardRole
	workers   []*workerLink
	// workersVersion rises with each change of workers.
	workersVersion uint64
	directory      *wire.Directory
	// stage takes the unit's items and workers. It is nil while the host has no queue for them.
	stage *hostedStage
	// pingAt is when the workers are next pinged, unless one sends a result. silentCount counts those with isSilent.
	pingAt      time.Duration
	silentCount int
	// clockPingAt is the earliest time for the next pings of refreshClockBounds.
	clockPingAt time.Duration
}

// workerLink is a worker's connection.
type workerLink struct {
	link  LinkID
	hello *wire.WorkerHello
	clock clockBound
	// pool is nil until the hello has matched the chain.
	pool       *workerPool
	isRejected bool
	// sessions holds the epochs that may have batches, and joined the one that takes more, or nil.
	sessions  []*workerSession
	joined    *workerSession
	lastEpoch uint64
	// lastScheduled has what the scheduler has learned in the latest epoch, or is nil.
	lastScheduled *scheduler.Worker
	// The worker is not redirected before redirectableAt, nor claimed before claimableAt.
	redirectableAt, claimableAt time.Duration
	// isPinged means that a ping has no answer, and isSilent that it has had none for workerPingInterval.
	isPinged, isSilent bool
	// wasJoined means that the worker served this shard when it last fell silent.
	wasJoined bool
}

// workerSession is one epoch of a worker.
type workerSession struct {
	worker    *workerLink
	stage     *hostedStage
	epoch     uint64
	scheduled *scheduler.Worker
	// batches are dispatched and not answered, oldest first.
	batches []*batch
}

func getSession(scheduled *scheduler.Worker) *workerSession {
	return scheduled.Owner.(*workerSession) // joinWorker sets every owner
}

// HandleWorkerMessage takes a message from a worker. The first on a link is its hello.
func (d *Dispatcher) HandleWorkerMessage(now time.Duration, link LinkID, message *wire.FromWorker) {
	worker, workerTime := d.workerByLink[link], wire.FromMicroseconds(message.ClockUs)
	if worker == nil {
		worker = &workerLink{link: link, hello: message.Hello, clock: clockBound{workerTime, now}}
		d.workerByLink[link], d.unresolvedWorkers = worker, append(d.unresolvedWorkers, worker)
		d.resolveWorkers()
		return
	}
	worker.clock.observeSample(now, workerTime)
	switch {
	case worker.pool == nil:
	case message.Result != nil:
		worker.pool.pingAt = now + workerPingInterval
		d.handleResult(now, worker, message.Result)
		d.closeEndedSessions(now, worker)
	case message.Transfer != nil:
		d.receiveForwarded(now, worker, message.Transfer)
	case message.RevokedBatch != 0:
		if revoked := worker.findBatch(message.RevokedBatch); revoked != nil {
			d.withdrawBatch(now, revoked)
			d.closeEndedSessions(now, worker)
		}
	case message.StoringBatch != 0:
		if storing := worker.findBatch(message.StoringBatch); storing != nil {
			storing.session.stage.scheduler.ExtendTimeout(now, storing.scheduled)
		}
	case message.Leave != nil:
		if message.Leave.IsFinal {
			d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_DEPLOY, "drained")
		}
		worker.claimableAt = now + d.computeClaimDelay(worker.pool)
		d.endSession(now, worker)
	case message.Join != nil:
		d.joinWorker(now, worker, message.Join)
	default:
		worker.handleProgress(message)
	}
}

// resolveWorkers checks the workers' hellos once the chain is known. It keeps the rejected
// workers, whose stage may be in the next version.
func (d *Dispatcher) resolveWorkers() {
	if d.table == nil {
		return
	}
	for _, worker := range d.unresolvedWorkers {
		unitIndex, err := route.FindWorkerUnit(d.table.Chain, worker.hello.GetStage(), worker.hello.GetMembers())
		if err != nil {
			if !worker.isRejected {
				d.sendToWorker(worker, &wire.ToWorker{Rejection: err.Error()})
			}
			worker.isRejected = true
			continue
		}
		pool := d.pools[unitIndex]
		worker.pool, pool.workers = pool, append(pool.workers, worker)
		pool.workersVersion++
		pool.recordReplacement(worker)
		if pool.directory != nil {
			d.sendToWorker(worker, &wire.ToWorker{Directory: pool.directory})
		}
	}
	d.unresolvedWorkers = slices.DeleteFunc(d.unresolvedWorkers, func(worker *workerLink) bool { return worker.pool != nil })
}

// recordReplacement counts worker as the replacement of one that has exited, whichever shard it joins.
func (p *workerPool) recordReplacement(worker *workerLink) {
	if p.stage != nil {
		p.stage.scheduler.ReplaceExitedWorker(worker.getOptions())
	}
}

func (w *workerLink) getOptions() scheduler.WorkerOptions {
	return scheduler.WorkerOptions{Pool: int(w.hello.Pool), Version: w.hello.Version}
}

func (s *hostedStage) updateLinkedWorkers(now time.Duration) {
	if s.workersVersion == s.pool.workersVersion {
		return
	}
	s.workersVersion = s.pool.workersVersion
	options := make([]scheduler.WorkerOptions, len(s.pool.workers))
	for index, worker := range s.pool.workers {
		options[index] = worker.getOptions()
	}
	s.scheduler.SetLinkedWorkers(now, options)
}

// updateDirectory tells the workers of pool of a change.
func (d *Dispatcher) updateDirectory(pool *workerPool, isCellMissing bool) {
	directory := &wire.Directory{Role: pool.role, IsCellMissing: isCellMissing, IsClosing: d.isClosing()}
	if directory.IsClosing {
		directory.Role = wire.ShardRole_SHARD_ROLE_NONE
	}
	shards, leaders := d.listForwardingAddresses(pool.unitIndex)
	shards = append(shards, d.listShardAddresses(pool.stageID)...)
	directory.Addresses = slices.Concat(shards, leaders)
	directory.OptionalAddresses = slices.DeleteFunc(leaders, func(address string) bool { return slices.Contains(shards, address) })
	slices.Sort(directory.Addresses)
	directory.Addresses = slices.Compact(directory.Addresses)
	if proto.Equal(directory, pool.directory) {
		return
	}
	pool.directory = directory
	for _, worker := range pool.workers {
		d.sendToWorker(worker, &wire.ToWorker{Directory: directory})
	}
}

func (d *Dispatcher) joinWorker(now time.Duration, worker *workerLink, join *wire.Join) {
	d.endSession(now, worker)
	worker.lastEpoch = join.Epoch
	stage := d.openStage(now, worker.pool)
	if stage == nil {
		if len(worker.sessions) == 0 {
			d.sendToWorker(worker, &wire.ToWorker{ReleasedEpoch: worker.lastEpoch})
		}
		return
	}
	if join.Epoch == 1 {
		d.recordFirstJoin(worker)
	}
	session := &workerSession{worker: worker, stage: stage, epoch: join.Epoch}
	session.scheduled = stage.scheduler.AddWorker(now, scheduler.WorkerOptions{
		Pool: int(worker.hello.Pool), Version: worker.hello.Version, Owner: session, Previous: worker.lastScheduled,
		CompletedBatches: int(join.CompletedBatches), FailedBatches: int(join.FailedBatches),
	})
	worker.joined, worker.sessions, worker.claimableAt = session, append(worker.sessions, session), now
	worker.lastScheduled = session.scheduled
	stage.joinedCount++
	stage.sessionCount++
	d.pingSiblings(stage)
}

func (d *Dispatcher) recordFirstJoin(worker *workerLink) {
	action := "joined"
	if slices.ContainsFunc(worker.pool.workers, func(other *workerLink) bool {
		return other.hello.Name == worker.hello.Name && other.hello.Incarnation != worker.hello.Incarnation
	}) {
		action = fmt.Sprintf("joined under the name %.64q, which another one has", worker.hello.Name)
	}
	d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_DEPLOY, action)
}

// redirectWorker sends a joined worker to the host at address, once it has run its batches. With "" it joins this host again.
func (d *Dispatcher) redirectWorker(now time.Duration, worker *workerLink, address string) {
	d.sendToWorker(worker, &wire.ToWorker{Redirect: &wire.Redirect{Epoch: worker.joined.epoch, Address: address}})
	d.endSession(now, worker)
}

// endSession stops the dispatch to worker, if it has joined.
func (d *Dispatcher) endSession(now time.Duration, worker *workerLink) {
	session := worker.joined
	if session == nil {
		return
	}
	worker.joined = nil
	session.stage.joinedCount--
	session.stage.scheduler.DrainWorker(now, session.scheduled)
	d.withdrawUnsentBatches(now, session)
	d.closeEndedSessions(now, worker)
}

func (d *Dispatcher) closeEndedSessions(now time.Duration, worker *workerLink) {
	d.closeSessions(now, worker, func(session *workerSession) bool { return session != worker.joined && len(session.batches) == 0 })
}

// closeSessions gives up the batches of the matching sessions, which have ended. It releases the worker after its last one.
func (d *Dispatcher) closeSessions(now time.Duration, worker *workerLink, matches func(*workerSession) bool) {
	if !slices.ContainsFunc(worker.sessions, matches) {
		return
	}
	for _, session := range worker.sessions {
		if matches(session) {
			session.stage.scheduler.RemoveWorker(now, session.scheduled)
			session.stage.sessionCount--
		}
	}
	worker.sessions = slices.DeleteFunc(worker.sessions, matches)
	if len(worker.sessions) == 0 {
		d.sendToWorker(worker, &wire.ToWorker{ReleasedEpoch: worker.lastEpoch})
	}
}

// MarkLinkSilent reports, before CloseLink, that a link has timed out instead of being closed by its peer.
func (d *Dispatcher) MarkLinkSilent(link LinkID) {
	if worker := d.workerByLink[link]; worker != nil {
		for _, session := range worker.sessions {
			session.scheduled.MarkUnreachable()
		}
	}
}

func (d *Dispatcher) removeWorker(now time.Duration, worker *workerLink) {
	if worker.joined != nil || worker.isSilent && worker.wasJoined {
		d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
	}
	if session := worker.joined; session != nil && len(session.batches) == 0 {
		session.stage.scheduler.RemoveWorker(now, session.scheduled) // after a drain it would not count as lost
	}
	d.endSession(now, worker)
	d.closeSessions(now, worker, func(*workerSession) bool { return true })
	isThis := func(other *workerLink) bool { return other == worker }
	if worker.pool != nil {
		worker.clearPing()
		worker.pool.workers = slices.DeleteFunc(worker.pool.workers, isThis)
		worker.pool.workersVersion++
		// A worker that detects a broken link first opens its next one before this loss is recorded.
		if slices.ContainsFunc(worker.pool.workers, func(other *workerLink) bool { return other.hello.Incarnation == worker.hello.Incarnation }) {
			worker.pool.recordReplacement(worker)
		}
	}
	d.unresolvedWorkers = slices.DeleteFunc(d.unresolvedWorkers, isThis)
	delete(d.workerByLink, worker.link)
}

func (d *Dispatcher) recordWorkerEvent(worker *workerLink, kind pb.EventKind, action string) {
	message := fmt.Sprintf("a worker of stage %s %s", worker.hello.Stage, action)
	if worker.hello.Version != "" {
		message += fmt.Sprintf(", version %.64q", worker.hello.Version)
	}
	d.recordEvent(kind, message)
}
