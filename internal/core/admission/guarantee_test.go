package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/sys/testxfail"
)

// The stage serves 1,000 requests/s. The burst fits the reserved bucket, and arrives between two grants.
func TestReservedBurstIsTestedAgainstItsOwnDeadline(t *testing.T) {
	chain := newTestChain(500)
	chain.Streams[0].DeadlineUs, chain.Streams[0].MinDeadlineUs = 60e6, 1e6
	c := newTestCell(chain, testWorkers)
	c.run(2*time.Second, []float64{10})
	c.resetCounts()
	for index := range 3000 {
		c.submit(index%2, Request{Deadline: time.Second})
	}
	c.run(4*time.Second, nil)
	c.expectGoodput(t, 800)
}

// The first stage serves 1,000 requests/s, and the second takes 2.5 s of the 5 s on ample workers.
func TestReservedBurstLeavesTimeForItsRoute(t *testing.T) {
	chain := newTestChain(1000)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "slow", MaxBatch: 1})
	state := State{
		Model: predictor.NewSnapshot(trainModel().Stage(0), trainScaledModel(50).Stage(0)),
		Load:  scheduler.Load{Stages: []scheduler.StageLoad{{Workers: testWorkers}, {Workers: 100_000}}},
	}
	gate, controller := newSingleGate(), NewController(chain, 1)
	gate.Reset(chain)
	now := time.Second
	for ; now < 2*time.Second; now += DemandInterval {
		gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
		gate.Admit(now, Request{SizeBytes: 1000, Remaining: 5 * time.Second})
	}
	admittedCount := countAdmitted(gate, now, Request{SizeBytes: 1000, Remaining: 5 * time.Second})
	require.LessOrEqual(t, admittedCount, 2450)
	require.Greater(t, admittedCount, 1800)
}

// A timeout of 95 ms keeps batches to the setup and two items.
func TestBurstIsChargedTheBatchesThatTheTimeoutAllows(t *testing.T) {
	for _, reservedRate := range []float64{0, 1000} {
		chain := newTestChain(reservedRate)
		chain.Stages[0].TimeoutUs = 95_000
		c := newTestCell(chain, testWorkers)
		c.work = testItemCost + testSetup/2
		c.run(2*time.Second, []float64{10})
		c.resetCounts()
		for index := range 5000 {
			c.submit(index%2, Request{})
		}
		c.run(12*time.Second, nil)
		c.expectGoodput(t, 2000)
	}
}

// The model takes nine tenths of a lone request's time for setup, but all of it is item cost.
func TestBurstAfterLoneRequestsIsChargedUnsharedSetups(t *testing.T) {
	const runTime = 100 * time.Millisecond
	model := predictor.NewModel()
	for range 100 {
		model.Primary().Observe([]predictor.Document{model.DescribeDocument(0, 1000, "")}, &predictor.Replica{}, runTime)
	}
	for _, reservedRate := range []float64{0, 1000} {
		c := newTestCell(newTestChain(reservedRate), testWorkers)
		c.state.Model, c.work = predictor.NewSnapshot(model.TakeSnapshot()), runTime
		c.run(2*time.Second, []float64{10})
		c.resetCounts()
		for index := range 5000 {
			c.submit(index%2, Request{})
		}
		c.run(time.Minute, nil)
		c.expectGoodput(t, 0.7*5*testWorkers/runTime.Seconds())
	}
}

func TestBurstThatIsNotReportedYetStaysInTheBacklog(t *testing.T) {
	c := newTestCell(newTestChain(1000), testWorkers)
	c.gates = c.gates[:1]
	c.run(2*time.Second, []float64{10})
	c.resetCounts()
	c.hopDelay = 3 * DemandInterval / 2
	for range 3 {
		c.submitBurst(4000, Request{})
		c.run(DemandInterval, nil)
	}
	c.run(time.Minute, nil)
	require.Greater(t, c.onTimeCounts[0], 4000)
	testxfail.ExpectFailure(t, "SCH12", func(t assert.TestingT) { assert.Zero(t, c.lateCounts[0]) })
}
