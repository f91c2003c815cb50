package simstage

import (
	"context"
	"fmt"

	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/stage"
)

// WorkerOptions describes one simulated replica.
type WorkerOptions struct {
	Workload *workload.Workload
	// ReplicaIndex is unique within the stage, and draws the replica's speed.
	ReplicaIndex int
	// BurnsCPU spends the modelled time on the CPU instead of asleep.
	BurnsCPU bool
	Index    Endpoint
	// Crash ends the process, for a poison document of mode "crash".
	Crash func()
}

// RunWorker serves the stage that replica names, as stage.Run does.
func RunWorker(ctx context.Context, replica stage.Options, options WorkerOptions) error {
	h, err := newHandler(replica.Stage, replica.Name, options)
	if err != nil {
		return err
	}
	// The subscription outlives a drain, whose batches are reported too.
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go h.subscription.run(background)
	if err := stage.Run(ctx, replica, h); err != nil {
		return err // the handler may still be running
	}
	h.subscription.reportTimes(0)
	return h.close()
}

func newHandler(stageName, workerName string, options WorkerOptions) (*handler, error) {
	stageIndex := options.Workload.FindStage(stageName)
	if stageIndex < 0 {
		return nil, fmt.Errorf("stage %q is not in workload %q", stageName, options.Workload.Name)
	}
	h := &handler{
		workload:     options.Workload,
		stageIndex:   stageIndex,
		effectMode:   options.Workload.Stages[stageIndex].EffectMode(),
		replica:      options.Workload.NewReplica(stageIndex, options.ReplicaIndex),
		subscription: &subscription{endpoint: options.Index, workerName: workerName},
		index:        &indexClient{endpoint: options.Index},
		crash:        options.Crash,
	}
	var err error
	if !options.BurnsCPU {
		h.timer, err = rawio.NewTimer()
	}
	return h, err
}

func (h *handler) close() error {
	h.index.disconnect()
	if h.timer == nil {
		return nil
	}
	return h.timer.Close()
}
