package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// DispatcherConfig describes one process that can dispatch stages.
type DispatcherConfig struct {
	Name, Address string
	ParsePolicy   scheduler.PolicyParser
	// FirstNonce must be random and not 0, so that no two processes use the same nonce.
	FirstNonce uint64
	// OwnsMessages means that nothing else refers to the items of a received message, as
	// after decoding. They are then modified in place instead of copied at each stage.
	OwnsMessages bool
}

// WorkerSend is a message for a worker.
type WorkerSend struct {
	Link    LinkID
	Message *wire.ToWorker
	// Predicted is the run time of the message's batch, if it has one.
	Predicted time.Duration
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
	table      *route.Table
	placements placements
	// announced is the value of placements that the links and the workers follow.
	announced placements
	// plan is the coordinator's last encoded plan.
	plan []byte

	cells []*cellSession
	// isCellMissing means that one of cells has not been heard for leaseTimeout.
	isCellMissing bool
	cancellations cancellationSet
	// stages holds the stages that are placed here, and the retired ones that still have batches.
	stages       []*hostedStage
	outboxes     stageOutboxes
	peerLinks    map[string]LinkID
	workers      []*workerLink
	workerByLink map[LinkID]*workerLink

	// acknowledgements leave together at acknowledgeAt.
	acknowledgements []pendingAcknowledgement
	acknowledgeAt    time.Duration
	events           []*wire.HostEvent
	// hop is the time that batches and their results spend in transit, since the host last had no stage.
	hop        delayMean
	stallRatio float32
	// receivedAt is when items last arrived, or the placements changed, which workers learn later.
	receivedAt time.Duration

	lastBatchID, lastNonce uint64
	// leaveAt is Never unless the host is stopping.
	leaveAt           time.Duration
	pending, returned *DispatcherOutput
}

type pendingAcknowledgement struct {
	link     LinkID
	term     uint64
	stage    uint32
	sequence uint64
}

// NewDispatcher returns a host without links or stages.
func NewDispatcher(config DispatcherConfig) *Dispatcher {
	return &Dispatcher{
		config: config, peerLinks: map[string]LinkID{}, workerByLink: map[LinkID]*workerLink{}, acknowledgeAt: Never, leaveAt: Never,
		lastNonce: config.FirstNonce, pending: &DispatcherOutput{}, returned: &DispatcherOutput{},
	}
}

// HandleMessage takes a message from a leader or from another dispatcher.
func (d *Dispatcher) HandleMessage(now time.Duration, link LinkID, message *wire.DispatchMessage) {
	if message.Probe != nil && !d.followLeader(now, link, message.Term, message.Probe) {
		return
	}
	if d.placements.merge(message.Placements) || message.Probe != nil {
		d.applyPlacements(now)
	}
	if transfer := message.Transfer; transfer != nil {
		d.receivedAt = now
		d.deliver(now, transfer.Stage, transfer.Items...)
		d.scheduleAcknowledgement(now, pendingAcknowledgement{link, message.Term, transfer.Stage, transfer.Sequence})
		if transfer.NeedsAcknowledgement {
			d.acknowledgeAt = now
		}
	}
	cell := d.findCell(link)
	if cell == nil || cell.term != message.Term {
		d.outboxes.acknowledge(now, link, message.Acknowledgements)
		return
	}
	for _, acknowledgement := range message.Acknowledgements {
		cell.reports.acknowledge(now, link, acknowledgement.Sequence)
	}
	if message.Probe != nil {
		d.answerProbe(now, cell, message.Probe)
	}
	d.handleVerdicts(now, cell, message.Verdicts)
}

// AddPeerLink reports a link to one of DispatcherOutput.PeerAddresses.
func (d *Dispatcher) AddPeerLink(now time.Duration, link LinkID, address string) {
	d.peerLinks[address] = link
	d.redirectOutboxes(now)
}

// CloseLink reports the end of a link of any kind.
func (d *Dispatcher) CloseLink(now time.Duration, link LinkID) {
	if worker := d.workerByLink[link]; worker != nil {
		d.removeWorker(now, worker)
		return
	}
	if cell := d.findCell(link); cell != nil {
		cell.reports.closeLink(link)
	}
	for address, peerLink := range d.peerLinks {
		if peerLink == link {
			delete(d.peerLinks, address)
		}
	}
	for _, box := range d.outboxes {
		box.closeLink(link)
	}
}

// Leave asks the coordinator to move this host's stages away.
func (d *Dispatcher) Leave(now time.Duration) {
	d.leaveAt = min(d.leaveAt, now+maxLeavingTime)
}

// SetStallRatio reports the share of the recent time in which the process could not run.
func (d *Dispatcher) SetStallRatio(ratio float64) { d.stallRatio = float32(ratio) }

// HasLeader reports whether the host hears the leader of some cell.
func (d *Dispatcher) HasLeader(now time.Duration) bool { return d.countHeardCells(now) > 0 }

// SumReservedRates returns the requests/s of all streams, if a leader has sent the chain.
func (d *Dispatcher) SumReservedRates() (rate float64, isKnown bool) {
	if d.table == nil {
		return 0, false
	}
	for _, stream := range d.table.Chain.Streams {
		rate += stream.ReservedRate
	}
	return rate, true
}

// CanMoveStage reports whether a stage that is placed here has another host to go to.
func (d *Dispatcher) CanMoveStage() bool {
	return slices.ContainsFunc(d.stages, func(stage *hostedStage) bool {
		return !stage.isRetired && d.placements.find(stage.id).GetStandbyAddress() != ""
	})
}

// IsDrained reports whether stopping the host now would lose no work that another node
// is ready to take. It waits for a silent leader as long as a leader waits for a silent host,
// because the result of an at_most_once batch cannot be recomputed.
func (d *Dispatcher) IsDrained(now time.Duration) bool {
	return (now-d.receivedAt >= replayDelay || len(d.stages) > 0) &&
		!slices.ContainsFunc(d.placements, func(placement *wire.Placement) bool {
			return placement.StandbyCollects && placement.StandbyAddress == d.config.Address && now < d.leaveAt
		}) &&
		!slices.ContainsFunc(d.stages, func(stage *hostedStage) bool { return stage.isRetired && now < d.getLeaseEnd() }) &&
		!slices.ContainsFunc(d.outboxes, func(box *outbox) bool { return !box.isEmpty() && now-box.progressAt < blockedTimeout }) &&
		!slices.ContainsFunc(d.cells, func(cell *cellSession) bool { return !cell.reports.isEmpty() && now < cell.heardAt+leaseTimeout })
}

// TakeOutput returns what follows from the events so far. Call it after each group of
// events and at DispatcherOutput.WakeAt.
func (d *Dispatcher) TakeOutput(now time.Duration) *DispatcherOutput {
	wakeAt := min(d.expireLease(now), d.sendAcknowledgements(now))
	for _, box := range d.outboxes {
		wakeAt = min(wakeAt, box.replayExpired(now))
		if stage := d.findActiveStage(box.stage); stage != nil && len(box.queue) > 0 {
			d.deliver(now, box.stage, box.takeQueue()...)
		}
	}
	// A retired stage hands its queue on, possibly to a later element of stages.
	for _, stage := range d.stages {
		wakeAt = min(wakeAt, d.runStage(now, stage))
	}
	d.stages = slices.DeleteFunc(d.stages, func(stage *hostedStage) bool { return stage.isClosed })
	if len(d.stages) == 0 {
		d.hop = delayMean{}
	}
	d.pending.WakeAt = min(wakeAt, d.flushOutboxes(now))
	d.returned.reset()
	d.pending, d.returned = d.returned, d.pending
	return d.returned
}

// deliver queues items at their stage, which is here or behind an outbox.
func (d *Dispatcher) deliver(now time.Duration, stageID uint32, items ...*wire.Item) {
	if stage := d.findActiveStage(stageID); stage != nil {
		if len(items) > 1 {
			wire.PrefetchItems(items)
		}
		for _, item := range items {
			d.enqueue(now, stage, item)
		}
		return
	}
	box, isNew := d.outboxes.get(stageID)
	for _, item := range items {
		box.add(now, item)
	}
	if isNew {
		d.redirectOutboxes(now)
	}
}

func (d *Dispatcher) redirectOutboxes(now time.Duration) {
	for _, box := range d.outboxes {
		box.redirect(now, d.peerLinks[d.placements.find(box.stage).GetAddress()])
	}
}

func (d *Dispatcher) flushOutboxes(now time.Duration) (wakeAt time.Duration) {
	wakeAt = Never
	interval := computeTransferInterval(d.findLeastRoundTrip(now))
	for _, box := range d.outboxes {
		wakeAt = min(wakeAt, box.flush(now, interval, func(transfer *wire.Transfer) {
			d.send(box.link, &wire.DispatchMessage{Placements: d.placements.selectStage(box.stage), Transfer: transfer})
		}))
	}
	for _, cell := range d.cells {
		wakeAt = min(wakeAt, cell.reports.flush(now, interval, func(transfer *wire.Transfer) {
			d.send(cell.reports.link, &wire.DispatchMessage{Term: cell.term, Transfer: transfer})
		}))
	}
	return wakeAt
}

func (d *Dispatcher) scheduleAcknowledgement(now time.Duration, next pendingAcknowledgement) {
	d.acknowledgeAt = min(d.acknowledgeAt, now+acknowledgementInterval)
	for index, earlier := range d.acknowledgements {
		if earlier.link == next.link && earlier.stage == next.stage {
			d.acknowledgements[index] = next
			return
		}
	}
	d.acknowledgements = append(d.acknowledgements, next)
}

func (d *Dispatcher) sendAcknowledgements(now time.Duration) (wakeAt time.Duration) {
	if now >= d.acknowledgeAt {
		for _, due := range d.acknowledgements {
			d.send(due.link, &wire.DispatchMessage{Term: due.term, Acknowledgements: []*wire.Acknowledgement{{Stage: due.stage, Sequence: due.sequence}}})
		}
		d.acknowledgements, d.acknowledgeAt = d.acknowledgements[:0], Never
	}
	return d.acknowledgeAt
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
