package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const (
	// startupTime lets the stages be placed, workers join and gateways get credit before traffic starts.
	startupTime = 300 * time.Millisecond
	// drainTimeout is how long a run waits for outcomes after the last deadline
	// has passed. It covers every attempt of a document that hangs its stage.
	drainTimeout = 10 * workload.StageTimeout
	// goldenRatio turns consecutive numbers into evenly spread ones.
	goldenRatio = 0x9e3779b97f4a7c15
)

// cluster is the whole simulated deployment, on one clock.
type cluster struct {
	clock
	config      *Config
	workload    *workload.Workload
	table       *route.Table
	outputBytes []int
	// partitions has that of each cell, and relays an element for each gateway.
	partitions []int
	relays     []partition.Relay
	collector  *report.Collector

	oneWayDelay, commitDelay delay
	cells                    []*cell
	nodes                    []*node
	workers                  []*worker
	gatewayMachines          []*contention
	gatewaysDownUntil        []time.Duration
	gatewayChoice            gatewayChoice
	gateSets                 []admission.GateSet
	requests                 requestPool
	lastLinkID               dispatch.LinkID
	// pendingResendCount counts the requests whose clients have yet to resend them.
	pendingResendCount int
	// gatewayActivity and workerActivity are sums over the measured interval.
	gatewayActivity, workerActivity Activity
	// scaledStages is nil without an Autoscaler.
	scaledStages []scaledStage

	// groups is nil unless Config.StopsAtFailure or Config.MinGroupRequests is set.
	groups    *streamGroups
	isStopped bool
	err       error
}

func newCluster(config *Config) *cluster {
	partitions, _ := config.divideCells() // Run has checked the error
	w, platform := config.Workload, config.Platform
	chain := w.Chain(config.Policy)
	for _, name := range config.UnreservedStreams {
		chain.Streams[w.FindStream(name)].ReservedRate = 0
	}
	c := &cluster{
		clock:  clock{now: -startupTime, congestion: congestion{until: -startupTime}},
		config: config, workload: w, table: route.NewTable(chain), collector: report.NewCollector(w),
		gatewaysDownUntil: make([]time.Duration, platform.GatewayCount), gateSets: make([]admission.GateSet, platform.GatewayCount),
		partitions: partitions, relays: make([]partition.Relay, platform.GatewayCount),
	}
	for stage := range w.Stages {
		c.outputBytes = append(c.outputBytes, w.GetOutputBytes(stage))
	}
	// With a generator each, two policies meet nearly the same slow commits and pauses.
	seeds := rand.New(rand.NewPCG(w.Seed, 0))
	newGenerator := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())) }
	c.oneWayDelay = delay{platform.RoundTrip / 2, platform.FixedShare, platform.Jitter, newGenerator(), &c.clock}
	c.commitDelay = delay{platform.Commit, platform.FixedShare, platform.Jitter, newGenerator(), &c.clock}
	c.scheduleInterference(newGenerator())
	if config.StopsAtFailure || config.MinGroupRequests > 0 {
		c.groups = newStreamGroups(w.Streams, w.CountMeasuredRequests(), config.MinGroupRequests)
	}
	for id := range platform.GatewayCount {
		c.gatewayMachines = append(c.gatewayMachines, config.newContention(roleGateway, id))
	}
	for index := range config.Fleet {
		c.addCell(index)
	}
	c.startGatewayChoice()
	for index := range platform.DispatcherCount {
		// Each partition gets dispatchers in proportion to its cells.
		c.addNode(fmt.Sprintf("dispatcher-%d", index+1), nil, partitions[index*len(partitions)/platform.DispatcherCount], c.config.newContention(roleDispatcher, index))
	}
	for _, placement := range config.Fleet.ListPlacements(config.Layout) {
		c.addContendedWorker(placement)
	}
	return c
}

func (c *cluster) addCell(index int) {
	added := &cell{cluster: c, index: index}
	c.cells = append(c.cells, added)
	for member, contention := range c.config.listMemberContentions(index) {
		added.members = append(added.members, c.addNode(fmt.Sprintf("log-%d-%d", index, member+1), added, c.partitions[index], contention))
	}
	for id := range c.config.Platform.GatewayCount {
		added.gateways = append(added.gateways, newGateway(added, id))
	}
}

func (c *cluster) addNode(name string, owner *cell, partition int, contention *contention) *node {
	added := &node{name: name, cell: owner, partition: partition, machine: machine{stoppedUntil: c.now, throttledUntil: c.now, contention: contention}}
	c.nodes = append(c.nodes, added)
	c.startHost(added)
	return added
}

// newLinks returns both directions of a network connection between the machines a and b.
func (c *cluster) newLinks(a, b *contention) (toB, toA link) {
	toB = link{delay: c.oneWayDelay, blockedUntil: c.now, bytesPerSecond: c.config.Platform.LinkBytesPerSecond, sentAt: c.now}
	toA = toB
	toB.sender, toB.receivers = a, []*contention{b}
	toA.sender, toA.receivers = b, []*contention{a}
	return toB, toA
}

func (c *cluster) drawLinkID() dispatch.LinkID {
	c.lastLinkID++
	return c.lastLinkID
}

// getNodeTime returns the monotonic clock of a node, which is never negative.
func (c *cluster) getNodeTime() time.Duration { return c.now + startupTime }

func (c *cluster) run(ctx context.Context) error {
	for _, cell := range c.cells {
		cell.electLeader()
	}
	if c.config.Platform.HostInterval > 0 {
		c.repeat(hostStep, c.changeHosts)
	}
	c.scheduleFaults()
	c.scheduleDisturbances()
	if c.hasPartitions() {
		c.startPartitionChecks()
	}
	if c.config.Autoscaler.Interval > 0 {
		c.startAutoscaler()
	}
	c.repeat(report.TimelineStep, func() {
		if err := ctx.Err(); err != nil {
			c.err = err
		}
		c.collector.RecordStatus(c.now, c.listPartitionStages()...)
	})
	arrivals := c.workload.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok && c.isRunning(); arrival, ok = arrivals.Next() {
		// The hop from the client is constant, which keeps arrivals in order.
		at := arrival.At + c.config.Platform.ClientLinger + c.oneWayDelay.median
		for c.peekTime() <= at {
			c.runNext()
		}
		c.now = at
		c.submit(arrival)
	}
	c.drain()
	return c.err
}

func (c *cluster) isRunning() bool { return c.err == nil && !c.isStopped }

// drain runs until every request has ended. Those that are still waiting at
// the timeout count as late.
func (c *cluster) drain() {
	timeoutAt := c.now + drainTimeout
	for i := range c.workload.Streams {
		timeoutAt = max(timeoutAt, c.now+c.workload.Streams[i].Deadline()+drainTimeout)
	}
	for c.isRunning() && (c.isMeasuringReplicas() || c.requests.countLive()+c.pendingResendCount > 0 && c.now < timeoutAt) {
		c.runNext()
	}
	if c.isRunning() {
		for r := range c.requests.listLive {
			c.recordResult(r.arrival, report.Late, c.now)
		}
	}
}

// recordResult counts a request whose answer reaches its client at the given instant.
func (c *cluster) recordResult(arrival workload.Arrival, verdict report.Verdict, at time.Duration) {
	if c.groups != nil {
		arrival.Stream = c.groups.firstStreams[arrival.Stream]
	}
	result := report.Result{At: arrival.At, Stream: arrival.Stream, SizeBytes: arrival.SizeBytes, Verdict: verdict, Latency: at - arrival.At}
	c.collector.Record(result)
	if verdict == report.OnTime || !c.collector.IsMeasured(arrival.At) {
		return
	}
	if c.config.ObserveMiss != nil {
		c.config.ObserveMiss(result)
	}
	if c.config.StopsAtFailure && !c.table.Chain.Streams[arrival.Stream].IsBestEffort() {
		c.groups.allowedMisses[arrival.Stream]--
		c.isStopped = c.isStopped || c.groups.allowedMisses[arrival.Stream] < 0
	}
}
