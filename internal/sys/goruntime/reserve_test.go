package goruntime

import (
	"context"
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

const testReservedBytes = 128 << 20

func readMetric(name string) float64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}

// reserveTestHeap makes a reservation that ends with the test.
func reserveTestHeap(t *testing.T) {
	t.Helper()
	reserveTestHeapWhile(t, func() bool { return true })
}

func reserveTestHeapWhile(t *testing.T, canGrow func() bool) {
	t.Helper()
	initialPercent := readMetric("/gc/gogc:percent")
	ctx, cancel := context.WithCancel(t.Context())
	new(Tuner).reserveHeap(ctx, testReservedBytes, canGrow)
	t.Cleanup(func() {
		cancel()
		testwait.Until(t, "the percentage is restored", func() bool { return readMetric("/gc/gogc:percent") == initialPercent })
	})
}

// waitForHeapGoal keeps liveBytes alive until the goal is within 5% of expectedBytes.
func waitForHeapGoal(t *testing.T, liveBytes int, expectedBytes float64) {
	t.Helper()
	live := make([]byte, liveBytes)
	runtime.GC()
	testwait.Until(t, "the heap's goal has the expected size", func() bool {
		ratio := readMetric("/gc/heap/goal:bytes") / expectedBytes
		return ratio > 0.95 && ratio < 1.05
	})
	runtime.KeepAlive(live)
}

func TestReservedHeapIsResidentAtOnce(t *testing.T) {
	reserveTestHeap(t)
	resident := readMetric("/memory/classes/total:bytes") - readMetric("/memory/classes/heap/released:bytes")
	require.GreaterOrEqual(t, resident, float64(testReservedBytes))
}

func TestReservationCountsTheHeapThatIsInUse(t *testing.T) {
	live := make([]byte, testReservedBytes/2)
	runtime.GC()
	allocatedBytes := readMetric("/gc/heap/allocs:bytes")
	reserveTestHeap(t)
	require.InDelta(t, testReservedBytes/2, readMetric("/gc/heap/allocs:bytes")-allocatedBytes, 2*touchChunkBytes)
	runtime.KeepAlive(live)
}

func TestHeapGoalStaysAtTheReservationWhileTheLiveHeapChanges(t *testing.T) {
	reserveTestHeap(t)
	for _, liveBytes := range []int{0, testReservedBytes / 4, testReservedBytes / 16} {
		waitForHeapGoal(t, liveBytes, testReservedBytes)
	}
}

func TestReservationEndsWhereMemoryRunsShort(t *testing.T) {
	runtime.GC()
	reserveTestHeapWhile(t, func() bool { return readMetric("/memory/classes/heap/objects:bytes") < testReservedBytes*3/4 })
	waitForHeapGoal(t, 0, testReservedBytes*3/4+touchChunkBytes/2)
}

func TestLiveHeapBeyondTheReservationGetsTheUsualRoom(t *testing.T) {
	growthFactor := 1 + readMetric("/gc/gogc:percent")/100
	reserveTestHeap(t)
	waitForHeapGoal(t, 2*testReservedBytes, growthFactor*2*testReservedBytes)
}

func TestBuffersGetNoRoomForGarbage(t *testing.T) {
	const bufferBytes = 4 * minCollectedBytes
	buffer := make([]byte, bufferBytes)
	runtime.GC()
	require.Equal(t, 200, computeGCPercent(0, 200, 0))
	require.InDelta(t, 50, computeGCPercent(0, 200, bufferBytes), 10)
	runtime.KeepAlive(buffer)
}
