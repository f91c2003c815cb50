package bench

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/planning/workload"
)

// Probes are reads and duplicate submissions. They give the checker a second
// view of a key, without which it could not see a lost or changed outcome.
const (
	// One key in liveSamplePeriod gets four probes during the run, which adds
	// under 1% to the calls.
	liveSamplePeriod = 512
	// One key in finalSamplePeriod is probed after the run.
	finalSamplePeriod = 128
	// maxOpenProbes limits the probes after the run, for each client.
	maxOpenProbes = 1024
	// disturbanceMargin widens the interval in which a key counts as near a fault.
	disturbanceMargin = 300 * time.Millisecond
	disturbanceStep   = 100 * time.Millisecond
)

// isSampled uses the low bits of the ID, which are a stream's sequence number.
func isSampled(documentID, period uint64) bool { return documentID%period == 0 }

// startProbe starts another call about c's arrival and records its answer.
// done, if not nil, then receives the answer.
func (c *call) startProbe(kind history.CallKind, done func(client.Answer)) {
	probe := *c
	probe.kind, probe.startedAt = kind, c.generator.getElapsed()
	handler := client.HandlerFunc(func(answer client.Answer) {
		probe.recordAnswer(answer)
		if done != nil {
			done(answer)
		}
	})
	request := probe.buildRequest()
	switch kind {
	case history.CallKind_CALL_KIND_GET:
		request.NoWait = true
		c.client.GetAsync(request, handler)
	case history.CallKind_CALL_KIND_DUPLICATE:
		// This is a caller that does not know about the first attempt.
		request.StartedAt = time.Time{}
		c.client.SubmitAsync(request, handler)
	default:
		request.Resend = true
		c.client.SubmitAsync(request, handler)
	}
}

// probeKeys reads a sample of the run's keys and every key near a disturbance,
// and resends those that have an outcome. It replays the arrivals, so the run
// needs no list of its keys. It fails if ctx ends first.
func (g *generator) probeKeys(ctx context.Context) error {
	return g.runSenders(func(c *client.Client, arrivals iter.Seq[workload.Arrival]) error {
		slots := make(chan struct{}, maxOpenProbes)
		acquireSlot := func() bool {
			select {
			case slots <- struct{}{}:
				return true
			case <-ctx.Done():
				return false
			}
		}
		releaseSlot := func(client.Answer) { <-slots }
		for arrival := range arrivals {
			due := arrival.At + g.workload.Streams[arrival.Stream].Deadline()
			if !isSampled(arrival.ID, finalSamplePeriod) && !g.disturbances.overlaps(arrival.At, due) {
				continue
			}
			if !acquireSlot() {
				return ctx.Err()
			}
			subject := &call{generator: g, client: c, arrival: arrival}
			subject.startProbe(history.CallKind_CALL_KIND_GET, func(answer client.Answer) {
				if answer.Status == client.StatusSucceeded || answer.Status == client.StatusFailed {
					subject.startProbe(history.CallKind_CALL_KIND_RESEND, releaseSlot)
				} else {
					releaseSlot(answer)
				}
			})
		}
		for range maxOpenProbes {
			acquireSlot()
		}
		return ctx.Err()
	})
}

// disturbances marks the instants of faults and of resent submissions. The
// latter locate the faults that the load generator did not inject itself.
type disturbances struct{ steps []atomic.Bool }

func newDisturbances(end time.Duration) *disturbances {
	return &disturbances{steps: make([]atomic.Bool, end/disturbanceStep+1)}
}

func (d *disturbances) getIndex(at time.Duration) int {
	return min(max(int(at/disturbanceStep), 0), len(d.steps)-1)
}

func (d *disturbances) add(at time.Duration) { d.steps[d.getIndex(at)].Store(true) }

func (d *disturbances) overlaps(start, end time.Duration) bool {
	for index := d.getIndex(start - disturbanceMargin); index <= d.getIndex(end+disturbanceMargin); index++ {
		if d.steps[index].Load() {
			return true
		}
	}
	return false
}
