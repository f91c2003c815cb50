package scheduler

import (
	"slices"
	"testing"
	"time"
)

func TestSlowestWorkerTakesTheBatchWithTimeToSpare(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(10))
	slow := c.workers[3]
	slow.slowdown = 1.5
	c.offer(100, 20*time.Second, 50*ms)
	for round := range 10 {
		c.offer(100, 100*ms, 50*ms)
		c.drain()
		slow.sizes = nil
		c.submitAll(64, 2*time.Second)
		c.drain()
		if !slices.Equal(slow.sizes, []int{64}) {
			t.Fatalf("in round %d the slow worker got batches of %v, expected the full one", round, slow.sizes)
		}
	}
}

func TestIdlePoolKeepsMeasuringItsSlowWorker(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(10))
	c.workers[0].slowdown = 1.5
	c.offer(100, 20*time.Second, 50*ms)
	c.workers[0].sizes, c.workers[1].sizes = nil, nil
	c.offer(100, 20*time.Second, 50*ms)
	if slow, fast := len(c.workers[0].sizes), len(c.workers[1].sizes); slow < 10 || slow > fast/2 {
		t.Errorf("the slow worker got %d batches and another %d, expected from 10 to half of that", slow, fast)
	}
}

func TestLooseBacklogLeavesReadyWorkersToUrgentBatches(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(100))
	c.latency = 3 * ms
	var urgent []*testRequest
	var readyCount int
	for tick := range 3000 {
		urgent = append(urgent, c.submitAll(c.random.IntN(21), 30*ms)...)
		c.submitAll(70, time.Minute)
		c.advance(ms)
		if tick >= 2000 {
			readyCount += len(slices.DeleteFunc(slices.Clone(c.workers), func(w *testWorker) bool { return !w.handle.IsReady() }))
		}
	}
	c.drain()
	expectOnTime(t, urgent[len(urgent)/3:], 0.999)
	if mean := float64(readyCount) / 1000; mean < 2 || mean > 10 {
		t.Errorf("%.1f of 100 workers are ready beside a backlog, expected 2 to 10", mean)
	}
}

func TestCongestionRisesWithTheLoadOfTheHost(t *testing.T) {
	stage := newWarmCell(t, "", newTestStage(1)).scheduler.Stage(0)
	for load, expected := range map[float64]time.Duration{0: 0, 0.5: ms / 4, 1: 4 * ms} {
		stage.SetPlatformLoad(load)
		if congestion := stage.EstimateCongestion(); congestion != expected {
			t.Errorf("EstimateCongestion = %v at a load of %v, expected %v", congestion, load, expected)
		}
	}
}
