package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// LeaderConfig describes one term of one cell.
type LeaderConfig struct {
	// Name is that of the log node.
	Name            string
	Cell, CellCount int
	Term            uint64
	Chain           *pb.Chain
	// Model is optional and comes from EncodeModel.
	Model       []byte
	ParsePolicy scheduler.PolicyParser
	// ClockOffset converts `now` to the log clock.
	ClockOffset time.Duration
	// MinVersion is a floor for the versions of placements. A wall clock in microseconds keeps them
	// rising when every host has forgotten them, but the workers have not.
	MinVersion uint64
}

// Event is for the timeline.
type Event struct {
	Kind    pb.EventKind
	Message string
}

// LeaderOutput is valid until the next call of any method of its Leader.
type LeaderOutput struct {
	Sends []Send
	// Records are to be logged in order, and passed to CommitRecords in order.
	Records []Record
	Events  []Event
	// WakeAt is the latest time for the next call of TakeOutput.
	WakeAt time.Duration
}

func (o *LeaderOutput) reset() {
	*o = LeaderOutput{Sends: truncate(o.Sends), Records: truncate(o.Records), Events: truncate(o.Events)}
}

// Leader is the state of one term of a cell. It is not safe for concurrent use, and
// `now` is the caller's monotonic clock.
type Leader struct {
	config LeaderConfig
	table  *route.Table
	// encodedChain is what hosts are sent.
	encodedChain []byte

	requests        hashindex.Index[RequestID, Request]
	unfinishedBytes int64
	outboxes        stageOutboxes
	inventory       inventory
	resentCount     uint64
	// cancelled holds the cancelled requests without an outcome, oldest first, and cancellations what probes list of them.
	cancelled     []*Request
	cancellations *wire.Cancellations
	// uncommittedCount counts the records that have not committed. It was last 0, or
	// fell, at committedAt.
	uncommittedCount int
	committedAt      time.Duration

	hosts      []*host
	placements placements
	histories  map[uint32]*stageHistory
	partition  partition
	// versionOffset converts `now`, in microseconds, to the clock of LeaderConfig.MinVersion.
	versionOffset uint64
	// silenceBackoff is the exponent of minSilentProbes, and last changed at silenceBackoffAt.
	silenceBackoff   int
	silenceBackoffAt time.Duration
	// tickAt is the time of the next round of planning and probes, and tickedAt that of the last.
	tickAt, tickedAt time.Duration
	// Until joinedAt a host may be missing only because it has not greeted this leader yet.
	joinedAt time.Duration

	planner   *scheduler.Planner
	admission *admission.Controller

	pending, returned *LeaderOutput
}

// NewLeader returns a leader without hosts or requests.
func NewLeader(now time.Duration, config LeaderConfig) *Leader {
	l := &Leader{
		config: config, tickAt: now, tickedAt: now, joinedAt: now + joinTime, inventory: inventory{startAt: now, quickRoundCount: quickRoundsAfterLoss},
		histories: map[uint32]*stageHistory{}, versionOffset: config.MinVersion - uint64(now.Microseconds()),
		pending: &LeaderOutput{}, returned: &LeaderOutput{},
	}
	l.setChain(config.Chain)
	l.admission = admission.NewController(l.table.Fused, config.CellCount)
	l.startPlanner(config.Model)
	return l
}

// startPlanner starts cold if model is invalid, since a model can be learned again.
func (l *Leader) startPlanner(model []byte) {
	policy := selectPolicy(l.config.ParsePolicy, l.table.Chain)
	var err error
	if l.planner, err = scheduler.NewPlanner(l.table.Fused, policy, model); err != nil {
		l.planner, _ = scheduler.NewPlanner(l.table.Fused, policy, nil) // only a model can be invalid
	}
	l.planner.SetCellCount(l.config.CellCount)
}

func (l *Leader) setChain(chain *pb.Chain) {
	l.table = route.NewTable(chain)
	l.encodedChain, _ = proto.Marshal(&pb.Chain{ // a chain that was logged can be encoded
		Version: chain.Version, Stages: chain.Stages, Streams: chain.Streams, Policy: chain.Policy,
	})
}

// UpdateChain applies a new version of the chain, once it has committed.
func (l *Leader) UpdateChain(chain *pb.Chain) {
	previousPolicy := l.table.Chain.Policy
	l.setChain(chain)
	l.admission.UpdateChain(l.table.Fused)
	if chain.Policy == previousPolicy {
		l.planner.UpdateChain(l.table.Fused)
	} else {
		l.startPlanner(l.planner.EncodeModel())
	}
}

// CheckReservations returns an error if the fleet cannot honour the reservations of chain.
func (l *Leader) CheckReservations(chain *pb.Chain) error {
	return l.admission.CheckReservations(route.FuseChain(chain))
}

// GrantCredit answers a gateway's demand. The caller sets the fields of state that
// describe the log and the machine.
func (l *Leader) GrantCredit(now time.Duration, gatewayID int, demand *wire.Demand, state admission.State) *wire.Grant {
	state.Model, state.Load, state.PoolCellCount = l.planner.CostModel(), l.planner.Load(now), l.config.CellCount
	state.UnfinishedBytes = l.CountUnfinishedBytes()
	if slices.ContainsFunc(l.table.UnitRoutes, state.Model.IsWarmOn) { // refusals under a cold model say nothing about the fleet
		l.planner.RecordOverload(int(demand.OverloadedRequests))
	}
	return l.admission.Grant(now, gatewayID, demand, state)
}

// CountUnfinishedBytes returns the payloads and checkpoints of the cell's unfinished
// requests, and its share of the outputs that dispatchers hold.
func (l *Leader) CountUnfinishedBytes() int64 {
	var heldBytes int64
	for _, h := range l.hosts {
		heldBytes += h.status.GetHeldBytes()
	}
	return l.unfinishedBytes + heldBytes/int64(l.config.CellCount)
}

// CountUnfinishedRequests counts the requests whose outcome has not committed.
func (l *Leader) CountUnfinishedRequests() int { return l.requests.Len() }

// EncodeModel returns the learned costs, for LeaderConfig.Model.
func (l *Leader) EncodeModel() []byte { return l.planner.EncodeModel() }

// ListStageStatus describes the stages, which all cells share. The counters start with the term.
func (l *Leader) ListStageStatus() []*pb.StageStatus {
	statuses := l.planner.Stats()
	for index, status := range statuses {
		status.Dispatcher = l.placements.find(l.table.GetUnitID(index)).GetHostName()
	}
	return statuses
}

// HandleMessage takes a message of this term from a host. The first on a link has its hello.
func (l *Leader) HandleMessage(now time.Duration, link LinkID, message *wire.DispatchMessage) {
	if message.Hello != nil && l.findHostByLink(link) == nil {
		l.addHost(now, link, message.Hello)
	}
	h := l.findHostByLink(link)
	if h == nil {
		return
	}
	l.markAlive(now, h)
	l.mergePlacements(now, message.Placements)
	l.outboxes.acknowledge(now, link, message.Acknowledgements)
	if transfer := message.Transfer; transfer != nil {
		l.prefetchReports(transfer.Items)
		for _, report := range transfer.Items {
			l.handleReport(now, h, report)
		}
		l.log(now, Record{Kind: RecordBarrier, link: link, sequence: transfer.Sequence, needsAcknowledgement: transfer.NeedsAcknowledgement})
	}
	if message.Status != nil {
		l.handleStatus(now, h, message.Status)
	}
}

// TakeOutput returns what follows from the events so far. Call it after each group of
// events and at LeaderOutput.WakeAt.
func (l *Leader) TakeOutput(now time.Duration) *LeaderOutput {
	if now >= l.tickAt {
		l.tick(now)
	}
	wakeAt := l.tickAt
	for _, h := range l.hosts {
		if len(h.verdicts) > 0 || h.needsAcknowledgement {
			l.send(h, &wire.DispatchMessage{Verdicts: h.verdicts, Acknowledgements: h.takeAcknowledgements()})
			h.verdicts = nil
		}
	}
	for _, box := range l.outboxes {
		h := l.findHostByLink(box.link)
		var interval time.Duration
		if h != nil {
			interval = computeTransferInterval(h.minRoundTrip)
		}
		wakeAt = min(wakeAt, box.flush(now, interval, func(transfer *wire.Transfer) {
			l.send(h, &wire.DispatchMessage{Placements: l.placements.selectStage(box.stage), Transfer: transfer})
		}))
	}
	l.pending.WakeAt = wakeAt
	l.returned.reset()
	l.pending, l.returned = l.returned, l.pending
	return l.returned
}

func (l *Leader) tick(now time.Duration) {
	if now-l.tickedAt > leaseTimeout {
		l.joinedAt = now + redialTime
	}
	l.tickAt, l.tickedAt = now+scheduler.ExchangeInterval, now
	l.detectSilentHosts(now)
	plan := l.planner.Update(now)
	var encodedPlan []byte
	if l.IsCoordinator() {
		encodedPlan, _ = plan.MarshalBinary() // without one, the stages keep the last
		l.placeStages(now)
	}
	l.updateCancellations()
	l.beginInventory(now)
	for _, h := range l.hosts {
		l.probeHost(now, h, encodedPlan)
	}
}

func (l *Leader) send(h *host, message *wire.DispatchMessage) {
	message.Term = l.config.Term
	l.pending.Sends = append(l.pending.Sends, Send{h.link, message})
}
