package sim

import (
	"context"
	"math/rand/v2"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const (
	gatewayCount = 2
	// startupTime lets workers connect and gateways get credit before traffic starts.
	startupTime = 100 * time.Millisecond
	// drainTimeout is how long a run waits for outcomes after the last deadline
	// has passed. It covers every attempt of a document that hangs its stage.
	drainTimeout = 10 * workload.StageTimeout
	// minStopMisses keeps a few misses in a slow stream from stopping a run.
	minStopMisses = 10
)

// cell is one independent part of the cluster, with its share of the traffic.
type cell struct {
	clock
	config    *Config
	workload  *workload.Workload
	index     int
	chain     *pb.Chain
	collector *report.Collector

	oneWayDelay, commitDelay delay
	gateways                 []*gateway
	workers                  []*worker
	// leader is nil during a failover.
	leader *leader
	// model is the last cost model that was committed.
	model    []byte
	requests requestPool

	// missesUntilStop counts down, per stream, if Config.StopAtMissRatio is set.
	missesUntilStop []float64
	isStopped       bool
	err             error
}

func newCell(config *Config, index int) *cell {
	w, platform := config.Workload, config.Platform
	c := &cell{
		clock:  clock{now: -startupTime, congestion: congestion{until: -startupTime}},
		config: config, workload: w, index: index, chain: route.FuseChain(w.Chain(config.Policy)), collector: report.NewCollector(w),
	}
	// With a generator each, two policies meet nearly the same slow commits and pauses.
	seeds := rand.New(rand.NewPCG(w.Seed, uint64(index)))
	newGenerator := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())) }
	c.oneWayDelay = delay{platform.RoundTrip / 2, platform.Jitter, newGenerator(), &c.clock}
	c.commitDelay = delay{platform.Commit, platform.Jitter, newGenerator(), &c.clock}
	c.scheduleInterference(newGenerator())
	for i := range w.Streams {
		allowedMisses := (1 - report.RequiredOnTime) * w.Streams[i].ComputeMeanRate() * w.DurationSeconds / float64(len(config.Fleet))
		c.missesUntilStop = append(c.missesUntilStop, config.StopAtMissRatio*max(allowedMisses, minStopMisses))
	}
	for id := range gatewayCount {
		c.gateways = append(c.gateways, newGateway(c, id))
	}
	for _, placement := range config.Fleet.ListPlacements() {
		if placement.Cell == index {
			c.workers = append(c.workers, newWorker(c, placement))
		}
	}
	return c
}

// newLink returns one direction of a network connection.
func (c *cell) newLink() link {
	return link{delay: c.oneWayDelay, blockedUntil: c.now}
}

// getNodeTime returns the monotonic clock of a node, which is never negative.
func (c *cell) getNodeTime() time.Duration { return c.now + startupTime }

func (c *cell) run(ctx context.Context) error {
	c.electLeader()
	c.scheduleFaults()
	if interval := c.config.ScalingInterval; interval > 0 {
		c.repeat(interval, c.followDesiredReplicas)
	}
	c.repeat(report.TimelineStep, func() {
		if err := ctx.Err(); err != nil {
			c.err = err
		}
		if c.leader != nil {
			c.collector.RecordStatus(c.now, c.index, c.leader.scheduler.Stats())
		}
	})
	arrivals := c.workload.NewArrivals(c.index, len(c.config.Fleet))
	for arrival, ok := arrivals.Next(); ok && c.isRunning(); arrival, ok = arrivals.Next() {
		// The hop from the client is constant, which keeps arrivals in order.
		at := arrival.At + c.oneWayDelay.median
		for c.peekTime() <= at {
			c.runNext()
		}
		c.now = at
		c.selectGateway(arrival.ID).receive(arrival)
	}
	c.drain()
	return c.err
}

func (c *cell) isRunning() bool { return c.err == nil && !c.isStopped }

// drain runs until every request has ended. Those that are still waiting at
// the timeout count as late.
func (c *cell) drain() {
	timeoutAt := c.now + drainTimeout
	for i := range c.workload.Streams {
		timeoutAt = max(timeoutAt, c.now+c.workload.Streams[i].Deadline()+drainTimeout)
	}
	for c.isRunning() && c.requests.countLive() > 0 && c.now < timeoutAt {
		c.runNext()
	}
	if c.isRunning() {
		for r := range c.requests.listLive {
			c.recordResult(r.arrival, report.Late, c.now)
		}
	}
}

// selectGateway spreads requests over the gateways that are up, if any is.
func (c *cell) selectGateway(documentID uint64) *gateway {
	first := int(documentID % gatewayCount)
	for offset := range gatewayCount {
		if candidate := c.gateways[(first+offset)%gatewayCount]; candidate.downUntil <= c.now {
			return candidate
		}
	}
	return c.gateways[first]
}

// recordResult counts a request whose answer reaches its client at the given instant.
func (c *cell) recordResult(arrival workload.Arrival, verdict report.Verdict, at time.Duration) {
	c.collector.Record(report.Result{At: arrival.At, Stream: arrival.Stream, SizeBytes: arrival.SizeBytes, Verdict: verdict, Latency: at - arrival.At})
	if verdict != report.OnTime && c.config.StopAtMissRatio > 0 && c.collector.IsMeasured(arrival.At) {
		c.missesUntilStop[arrival.Stream]--
		c.isStopped = c.isStopped || c.missesUntilStop[arrival.Stream] < 0
	}
}
