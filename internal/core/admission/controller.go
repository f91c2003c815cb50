package admission

import (
	"cmp"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// modelInterval is how often the cost model is encoded for the gateways.
	modelInterval = 100 * time.Millisecond

	// streamInterval is how often the streams' loads and corrections are updated.
	streamInterval = 100 * time.Millisecond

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
	// Partition identifies those cells.
	Partition uint32
	// UnfinishedBytes counts the payloads and stage outputs held in memory.
	UnfinishedBytes int64
	// MemoryBytes is the node's memory limit, or 0 for none.
	MemoryBytes uint64
	// CommitDelay is the age of the oldest record that has not yet committed.
	CommitDelay time.Duration
	StorageFull bool
}

// Controller issues a cell's credits for one term. It learns the traffic of the whole partition, so
// any cell's Controller can provide the tables. Its own cell's outcomes are a sample of the partition's.
type Controller struct {
	chain *pb.Chain
	// routes has each route of chain once.
	routes []route.Set
	// The cluster has cellCount cells, and the partition poolCellCount.
	cellCount, poolCellCount int
	gateways                 []*gatewayTraffic
	streams                  []streamState
	hasReservations          bool

	model     predictor.Snapshot
	fixedTime time.Duration
	// encodedModel is from modelEncodedAt, and is never modified.
	encodedModel   []byte
	modelEncodedAt time.Duration
	capacity       capacityModel
	// addedClasses is indexed by deadline, in microseconds.
	addedClasses map[int64]*addedClass
	queues       []stageQueue
	workerCounts *workerCounts
	// The queues were first advanced at startedAt, and last at updatedAt, which is negative before that.
	startedAt, updatedAt, streamsUpdatedAt time.Duration
	// streamsVersion counts the changes of any streamState.published.
	streamsVersion uint64
	// pausedAt is the last time at which a stage was paused, and slowedAt the last at which one was paused or slowed.
	pausedAt, slowedAt time.Duration
	// floodedStages are offered more work than their workers can serve.
	floodedStages route.Set
	// tightestDeadline is that of the streams in use.
	tightestDeadline time.Duration

	// expectedBytes is the size that the unfinishedCount requests are expected to grow to.
	unfinishedCount, expectedBytes int64
	// stageBytes is that of the last Grant, and is never modified.
	stageBytes []int64

	transit       transitMeter
	platform      platformLimit
	payloads      payloadWindow
	platformQuota platformQuota
}

// streamState is what a cell's leader knows about one stream.
type streamState struct {
	route       route.Set
	load        streamLoad
	corrections [quota.TierCount]correction
	lateness    latenessLimit
	outcomes    [quota.TierCount]outcomeCounts
	transit     transitMinimum
	// routeTransit is shared by the streams that have route.
	routeTransit *routeTransit
	// isModelPessimistic means that the stream's last probe was on time. It ends at pessimisticUntil, by when a further one would have been.
	isModelPessimistic bool
	pessimisticUntil   time.Duration
	unfinished         heldBytes
	trackedAt          time.Duration
	// finishIntervalCount counts the streamIntervals in which a request has passed route, as one has in the present interval if hasFinished.
	finishIntervalCount int
	hasFinished         bool
	// blockedAt is the last time at which a stage restricted the stream for its failures, or 0.
	blockedAt time.Duration
	account   sharedAccount
	// published is nil while all of its values are 0. It was set at publishedVersion, and is never modified.
	published        *wire.StreamGrant
	publishedVersion uint64
}

// NewController returns the controller for one of cellCount cells.
func NewController(chain *pb.Chain, cellCount int) *Controller {
	controller := &Controller{
		cellCount:        max(cellCount, 1),
		poolCellCount:    1,
		updatedAt:        -1,
		modelEncodedAt:   -modelInterval,
		tightestDeadline: scheduler.Never,
		addedClasses:     map[int64]*addedClass{},
		workerCounts:     &workerCounts{},
		transit:          newTransitMeter(),
		platform:         newPlatformLimit(),
		payloads:         newPayloadWindow(),
	}
	controller.UpdateChain(chain)
	return controller
}

// SetCellCount adopts a new number of cells.
func (c *Controller) SetCellCount(cellCount int) { c.cellCount = max(cellCount, 1) }

// getKeyShare returns the partition's share of the cluster's keys.
func (c *Controller) getKeyShare() float64 {
	return min(float64(c.poolCellCount)/float64(c.cellCount), 1)
}

// UpdateChain adopts a new version of the chain.
func (c *Controller) UpdateChain(chain *pb.Chain) {
	c.updateAccounts(chain)
	c.chain, c.routes = chain, route.ListDistinctRoutes(chain)
	c.hasReservations = slices.ContainsFunc(chain.Streams, func(stream *pb.Stream) bool { return stream.ReservedRate > 0 })
	c.queues = append(c.queues, make([]stageQueue, len(chain.Stages)-len(c.queues))...)
	c.updateClassesOfChain()
	c.stageBytes = nil
	addedCount := max(len(chain.Streams)-len(c.streams), 0)
	c.streams = append(c.streams, make([]streamState, addedCount)...)
	for index, stages := range route.ListStreamRoutes(chain) {
		if c.streams[index].route != stages {
			c.streams[index].finishIntervalCount = 0
		}
		c.streams[index].route, c.streams[index].routeTransit = stages, c.transit.getRoute(stages)
	}
	for _, gateway := range c.gateways {
		gateway.requests = append(gateway.requests, make([]float64, addedCount)...)
	}
}

// Ticket identifies a tracked request to Controller.Release.
type Ticket struct {
	addedAt, dueAt       time.Duration
	stream, payloadBytes int32
	payload              *windowTicket
	addedClass           *addedClass
	workerCounts         *workerCounts
	kind                 wire.AdmissionKind
	sample               correctionSample
	// isRecovered marks a request of an earlier leader.
	isRecovered bool
	// isDelayed marks a request of TrackDelayed.
	isDelayed bool
	// isTrialSample marks a request whose outcome its stream's latenessLimit awaits.
	isTrialSample bool
}

// Track counts an accepted request until its Ticket is released. Its outcome
// must commit by dueAt.
func (c *Controller) Track(now time.Duration, streamIndex int, dueAt time.Duration, payloadBytes int, kind wire.AdmissionKind) Ticket {
	ticket := c.createTicket(now, streamIndex, dueAt, payloadBytes, kind)
	ticket.isTrialSample = !ticket.isRecovered && kind != wire.AdmissionKind_ADMISSION_KIND_PROBE &&
		c.streams[streamIndex].lateness.recordAdmission(now, dueAt, wire.FromMicroseconds(c.chain.Streams[streamIndex].DeadlineUs))
	return ticket
}

// IsDelayed reports whether a submission had no time left when its gateway sent it,
// or is a resend with less than half of its deadline. Its lateness says nothing about the load.
func IsDelayed(submission *wire.Submission) bool {
	remainingUs := submission.RemainingUs - submission.StartErrorUs
	return remainingUs <= 0 || submission.IsResend && remainingUs < submission.DeadlineUs/2
}

// TrackDelayed is Track for a request for which IsDelayed holds. Its outcome tightens no limit.
func (c *Controller) TrackDelayed(now time.Duration, streamIndex int, dueAt time.Duration, payloadBytes int, kind wire.AdmissionKind) Ticket {
	ticket := c.createTicket(now, streamIndex, dueAt, payloadBytes, kind)
	ticket.isDelayed = true
	return ticket
}

func (c *Controller) createTicket(now time.Duration, streamIndex int, dueAt time.Duration, payloadBytes int, kind wire.AdmissionKind) Ticket {
	stream, deadlineUs, tier := &c.streams[streamIndex], c.chain.Streams[streamIndex].DeadlineUs, SelectTier(kind)
	c.countUnfinished(stream, 1, payloadBytes)
	stream.trackedAt = now
	added, classDeadlineUs := c.trackAddedClass(now, dueAt-now, deadlineUs), deadlineUs
	if added != nil {
		classDeadlineUs = added.deadlineUs
	}
	class, fill := findClass(c.capacity.deadlinesUs, classDeadlineUs), 0.0
	for stage := range stream.route.All() {
		fill = max(fill, c.queues[stage].accounts[tier][class].fill)
	}
	// Gateways admit nothing before the first grant.
	isRecovered := c.updatedAt < 0
	return Ticket{
		addedAt: now, dueAt: dueAt, stream: int32(streamIndex), payloadBytes: int32(payloadBytes), kind: kind, addedClass: added,
		payload:     c.payloads.add(max(dueAt-now, wire.FromMicroseconds(deadlineUs)), payloadBytes),
		sample:      stream.corrections[tier].takeSample(fill),
		isRecovered: isRecovered, workerCounts: c.workerCounts,
	}
}

// UnknownStageTime is the stage time of a request whose timings omit some of its waits or attempts.
const UnknownStageTime time.Duration = -1

// Release reports that a request has finished, after stageTime in the queues and batches of stages, and queueTime in the queues alone.
func (c *Controller) Release(now, stageTime, queueTime time.Duration, ticket Ticket) {
	stream := &c.streams[ticket.stream]
	var platformDelay time.Duration
	if !ticket.isRecovered && stageTime != UnknownStageTime { // a part of a recovered request's stageTime lies before addedAt
		stream.hasFinished = true
		age := now - ticket.addedAt
		transitTime := max(age-stageTime, 0)
		platformDelay = c.transit.observeRequest(now, age, transitTime, stream.routeTransit)
		if age <= maxSampleAge {
			stream.transit.addSample(now, ticket.addedAt, transitTime)
		}
	}
	switch {
	case ticket.kind == wire.AdmissionKind_ADMISSION_KIND_PROBE:
		// A probe that fails early does not show that the whole route fits.
		stream.isModelPessimistic = now <= ticket.dueAt && (stageTime != UnknownStageTime || stream.isModelPessimistic)
		if stageTime != UnknownStageTime {
			stream.pessimisticUntil = now + probeInterval + ticket.dueAt - ticket.addedAt
		}
	case c.pausedAt > 0 && ticket.addedAt <= c.pausedAt+grantLifetime:
		// The backlog that a pause leaves does not show that the model is wrong.
	case !ticket.isRecovered && !ticket.isDelayed && ticket.dueAt > ticket.addedAt:
		// A restricted stream waits for its own few workers, so less of the other traffic would not have helped it.
		isRestricted := stream.blockedAt > 0 && ticket.addedAt <= stream.blockedAt+grantLifetime
		tier, isCounted := c.selectQuotaTier(SelectTier(ticket.kind), stream.route, ticket.addedAt)
		if isCounted && stageTime != UnknownStageTime && !isRestricted {
			stream.outcomes[tier].record(now-ticket.dueAt, queueTime, platformDelay)
		}
		hasWaitedLong := float64(queueTime) > slowOutcomeShare*float64(ticket.dueAt-ticket.addedAt)
		// A shorter backlog at the stages would not have shortened platformDelay, and the test could not foresee a loss of workers.
		lateness := now - platformDelay - ticket.dueAt
		isLate := lateness > 0 && lateness > c.workerCounts.computeLostTime(now, stream.route, ticket.workerCounts, ticket.addedAt)
		stream.corrections[SelectTier(ticket.kind)].recordOutcome(ticket.sample, isLate, hasWaitedLong)
	}
	usedShare := float64(now-ticket.addedAt) / float64(max(ticket.dueAt-ticket.addedAt, 1))
	if !ticket.isDelayed && usedShare > slowOutcomeShare && usedShare < staleOutcomeShare {
		for stage := range stream.route.All() {
			c.queues[stage].recentSlowCount += float64(c.poolCellCount)
		}
	}
	if ticket.isTrialSample {
		stream.lateness.recordOutcome(ticket.addedAt, ticket.dueAt-now, max(stageTime-queueTime, 0))
	}
	if ticket.addedClass != nil {
		ticket.addedClass.unfinishedCount--
	}
	c.countUnfinished(stream, -1, int(ticket.payloadBytes))
	c.payloads.remove(platformDelay, ticket.payload)
	stream.load.requestBytes.add(float64(ticket.payloadBytes+requestOverheadBytes), 1)
	c.platform.finishedBytes += float64(ticket.payloadBytes + requestOverheadBytes)
}

// isAffectedBySlowdown reports whether a request that arrived at arrivedAt may have met the last sudden fall of a stage's throughput, or
// its backlog. Its miss shows no shortage. A slowdown that lasts soon becomes the recent throughput, and the misses then count.
func (c *Controller) isAffectedBySlowdown(arrivedAt time.Duration) bool {
	return c.slowedAt > 0 && arrivedAt <= c.slowedAt+grantLifetime
}

// ListOverloadedStages returns the stages of every route that has an overloaded stage.
func (c *Controller) ListOverloadedStages() (stages route.Set) {
	var overloaded route.Set
	for stage := range c.queues {
		if c.queues[stage].isOverloaded() {
			overloaded |= 1 << stage
		}
	}
	for _, routeStages := range c.routes {
		if routeStages&overloaded != 0 {
			stages |= routeStages
		}
	}
	return stages
}

func (c *Controller) listUnavailableStages(now time.Duration) (stages route.Set) {
	for stage := range c.queues {
		if queue := &c.queues[stage]; queue.workers == 0 || now-queue.servedAt > maxOutage {
			stages |= 1 << stage
		}
	}
	return stages
}

// advanceQueues brings the queues up to now.
func (c *Controller) advanceQueues(now time.Duration, state State) {
	if c.updatedAt < 0 {
		c.startedAt = now
	}
	elapsed := (now - c.updatedAt).Seconds()
	// A cell that provides no tables reads the load less often than loadLag allows for.
	extraLag := min(max(now-c.updatedAt, DemandInterval), MaxDemandInterval) - DemandInterval
	c.updatedAt, c.model, c.fixedTime = now, state.Model, state.Load.FixedTime
	c.capacity.update(c.model, c.fixedTime, c.queues)
	kept := computeDecay(elapsed, rateSeconds)
	for stage := range c.queues {
		queue, costs := &c.queues[stage], &c.capacity.stages[stage]
		if queue.exceedsBatchGaps(now-extraLag-queue.completedAt, slices.Max(costs.runTimes)) {
			c.pausedAt = now
		}
		if queue.exceedsBatchGaps(now-extraLag-queue.keptUpAt, slices.Max(costs.runTimes)) {
			c.slowedAt = now
		}
		if stage < len(state.Load.Stages) {
			queue.observeLoad(now, state.Load.Stages[stage])
			queue.updateEfficiency(elapsed, costs)
			c.markBlockedStreams(now, queue.load.BlockedStreams)
		}
		queue.recentWork, queue.recentItemWork = kept*queue.recentWork, kept*queue.recentItemWork
		queue.recentSlowCount, queue.recentCompletions = kept*queue.recentSlowCount, kept*queue.recentCompletions
		queuedWork := queue.load.QueuedWork.Seconds() + float64(queue.load.Queued)*queue.setupWork.getValue(costs.setupWork[0])
		queue.recentWait += (1 - kept) * (queuedWork/cmp.Or(queue.load.Workers, 1) - queue.recentWait)
		floats.Scale(kept, queue.classVisits)
	}
	c.workerCounts = c.workerCounts.update(now, c.queues)
	for stage := range c.queues {
		queue, costs := &c.queues[stage], &c.capacity.stages[stage]
		possible, lag := c.measureBacklogs(stage)
		for tier, classes := range queue.accounts {
			classes.updateRates(elapsed, quota.Tier(tier), queue, costs, c.capacity.deadlinesUs)
			classes.advance(elapsed, possible[tier], lag, costs, float64(queue.load.Running) >= queue.load.Workers)
		}
	}
}

func (c *Controller) markBlockedStreams(now time.Duration, indexes []int) {
	for _, index := range indexes {
		if index < len(c.streams) {
			c.streams[index].blockedAt = now
		}
	}
}

func (c *Controller) updateStreams(now time.Duration) {
	elapsed := (now - c.streamsUpdatedAt).Seconds()
	c.streamsUpdatedAt = now
	c.tightestDeadline = scheduler.Never
	for index, settings := range c.chain.Streams {
		stream := &c.streams[index]
		timeUnit := quota.ComputeFeedbackTime(wire.FromMicroseconds(settings.DeadlineUs)).Seconds()
		stream.load.update(elapsed, timeUnit)
		if stream.hasFinished {
			stream.finishIntervalCount, stream.hasFinished = stream.finishIntervalCount+1, false
		}
		stream.isModelPessimistic = stream.isModelPessimistic && now < stream.pessimisticUntil
		if stream.unfinished.requestCount > 0 || stream.trackedAt > 0 && (now-stream.trackedAt).Seconds() < timeUnit {
			c.tightestDeadline = min(c.tightestDeadline, wire.FromMicroseconds(settings.DeadlineUs))
		}
		if stream.lateness.rate > 0 && c.platformQuota.isSheddingReservations() {
			stream.lateness.reset(now)
		}
		stream.lateness.isDeferred = stream.lateness.excessLateCount > 0 && c.canShedFor(index)
		stream.lateness.update(now)
		for tier := range stream.corrections {
			stream.corrections[tier].update(elapsed / timeUnit)
			stream.corrections[tier].level = max(stream.corrections[tier].level, stream.corrections[max(tier-1, 0)].level)
		}
	}
	c.updateQuotas(time.Duration(elapsed * float64(time.Second)))
	c.updateShortfalls()
	c.floodedStages = c.listFloodedStages()
	c.removeUnusedClasses(now)
	for index := range c.streams {
		c.publishStream(now, index)
	}
}

// grantBacklogs fills the tables of grant, and sets the fill of the queues.
func (c *Controller) grantBacklogs(now time.Duration, grant *wire.Grant) {
	stageCount := len(c.queues)
	newTable := func() []float32 { return make([]float32, stageCount*len(c.capacity.deadlinesUs)) }
	grant.ClassDeadlinesUs, grant.SetupWork = c.capacity.deadlinesUs, newTable()
	for range quota.TierCount {
		tables := &wire.AccountGrant{Backlogs: newTable(), BacklogLimits: newTable(), Workers: newTable(), Overloads: newTable()}
		grant.Accounts = append(grant.Accounts, tables)
	}
	usableShares, workers := make([]float64, len(c.capacity.deadlinesUs)), make([]float64, len(c.capacity.deadlinesUs))
	for stage := range stageCount { // the work of an unavailable one counts toward its desired replicas
		for class, work := range c.capacity.stages[stage].setupWork {
			grant.SetupWork[class*stageCount+stage] = float32(work)
		}
	}
	for stage := range (route.NewFullSet(stageCount) &^ c.listUnavailableStages(now)).All() {
		queue, costs := &c.queues[stage], &c.capacity.stages[stage]
		if queue.isSaturated() {
			grant.SaturatedStages |= 1 << stage
		}
		for class := range usableShares {
			usableShares[class] = 1
			if c.model.IsWarmOn(1 << stage) { // guessed costs justify no further refusals
				usableShares[class] = queue.computeUsableShare(costs, class)
			}
		}
		stallTime := queue.getStallTime(now, slices.Max(costs.runTimes))
		for tier, classes := range queue.accounts {
			for class, slack := range costs.slacks {
				workers[class] = queue.getEffectiveWorkers(quota.Tier(tier), class, slack)
			}
			firstStalledClass := 0
			if quota.Tier(tier) == quota.TierReserved && queue.hasSpareWorker() {
				firstStalledClass = c.capacity.findTightestClass(stage, queue.accounts[quota.TierSurplus]) + 1
			}
			classes.fillColumn(grant.Accounts[tier], stage, costs.slacks, usableShares, workers, stallTime, firstStalledClass)
		}
	}
}
