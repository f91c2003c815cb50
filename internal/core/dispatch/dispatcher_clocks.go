package dispatch

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A batch can be delayed in the network, or in the socket of a paused worker. So its expiries are on the worker's clock, and
// never later than the true ones. The worker returns an item that may have expired, and the shard decides by its own clock.

const (
	// maxClockSampleAge is how long a sample outranks lower ones. Those are delayed, or else the worker's clock has stopped meanwhile.
	maxClockSampleAge = 2 * time.Second
	// clockPingInterval limits the drift of an idle worker's bound to 1 ms.
	clockPingInterval = 5 * time.Second
)

// clockBound is a lower bound of the clock at the other end of one link. The peer read sample before this host
// received it at receivedAt, so the bound holds under any delay.
type clockBound struct{ sample, receivedAt time.Duration }

func (b *clockBound) observeSample(now, sample time.Duration) {
	if sample >= b.convertTime(now) || now-b.receivedAt >= maxClockSampleAge {
		*b = clockBound{sample, now}
	}
}

// convertTime returns a time that the peer's clock has reached when this host's reaches localTime.
func (b *clockBound) convertTime(localTime time.Duration) time.Duration {
	elapsed := localTime - b.receivedAt
	return b.sample + elapsed - time.Duration(float64(elapsed.Abs())*pb.MaxClockDrift)
}

// refreshClockBounds pings the idle workers of pool. The probes of the leaders make a timer unnecessary.
func (d *Dispatcher) refreshClockBounds(now time.Duration, pool *workerPool) {
	if !d.table.HasFailLate || now < pool.clockPingAt {
		return
	}
	pool.clockPingAt = now + clockPingInterval
	for _, worker := range pool.workers {
		if worker.joined != nil && len(worker.joined.batches) == 0 && now-worker.clock.receivedAt >= maxClockSampleAge {
			d.sendToWorker(worker, &wire.ToWorker{IsPing: true})
		}
	}
}
