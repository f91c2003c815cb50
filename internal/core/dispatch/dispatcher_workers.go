package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/impairment"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Dispatcher's side of its links to workers.

// workerPool holds the workers of one stage that have a link to this host, whichever shard they serve.
type workerPool struct {
	stageID uint32
	index   int
	role    wire.ShardRole
	links   []*workerLink
	// slots holds the available slots of links, which can all run the stage. assignedCount counts those that serve it.
	slots         []*workerSlot
	assignedCount int
	// slotGroups counts those that host other stages too, which are sharingStages.
	slotGroups    []scheduler.SlotGroup
	sharingStages route.Set
	// No further slot is sent to the stage before settledAt.
	settledAt time.Duration
	// workersVersion rises with each change of slots.
	workersVersion uint64
	directory      *wire.Directory
	// stage takes the stage's items and workers. It is nil while the host has no queue for them.
	stage *hostedStage
	// pingAt is when the workers are next pinged, unless one sends a result. silentCount counts the elements of slots whose worker has isSilent.
	pingAt      time.Duration
	silentCount int
	// clockPingAt is the earliest time for the next pings of refreshClockBounds.
	clockPingAt time.Duration
}

// workerLink is a worker's connection, which its slots share.
type workerLink struct {
	link  LinkID
	hello *wire.WorkerHello
	clock clockBound
	// pools has the stages of the hello, in its order, once they have matched the chain.
	pools []*workerPool
	// These are from the last SlotStatus.
	slotStages, unreadyStages []uint32
	isRejected, isDraining    bool
	slots                     []*workerSlot
	// machine is what the slots have in common, for the scheduler.
	machine scheduler.Machine
	// isPinged means that a ping has no answer, and isSilent that it has had none for getPingTimeout.
	isPinged, isSilent bool
	pingedAt           time.Duration
	backoff            silenceBackoff
	// overduePingAt is 0, or the time of the first unanswered ping for an overdue batch.
	overduePingAt time.Duration
	meter         impairment.Meter
	// wasJoined means that a slot served this shard when the worker last fell silent.
	wasJoined bool
	// hasLeft means that the last slot has left this host for a drain or an outage of its handler, and none has joined since.
	hasLeft bool
	// partitions is nil until the worker has announced any.
	partitions *wire.PartitionAssignment
	// moveFailsAt is 0, or the time by which the worker should have left for another partition.
	moveFailsAt time.Duration
	// idleClaimAt is the earliest time at which the worker is asked for an idle slot again.
	idleClaimAt time.Duration
	// intentQueries has the items of the unanswered queries, by nonce and cell.
	intentQueries      map[uint64]map[uint32][]*wire.Item
	uncommittedResults []uncommittedResult
}

// HandleWorkerMessage takes a message from a worker. The first on a link is its hello.
func (d *Dispatcher) HandleWorkerMessage(now time.Duration, link LinkID, message *wire.FromWorker) {
	worker, workerTime := d.workerByLink[link], wire.FromMicroseconds(message.ClockUs)
	if worker == nil {
		worker = newWorkerLink(link, message.Hello, clockBound{workerTime, now})
		worker.machine.IsInOtherZone = wire.AreZonesDifferent(message.Hello.GetZone(), d.config.Zone)
		d.workerByLink[link], d.unresolvedWorkers = worker, append(d.unresolvedWorkers, worker)
		d.resolveWorkers()
		d.recordDeparture(now, worker)
		return
	}
	worker.clock.observeSample(now, workerTime)
	switch {
	case int(max(message.Join.GetSlot(), message.Leave.GetSlot())) >= len(worker.slots), int(message.Join.GetStage()) >= worker.hello.CountStages():
		d.pending.FaultyLinks = append(d.pending.FaultyLinks, link)
	case message.SlotStatus != nil:
		d.handleSlotStatus(now, worker, message.SlotStatus)
	case message.Partitions != nil:
		worker.partitions = message.Partitions
		d.recordDeparture(now, worker)
	case message.StoreAccess != nil:
		worker.recordStoreAccess(now, message.StoreAccess)
	case message.IsDraining:
		worker.isDraining = true
		worker.updatePools()
		d.recordDeparture(now, worker)
	case worker.pools == nil:
	case message.Result != nil:
		for _, pool := range worker.pools {
			pool.pingAt = now + workerPingInterval
		}
		if finished := worker.findBatch(message.Result.Id); finished != nil {
			d.handleResult(now, finished, message.Result)
			d.closeEndedSessions(now, finished.session.slot)
		}
	case message.IntentAnswer != nil:
		d.handleIntentAnswer(now, worker, message.IntentAnswer)
	case message.Transfer != nil:
		d.receiveForwarded(now, worker, message.Transfer)
	case message.RevokedBatch != 0:
		if revoked := worker.findBatch(message.RevokedBatch); revoked != nil {
			d.withdrawBatch(now, revoked)
			d.closeEndedSessions(now, revoked.session.slot)
		}
	case message.Leave != nil:
		d.handleLeave(now, worker.slots[message.Leave.Slot], message.Leave)
	case message.Join != nil:
		d.joinSlot(now, worker.slots[message.Join.Slot], message.Join)
	default:
		d.handleProgress(now, worker, message)
	}
}

func newWorkerLink(link LinkID, hello *wire.WorkerHello, clock clockBound) *workerLink {
	worker := &workerLink{link: link, hello: hello, clock: clock, machine: scheduler.Machine{SlotCount: hello.CountSlots()}}
	worker.intentQueries = map[uint64]map[uint32][]*wire.Item{}
	for index := range min(hello.CountSlots(), replica.MaxSlotCount) {
		worker.slots = append(worker.slots, &workerSlot{worker: worker, index: uint32(index)})
	}
	return worker
}

// resolveWorkers checks the workers' hellos once the chain is known. It keeps the rejected
// workers, whose stage may be in the next version.
func (d *Dispatcher) resolveWorkers() {
	if d.table == nil {
		return
	}
	for _, worker := range d.unresolvedWorkers {
		pools, err := d.findWorkerPools(worker.hello)
		err = cmp.Or(err, replica.CheckSlotCount(worker.hello.CountSlots()))
		if err != nil {
			if !worker.isRejected {
				d.sendToWorker(worker, &wire.ToWorker{Rejection: err.Error()})
			}
			worker.isRejected = true
			continue
		}
		d.linkWorker(worker, pools)
	}
	d.unresolvedWorkers = slices.DeleteFunc(d.unresolvedWorkers, func(worker *workerLink) bool { return worker.pools != nil })
}

// findWorkerPools returns the stages of hello, or the reason to reject it.
func (d *Dispatcher) findWorkerPools(hello *wire.WorkerHello) (pools []*workerPool, err error) {
	if len(hello.GetStages()) == 0 {
		return nil, errors.New("the worker lists no stage")
	}
	for _, hosted := range hello.GetStages() {
		index := d.table.FindStage(hosted.GetName())
		if index < 0 {
			return nil, fmt.Errorf("stage %q is not in the chain %q", hosted.GetName(), d.table.ListStageNames())
		}
		if slices.Contains(pools, d.pools[index]) {
			return nil, fmt.Errorf("the worker lists stage %q twice", hosted.GetName())
		}
		pools = append(pools, d.pools[index])
	}
	return pools, nil
}

func (d *Dispatcher) linkWorker(worker *workerLink, pools []*workerPool) {
	worker.pools, worker.machine.Versions = pools, map[int]string{}
	for index, hosted := range worker.hello.GetStages() {
		worker.machine.Versions[pools[index].index] = hosted.GetVersion()
	}
	for index, slot := range worker.slots {
		slot.pool, slot.stages = worker.getSlotPool(index), worker.getSlotStages(index)
		slot.lastScheduled = make([]*scheduler.Worker, len(pools))
	}
	for _, pool := range pools {
		pool.links = append(pool.links, worker)
		pool.updateSlots()
		pool.recordReplacement(worker)
		if pool.directory != nil {
			d.sendDirectory(worker, pool)
		}
	}
}

func (d *Dispatcher) sendDirectory(worker *workerLink, pool *workerPool) {
	directory := pool.directory
	if index := worker.findStageIndex(pool); index > 0 {
		directory = proto.CloneOf(directory)
		directory.Stage = index
	}
	d.sendToWorker(worker, &wire.ToWorker{Directory: directory})
}

// recordReplacement counts worker as the replacement of one that has exited, whichever shard it joins.
func (p *workerPool) recordReplacement(worker *workerLink) {
	if p.stage != nil {
		p.stage.scheduler.ReplaceExitedWorker(worker.getOptions(p))
	}
}

func (w *workerLink) getOptions(pool *workerPool) scheduler.WorkerOptions {
	return scheduler.WorkerOptions{Pool: int(w.hello.Pool), Version: w.getVersion(pool), Machine: &w.machine}
}

func (s *hostedStage) updateLinkedWorkers(now time.Duration) {
	if s.workersVersion == s.pool.workersVersion {
		return
	}
	s.workersVersion = s.pool.workersVersion
	options := make([]scheduler.WorkerOptions, len(s.pool.slots))
	for index, slot := range s.pool.slots {
		options[index] = slot.worker.getOptions(s.pool)
	}
	s.scheduler.SetLinkedWorkers(now, options)
}

// updateDirectory tells the workers of pool of a change.
func (d *Dispatcher) updateDirectory(pool *workerPool, isCellMissing bool) {
	directory := &wire.Directory{Role: pool.role, IsCellMissing: isCellMissing, IsClosing: d.isClosing(), Partition: uint32(d.config.Partition)}
	if directory.IsClosing {
		directory.Role = wire.ShardRole_SHARD_ROLE_NONE
	}
	directory.Addresses = slices.Concat(d.listForwardingAddresses(pool.index), d.listShardAddresses(pool.stageID))
	slices.Sort(directory.Addresses)
	directory.Addresses = slices.Compact(directory.Addresses)
	if proto.Equal(directory, pool.directory) {
		return
	}
	pool.directory = directory
	for _, worker := range pool.links {
		d.sendDirectory(worker, pool)
	}
}

func (d *Dispatcher) recordFirstJoin(worker *workerLink) {
	action := "joined"
	if slices.ContainsFunc(worker.pools[0].links, func(other *workerLink) bool {
		return other.hello.Name == worker.hello.Name && other.hello.Incarnation != worker.hello.Incarnation
	}) {
		action = fmt.Sprintf("joined under the name %.64q, which another one has", worker.hello.Name)
	}
	d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_DEPLOY, action)
}

// MarkLinkSilent reports, before CloseLink, that a link has timed out instead of being closed by its peer.
func (d *Dispatcher) MarkLinkSilent(link LinkID) {
	if worker := d.workerByLink[link]; worker != nil {
		for session := range worker.listSessions {
			session.scheduled.MarkUnreachable()
		}
	}
}

func (d *Dispatcher) removeWorker(now time.Duration, worker *workerLink) {
	if worker.hasJoinedSlot() || worker.isSilent && worker.wasJoined {
		d.recordWorkerEvent(worker, pb.EventKind_EVENT_KIND_WORKER_LOST, "was lost")
	}
	worker.machine.IsLost = true
	for _, slot := range worker.slots {
		d.removeSlot(now, slot)
	}
	isThis := func(other *workerLink) bool { return other == worker }
	for _, pool := range worker.pools {
		pool.links = slices.DeleteFunc(pool.links, isThis)
		pool.updateSlots()
		// A worker that detects a broken link first opens its next one before this loss is recorded.
		if slices.ContainsFunc(pool.links, func(other *workerLink) bool { return other.hello.Incarnation == worker.hello.Incarnation }) {
			pool.recordReplacement(worker)
		}
	}
	d.unresolvedWorkers = slices.DeleteFunc(d.unresolvedWorkers, isThis)
	delete(d.workerByLink, worker.link)
}

func (d *Dispatcher) recordWorkerEvent(worker *workerLink, kind pb.EventKind, action string) {
	var names, versions []string
	for _, hosted := range worker.hello.GetStages() {
		names, versions = append(names, hosted.GetName()), append(versions, hosted.GetVersion())
	}
	message := fmt.Sprintf("a worker of stage %s %s", strings.Join(names, "+"), action)
	if len(worker.slots) > 1 {
		message += fmt.Sprintf(", with %d slots", len(worker.slots))
	}
	if version := strings.Join(slices.Compact(versions), "+"); version != "" {
		message += fmt.Sprintf(", version %.64q", version)
	}
	d.recordEvent(kind, message)
}
