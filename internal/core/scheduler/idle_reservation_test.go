package scheduler

import (
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
)

func TestIdleReservedStreamIsOnTimeBehindBulkBatches(t *testing.T) {
	stage := testStage{workers: 4, setup: 10 * ms, itemCost: 90 * ms, effect: effectNone}
	chain := newTestChain("", []testStage{stage})
	chain.Streams = []*pb.Stream{{Name: "bulk", DeadlineUs: 600e6}, {Name: "web", DeadlineUs: 1e6, ReservedRate: 10}}
	chain.Stages[0].TimeoutUs = time.Minute.Microseconds()
	c := newColdCell(t, chain, nil, stage)
	for round := range 40 {
		c.submitAll(1+round, 10*time.Minute)
		c.drain()
	}
	c.submitAll(2000, 10*time.Minute)
	var reserved []*testRequest
	for range 8 {
		c.offer(35, classIdleTimeout+7*time.Second, 10*time.Minute)
		reserved = append(reserved, c.enqueueOnStream(1, time.Second, 100<<10))
	}
	c.drain()
	expectOnTime(t, reserved, 0.85)
}

func TestIdleReservedStreamTakesNoCapacityThatIsInUse(t *testing.T) {
	for workers, rate := range map[int]float64{1: 150, 2: 450} { // a worker serves 280 requests/s in full batches
		stage := testStage{workers: workers, setup: 100 * ms, itemCost: 2 * ms, effect: effectNone}
		chain := newTestChain("", []testStage{stage})
		chain.Streams = []*pb.Stream{{Name: "bulk", DeadlineUs: 5e6}, {Name: "web", DeadlineUs: 150e3, ReservedRate: 1}}
		c := newColdCell(t, chain, nil, stage)
		c.offer(40, 8*time.Second, 5*time.Second)
		bulk := c.offer(rate, time.Minute, 5*time.Second)
		c.drain()
		expectOnTime(t, bulk, 1)
	}
}

func TestIdleReservedStreamIsOnTimeBehindABacklogWithSlack(t *testing.T) {
	stage := testStage{workers: 2, setup: 200 * ms, itemCost: 50 * ms, effect: effectNone}
	chain := newTestChain("", []testStage{stage})
	chain.Streams = []*pb.Stream{{Name: "bulk", DeadlineUs: 180e6}, {Name: "web", DeadlineUs: 900e3, ReservedRate: 2}}
	chain.Stages[0].TimeoutUs = time.Minute.Microseconds()
	c := newColdCell(t, chain, nil, stage)
	c.offer(20, 30*time.Second, 3*time.Minute)
	c.offer(600, 2*time.Second, 3*time.Minute)
	var reserved []*testRequest
	for range 8 {
		c.offer(30, 15*time.Second, 3*time.Minute)
		reserved = append(reserved, c.enqueueOnStream(1, 900*ms, 100<<10))
	}
	c.drain()
	expectOnTime(t, reserved, 0.85)
}
