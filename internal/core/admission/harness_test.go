package admission

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
)

const (
	testSetup, testItemCost = 40 * time.Millisecond, 10 * time.Millisecond
	// testWork is that of a request in a full batch.
	testWork = testItemCost + testSetup/8
)

// newTestChain has one stage, and a stream with a deadline of 5 s for each reserved rate.
func newTestChain(reservedRates ...float64) *pb.Chain {
	chain := &pb.Chain{Stages: []*pb.Stage{{Name: "only", Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 8, TimeoutUs: 1e7, MaxAttempts: 3}}}
	for _, rate := range reservedRates {
		chain.Streams = append(chain.Streams, &pb.Stream{DeadlineUs: 5e6, ReservedRate: rate})
	}
	return chain
}

// trainModel returns a warm model of testSetup and testItemCost, in which a document of 10 MB costs 50 times as much.
func trainModel() predictor.Snapshot { return trainScaledModel(1) }

// trainScaledModel is trainModel with all costs multiplied by factor.
func trainScaledModel(factor time.Duration) predictor.Snapshot {
	model := predictor.NewModel()
	for index := range 400 {
		document, itemCost := model.DescribeDocument(0, 1000, ""), testItemCost
		if index%5 == 0 {
			document, itemCost = model.DescribeDocument(0, 10e6, ""), 50*testItemCost
		}
		documents := make([]predictor.Document, 1+index%8)
		for item := range documents {
			documents[item] = document
		}
		model.Primary().Observe(documents, &predictor.Replica{}, factor*(testSetup+time.Duration(len(documents))*itemCost))
	}
	return predictor.NewSnapshot(model.TakeSnapshot())
}

// newSingleGate returns the Gate of a gateway that has one cell.
func newSingleGate() *Gate { return new(GateSet).NewGate(0) }

// testCell joins a Controller and its Gates to a stage that serves one queue in order, as a fluid.
type testCell struct {
	now        time.Duration
	chain      *pb.Chain
	controller *Controller
	gates      []*Gate
	state      State
	// workers serve the queue, and a request takes one of them work. Load reports both.
	workers int
	work    time.Duration
	// isStuck stops the stage, and isUnreported removes it from Load.
	isStuck, isUnreported bool
	outputBytes           int
	// hiddenDelay is added to every latency, and no queue or backlog shows it.
	hiddenDelay time.Duration
	// hopDelay is the least time that a request spends in transit.
	hopDelay time.Duration
	// demandInterval is the time between two Demands of a gateway. 0 means DemandInterval.
	demandInterval time.Duration

	// transit holds the requests in front of the stage, of which transitRate a second arrive. 0 means no limit.
	transit, queue []testRequest
	transitRate    float64
	transitCredit  float64
	credit         time.Duration
	totals         scheduler.StageLoad

	onTimeCounts, lateCounts, refusedCounts map[int]int
}

type testRequest struct {
	stream                    int
	queuedAt, dueAt, deadline time.Duration
	ticket                    Ticket
}

// newTestCell has two gateways, which have received their first grants.
func newTestCell(chain *pb.Chain, workers int) *testCell {
	c := &testCell{now: time.Second, chain: chain, controller: NewController(chain, 1), workers: workers, work: testWork, state: State{Model: trainModel()}}
	for range 2 {
		c.gates = append(c.gates, newSingleGate())
		c.gates[len(c.gates)-1].Reset(chain)
	}
	c.resetCounts()
	c.run(2*DemandInterval, nil)
	return c
}

func (c *testCell) resetCounts() {
	c.onTimeCounts, c.lateCounts, c.refusedCounts = map[int]int{}, map[int]int{}, map[int]int{}
}

// submit fills in a small document and the stream's deadline unless the request has its own.
func (c *testCell) submit(gateway int, request Request) (refusalCode string) {
	if request.SizeBytes == 0 {
		request.SizeBytes = 1000
	}
	if request.Remaining = request.Deadline; request.Deadline == 0 {
		request.Remaining = time.Duration(c.chain.Streams[request.Stream].DeadlineUs) * time.Microsecond
	}
	kind, refusal := c.gates[gateway].Admit(c.now, request)
	if refusal.Code != "" {
		c.refusedCounts[request.Stream]++
		return refusal.Code
	}
	dueAt := c.now + request.Remaining - c.hiddenDelay
	c.transit = append(c.transit, testRequest{stream: request.Stream, dueAt: dueAt, deadline: request.Remaining, ticket: c.controller.Track(c.now, request.Stream, dueAt, request.PayloadBytes, kind)})
	return ""
}

// submitBurst returns how many of count simultaneous requests to the first gateway are admitted.
func (c *testCell) submitBurst(count int, request Request) (admittedCount int) {
	for range count {
		if c.submit(0, request) == "" {
			admittedCount++
		}
	}
	return admittedCount
}

// run offers each stream's rate, per second, to the gateways in turn.
func (c *testCell) run(duration time.Duration, rates []float64) {
	const step = time.Millisecond
	sentCounts := make([]int, len(rates))
	for elapsed := step; elapsed <= duration; elapsed += step {
		c.now += step
		for stream, rate := range rates {
			for ; float64(sentCounts[stream]) < rate*elapsed.Seconds(); sentCounts[stream]++ {
				c.submit(sentCounts[stream]%len(c.gates), Request{Stream: stream})
			}
		}
		c.serve(step)
		if c.now%cmp.Or(c.demandInterval, DemandInterval) == 0 {
			c.exchangeCredit()
		}
	}
}

func (c *testCell) serve(step time.Duration) {
	c.transitCredit = min(c.transitCredit, 1) + c.transitRate*step.Seconds()
	for ; len(c.transit) > 0 && (c.transitRate == 0 || c.transitCredit >= 1) && c.now >= c.transit[0].ticket.addedAt+c.hopDelay; c.transit = c.transit[1:] {
		c.transit[0].queuedAt, c.transitCredit = c.now, max(c.transitCredit-1, 0)
		c.queue = append(c.queue, c.transit[0])
		c.totals.Requests++
		c.totals.ItemWork += testItemCost
		c.totals.InputBytes += uint64(c.outputBytes)
	}
	if !c.isStuck {
		c.credit += time.Duration(c.workers) * step
	}
	for ; len(c.queue) > 0 && c.credit >= c.work; c.queue, c.credit = c.queue[1:], c.credit-c.work {
		request := c.queue[0]
		c.totals.CompletedItems++
		c.controller.Release(c.now, c.now-request.queuedAt, c.now-request.queuedAt, request.ticket)
		if c.now > request.dueAt {
			c.lateCounts[request.stream]++
		} else {
			c.onTimeCounts[request.stream]++
		}
	}
	c.credit = min(c.credit, c.work)
}

// addQueued adds count requests with deadline to classes, each of which costs itemCost.
func addQueued(classes []scheduler.ClassLoad, deadline time.Duration, tier quota.Tier, count int, itemCost time.Duration) []scheduler.ClassLoad {
	index := slices.IndexFunc(classes, func(class scheduler.ClassLoad) bool { return class.MaxDeadline == deadline })
	if index < 0 {
		index, classes = len(classes), append(classes, scheduler.ClassLoad{MaxDeadline: deadline})
	}
	classes[index].Tiers[tier].Count += int64(count)
	classes[index].Tiers[tier].Work += time.Duration(count) * itemCost
	return classes
}

// newQueuedLoad returns a stage with count queued requests of one class.
func newQueuedLoad(workers int, deadline time.Duration, tier quota.Tier, count int, itemCost time.Duration) scheduler.StageLoad {
	return scheduler.StageLoad{
		Workers: float64(workers), Queued: count, QueuedWork: time.Duration(count) * itemCost, Classes: addQueued(nil, deadline, tier, count, itemCost),
	}
}

func (c *testCell) exchangeCredit() {
	load := c.totals
	load.Workers, load.Queued, load.QueuedWork = float64(c.workers), len(c.queue), time.Duration(len(c.queue))*testItemCost
	for _, request := range c.queue {
		load.Classes = addQueued(load.Classes, request.deadline, SelectTier(request.ticket.kind), 1, testItemCost)
	}
	c.state.Load.Stages = nil
	if !c.isUnreported {
		c.state.Load.Stages = []scheduler.StageLoad{load}
	}
	for id, gate := range c.gates {
		gate.Install(c.now, c.controller.Grant(c.now, id, gate.NextDemand(c.now), c.state))
	}
}

// expectGoodput checks the outcomes of the first stream since resetCounts.
func (c *testCell) expectGoodput(t *testing.T, minOnTimeCount float64) {
	t.Helper()
	require.GreaterOrEqual(t, float64(c.onTimeCounts[0]), minOnTimeCount)
	require.LessOrEqual(t, c.lateCounts[0], c.onTimeCounts[0]/100, "late requests")
}
