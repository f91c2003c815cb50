package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

func TestCellStateDecidesWhetherAGrantAdmits(t *testing.T) {
	for name, test := range map[string]struct {
		state       State
		workerCount int
		expected    string
	}{
		"room":                               {workerCount: 1},
		"stage outputs fill the byte budget": {state: State{UnfinishedBytes: byteBudget}, workerCount: 1, expected: pb.CodeOverloaded},
		"full disk":                          {state: State{StorageFull: true}, workerCount: 1, expected: pb.CodeStorageFull},
		"stage without a worker":             {expected: pb.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			core, err := scheduler.New(scheduler.Config{Chain: newTestChain()})
			require.NoError(t, err)
			for range test.workerCount {
				core.Stage(0).AddWorker(0, scheduler.WorkerOptions{})
				core.Schedule(0)
			}
			test.state.Model, test.state.Load = core.CostModel(), core.Load(time.Second)
			gate := newTestGate()
			gate.Install(time.Second, NewController(newTestChain(), 1).Grant(time.Second, 1, gate.NextDemand(time.Second), test.state))
			expectVerdict(t, gate, time.Second, Request{Remaining: time.Second}, test.expected)
		})
	}
}

// admitFromNewLeader offers 1,000 requests/s to a leader that has
// inherited the cost model and has one worker, which serves about 60 requests/s.
func admitFromNewLeader(t *testing.T, duration time.Duration) (refusalCount int) {
	chain := newTestChain()
	chain.Streams[0].ReservedRate = 1000
	chain.Streams[0].DeadlineUs = 200_000
	core, err := scheduler.New(scheduler.Config{Chain: chain, Model: encodeModel(t)})
	require.NoError(t, err)
	core.Stage(0).AddWorker(0, scheduler.WorkerOptions{})
	core.Schedule(0)
	gate, controller := NewGate(), NewController(chain, 1)
	gate.Reset(chain)
	for now := time.Second; now < time.Second+duration; now += DemandInterval {
		gate.Install(now, controller.Grant(now, 1, gate.NextDemand(now), State{Model: core.CostModel(), Load: core.Load(time.Second)}))
		for range 20 {
			if gate.Admit(now, Request{SizeBytes: 1000, Remaining: time.Second}) != "" {
				refusalCount++
			}
		}
	}
	return refusalCount
}

func TestNewLeaderAdmitsReservedTrafficWhileItsWorkersJoin(t *testing.T) {
	require.Zero(t, admitFromNewLeader(t, takeoverTime))
	require.Greater(t, admitFromNewLeader(t, 2*takeoverTime), 100, "refusals once no more workers have joined")
}

func TestRequestsOfAColdGateDoNotLowerTheCostOfTheirStream(t *testing.T) {
	core, err := scheduler.New(scheduler.Config{Chain: newTestChain(), Model: encodeModel(t)})
	require.NoError(t, err)
	core.Stage(0).AddWorker(0, scheduler.WorkerOptions{})
	core.Schedule(0)
	gate, controller := newTestGate(), NewController(newTestChain(), 1)
	installCredit(gate, time.Second, &wire.StreamCredit{BorrowLimit: 1}, nil)
	controller.Grant(time.Second, 2, &wire.Demand{}, State{Model: core.CostModel(), Load: core.Load(time.Second)})
	for step, count := range []int{50, 1} { // the first grant brings the model
		now := time.Second + time.Duration(step+1)*DemandInterval
		for range count {
			gate.Admit(now, Request{SizeBytes: 1000, Remaining: time.Second})
		}
		gate.Install(now, controller.Grant(now, 1, gate.NextDemand(now), State{Model: core.CostModel(), Load: core.Load(time.Second)}))
	}
	require.InDelta(t, 0.01, controller.streams[0].itemWork, 0.001)
}
