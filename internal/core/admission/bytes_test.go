package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

func TestRequestIsChargedTheSizesOfItsOwnRouteOnly(t *testing.T) {
	chain := newTestChain(0, 0)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	chain.Streams[0].Route, chain.Streams[1].Route = []string{"only"}, []string{"second"}
	costs := trainModel().Stage(0)
	state := State{Model: predictor.NewSnapshot(costs, costs), MemoryBytes: 60 << 20, Load: scheduler.Load{Stages: []scheduler.StageLoad{
		{Workers: 1000}, {Workers: 1000, Requests: 1, InputBytes: 256 << 10},
	}}}
	for stream, expected := range []int{(10 << 20) / requestOverheadBytes, 40} {
		gate, controller, admittedCount := newSingleGate(), NewController(chain, 1), 0
		gate.Reset(chain)
		for now := time.Second; now < 2*time.Second; now += DemandInterval {
			gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
			for range countAdmitted(gate, now, Request{Stream: stream, SizeBytes: 1000, Remaining: time.Second}) {
				controller.Track(now, stream, now+time.Second, 0, wire.AdmissionKind_ADMISSION_KIND_PROBE)
				admittedCount++
			}
		}
		require.InEpsilon(t, expected, admittedCount, 0.05, "stream %d", stream)
	}
}

func TestReservedBurstOfLargePayloadsIsAdmittedWhileTheLinksAreFree(t *testing.T) {
	request := Request{PayloadBytes: 200_000}
	for hopDelay, isAdmitted := range map[time.Duration]bool{0: true, time.Second: false} {
		c := newTestCell(newTestChain(100), testWorkers)
		c.run(time.Second, []float64{10})
		c.hopDelay = hopDelay
		for range 75 {
			c.submit(0, request)
			c.run(DemandInterval, nil)
		}
		require.Equal(t, isAdmitted, c.submitBurst(150, request) == 150, "with a delay of %v in the links", hopDelay)
	}
}

func TestWaitingPayloadsLeaveAnotherRouteItsShareOfTheWindow(t *testing.T) {
	const payloadBytes = 256 << 10
	const windowCount = initialWindowBytes / payloadBytes
	chain := newTestChain(0, 0, 0)
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "second", MaxBatch: 8})
	chain.Streams[2].Route = []string{"only"}
	costs := trainModel().Stage(0)
	state := State{Model: predictor.NewSnapshot(costs, costs), Load: scheduler.Load{Stages: []scheduler.StageLoad{{Workers: 1000}, {Workers: 1000}}}}
	for congestedUntil, expectedCounts := range map[time.Duration][]int{0: {windowCount, 0, windowCount / 2}, time.Minute: {windowCount, 0, 0}} {
		gate, controller, admittedCounts := newSingleGate(), NewController(chain, 1), make([]int, len(chain.Streams))
		gate.Reset(chain)
		controller.payloads.congestedUntil = congestedUntil
		for now := time.Duration(0); now < 3*time.Second; now += DemandInterval {
			stream := int(now / time.Second)
			gate.Install(now, controller.Grant(now, 0, gate.NextDemand(now), state))
			for range countAdmitted(gate, now, Request{Stream: stream, SizeBytes: 1000, PayloadBytes: payloadBytes, Remaining: 5 * time.Second}) {
				controller.Track(now, stream, now+5*time.Second, payloadBytes, wire.AdmissionKind_ADMISSION_KIND_SURPLUS)
				admittedCounts[stream]++
			}
		}
		require.Equal(t, expectedCounts, admittedCounts, "congestedUntil %v", congestedUntil)
	}
}

func TestRiseOfTheMeanSizeLeavesTheReservedMemoryFree(t *testing.T) {
	c := newTestCell(newTestChain(100, 0), testWorkers)
	for range 8000 {
		c.controller.Track(c.now, 1, c.now+time.Hour, 1, wire.AdmissionKind_ADMISSION_KIND_SURPLUS)
	}
	c.outputBytes = 200 << 10
	c.run(3*time.Second, []float64{50})
	require.Zero(t, c.refusedCounts[0])

	c.state.UnfinishedBytes = maxBudgetBytes
	c.run(DemandInterval, nil)
	require.Equal(t, pb.CodeOverloaded, c.submit(0, Request{}), "the measured memory still counts")
}

func TestBacklogOfSmallRequestsLeavesTheReservedMemoryFree(t *testing.T) {
	const backlogCount = 200_000
	for name, test := range map[string]struct {
		meanBytes       int
		unfinishedBytes int64
	}{
		"larger payloads of another stream": {15_000, 6 << 20},
		"outputs of the backlog":            {4096, backlogCount * 4096},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCell(newTestChain(100, 0), testWorkers)
			for range backlogCount {
				c.controller.Track(c.now, 1, c.now+time.Hour, 40, wire.AdmissionKind_ADMISSION_KIND_SURPLUS)
			}
			c.outputBytes, c.state.UnfinishedBytes = test.meanBytes, test.unfinishedBytes
			c.run(3*time.Second, []float64{50})
			require.Zero(t, c.refusedCounts[0])
			require.Equal(t, pb.CodeOverloaded, c.submit(0, Request{Stream: 1}), "the stream of the backlog")
			require.LessOrEqual(t, c.gates[0].grant.ReservedBytes*int64(len(c.gates)), int64(maxBudgetBytes/reservedMemoryDivisor))
		})
	}
}
