package dispatch

import "time"

// This file keeps a host below about half of its limits, if its stages have other shards.

// LoadInterval is the time between the calls of SetUtilization.
const LoadInterval = 200 * time.Millisecond

const (
	// Above these, each further message delays the others by more than a smaller batch gains.
	maxLoopUtilization, maxMachineUtilization = 0.7, 0.75
	// maxBytesPerSecond is the limit of a host's items, which it receives once and sends once. It is that of a link of 1 Gbit/s.
	maxBytesPerSecond = 125e6
	// Senders count fullLoadDelay * (load - sharedLoad) as delay, where 1 is the limit of the loop or of the bytes. Their penalties
	// integrate that, so the traffic above sharedLoad goes to a sibling unless that is slower by as much. Half of this slope leaves a loop at 0.66.
	sharedLoad, fullLoadDelay = 0.35, 16 * time.Millisecond
	// sampleGain gives the means over about a second.
	sampleGain = 0.25
)

// hostLoad is how near the host is to its limits.
type hostLoad struct {
	// enqueuedByteCount covers the items since the last call of SetUtilization.
	enqueuedByteCount int
	// loop and bytes are 1 at their limits.
	loop, bytes float64
	// previousMean is the result of computeMean before those were sampled.
	previousMean float64
	delay        time.Duration
	// stealRatio is the mean of those passed to LimitLoad.
	stealRatio float64
}

// computeMean returns the load over about a second, so that one collection adds no shard.
func (l *hostLoad) computeMean() float64 {
	return l.previousMean + sampleGain*(min(max(l.loop, l.bytes), 1)-l.previousMean)
}

// SetUtilization reports the recent share of time that the caller's event loop, and the CPUs of its machine, were busy.
func (d *Dispatcher) SetUtilization(loop, machine float64) {
	for _, stage := range d.stages {
		stage.scheduler.SetPlatformLoad(max(loop/maxLoopUtilization, machine/maxMachineUtilization))
	}
	bytes := float64(d.load.enqueuedByteCount) / LoadInterval.Seconds() / maxBytesPerSecond
	d.load = hostLoad{
		loop: loop, bytes: bytes, previousMean: d.load.computeMean(), stealRatio: d.load.stealRatio,
		delay: time.Duration(max(min(max(loop, bytes), 1)-sharedLoad, 0) * float64(fullLoadDelay)),
	}
}

// LimitLoad follows SetUtilization with the cores that the process has used meanwhile, and the share of the machine's demand that its hypervisor
// withholds. A loop that waits for a CPU seems busy, but its traffic is not the cause.
func (d *Dispatcher) LimitLoad(processCores, stealRatio float64) {
	d.load.loop = min(d.load.loop*(1-stealRatio), processCores)
	d.load.stealRatio += sampleGain * (stealRatio - d.load.stealRatio)
}
