package sim

import (
	"time"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// A client repeats a resend that stays unknown after resendBackoff, up to maxResendCount attempts.
const (
	resendBackoff  = 200 * time.Millisecond
	maxResendCount = 10
)

// Disturbances are the conditions of a run that a workload file cannot state. The zero value has none.
type Disturbances struct {
	Joins           []Join
	SlowNetwork     SlowNetwork
	LostSubmissions LostSubmissions
	// UnreservedStreams names the streams that have no reserved_rate.
	UnreservedStreams []string
}

// Join adds Count workers to a stage at AtSeconds after warm-up.
type Join struct {
	AtSeconds    float64
	Stage, Count int
	// Slowdown multiplies the time of each worker's first SlowBatchCount batches.
	Slowdown       float64
	SlowBatchCount int
}

// SlowNetwork multiplies every network and commit delay by Factor during Window.
type SlowNetwork struct {
	workload.Window
	Factor float64
}

// LostSubmissions drops the first attempts of Share of the requests of Window. Their clients resend them after Timeout.
type LostSubmissions struct {
	workload.Window
	Share   float64
	Timeout time.Duration
}

func (c *cluster) scheduleDisturbances() {
	warmup := c.workload.Warmup()
	for _, join := range c.config.Joins {
		start, _ := workload.Window{AtSeconds: join.AtSeconds}.Bounds(warmup)
		c.schedule(start, func() { c.startJoiningWorkers(join) })
	}
	if slow := c.config.SlowNetwork; slow.Factor > 0 {
		start, end := slow.Bounds(warmup)
		c.schedule(start, func() { c.congestion = congestion{until: end, factor: slow.Factor} })
	}
}

func (c *cluster) startJoiningWorkers(join Join) {
	for range join.Count {
		added := c.addContendedWorker(workload.Placement{Stage: join.Stage, Index: countSlots(c.workers), SlotCount: 1})
		added.initialSlowdown, added.slowBatchCount = join.Slowdown, join.SlowBatchCount
	}
}

// submit sends a request's first attempt, or schedules its resend if that attempt is lost.
func (c *cluster) submit(arrival workload.Arrival) {
	lost := c.config.LostSubmissions
	start, end := lost.Bounds(c.workload.Warmup())
	if arrival.At < start || arrival.At >= end || float64(arrival.ID*goldenRatio>>11) >= lost.Share*(1<<53) {
		c.selectGateway(arrival.ID).receive(arrival)
		return
	}
	c.pendingResendCount++
	c.schedule(c.now+lost.Timeout, func() { c.resend(arrival, 1) })
}

func (c *cluster) resend(arrival workload.Arrival, attempt int) {
	switch {
	case c.selectGateway(arrival.ID).trySubmit(arrival, true):
	case attempt < maxResendCount:
		c.schedule(c.now+resendBackoff, func() { c.resend(arrival, attempt+1) })
		return
	default:
		c.recordResult(arrival, report.Unknown, c.now)
	}
	c.pendingResendCount--
}
