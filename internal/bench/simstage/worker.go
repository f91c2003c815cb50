package simstage

import (
	"context"
	"errors"
	"fmt"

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

// RunWorker serves the stages that replica names, as stage.RunSlots does. replica.Stage must be a stage of the workload, also with members.
func RunWorker(ctx context.Context, replica stage.Options, options WorkerOptions) error {
	w, conditions := options.Workload, &subscription{endpoint: options.Index, workerName: replica.Name}
	for _, name := range append([]string{replica.Stage}, replica.Members...) {
		if w.FindStage(name) < 0 {
			return fmt.Errorf("stage %q is not in workload %q", name, w.Name)
		}
	}
	slots := make([]*slotResources, max(replica.Slots, 1))
	for index := range slots {
		resources, err := newSlotResources(options)
		if err != nil {
			return err
		}
		slots[index] = resources
	}
	// The subscription outlives a drain, whose batches are reported too.
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go conditions.run(background)
	err := stage.RunSlots(ctx, replica, func(name string, slot int) (stage.Handler, error) {
		h := newHandler(name, replica.Stage, slot, options)
		h.slotResources, h.subscription = slots[slot], conditions
		h.indexes = append(h.indexes, h.index)
		return h, nil
	})
	if err != nil {
		return err // a handler may still be running
	}
	conditions.reportTimes(0)
	for _, resources := range slots {
		err = errors.Join(err, resources.close())
	}
	return err
}

// newHandler returns a handler that lacks its slotResources and subscription.
func newHandler(stageName, nominalStageName string, slot int, options WorkerOptions) *handler {
	w := options.Workload
	stageIndex := w.FindStage(stageName)
	return &handler{
		workload: w, stageIndex: stageIndex, effectMode: w.Stages[stageIndex].EffectMode(), crash: options.Crash, index: &indexClient{endpoint: options.Index},
		replica: w.NewSlotReplica(stageIndex, w.FindStage(nominalStageName), options.ReplicaIndex+slot),
	}
}

// slotResources is what the handlers of one slot share, since they run one at a time.
type slotResources struct {
	timer *rawio.Timer // nil in burn mode
	// indexes has a client for each handler, since a readiness check can overlap with another stage's batch.
	indexes []*indexClient
	// documents and results are reused between batches.
	documents []workload.Document
	results   []stage.Result
}

func newSlotResources(options WorkerOptions) (_ *slotResources, err error) {
	resources := &slotResources{}
	if !options.BurnsCPU {
		resources.timer, err = rawio.NewTimer()
	}
	return resources, err
}

func (r *slotResources) close() error {
	for _, index := range r.indexes {
		index.disconnect()
	}
	if r.timer == nil {
		return nil
	}
	return r.timer.Close()
}
