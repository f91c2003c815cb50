package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/core/steering"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// blockedTimeout is how long items wait for a reachable shard before they go back to their leaders.
	blockedTimeout = 250 * time.Millisecond
	// A stopping host exits once no item has arrived for closingTime.
	closingTime = 60 * time.Millisecond
)

// DispatcherConfig describes one process that can dispatch stages.
type DispatcherConfig struct {
	Name, Address string
	// Zone is empty if it is unknown.
	Zone        string
	Partition   int
	ParsePolicy scheduler.PolicyParser
	// FirstNonce comes from NewFirstNonce, so that no two processes use the same nonce.
	FirstNonce uint64
	// OwnsMessages means that nothing else refers to the items of a received message, as
	// after decoding. They are then modified in place instead of copied at each stage.
	OwnsMessages bool
}

// WorkerSend is a message for a worker.
type WorkerSend struct {
	Link    LinkID
	Message *wire.ToWorker
	// Scheduled has the predictions for the message's batch, if it has one.
	Scheduled *scheduler.Batch
}

// DispatcherOutput is valid until the next call of any method of its Dispatcher.
type DispatcherOutput struct {
	// Sends and WorkerSends are each in order. A message for a closed link is dropped.
	Sends       []Send
	WorkerSends []WorkerSend
	// FaultyLinks broke the protocol. The caller closes them, and calls CloseLink.
	FaultyLinks []LinkID
	// PeerAddresses, unless nil, replaces the set of hosts that the caller keeps links to.
	PeerAddresses []string
	// FeatureLevel, unless 0, is that of a new chain. The caller refuses peers below it.
	FeatureLevel uint32
	// WakeAt is the latest time for the next call of TakeOutput.
	WakeAt time.Duration
}

func (o *DispatcherOutput) reset() {
	*o = DispatcherOutput{Sends: truncate(o.Sends), WorkerSends: truncate(o.WorkerSends)}
}

// Dispatcher is the state of one host. It is not safe for concurrent use, and `now`
// is the caller's monotonic clock.
type Dispatcher struct {
	config DispatcherConfig
	// table is nil until a leader has sent the chain.
	table *route.Table
	// plan is the coordinator's last encoded plan.
	plan []byte

	cells []*cellSession
	// chainByLink has the last encoded chain from each link of a leader.
	chainByLink   map[LinkID][]byte
	cancellations cancellationSet
	// roster is nil until a leader has sent one. It counts while any cell has a lease.
	roster *wire.Roster
	// isViewStale means that the roster, the leases or this host's roles have changed since updateView.
	isViewStale bool
	router      router

	// pools is indexed by stage.
	pools             []*workerPool
	workerByLink      map[LinkID]*workerLink
	unresolvedWorkers []*workerLink
	// departures has the workers that have recently drained or moved to another partition, oldest first.
	departures []workerDeparture
	// lostLinkFailures is ordered by dueAt.
	lostLinkFailures []lostLinkFailure
	// stages holds those of pools, and the retired ones that still have items.
	stages []*hostedStage
	// outputQueues covers the items of all stages.
	outputQueues queueSizes
	events       []*wire.HostEvent
	// receivedAt is when items last arrived, or the host began to close, which senders learn later.
	receivedAt time.Duration
	// inventoryAt is when a leader last asked for an inventory.
	inventoryAt time.Duration

	load        hostLoad
	impairments workerImpairments

	lastBatchID, lastNonce uint64
	// leaveAt is Never unless the host is stopping.
	leaveAt           time.Duration
	pending, returned *DispatcherOutput
}

// NewDispatcher returns a host without links or stages.
func NewDispatcher(config DispatcherConfig) *Dispatcher {
	return &Dispatcher{
		config: config, router: router{shards: steering.NewTable(config.Address)}, workerByLink: map[LinkID]*workerLink{}, leaveAt: Never,
		inventoryAt: -Never, lastNonce: config.FirstNonce, pending: &DispatcherOutput{}, returned: &DispatcherOutput{},
		outputQueues: queueSizes{}, chainByLink: map[LinkID][]byte{},
	}
}

// HandleMessage takes a message from a leader or from another dispatcher.
func (d *Dispatcher) HandleMessage(now time.Duration, link LinkID, message *wire.DispatchMessage) {
	if message.Probe != nil && !d.followLeader(now, link, message.Term, message.Probe) {
		return
	}
	if transfer := message.Transfer; transfer != nil {
		d.receive(now, transfer.Stage, transfer.Items)
	}
	if message.Ping != nil {
		d.router.shards.GetPeer(message.Ping.Address).SetLoads(message.Ping.Shards)
		d.balanceWorkers(now, message.Ping)
		d.send(link, &wire.DispatchMessage{Term: message.Term, Answer: d.describeLoad(now)})
	}
	if message.Answer != nil {
		d.router.handleAnswer(now, link, message.Answer)
		d.balanceWorkers(now, message.Answer)
	}
	cell := d.findCell(link)
	if cell == nil || cell.term != message.Term {
		return
	}
	if message.CommittedSequence != 0 {
		cell.reports.acknowledge(now, func(transfer sentTransfer) bool { return transfer.Sequence <= message.CommittedSequence })
	}
	if message.Probe != nil {
		d.answerProbe(now, cell, message.Probe)
	}
	d.handleVerdicts(now, cell, message.Verdicts)
	for _, query := range message.IntentQueries {
		d.forwardIntentQuery(cell, query)
	}
	if message.BalanceOrder != nil {
		d.followBalanceOrder(now, cell, message.BalanceOrder)
	}
	if message.WorkerQuery != nil {
		d.answerWorkerQuery(now, cell, message.WorkerQuery)
	}
	if message.ProgressQuery != nil {
		d.answerProgressQuery(now, cell, message.ProgressQuery)
	}
}

// balanceWorkers follows the arrival of another host's load.
func (d *Dispatcher) balanceWorkers(now time.Duration, other *wire.HostLoad) {
	for _, load := range other.Shards {
		pool := d.findPool(load.Stage)
		if pool != nil && pool.stage != nil {
			d.redirectExcessWorkers(now, pool.stage)
		}
		if pool != nil && load.IsStarved {
			d.noteStarvedStage(now, pool)
		}
	}
}

// AddPeerLink reports a link to one of DispatcherOutput.PeerAddresses.
func (d *Dispatcher) AddPeerLink(link LinkID, address string) { d.router.addLink(link, address) }

// CloseLink reports the end of a link of any kind.
func (d *Dispatcher) CloseLink(now time.Duration, link LinkID) {
	if worker := d.workerByLink[link]; worker != nil {
		d.removeWorker(now, worker)
		return
	}
	if cell := d.findCell(link); cell != nil {
		cell.setLink(0)
	}
	delete(d.chainByLink, link)
	d.router.closeLink(link)
}

// Leave makes the host pass on its workers and its items.
func (d *Dispatcher) Leave(now time.Duration) {
	d.leaveAt, d.receivedAt = min(d.leaveAt, now+maxLeavingTime), now
	for _, cell := range d.cells {
		if cell.link != 0 {
			d.send(cell.link, &wire.DispatchMessage{Term: cell.term, IsDraining: true})
		}
	}
	d.updateView(now)
}

// HasLeader reports whether the host hears the leader of some cell.
func (d *Dispatcher) HasLeader(now time.Duration) bool { return d.countHeardCells(now) > 0 }

// SumReservedRates returns the requests/s of all streams, if a leader has sent the chain.
func (d *Dispatcher) SumReservedRates() (rate float64, isKnown bool) {
	if d.table == nil {
		return 0, false
	}
	return d.table.Chain.SumReservedRates(), true
}

// IsDrained reports whether stopping the host now would lose no work that another node
// is ready to take. A host that has had an at_most_once batch waits for a silent leader until
// the caller's timeout, because such a result cannot be recomputed.
func (d *Dispatcher) IsDrained(now time.Duration) bool {
	if d.HasAtMostOnceBatch() || len(d.lostLinkFailures) > 0 {
		return false
	}
	hasLease, hasUsedIntents := now < d.getLeaseEnd(), d.lastNonce != d.config.FirstNonce
	hasItems := len(d.stages) > 0 || slices.ContainsFunc(d.router.outboxes, func(box *outbox) bool { return !box.isEmpty() })
	return now-d.receivedAt >= closingTime && (!hasLease || !hasItems) &&
		!slices.ContainsFunc(d.cells, func(cell *cellSession) bool {
			return !cell.reports.isEmpty() && (hasUsedIntents || now < cell.heardAt+leaseTimeout)
		})
}

// HasAtMostOnceBatch reports whether a stopping host awaits a result that cannot be recomputed. The batch's timeout ends that.
func (d *Dispatcher) HasAtMostOnceBatch() bool {
	return slices.ContainsFunc(d.stages, func(stage *hostedStage) bool { return d.isAtMostOnce(stage) && stage.items.Len() > 0 })
}

// HasBatch reports whether a stopping host awaits any result. The batch's timeout ends that.
func (d *Dispatcher) HasBatch() bool {
	return slices.ContainsFunc(d.stages, func(stage *hostedStage) bool { return stage.items.Len() > 0 })
}

// TakeOutput returns what follows from the events so far. Call it after each group of
// events and at DispatcherOutput.WakeAt.
func (d *Dispatcher) TakeOutput(now time.Duration) *DispatcherOutput {
	wakeAt := d.expireLeases(now)
	d.reviewWorkerLinks(now)
	// A stage may open another, which is then appended.
	for index := 0; index < len(d.stages); index++ { //nolint:intrange // the length changes
		wakeAt = min(wakeAt, d.runStage(now, d.stages[index]))
	}
	d.stages = slices.DeleteFunc(d.stages, func(stage *hostedStage) bool { return stage.isClosed })
	wakeAt = min(wakeAt, d.reportLostLinkFailures(now))
	d.pending.WakeAt = min(wakeAt, d.flushOutboxes(now))
	d.returned.reset()
	d.pending, d.returned = d.returned, d.pending
	return d.returned
}

// findPool returns nil if no stage has stageID, or the chain is not known yet.
func (d *Dispatcher) findPool(stageID uint32) *workerPool {
	for _, pool := range d.pools {
		if pool.stageID == stageID {
			return pool
		}
	}
	return nil
}

// receive queues items here, whatever the host's role: their sender may reach no other. A closing host passes them on.
func (d *Dispatcher) receive(now time.Duration, stageID uint32, items []*wire.Item) {
	d.receivedAt = now
	stage := d.openStage(now, d.findPool(stageID))
	if stage == nil {
		for _, item := range items {
			d.router.add(now, stageID, item)
		}
		return
	}
	wire.PrefetchItems(items)
	for _, item := range items {
		d.enqueue(now, stage, item)
	}
	d.pingSiblings(stage)
}

// deliver sends an item to a shard of the first stage of its route. This host is the best one, if it is active.
func (d *Dispatcher) deliver(now time.Duration, item *wire.Item) {
	pool := d.findPool(item.Route[0])
	if pool != nil && d.isServingShard(pool) && d.reachesWorkers(pool) && !d.isClosing() {
		d.enqueue(now, d.openStage(now, pool), item)
	} else {
		d.router.getOutbox(item.Route[0]).addLingering(now, item, d.computeTimeLeft(now, item))
	}
}

// isServingShard reports whether this host is an active shard of pool that the senders do not avoid.
func (d *Dispatcher) isServingShard(pool *workerPool) bool {
	return pool.role == wire.ShardRole_SHARD_ROLE_ACTIVE && !d.router.shards.IsAvoided(pool.stageID)
}

// computeTimeLeft returns the time until work is due.
func (d *Dispatcher) computeTimeLeft(now time.Duration, work *wire.Item) time.Duration {
	return wire.FromMicroseconds(work.DueClockUs) - d.getCell(work.Cell).clockOffset - now
}

func (d *Dispatcher) flushOutboxes(now time.Duration) (wakeAt time.Duration) {
	interval := computeTransferInterval(d.findLeastRoundTrip(now), max(int(d.countHeardCells(now)), 1))
	wakeAt, local := d.router.flush(now, interval, d)
	for _, box := range local {
		if d.isCutOffFromWorkers(d.findPool(box.stage)) {
			d.returnItems(now, box)
		} else {
			d.receive(now, box.stage, box.takeQueue())
		}
		wakeAt = now
	}
	for _, box := range d.router.outboxes {
		wakeAt = min(wakeAt, d.returnBlockedItems(now, box))
	}
	for _, cell := range d.cells {
		cell.reports.joinMessages(d.pending.Sends)
		selectLink := func([]*wire.Item) LinkID { return cell.link }
		wakeAt = min(wakeAt, cell.reports.flush(now, interval, selectLink, func(link LinkID, transfer *wire.Transfer) {
			d.send(link, &wire.DispatchMessage{Term: cell.term, Transfer: transfer})
		}))
	}
	return wakeAt
}

// returnBlockedItems covers the items that reach no shard, and returns the time of the next call.
func (d *Dispatcher) returnBlockedItems(now time.Duration, box *outbox) (wakeAt time.Duration) {
	if len(box.queue) == 0 || slices.ContainsFunc(d.router.shards.ListShards(box.stage), d.router.shards.IsReachable) {
		return Never
	}
	if returnAt := box.progressAt + blockedTimeout; now < returnAt {
		return returnAt
	}
	d.returnItems(now, box)
	return Never
}

// returnItems gives the waiting items of box to their leaders, which may reach a shard, as
// checkpoints. Those that have not advanced are left to an inventory.
func (d *Dispatcher) returnItems(now time.Duration, box *outbox) {
	for _, item := range box.takeQueue() {
		if item.Step > item.Base && item.Cell < maxCellCount {
			item.Kind = wire.ItemKind_ITEM_KIND_CHECKPOINT
			d.reportProgress(now, item)
		}
	}
}

func (d *Dispatcher) send(link LinkID, message *wire.DispatchMessage) {
	d.pending.Sends = append(d.pending.Sends, Send{link, message})
}

func (d *Dispatcher) sendToWorker(worker *workerLink, message *wire.ToWorker) {
	d.pending.WorkerSends = append(d.pending.WorkerSends, WorkerSend{Link: worker.link, Message: message})
}

// recordEvent drops the event if no leader has collected the earlier ones.
func (d *Dispatcher) recordEvent(kind pb.EventKind, message string) {
	const maxEvents = 1024
	if len(d.events) < maxEvents {
		d.events = append(d.events, &wire.HostEvent{Kind: int32(kind), Message: message})
	}
}
