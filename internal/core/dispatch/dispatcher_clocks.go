package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// fail_late needs two bounds of a deadline, since any message can be delayed in the network, or in the socket of a paused process.
// A worker starts no item after the earliest time, which goes from the leader's clock to the shard's and on to the worker's.
// It returns that item, and the shard fails it after the latest time.

const (
	// maxClockSampleAge is how long a sample outranks lower ones. Those are delayed, or else the worker's clock has stopped meanwhile.
	maxClockSampleAge = 2 * time.Second
	// clockPingInterval limits the drift of an idle worker's bound to 1 ms.
	clockPingInterval = 5 * time.Second
)

// clockBound is a lower bound of the clock at the other end of one link. The peer read sample before this
// end received it at receivedAt, so the bound holds under any delay.
type clockBound struct{ sample, receivedAt time.Duration }

func (b *clockBound) isZero() bool { return *b == clockBound{} }

func (b *clockBound) observeSample(now, sample time.Duration) {
	if b.isZero() || sample >= b.convertTime(now) || now-b.receivedAt >= maxClockSampleAge {
		*b = clockBound{sample, now}
	}
}

// convertTime returns a time that the peer's clock has reached when this end's reaches localTime.
func (b *clockBound) convertTime(localTime time.Duration) time.Duration {
	elapsed := localTime - b.receivedAt
	return b.sample + elapsed - time.Duration(float64(elapsed.Abs())*pb.MaxClockDrift)
}

// hasFailLate is false for a stream that this host has not heard of.
func (d *Dispatcher) hasFailLate(message *wire.Item) bool {
	streams := d.table.Chain.Streams
	return int(message.Stream) < len(streams) && streams[message.Stream].FailLate
}

// computeFailLateTime returns the latest time of the deadline of visit, or Never without fail_late. It allows for the
// estimate of the cell's clock, which is up to half of a round trip ahead, and may have been far behind when visit began.
func (d *Dispatcher) computeFailLateTime(visit *item) time.Duration {
	message := visit.message
	if !d.hasFailLate(message) {
		return Never
	}
	cell, dueAt := d.getCell(message.Cell), visit.scheduled.Deadline
	if cell.term != 0 {
		dueAt = min(dueAt, wire.FromMicroseconds(message.DueClockUs)-cell.clockOffset)
	}
	return dueAt + wire.FromMicroseconds(message.TransitUs) + cell.roundTrip/2
}

// computeWorkerExpiry returns the earliest time of the deadline of visit, on the clock of worker. That is 0 while the cell's clock has no bound.
func (d *Dispatcher) computeWorkerExpiry(visit *item, worker *workerLink) time.Duration {
	message := visit.message
	hostClock := &d.getCell(message.Cell).hostClock
	if hostClock.isZero() {
		return 0
	}
	expiresAt := hostClock.convertTime(wire.FromMicroseconds(message.DueClockUs + message.TransitUs))
	return worker.clock.convertTime(min(expiresAt, d.computeFailLateTime(visit)))
}

// refreshClockBounds pings the idle workers of pool. The probes of the leaders make a timer unnecessary.
func (d *Dispatcher) refreshClockBounds(now time.Duration, pool *workerPool) {
	if !d.table.HasFailLate || now < pool.clockPingAt {
		return
	}
	pool.clockPingAt = now + clockPingInterval
	isIdle := func(slot *workerSlot) bool { return slot.joined != nil && len(slot.joined.batches) == 0 }
	for _, worker := range pool.links {
		if slices.ContainsFunc(worker.slots, isIdle) && now-worker.clock.receivedAt >= maxClockSampleAge {
			d.sendToWorker(worker, &wire.ToWorker{IsPing: true})
		}
	}
}
