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

// RunWorker serves the stage or group that replica names, as stage.RunStages does.
func RunWorker(ctx context.Context, replica stage.Options, options WorkerOptions) error {
	members, err := newHandlers(replica.Stage, replica.Name, options)
	if err != nil {
		return err
	}
	handlers := map[string]stage.Handler{}
	for _, h := range members {
		name := options.Workload.Stages[h.stageIndex].Name
		if handlers[name] = h; len(members) > 1 {
			replica.Members = append(replica.Members, name)
		}
	}
	// The subscription outlives a drain, whose batches are reported too.
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go members[0].subscription.run(background)
	if err := stage.RunStages(ctx, replica, handlers); err != nil {
		return err // a handler may still be running
	}
	members[0].subscription.reportTimes(0)
	return members[0].close()
}

// newHandlers returns a handler for each stage of a unit. They run one at a time, and share
// the replica's speed, timer and connections.
func newHandlers(unitName, workerName string, options WorkerOptions) (handlers []*handler, err error) {
	w := options.Workload
	unitIndex := w.FindUnit(unitName)
	if unitIndex < 0 {
		return nil, fmt.Errorf("stage %q is not in workload %q", unitName, w.Name)
	}
	shared := handler{
		workload:     w,
		replica:      w.NewReplica(unitIndex, options.ReplicaIndex),
		subscription: &subscription{endpoint: options.Index, workerName: workerName},
		index:        &indexClient{endpoint: options.Index},
		crash:        options.Crash,
	}
	if !options.BurnsCPU {
		shared.timer, err = rawio.NewTimer()
	}
	unit := w.ListUnits()[unitIndex]
	for member := range unit.Stages {
		h := shared
		h.member, h.stageIndex, h.effectMode = member, unit.First+member, unit.Stages[member].EffectMode()
		handlers = append(handlers, &h)
	}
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
