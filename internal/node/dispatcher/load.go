package dispatcher

import (
	"context"
	"sync"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/sys/goruntime"
	"example.com/vireo/internal/sys/stall"
)

const (
	// Below minLoopUtilization the host's batches are too few to matter to its machine.
	minLoopUtilization = 0.05
)

// measureLoad tells the core how busy the loop and the machine are, until ctx ends.
func (e *eventLoop) measureLoad(ctx context.Context) {
	ticker := time.NewTicker(dispatch.LoadInterval)
	defer ticker.Stop()
	var machine stall.UtilizationMeter
	var steal stall.StealMonitor
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitors.Go(func() { steal.Run(ctx) })
	for sampledAt := time.Now(); ; sampledAt = time.Now() {
		initialCPUTime := goruntime.ReadCPUTime()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		loopUtilization, machineUtilization := float64(e.busyTime.Swap(0))/float64(time.Since(sampledAt)), 0.0
		processCores := float64(goruntime.ReadCPUTime()-initialCPUTime) / float64(time.Since(sampledAt))
		if loopUtilization >= minLoopUtilization {
			machineUtilization = machine.Sample(ctx)
		}
		e.post(event{inspect: func(_ time.Duration, core *dispatch.Dispatcher) {
			core.SetUtilization(loopUtilization, machineUtilization)
			core.LimitLoad(processCores, steal.GetRatio())
		}})
	}
}
