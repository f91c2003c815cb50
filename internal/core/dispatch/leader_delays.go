package dispatch

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/histogram"
)

// This file measures the platform's delays for the status, from which `vireo plan` takes them. No decision depends on them.

const (
	delayHalfLife = 30 * time.Second
	// A sample counts as delaySampleWeight, so that a rare one outlasts a halving.
	delaySampleWeight = 256
	// A record keeps minDelaySamples, however old they are.
	minDelaySamples = 1000
)

// delayRecord is the recent distribution of a delay.
type delayRecord struct {
	microseconds histogram.Counts
	halveAt      time.Duration
}

// recordDelay ignores the delays of an idle cell.
func (l *Leader) recordDelay(now time.Duration, record *delayRecord, delay time.Duration) {
	if l.requests.Len() == 0 {
		return
	}
	if now >= record.halveAt {
		record.halveAt = now + delayHalfLife
		record.halveCounts()
	}
	record.microseconds.Add(histogram.FindBucket(min(delay, time.Minute).Microseconds()), delaySampleWeight)
}

func (r *delayRecord) countSamples() int64 { return r.microseconds.Sum() / delaySampleWeight }

func (r *delayRecord) halveCounts() {
	if r.countSamples() >= 2*minDelaySamples {
		for bucket := range r.microseconds {
			r.microseconds[bucket] /= 2
		}
	}
}

// computeQuantiles returns nil without samples.
func (r *delayRecord) computeQuantiles(peer string) *pb.DelayQuantiles {
	if len(r.microseconds) == 0 {
		return nil
	}
	findQuantile := func(probability float64) uint32 {
		return uint32(histogram.ComputeUpperLimit(r.microseconds.FindQuantile(probability)))
	}
	return &pb.DelayQuantiles{
		Peer: peer, Samples: uint32(r.countSamples()),
		P10Us: findQuantile(0.1), P50Us: findQuantile(0.5), P90Us: findQuantile(0.9), P99Us: findQuantile(0.99),
	}
}

// RecordCommitDelay takes the time from the proposal of a log entry to its commit.
func (l *Leader) RecordCommitDelay(now, delay time.Duration) {
	l.recordDelay(now, &l.commitDelays, delay)
}

// DescribeDelays returns the fields of pb.CellStatus with these names.
func (l *Leader) DescribeDelays() (commitDelay *pb.DelayQuantiles, roundTrips []*pb.DelayQuantiles) {
	for _, h := range l.hosts {
		if h.hasQueue && len(h.roundTrips.microseconds) > 0 {
			roundTrips = append(roundTrips, h.roundTrips.computeQuantiles(h.Name))
		}
	}
	return l.commitDelays.computeQuantiles(""), roundTrips
}
