package goruntime

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

// simulatedProcess uses parallelCores on many threads, and serialCores on one.
type simulatedProcess struct {
	*governor
	sample
}

// run returns the time spent on one thread.
func (p *simulatedProcess) run(duration time.Duration, serialCores, parallelCores float64) (serialTime time.Duration) {
	for end := p.now + duration; p.now < end; p.observe(p.sample) {
		cores := parallelCores
		if p.isReduced {
			cores, serialTime = serialCores, serialTime+sampleInterval
		}
		p.now, p.cpuTime = p.now+sampleInterval, p.cpuTime+time.Duration(cores*float64(sampleInterval))
	}
	return serialTime
}

func startSerialProcess(t *testing.T) *simulatedProcess {
	p := &simulatedProcess{governor: newGovernor(1, 0)}
	require.Equal(t, time.Minute-minTrialDelay, p.run(time.Minute, 0.5, 1.4))
	return p
}

func TestShortBurstStaysOnOneThread(t *testing.T) {
	p := startSerialProcess(t)
	for range 10 {
		p.run(saturationTime/2, 1, 3)
		require.Equal(t, time.Second, p.run(time.Second, 0.5, 1.4))
	}
}

func TestFloodGetsEveryThreadUntilItEnds(t *testing.T) {
	p := startSerialProcess(t)
	require.Equal(t, saturationTime, p.run(time.Minute, 1, 4))
	require.GreaterOrEqual(t, p.run(time.Minute, 0.5, 1.4), time.Minute-2*minTrialDelay)
}

func TestLoadThatOnlySeemsLightIsRarelyTriedOnOneThread(t *testing.T) {
	p := startSerialProcess(t)
	p.run(2*maxTrialDelay, 1, 1.3)
	require.LessOrEqual(t, p.run(10*maxTrialDelay, 1, 1.3), 10*failedTrialTime)
}

func TestUrgentWorkGetsEveryThreadAtOnce(t *testing.T) {
	p := startSerialProcess(t)
	p.isUrgent = true
	require.Equal(t, sampleInterval, p.run(time.Minute, 0.5, 1.4))
	p.isUrgent = false
	require.Equal(t, time.Minute-minTrialDelay, p.run(time.Minute, 0.5, 1.4))
}

func TestLongRunQueueGetsEveryThreadAtOnce(t *testing.T) {
	p := startSerialProcess(t)
	p.runnableCount = saturatedQueueLength
	require.Equal(t, sampleInterval, p.run(time.Minute, 1, 4))
}

func TestThresholdsScaleWithTheFewestThreads(t *testing.T) {
	p := &simulatedProcess{governor: newGovernor(3, 0)}
	require.Equal(t, time.Minute-minTrialDelay, p.run(time.Minute, 2, 3))
	require.Equal(t, saturationTime, p.run(time.Minute, 2.9, 6))
}

func TestFollowLoadSetsTheThreadCount(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isUrgent atomic.Bool
	request := newThreadRequest()
	goroutines.Go(func() { followLoad(ctx, 1, isUrgent.Load, request) })
	testwait.Until(t, "the idle process has one thread", func() bool { return runtime.GOMAXPROCS(0) == 1 })
	isUrgent.Store(true)
	testwait.Until(t, "it has both again", func() bool { return runtime.GOMAXPROCS(0) == 2 })
	isUrgent.Store(false)
	testwait.Until(t, "it has one thread again", func() bool { return runtime.GOMAXPROCS(0) == 1 })
	request.send()
	testwait.Until(t, "a request restores both", func() bool { return runtime.GOMAXPROCS(0) == 2 })
}

func TestCollectionOfALargeHeapIsPredictedUntilItsSweepEnds(t *testing.T) {
	const mebibyte, goalBytes, triggerBytes = 1 << 20, 468 << 20, 464 << 20
	for _, growthBytes := range []int64{mebibyte / 4, mebibyte, 10 * mebibyte} {
		predictor := collectionPredictor{heapBytes: 20 * mebibyte}
		var sampleCount, predictedCount int
		for heapBytes := predictor.heapBytes; heapBytes < triggerBytes; heapBytes += growthBytes {
			if sampleCount++; predictor.observe(heapBytes, goalBytes) {
				predictedCount++
			}
		}
		require.GreaterOrEqual(t, predictedCount, 3, "growthBytes %d", growthBytes)
		require.Less(t, predictedCount, sampleCount/5, "growthBytes %d", growthBytes)
		for _, heapBytes := range []int64{goalBytes, 300 * mebibyte, 30 * mebibyte} {
			require.True(t, predictor.observe(heapBytes, goalBytes), "heapBytes %d", heapBytes)
		}
		require.False(t, predictor.observe(30*mebibyte+growthBytes, goalBytes))
	}
	require.False(t, new(collectionPredictor).observe(15*mebibyte, 16*mebibyte), "a small heap is collected too often")
}
