package dispatch

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/core/impairment"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/core/steering"
	"example.com/vireo/internal/protocol/wire"
)

// LeaderConfig describes one term of one cell.
type LeaderConfig struct {
	// Name is that of the log node.
	Name string
	// CellCount is the number of cells in the partition, which share the stages.
	Cell, CellCount int
	Partition       PartitionConfig
	Term            uint64
	Chain           *pb.Chain
	// Model is optional and comes from EncodeModel.
	Model       []byte
	ParsePolicy scheduler.PolicyParser
	// ClockOffset converts `now` to the log clock.
	ClockOffset time.Duration
	// ShardLimits defaults to placement.GetDefaultLimits.
	ShardLimits placement.Limits
	// NewPart allocates the part of parent at index. It sets Owner, and a Capability that is the same in every term.
	// A caller whose accepts are not encoded sets Accept too.
	NewPart func(parent *Request, id RequestID, index int) *Request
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
	// DrainingHosts have just announced that they are stopping on purpose.
	DrainingHosts []*wire.HostHello
	// ProgressReads are answered.
	ProgressReads []*ProgressRead
	// PartitionLoad, unless nil, goes to every gateway.
	PartitionLoad *wire.PartitionLoad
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
	router          router
	inventory       inventory
	progress        progressRounds
	resentCount     uint64
	// routedCounts holds, by stage ID, the number of requests whose route has the stage.
	routedCounts [pb.MaxStageIDCount]int
	// cancelled holds the cancelled requests without an outcome, oldest first, and cancellations what probes list of them.
	cancelled     []*Request
	cancellations *wire.Cancellations
	// requestedAt is the last tick at which the cell or a stage had a request.
	requestedAt time.Duration
	// partCount is the number of parts in requests. recoveredParents wait for RecoverParts.
	partCount        int
	recoveredParents []*Request
	oldestSplit      oldestSplit

	// hosts is ordered by name. ownAddress is that of the one in this process, and
	// minRoundTrip the shortest to any other.
	hosts        []*host
	ownAddress   string
	minRoundTrip time.Duration
	// roundTripCount is the number of samples of minRoundTrip.
	roundTripCount int
	// roster is nil until a host has had a role. servedAt is, by stage, when that last had a usable shard.
	roster      *wire.Roster
	servedAt    []time.Duration
	coordinator coordinator
	impairments impairment.Group
	balancing   balancing
	workers     mergedWorkers
	// hasDedicatedHosts means that the log nodes need no roles.
	hasDedicatedHosts bool
	// tickAt is the time of the next round of planning and probes, and tickedAt that of the last.
	tickAt, tickedAt time.Duration
	// Until joinedAt a host may be missing only because it has not greeted this leader yet.
	joinedAt time.Duration
	// chainChangedAt is when the hosts were first sent the present chain, and hostLostAt the end of the last link. Both begin at the start of the term.
	chainChangedAt, hostLostAt time.Duration

	commitDelays delayRecord
	disk         diskBudget
	memory       memoryBudget
	backlogs     backlogs

	planner   *scheduler.Planner
	partCosts predictor.PartTable
	admission *admission.Controller

	pending, returned *LeaderOutput
}

// NewLeader returns a leader without hosts or requests.
func NewLeader(now time.Duration, config LeaderConfig) *Leader {
	l := &Leader{
		config: config, tickAt: now, tickedAt: now, joinedAt: now + joinTime, inventory: inventory{startAt: now, quickRoundCount: quickRoundsAfterLoss},
		router: router{shards: steering.NewTable("")}, minRoundTrip: maxRoundTrip, requestedAt: now, chainChangedAt: now, hostLostAt: now,
		coordinator: coordinator{limits: cmp.Or(config.ShardLimits, placement.GetDefaultLimits()), hosts: map[*host]*placement.Host{}},
		pending:     &LeaderOutput{}, returned: &LeaderOutput{},
	}
	l.memory = memoryBudget{byteLimit: admission.State{}.ComputeBudgetBytes(), checkpoints: queueSizes{}}
	l.setChain(config.Chain)
	l.admission = admission.NewController(l.table.Chain, l.countClusterCells())
	l.startPlanner(config.Model)
	l.restorePartCosts(config.Model)
	return l
}

// startPlanner starts cold if model is invalid, since a model can be learned again.
func (l *Leader) startPlanner(model []byte) {
	policy := selectPolicy(l.config.ParsePolicy, l.table.Chain)
	var err error
	if l.planner, err = scheduler.NewPlanner(l.scaleReservations(l.table.Chain), policy, model); err != nil {
		l.planner, _ = scheduler.NewPlanner(l.scaleReservations(l.table.Chain), policy, nil) // only a model can be invalid
	}
	l.planner.SetCellCount(l.config.CellCount)
}

func (l *Leader) setChain(chain *pb.Chain) {
	l.table = route.NewTable(chain)
	l.addStages()
	l.encodedChain, _ = proto.Marshal(&pb.Chain{ // a chain that was logged can be encoded
		Version: chain.Version, Stages: chain.Stages, Streams: l.scaleReservations(chain).Streams, Policy: chain.Policy, FeatureLevel: chain.FeatureLevel,
		// An empty URL says that there is no store.
		ObjectStore: &pb.ObjectStore{Url: chain.ObjectStore.GetUrl()}, RestoreId: chain.RestoreId,
	})
}

// UpdateChain applies a new version of the chain, once it has committed.
func (l *Leader) UpdateChain(chain *pb.Chain) {
	previousPolicy := l.table.Chain.Policy
	l.setChain(chain)
	l.chainChangedAt = Never
	l.tickAt = l.tickedAt // the hosts need the chain before its first requests
	l.admission.UpdateChain(l.table.Chain)
	if chain.Policy == previousPolicy {
		l.planner.UpdateChain(l.scaleReservations(l.table.Chain))
	} else {
		l.startPlanner(l.planner.EncodeModel())
	}
}

// CheckReservations returns an error if the fleet cannot honour the reservations of chain.
func (l *Leader) CheckReservations(chain *pb.Chain) error {
	return l.admission.CheckReservations(chain, l.planner.ComputeCapacities)
}

// GrantCredit answers a gateway's demand. The caller sets the fields of state that
// describe the log and the machine.
func (l *Leader) GrantCredit(now time.Duration, gatewayID int, demand *wire.Demand, state admission.State) *wire.Grant {
	state.Model, state.Load, state.PoolCellCount = l.GetCostModel(), l.planner.Load(now), l.config.CellCount
	state.UnfinishedBytes, l.memory.byteLimit = l.CountUnfinishedBytes(), state.ComputeBudgetBytes()
	state.Partition = uint32(l.config.Partition.Index)
	l.planner.RecordOffers(int(demand.CellRequests))
	for _, row := range demand.Classes {
		l.planner.RecordRefusals(wire.FromMicroseconds(row.DeadlineUs), row.RefusedWork, row.RefusedVisits)
	}
	grant := l.admission.Grant(now, gatewayID, demand, state)
	l.memory.limitGrant(grant)
	grant.StartUsages = l.exchangeStartUsages(now, demand.OtherStartUsages)
	l.planner.SetOverloadedStages(l.admission.ListOverloadedStages())
	l.planner.SetAdmittedWork(l.admission.GetBacklog)
	return grant
}

// CountUnfinishedBytes returns the payloads, checkpoints and parts of the cell's unfinished
// requests, and its share of the outputs that dispatchers hold.
func (l *Leader) CountUnfinishedBytes() int64 {
	var heldBytes int64
	for _, h := range l.hosts {
		heldBytes += h.status.GetHeldBytes()
	}
	return l.unfinishedBytes + l.memory.partBytes + heldBytes/int64(l.config.CellCount)
}

// CountUnfinishedRequests counts the requests whose outcome has not committed.
func (l *Leader) CountUnfinishedRequests() int { return l.requests.Len() - l.partCount }

// HandleMessage takes a message of this term from a host. The first on a link has its hello.
func (l *Leader) HandleMessage(now time.Duration, link LinkID, message *wire.DispatchMessage) {
	if message.Hello != nil && l.findHostByLink(link) == nil {
		l.addHost(now, link, message.Hello)
	}
	h := l.findHostByLink(link)
	if h == nil {
		return
	}
	if message.Answer != nil {
		l.router.handleAnswer(now, link, message.Answer)
		return
	}
	h.markAlive(now)
	if transfer := message.Transfer; transfer != nil {
		l.prefetchReports(transfer.Items)
		for _, report := range transfer.Items {
			l.handleReport(now, h, report)
		}
		l.log(Record{Kind: RecordBarrier, link: link, sequence: transfer.Sequence, needsAcknowledgement: transfer.NeedsAcknowledgement})
	}
	if !h.isDraining && (message.IsDraining || message.Status.GetIsLeaving()) {
		h.isDraining = true
		l.pending.DrainingHosts = append(l.pending.DrainingHosts, h.HostHello)
	}
	if message.ProgressAnswer != nil {
		l.progress.handleAnswer(h, message.ProgressAnswer)
	}
	l.handleCensus(now, h, message.Census)
	h.updateWorkerList(message.WorkerList)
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
	for _, h := range l.hosts {
		if len(h.verdicts) > 0 || h.needsAcknowledgement {
			l.send(h.link, &wire.DispatchMessage{Verdicts: h.verdicts, CommittedSequence: h.takeCommittedSequence()})
			h.verdicts = nil
		}
	}
	wakeAt, _ := l.router.flush(now, computeTransferInterval(l.minRoundTrip, l.config.CellCount), l)
	l.pending.WakeAt = min(wakeAt, l.tickAt, l.runProgressRounds(now))
	l.returned.reset()
	l.pending, l.returned = l.returned, l.pending
	return l.returned
}

func (l *Leader) tick(now time.Duration) {
	if now-l.tickedAt > leaseTimeout {
		l.joinedAt = now + redialTime
	}
	if now-l.tickedAt > idleProbeInterval+lastingDefectTime {
		l.discardDefects(now)
	}
	l.tickAt, l.tickedAt = now+l.selectTickInterval(now), now
	l.detectSilentHosts(now)
	l.reviewHostLinks(now)
	hasCommonDefect := l.detectFaults(now)
	l.updateRoster(now)
	l.planner.SetPartTable(l.partCosts)
	l.reportWaitingWork(now)
	isCoordinator := l.IsCoordinator()
	l.planner.SetStandby(!isCoordinator)
	plan := l.planner.Update(now)
	var encodedPlan []byte
	if isCoordinator && now >= l.joinedAt {
		encodedPlan, _ = plan.MarshalBinary() // without one, the stages keep the last
	}
	if isCoordinator && l.knowsShards(now) && (!hasCommonDefect || l.hasUnplacedStage()) {
		l.pending.Events = append(l.pending.Events, l.coordinator.assignRoles(now, l.table, l.hosts, l.listPlacedStages)...)
	} else {
		clear(l.coordinator.hosts)
	}
	l.balanceWorkers(now)
	l.updateCancellations()
	l.beginInventory(now)
	l.chainChangedAt = min(l.chainChangedAt, now)
	for _, h := range l.hosts {
		l.probeHost(now, h, encodedPlan)
	}
}

// selectTickInterval lets a cluster without requests use less CPU.
func (l *Leader) selectTickInterval(now time.Duration) time.Duration {
	if l.requests.Len() > 0 || l.planner.HasRequests() {
		l.requestedAt = now
	}
	if l.isIdle(now) {
		return idleProbeInterval
	}
	return scheduler.ExchangeInterval
}

func (l *Leader) isIdle(now time.Duration) bool {
	const idleDelay = time.Second
	return now-l.requestedAt >= idleDelay
}

func (l *Leader) send(link LinkID, message *wire.DispatchMessage) {
	message.Term = l.config.Term
	l.pending.Sends = append(l.pending.Sends, Send{link, message})
}

func (l *Leader) describeLoad(time.Duration) *wire.HostLoad { return &wire.HostLoad{} }
