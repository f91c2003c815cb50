package simstage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/stage"
)

// WorkerOptions describes one simulated worker.
type WorkerOptions struct {
	Workload *workload.Workload
	// ReplicaIndex is that of the first slot. It is unique within the stage, and draws the replica's speed.
	ReplicaIndex int
	// BurnsCPU spends the modelled time on the CPU instead of asleep.
	BurnsCPU bool
	Index    Endpoint
	// Crash ends the process, for a poison document of mode "crash".
	Crash func()
}

// RunWorker serves the stage or group that replica names, as stage.RunSlots does.
func RunWorker(ctx context.Context, replica stage.Options, options WorkerOptions) error {
	conditions := &subscription{endpoint: options.Index, workerName: replica.Name}
	slots := make([][]*handler, max(replica.Slots, 1))
	for slot := range slots {
		members, err := newHandlers(replica.Stage, conditions, options)
		if err != nil {
			return err
		}
		slots[slot] = members
		options.ReplicaIndex++
	}
	if len(slots[0]) > 1 {
		for _, h := range slots[0] {
			replica.Members = append(replica.Members, options.Workload.Stages[h.stageIndex].Name)
		}
	}
	// The subscription outlives a drain, whose batches are reported too.
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go conditions.run(background)
	err := stage.RunSlots(ctx, replica, func(name string, slot int) (stage.Handler, error) {
		return slots[slot][slices.Index(replica.ListStages(), name)], nil
	})
	if err != nil {
		return err // a handler may still be running
	}
	conditions.reportTimes(0)
	for _, members := range slots {
		err = errors.Join(err, members[0].close())
	}
	return err
}

// newHandlers returns a handler for each stage of a unit, for one slot. They run one at a time, and share
// the replica's speed, timer and connections.
func newHandlers(unitName string, conditions *subscription, options WorkerOptions) (handlers []*handler, err error) {
	w := options.Workload
	unitIndex := w.FindStage(unitName)
	if unitIndex < 0 {
		return nil, fmt.Errorf("stage %q is not in workload %q", unitName, w.Name)
	}
	shared := handler{
		workload:     w,
		replica:      w.NewReplica(unitIndex, options.ReplicaIndex),
		subscription: conditions,
		index:        &indexClient{endpoint: options.Index},
		crash:        options.Crash,
	}
	if !options.BurnsCPU {
		shared.timer, err = rawio.NewTimer()
	}
	shared.stageIndex, shared.effectMode = unitIndex, w.Stages[unitIndex].EffectMode()
	handlers = append(handlers, &shared)
	return handlers, err
}

// close releases what the handlers of a unit share.
func (h *handler) close() error {
	h.index.disconnect()
	if h.timer == nil {
		return nil
	}
	return h.timer.Close()
}
