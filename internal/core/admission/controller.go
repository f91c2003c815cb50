package admission

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// byteBudget bounds the bytes of unfinished requests in a cell.
	byteBudget = 1 << 30

	// modelInterval is how often a gateway receives the cost model.
	modelInterval = 100 * time.Millisecond

	// coldBatchesPerWorker bounds the unfinished requests while nothing is known
	// about costs, in full batches per worker.
	coldBatchesPerWorker = 2

	// takeoverTime is how long a new leader's workers take to finish their batches and join.
	takeoverTime = 200 * time.Millisecond

	// A gateway, or the leader itself, has stalled if no Demand came for stallThreshold.
	stallThreshold = 2 * DemandInterval
	// maxSampleTime bounds one sample of the offered rates, however often stalls recur.
	maxSampleTime = 2 * grantLifetime
)

// State is the leader's state at the time of a grant.
type State struct {
	Model predictor.Snapshot
	// Load describes a whole pool. The Controller keeps it, so the caller must not change it.
	Load scheduler.Load
	// PoolCellCount is the number of cells that share that pool equally. 0 means 1.
	PoolCellCount int
	// UnfinishedBytes counts the payloads and stage outputs held in memory.
	UnfinishedBytes int64
	// CommitDelay is the age of the oldest record that has not yet committed.
	CommitDelay time.Duration
	StorageFull bool
}

// Controller issues a cell's credits for one term.
type Controller struct {
	chain *pb.Chain
	// routes is indexed by stream.
	routes          []route.Set
	cellCount       int
	streams         []streamTraffic
	gateways        []*gatewayTraffic
	backlog         backlog
	unfinishedCount int
	lateness        latenessFeedback
	platform        platformLimit
	payloads        payloadWindow
	stageWork       []float64 // offered item work by stage; decays with costMemory

	// startedAt is the time of the first call, and plannedAt that of the last plan. Both start negative.
	startedAt, plannedAt time.Duration
	// The rates were last sampled at sampledAt. A sample that contains a stall
	// lasts until catchUpEndsAt, so that the delayed requests do not look like a surge.
	sampledAt, catchUpEndsAt time.Duration

	model    predictor.Snapshot
	workers  []workerCount // by stage
	capacity float64       // work per second; 0 while the model is cold
	// setupFactors holds each stage's total work over its item work.
	setupFactors []float64
	// stageShares holds the share of all batches whose route has each stage.
	stageShares [pb.MaxStageCount]float64
	batching    batchingCorrection
	allocations []allocation
}

// gatewayTraffic is one gateway's part of the demand.
type gatewayTraffic struct {
	id          int
	seenAt      time.Duration
	modelSentAt time.Duration
	requests    []float64 // by stream; decays with rateMemory
}

// NewController returns the controller for one of cellCount cells.
func NewController(chain *pb.Chain, cellCount int) *Controller {
	controller := &Controller{
		cellCount:    max(cellCount, 1),
		platform:     newPlatformLimit(),
		payloads:     newPayloadWindow(),
		stageWork:    make([]float64, len(chain.Stages)),
		setupFactors: make([]float64, len(chain.Stages)),
		workers:      make([]workerCount, len(chain.Stages)),
		batching:     newBatchingCorrection(len(chain.Stages)),
		lateness:     newLatenessFeedback(),
		startedAt:    -1,
		plannedAt:    -1,
	}
	controller.UpdateChain(chain)
	return controller
}

// UpdateChain adopts a new version of the chain.
func (c *Controller) UpdateChain(chain *pb.Chain) {
	c.chain, c.routes = chain, route.ListStreamRoutes(chain)
	for index, stream := range chain.Streams {
		if index == len(c.streams) {
			c.streams = append(c.streams, streamTraffic{})
		}
		c.streams[index].configure(stream, c.cellCount)
	}
}

// Ticket identifies a tracked request to Controller.Release.
type Ticket struct {
	dueAt   time.Duration
	bytes   int
	payload *windowTicket
	// isInherited marks a request that an earlier leader admitted, or one that queued behind those.
	isInherited bool
}

// Track counts an accepted request until its Ticket is released. Its outcome
// must commit by dueAt.
func (c *Controller) Track(now time.Duration, stream int, dueAt time.Duration, payloadBytes int) Ticket {
	traffic := &c.streams[stream]
	c.backlog.add(now, dueAt-traffic.estimateLeastRunTime(), traffic.work)
	c.batching.addRequest(traffic.batchSize)
	c.unfinishedCount++
	deadline := max(dueAt-now, time.Duration(traffic.deadline*float64(time.Second)))
	return Ticket{
		dueAt: dueAt, bytes: payloadBytes + requestOverheadBytes, payload: c.payloads.add(now, deadline, payloadBytes),
		isInherited: c.isTakingOver(now),
	}
}

// isTakingOver reports whether now is within takeoverTime of its first call.
func (c *Controller) isTakingOver(now time.Duration) bool {
	if c.startedAt < 0 {
		c.startedAt = now
	}
	return now-c.startedAt < takeoverTime
}

// Release reports that a request has finished, after stageTime in the queues and batches of stages.
func (c *Controller) Release(now, stageTime time.Duration, ticket Ticket) {
	if !ticket.isInherited {
		c.lateness.observeOutcome(now - ticket.dueAt)
	}
	c.unfinishedCount--
	c.payloads.remove(now, stageTime, ticket.payload)
	c.platform.finishedBytes += float64(ticket.bytes)
}

// Grant records a gateway's demand and answers it. The caller reports
// demand.OverloadedRequests to the scheduler if state.Model is warm.
func (c *Controller) Grant(now time.Duration, gatewayID int, demand *wire.Demand, state State) *wire.Grant {
	gateway := c.recordDemand(now, gatewayID, demand)
	c.platform.observe(now, state.CommitDelay)
	if c.plannedAt < 0 || now-c.plannedAt >= DemandInterval*3/4 || len(c.allocations) != len(c.streams) {
		c.updatePlan(now, state)
	}
	grant := &wire.Grant{Sequence: demand.Sequence}
	if now-gateway.modelSentAt >= modelInterval && c.isWarm() {
		// A model that cannot be encoded leaves the gateway with its previous one.
		grant.Model, _ = c.model.MarshalBinary()
		gateway.modelSentAt = now
	}
	unavailable := c.listUnavailableStages()
	switch grant.UnavailableStages = uint32(unavailable); {
	case state.StorageFull:
		grant.RefusalCode = pb.CodeStorageFull
	case unavailable != 0 && !slices.ContainsFunc(c.routes, func(stages route.Set) bool { return stages&unavailable == 0 }):
		grant.RefusalCode = pb.CodeUnavailable
	default:
		freeBytes := float64(byteBudget - state.UnfinishedBytes - int64(c.unfinishedCount)*requestOverheadBytes)
		grant.Bytes = int64(min(freeBytes/float64(len(c.gateways)), c.platform.byteCapacity*planPeriod))
		grant.LargePayloadBytes = int64(c.payloads.updateRoom(now)) / int64(len(c.gateways))
		grant.Streams = c.buildCredits(gateway)
	}
	return grant
}

func (c *Controller) recordDemand(now time.Duration, gatewayID int, demand *wire.Demand) *gatewayTraffic {
	c.gateways = slices.DeleteFunc(c.gateways, func(gateway *gatewayTraffic) bool {
		return gateway.id != gatewayID && now-gateway.seenAt > grantLifetime
	})
	index := slices.IndexFunc(c.gateways, func(gateway *gatewayTraffic) bool { return gateway.id == gatewayID })
	if index < 0 {
		index = len(c.gateways)
		c.gateways = append(c.gateways, &gatewayTraffic{id: gatewayID, seenAt: now, modelSentAt: now - modelInterval})
	}
	gateway := c.gateways[index]
	gateway.requests = append(gateway.requests, make([]float64, len(c.streams)-len(gateway.requests))...)
	floats.Scale(1-getSmoothingWeight((now-gateway.seenAt).Seconds(), rateMemory), gateway.requests)
	if silence := now - gateway.seenAt; silence > stallThreshold {
		c.catchUpEndsAt = max(c.catchUpEndsAt, now+silence/2)
	}
	gateway.seenAt = now
	for _, offered := range demand.Streams {
		if int(offered.Stream) < len(c.streams) {
			c.streams[offered.Stream].record(offered, demand.LacksCosts)
			gateway.requests[offered.Stream] += float64(offered.Requests)
		}
	}
	if len(demand.StageWork) == len(c.stageWork) && !demand.LacksCosts {
		floats.Add(c.stageWork, demand.StageWork)
	}
	return gateway
}

func (c *Controller) updatePlan(now time.Duration, state State) {
	if c.plannedAt < 0 {
		c.plannedAt, c.sampledAt = now-DemandInterval, now-DemandInterval
	}
	elapsed := max(now-c.plannedAt, time.Millisecond).Seconds()
	c.plannedAt = now
	c.model = state.Model
	loads := make([]scheduler.StageLoad, len(c.workers))
	copy(loads, state.Load.Stages)
	cellCount := max(state.PoolCellCount, 1)
	for stage := range loads {
		c.workers[stage].observe(now, float64(loads[stage].Workers)/float64(cellCount))
	}
	c.sampleRates(now)
	floats.Scale(1-getSmoothingWeight(elapsed, costMemory), c.stageWork)
	c.batching.update(elapsed, loads)
	c.updateCosts(elapsed)
	queuedWork, shedWork := c.sumQueuedWork(loads)
	queuedWork, shedWork = queuedWork/float64(cellCount), shedWork/float64(cellCount)
	c.backlog.setTotal(now, queuedWork)
	if c.capacity == 0 {
		c.allocations = c.allocateCold()
		return
	}
	horizons := listHorizons(c.streams)
	setupTime, _ := c.getBatching()
	next := plan{
		yieldTime: yieldSetups * setupTime, shedWork: shedWork,
		streams: c.streams, capacity: c.capacity, byteCapacity: c.platform.byteCapacity,
		restraints: c.lateness.restraints, horizons: horizons, backlog: c.backlog.sumWorkDue(now, horizons),
	}
	allocations, isLimited := next.allocate()
	c.allocations = allocations
	if c.isTakingOver(now) { // the capacity is too low yet, which must cost floods only
		for index := range c.streams {
			allocations[index].limited = allocations[index].limited && !c.streams[index].hasBurstAllowance()
		}
		return
	}
	c.lateness.restraints = next.restraints
	c.lateness.update(elapsed, isLimited)
}

func (c *Controller) sampleRates(now time.Duration) {
	elapsed := max(now-c.sampledAt, time.Millisecond)
	if now < c.catchUpEndsAt && elapsed < maxSampleTime {
		return
	}
	c.sampledAt = now
	for index := range c.streams {
		c.streams[index].updateRate(elapsed.Seconds())
	}
}

// allocateCold bounds the request count, since work cannot be predicted yet.
func (c *Controller) allocateCold() []allocation {
	var requestLimit float64
	for index, stage := range c.chain.Stages {
		requestLimit += coldBatchesPerWorker * c.workers[index].count * float64(stage.MaxBatch)
	}
	allocations := make([]allocation, len(c.streams))
	for index := range allocations {
		room := max(requestLimit-float64(c.unfinishedCount), 0) * c.streams[index].work
		if room > 0 && c.isWarm() {
			room = math.MaxFloat32 // a new leader has the model, but no Demand yet that converts requests to work
		}
		allocations[index] = allocation{limited: room == 0, room: room}
	}
	return allocations
}
