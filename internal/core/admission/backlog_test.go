package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
)

// newTwoStageState returns a model in which the first stream reaches the second stage once in visitPeriod requests, or never if that is 0.
func newTwoStageState(visitPeriod int, secondLoad scheduler.StageLoad) State {
	costs, skips := trainModel().Stage(0), predictor.NewSkipTable(nil, 1)
	for index := range 256 {
		visited := route.Set(0b01)
		if visitPeriod > 0 && index%visitPeriod == 0 {
			visited = 0b11
		}
		skips.Observe(0, "", 0b11, visited)
	}
	state := State{Model: predictor.NewSnapshot(costs, costs), Load: scheduler.Load{Stages: []scheduler.StageLoad{{Workers: 1}, secondLoad}}}
	state.Model.Skips = skips.TakeSnapshot()
	return state
}

func TestBacklogOfARarelyVisitedStageCausesRefusals(t *testing.T) {
	for visitPeriod, expected := range map[int]string{16: pb.CodeOverloaded, 0: ""} {
		chain := newTestChain(0)
		chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
		gate, controller := newSingleGate(), NewController(chain, 1)
		state := newTwoStageState(visitPeriod, newQueuedLoad(1, 5*time.Second, quota.TierReserved, 1000, testItemCost))
		gate.Reset(chain)
		gate.Install(time.Second, controller.Grant(time.Second, 0, gate.NextDemand(time.Second), state))
		expectVerdict(t, gate, time.Second, Request{SizeBytes: 1000, Remaining: time.Second}, expected)
	}
}

func TestStallOfARarelyVisitedStageRefusesNoReservedRequest(t *testing.T) {
	chain := newTestChain(10, 0)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	gate, controller := newSingleGate(), NewController(chain, 1)
	state := newTwoStageState(32, scheduler.StageLoad{Workers: 1, Running: 1, Queued: 1})
	gate.Reset(chain)
	const end = 10 * time.Second
	for now := time.Second; now <= end; now += DemandInterval {
		gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
	}
	expectVerdict(t, gate, end, Request{Stream: 0, SizeBytes: 1000, Remaining: time.Second}, "")
	expectVerdict(t, gate, end, Request{Stream: 1, SizeBytes: 1000, Remaining: time.Second}, pb.CodeOverloaded)
}

func TestRunningBatchIsABacklogWhileNoWorkerIsFree(t *testing.T) {
	for runningCount, expected := range []string{"", pb.CodeOverloaded} {
		chain := newTestChain(0)
		chain.Stages[0].MaxBatch, chain.Streams[0].DeadlineUs = 1, 700_000
		c := newTestCell(chain, 1)
		request := Request{SizeBytes: 10e6} // about 540 ms
		c.gates = c.gates[:1]
		c.run(time.Second, nil)
		require.Empty(t, c.submit(0, request))
		c.transit, c.totals.Running = nil, runningCount
		c.run(200*time.Millisecond, nil)
		require.Equal(t, expected, c.submit(0, request))
	}
}

func TestBacklogKeepsWorkThatWaitsAtAStageOfSeveralRoutes(t *testing.T) {
	chain := newTestChain(0, 0)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	chain.Streams[1].Route = []string{"only"}
	gate, controller, state := newSingleGate(), NewController(chain, 1), newTwoStageState(1, scheduler.StageLoad{Workers: 1})
	gate.Reset(chain)
	first := &state.Load.Stages[0]
	first.Workers = 100
	for now := time.Second; now < 1300*time.Millisecond; now += DemandInterval {
		gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
		queuedCount := first.Queued + countAdmitted(gate, now, Request{SizeBytes: 1000, Remaining: 5 * time.Second})
		*first = newQueuedLoad(int(first.Workers), 5*time.Second, quota.TierReserved, queuedCount, testItemCost)
	}
	require.InDelta(t, 4, (time.Duration(first.Queued) * testWork).Seconds(), 1, "seconds of work for the second stage")
}

func TestQueueBeyondTheLooserRequestsIsABacklogOfTheTighterClass(t *testing.T) {
	const queuedCount = 2000
	for looserCount, expected := range map[int]string{1: pb.CodeOverloaded, queuedCount - 1: ""} {
		chain := newTestChain(0, 0)
		chain.Streams[0].DeadlineUs, chain.Streams[1].DeadlineUs = 1e6, time.Hour.Microseconds()
		chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
		gate, controller := newSingleGate(), NewController(chain, 1)
		state := newTwoStageState(16, scheduler.StageLoad{Workers: 1, Queued: queuedCount, QueuedWork: 20 * time.Second})
		gate.Reset(chain)
		state.Load.Stages[1].Classes = addQueued(nil, time.Second, quota.TierReserved, queuedCount-looserCount, testItemCost)
		state.Load.Stages[1].Classes = addQueued(state.Load.Stages[1].Classes, time.Hour, quota.TierReserved, looserCount, testItemCost)
		const end = time.Second + 2*streamInterval
		for now := time.Second; now <= end; now += DemandInterval {
			gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
		}
		expectVerdict(t, gate, end, Request{SizeBytes: 1000, Remaining: time.Second}, expected)
	}
}

func TestCheapRequestsOfAnotherRouteDoNotHideAnUpstreamQueue(t *testing.T) {
	const queuedCount = 4
	chain := newTestChain(0, 500)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	chain.Streams[1].Route = []string{"second"}
	gate, controller, state := newSingleGate(), NewController(chain, 1), newTwoStageState(1, scheduler.StageLoad{Workers: testWorkers})
	state.Load.Stages[0] = newQueuedLoad(testWorkers, 5*time.Second, quota.TierReserved, queuedCount, 50*testItemCost)
	gate.Reset(chain)
	for now := time.Second; now < 4*time.Second; now += DemandInterval {
		gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
		if now == time.Second {
			expectVerdict(t, gate, now, Request{SizeBytes: 10e6, Remaining: 5 * time.Second}, "")
		}
		for range 2 {
			expectVerdict(t, gate, now, Request{Stream: 1, SizeBytes: 1000, Remaining: 5 * time.Second}, "")
		}
	}
	require.GreaterOrEqual(t, controller.queues[1].accounts[quota.TierSurplus].sumMeasured(), state.Load.Stages[0].QueuedWork.Seconds()/2)
}
