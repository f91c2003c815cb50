package admission

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// The unfinished requests of a cell may take maxBudgetBytes, and those of all cells together 1/memoryDivisor
	// of a node's memory. One node may hold them all, in the log too, and the heap grows to three times its live size.
	maxBudgetBytes = 1 << 30
	memoryDivisor  = 6

	// modelInterval is how often a gateway receives the cost model.
	modelInterval = 100 * time.Millisecond

	// loadLag is how long an admitted request may take to show in State.Load.
	loadLag = DemandInterval + scheduler.ExchangeInterval

	// A stage without a usable worker counts as a growing backlog, and after maxOutage as unavailable.
	maxOutage = time.Second
)

// State is the leader's state at the time of a grant.
type State struct {
	Model predictor.Snapshot
	// Load describes a whole pool.
	Load scheduler.Load
	// PoolCellCount is the number of cells that share that pool equally. 0 means 1.
	PoolCellCount int
	// UnfinishedBytes counts the payloads and stage outputs held in memory.
	UnfinishedBytes int64
	// MemoryBytes is the node's memory limit, or 0 for none.
	MemoryBytes uint64
	// CommitDelay is the age of the oldest record that has not yet committed.
	CommitDelay time.Duration
	StorageFull bool
}

// Controller issues a cell's credits for one term.
type Controller struct {
	chain *pb.Chain
	// routes has each route of chain once.
	routes    []route.Set
	cellCount int
	gateways  []*gatewayTraffic
	// streamWork holds each stream's item work per offered request, over all stages.
	streamWork []movingMean

	model     predictor.Snapshot
	fixedTime time.Duration
	capacity  capacityModel
	queues    []stageQueue
	throttle  throttle
	// updatedAt is the time of the last Grant, and negative before the first.
	updatedAt time.Duration

	unfinishedCount int
	transit         transitMeter
	platform        platformLimit
	payloads        payloadWindow
}

// NewController returns the controller for one of cellCount cells.
func NewController(chain *pb.Chain, cellCount int) *Controller {
	controller := &Controller{
		cellCount: max(cellCount, 1),
		throttle:  newThrottle(),
		updatedAt: -1,
		transit:   newTransitMeter(),
		platform:  newPlatformLimit(),
		payloads:  newPayloadWindow(),
	}
	controller.UpdateChain(chain)
	return controller
}

// UpdateChain adopts a new version of the chain. If the classes change, the next Load restores the backlogs.
func (c *Controller) UpdateChain(chain *pb.Chain) {
	c.chain, c.routes, c.capacity = chain, route.ListDistinctRoutes(chain), newCapacityModel(chain)
	if len(c.queues) != len(chain.Stages) {
		c.queues = make([]stageQueue, len(chain.Stages))
	}
	for stage := range c.queues {
		if queue := &c.queues[stage]; len(queue.classes) != len(c.capacity.slacks) {
			queue.classes = make([]classQueue, len(c.capacity.slacks))
		}
	}
	addedCount := max(len(chain.Streams)-len(c.streamWork), 0)
	c.streamWork = append(c.streamWork, make([]movingMean, addedCount)...)
	for _, gateway := range c.gateways {
		gateway.requests = append(gateway.requests, make([]float64, addedCount)...)
	}
}

// Ticket identifies a tracked request to Controller.Release.
type Ticket struct {
	addedAt, dueAt time.Duration
	bytes          int
	payload        *windowTicket
	request        requestSum
	// isInherited marks a request of an earlier leader, and isCounted one that the throttle counts.
	isInherited, isCounted bool
}

// Track counts an accepted request until its Ticket is released. Its outcome
// must commit by dueAt.
func (c *Controller) Track(now time.Duration, stream int, dueAt time.Duration, payloadBytes int, _ wire.AdmissionKind) Ticket {
	c.unfinishedCount++
	deadline := max(dueAt-now, time.Duration(c.chain.Streams[stream].DeadlineUs)*time.Microsecond)
	isInherited := c.updatedAt < 0 // gateways admit nothing before the first grant
	ticket := Ticket{
		addedAt: now, dueAt: dueAt, bytes: payloadBytes + requestOverheadBytes, payload: c.payloads.add(deadline, payloadBytes),
		isInherited: isInherited, isCounted: !isInherited && dueAt > now,
	}
	if ticket.isCounted {
		ticket.request = c.throttle.trackRequest(now, dueAt)
	}
	return ticket
}

// Release reports that a request has finished, after stageTime in the queues and batches of stages.
func (c *Controller) Release(now, stageTime time.Duration, ticket Ticket) {
	if ticket.isCounted {
		c.throttle.releaseRequest(now, ticket.dueAt, ticket.request)
	}
	var queueDelay time.Duration
	if !ticket.isInherited { // a part of its stageTime lies before addedAt
		queueDelay = c.transit.observeRequest(max(now-ticket.addedAt-stageTime, 0))
	}
	c.unfinishedCount--
	c.payloads.remove(queueDelay, ticket.payload)
	c.platform.finishedBytes += float64(ticket.bytes)
}

// Grant records a gateway's demand and answers it. The caller reports
// demand.OverloadedRequests to the scheduler if state.Model is warm.
func (c *Controller) Grant(now time.Duration, gatewayID int, demand *wire.Demand, state State) *wire.Grant {
	grant := &wire.Grant{Sequence: demand.Sequence}
	gateway := c.findGateway(now, gatewayID)
	share := c.recordOffers(gateway, demand, grant)
	c.recordAdmissions(demand)
	c.advanceQueues(now, state)
	c.platform.observe(now, max(state.CommitDelay, c.transit.updateStandingDelay(now)), time.Duration(c.capacity.deadlinesUs[0])*time.Microsecond)
	if now-gateway.modelSentAt >= modelInterval && c.model.StageCount() > 0 {
		// A model that cannot be encoded leaves the gateway with its previous one.
		grant.Model, _ = c.model.MarshalBinary()
		gateway.modelSentAt = now
	}
	unavailable := c.listUnavailableStages(now)
	switch grant.UnavailableStages = uint32(unavailable); {
	case state.StorageFull:
		grant.RefusalCode = pb.CodeStorageFull
	case unavailable != 0 && !slices.ContainsFunc(c.routes, func(stages route.Set) bool { return stages&unavailable == 0 }):
		grant.RefusalCode = pb.CodeUnavailable
	default:
		c.grantBacklogs(now, share, grant)
		c.grantBytes(now, share, state, grant)
	}
	return grant
}

func (c *Controller) listUnavailableStages(now time.Duration) (stages route.Set) {
	for stage := range c.queues {
		if queue := &c.queues[stage]; queue.workers == 0 || now-queue.servedAt > maxOutage {
			stages |= 1 << stage
		}
	}
	return stages
}

// recordAdmissions ignores tables that were made for another version of the chain.
func (c *Controller) recordAdmissions(demand *wire.Demand) {
	c.throttle.recordVerdicts(demand.AdmittedRequests, demand.OverloadedRequests)
	stageCount := len(c.queues)
	if len(demand.ItemWork) != stageCount || len(demand.StageRequests) != stageCount || len(demand.AdmittedWork) != stageCount*len(c.capacity.slacks) {
		return
	}
	for stage := range c.queues {
		queue, count, sum := &c.queues[stage], float64(demand.StageRequests[stage]), 0.0
		for class := range queue.classes {
			work := float64(demand.AdmittedWork[class*stageCount+stage])
			queue.classes[class].addedWork += work
			sum += work
		}
		queue.itemWork.add(float64(demand.ItemWork[stage]), count)
		queue.work.add(sum, count)
	}
}

// advanceQueues brings the queues and the throttle up to now. The requests that
// wait at one stage are part of the backlog of every later one that they are sure to pass.
func (c *Controller) advanceQueues(now time.Duration, state State) {
	elapsed, cellCount := (now - c.updatedAt).Seconds(), float64(max(state.PoolCellCount, 1))
	c.updatedAt, c.model, c.fixedTime = now, state.Model, state.Load.FixedTime
	c.capacity.update(c.model, c.fixedTime, c.queues)
	var workers float64
	for stage, costs := range c.capacity.stages {
		queue := &c.queues[stage]
		if stage < len(state.Load.Stages) {
			queue.observeLoad(now, state.Load.Stages[stage], cellCount)
		}
		upstreamCount, lag := 0.0, loadLag.Seconds()
		for upstream, upstreamCosts := range c.capacity.stages[:stage] {
			if upstreamCosts.companions.Contains(stage) {
				upstreamCount, lag = upstreamCount+float64(c.queues[upstream].load.Queued), lag+upstreamCosts.runTimes[0]
			}
		}
		work, queuedCount := queue.work.getValue(costs.itemWork+costs.setupWork[0]), float64(queue.load.Queued)
		measured := queue.load.QueuedWork.Seconds() + queuedCount*max(work-costs.itemWork, 0) + upstreamCount*work +
			float64(queue.load.Isolated)*c.model.SetupCost(stage).Seconds()
		queue.updateRates(elapsed, c.capacity.slacks, costs.runTimes)
		queue.advance(elapsed, measured/cellCount, lag, c.capacity.slacks)
		workers += queue.workers
	}
	c.throttle.observeWorkers(workers)
	c.throttle.update(now, elapsed/max(throttleDeadlines*convertToSeconds(c.capacity.deadlinesUs[0]), minThrottleSeconds))
}

// grantBacklogs fills the tables for a gateway that has share of the cell's requests.
func (c *Controller) grantBacklogs(now time.Duration, share float64, grant *wire.Grant) {
	stageCount := len(c.queues)
	size := stageCount * len(c.capacity.slacks)
	c.throttle.fill = 0
	tables := make([]float32, 4*size)
	grant.SetupWork, grant.Backlogs, grant.BacklogLimits, grant.Workers = tables[:size], tables[size:2*size], tables[2*size:3*size], tables[3*size:]
	grant.ClassDeadlinesUs, grant.Throttle = c.capacity.deadlinesUs, float32(c.throttle.level)
	for stage := range c.queues {
		queue := &c.queues[stage]
		if route.Set(grant.UnavailableStages).Contains(stage) {
			continue
		}
		stallTime := queue.getStallTime(now, slices.Max(c.capacity.stages[stage].runTimes))
		for class, limit := range queue.listLimits(c.capacity.slacks, c.throttle.overload) {
			index, workers := class*stageCount+stage, queue.classes[class].workers
			grant.SetupWork[index] = float32(c.capacity.stages[stage].setupWork[class])
			grant.Backlogs[index] = float32(queue.classes[class].backlog/workers + stallTime)
			grant.BacklogLimits[index], grant.Workers[index] = float32(limit), float32(share*workers)
			c.throttle.fill = max(c.throttle.fill, float64(grant.Backlogs[index])/limit)
		}
	}
}

// grantBytes charges each unfinished request the mean size that requests have at the stage where they are
// largest. Outputs may be far larger than payloads, and a backlog would grow to that size after its admission.
func (c *Controller) grantBytes(now time.Duration, share float64, state State, grant *wire.Grant) {
	budget, count := int64(maxBudgetBytes), int64(c.unfinishedCount)
	if state.MemoryBytes > 0 {
		budget = int64(min(state.MemoryBytes/memoryDivisor/uint64(max(state.PoolCellCount, 1)), maxBudgetBytes))
	}
	for stage := range c.queues {
		grant.ExpectedBytes = max(grant.ExpectedBytes, int64(c.queues[stage].inputBytes.getValue(0)))
	}
	gatewayCount := int64(len(c.gateways))
	grant.Bytes = (budget - max(state.UnfinishedBytes, count*grant.ExpectedBytes) - count*requestOverheadBytes) / gatewayCount
	grant.LargePayloadBytes = int64(c.payloads.updateRoom(now)) / gatewayCount
	// The platform's queues are first in, first out, so the tightest class bounds them.
	grant.PlatformRate, grant.PlatformLimit = float32(share*c.platform.byteCapacity), float32(max(c.capacity.slacks[0], platformWindow.Seconds()))
}
