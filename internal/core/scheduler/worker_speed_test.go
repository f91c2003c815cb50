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
