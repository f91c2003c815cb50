package goruntime

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	sampleInterval = 20 * time.Millisecond
	// The cores here are per thread of governor.minThreads.
	// One thread is saturated above saturatedCores for saturationTime, which outlasts
	// a collection, which takes all idle time, and the backlog after a short stall.
	saturatedCores = 0.78
	saturationTime = 120 * time.Millisecond
	// It is saturated at once if this many goroutines wait for it.
	saturatedQueueLength = 128
	// Several threads spend about half of their time waking each other, so work
	// below lightCores probably fits on one. A trial that is saturated from its start
	// ends after failedTrialTime, and the next one waits twice as long.
	lightCores      = 1.5
	failedTrialTime = 40 * time.Millisecond
	minTrialDelay   = time.Second
	maxTrialDelay   = time.Minute
)

// threadRequest makes followLoad treat its next sample as urgent, and take it at once if the threads are reduced.
type threadRequest struct {
	isPending, isReduced atomic.Bool
	wake                 chan struct{}
}

func newThreadRequest() *threadRequest { return &threadRequest{wake: make(chan struct{}, 1)} }

func (r *threadRequest) send() {
	if r.isPending.Store(true); !r.isReduced.Load() {
		return
	}
	select {
	case r.wake <- struct{}{}:
	default:
	}
	runtime.Gosched()
}

// followLoad runs the process on minThreads while those are enough, and otherwise
// on as many as it has now, until ctx ends. With an idle thread, each hand-off
// between goroutines wakes it, which costs as much as the work that is handed off;
// journal/guards-and-generated-code.md has the measurements. On one thread, the process must make no blocking
// system calls on its critical path. GOMAXPROCS in the environment turns this off.
//
// On one thread a collection delays other work by several milliseconds, so that of a large heap gets all threads. isUrgent
// is called every 20 ms, and reports whether the present work cannot afford even a small one.
func followLoad(ctx context.Context, minThreads int, isUrgent func() bool, request *threadRequest) {
	if os.Getenv("GOMAXPROCS") != "" || minThreads >= runtime.GOMAXPROCS(0) {
		return
	}
	maxThreads, startedAt := runtime.GOMAXPROCS(0), time.Now()
	defer runtime.GOMAXPROCS(maxThreads)
	governor := newGovernor(minThreads, ReadCPUTime())
	var collections collectionPredictor
	values := []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-request.wake:
		}
		metrics.Read(values)
		isCollecting := collections.observe(int64(values[1].Value.Uint64()+values[2].Value.Uint64()), int64(values[3].Value.Uint64()))
		current := sample{time.Since(startedAt), ReadCPUTime(), values[0].Value.Uint64(), request.isPending.Swap(false) || isUrgent()}
		if isCollecting && governor.isReduced && !current.isUrgent {
			governor.restartWindow(current) // a collection on several threads would look like saturation
		} else {
			governor.observe(current)
		}
		switch isReduced := governor.isReduced && !isCollecting; {
		case request.isReduced.Swap(isReduced) == isReduced:
		case isReduced:
			runtime.GOMAXPROCS(minThreads)
		default:
			runtime.GOMAXPROCS(maxThreads)
		}
	}
}

// collectionPredictor tells when a large heap is about to be collected, or is being marked or swept. On one thread, the runtime
// polls the network only while neither the marking nor the sweeping is runnable, so links went unread for 30 to 100 ms at a time.
type collectionPredictor struct {
	// heapBytes and growthBytes are the last sample, and a decaying maximum of its increases.
	heapBytes, growthBytes int64
}

// observe takes the size of the heap's spans in use, including those that are dead but not swept, once per sampleInterval.
func (p *collectionPredictor) observe(heapBytes, goalBytes int64) (isCollecting bool) {
	const (
		minGoalBytes = 64 << 20
		// The runtime starts a collection at least 4 MiB before its goal, and earlier if the heap grows fast.
		minLeadBytes, leadSampleCount = 12 << 20, 6
	)
	increaseBytes := heapBytes - p.heapBytes
	p.heapBytes, p.growthBytes = heapBytes, max(increaseBytes, p.growthBytes-p.growthBytes/8)
	isSweeping := increaseBytes < 0
	return goalBytes >= minGoalBytes && (isSweeping || heapBytes+minLeadBytes+leadSampleCount*p.growthBytes >= goalBytes)
}

// ReadCPUTime returns the CPU time that the process has used.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sample is the state of the process at the time now.
type sample struct {
	now, cpuTime  time.Duration
	runnableCount uint64
	isUrgent      bool
}

// governor decides between minThreads and many. It judges by CPU time, not by
// delays, since more threads do not help a process that the machine starves.
type governor struct {
	minThreads int
	isReduced  bool
	switchedAt time.Duration
	trialDelay time.Duration
	// windowStart and windowCPUTime begin the period that is being judged.
	windowStart, windowCPUTime time.Duration
}

func newGovernor(minThreads int, cpuTime time.Duration) *governor {
	return &governor{minThreads: minThreads, trialDelay: minTrialDelay, windowCPUTime: cpuTime}
}

// observe updates isReduced.
func (g *governor) observe(current sample) {
	var hasSwitched bool
	now, cpuTime := current.now, current.cpuTime
	elapsed := now - g.windowStart
	cores := float64(cpuTime-g.windowCPUTime) / float64(elapsed) / float64(g.minThreads)
	switch {
	case current.isUrgent:
		hasSwitched = g.isReduced
	case g.isReduced && cores < saturatedCores:
	case elapsed < g.getWindowLength(current.runnableCount):
		return
	case g.isReduced:
		if g.trialDelay = min(2*g.trialDelay, maxTrialDelay); now-g.switchedAt > g.trialDelay {
			g.trialDelay = minTrialDelay
		}
		hasSwitched = true
	default:
		hasSwitched = cores < lightCores
	}
	if hasSwitched {
		g.isReduced, g.switchedAt = !g.isReduced, now
	}
	g.restartWindow(current)
}

func (g *governor) restartWindow(current sample) {
	g.windowStart, g.windowCPUTime = current.now, current.cpuTime
}

// getWindowLength returns how long the present state must seem wrong before it changes.
func (g *governor) getWindowLength(runnableCount uint64) time.Duration {
	switch {
	case !g.isReduced:
		return g.trialDelay
	case runnableCount >= saturatedQueueLength:
		return 0
	case g.windowStart == g.switchedAt:
		return failedTrialTime
	default:
		return saturationTime
	}
}
