package goruntime

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestDefaultHeapFollowsTheRateAndTheMachine(t *testing.T) {
	large, small := memoryStatus{32 << 30, 30 << 30, 32 << 30}, memoryStatus{2 << 30, 1536 << 20, 2 << 30}
	container := memoryStatus{256 << 30, 200 << 30, 1 << 30}
	for _, test := range []struct {
		name, variable string
		profile        Profile
		reservedRate   float64
		memory         memoryStatus
		expectedMiB    int
	}{
		{"a log node of the reference", "", NewLogProfile(), 15_000, large, 3750},
		{"a dispatcher of the reference", "", NewDispatcherProfile(), 60_000, large, 3750},
		{"a gateway of the reference", "", NewGatewayProfile(), 60_000, large, 1875},
		{"a low rate", "", NewLogProfile(), 100, large, 25},
		{"a high rate", "", NewLogProfile(), 1e6, large, 4096},
		{"a small machine", "", NewLogProfile(), 15_000, small, 256},
		{"unknown memory", "", NewLogProfile(), 15_000, memoryStatus{}, 0},
		{"a pod with a limit", "KUBERNETES_SERVICE_HOST", NewGatewayProfile(), 60_000, container, 256},
		{"a pod without a limit", "KUBERNETES_SERVICE_HOST", NewGatewayProfile(), 60_000, large, 234},
		{"a local cluster", SharedMachineVariable, NewLogProfile(), 15_000, large, 351},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv("KUBERNETES_SERVICE_HOST", "")
			t.Setenv(SharedMachineVariable, "")
			if test.variable != "" {
				t.Setenv(test.variable, "1")
			}
			require.Equal(t, test.expectedMiB, test.profile.selectBudget(test.memory).computeHeapBytes(test.reservedRate, test.memory)>>20)
		})
	}
}

func TestTunerReservesTheDefaultHeapUnlessItIsFixed(t *testing.T) {
	initialPercent := readMetric("/gc/gogc:percent")
	ctx, cancel := context.WithCancel(t.Context())
	getRate := func(context.Context) float64 { return testReservedBytes >> 10 }
	tuner := Tuner{budget: budget{minThreads: 1 << 20, heapBytesPerRate: 1 << 10, maxHeapBytes: 1 << 30, memoryDivisor: 2}, hasFixedHeap: true}
	tuner.Run(ctx, getRate, nil)
	require.InDelta(t, initialPercent, readMetric("/gc/gogc:percent"), 0)

	tuner.hasFixedHeap = false
	tuner.Run(ctx, getRate, nil)
	waitForHeapGoal(t, 0, testReservedBytes)
	cancel()
	testwait.Until(t, "the percentage is restored", func() bool { return readMetric("/gc/gogc:percent") == initialPercent })
}
