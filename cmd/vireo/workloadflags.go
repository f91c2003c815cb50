package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/workload"
)

const dispatchersUsage = "`number` of \"vireo dispatcher\" processes; with none, the log nodes dispatch"

// workloadFlags selects a workload and the fleet that runs it.
type workloadFlags struct {
	command         *cobra.Command
	flags           *pflag.FlagSet
	path            string
	replicas        string
	cellCount       int
	partitionCount  int
	dispatcherCount int
	slotCount       int
	// machineCoreCount is 0 unless --machine-cores is set.
	machineCoreCount int
	policy           string
	seed             uint64
	warmup, duration time.Duration
	groups           string
	// prefersStageWorkers is for a run that starts and stops the workers of single stages.
	prefersStageWorkers bool
	// isLocal means that the command starts a cluster on this machine.
	isLocal bool
	// trace is nil for a command that takes no trace.
	trace *traceFlags
}

// addWorkloadFlags adds every flag but --replicas and --slots; see addReplicasFlag.
func addWorkloadFlags(command *cobra.Command) *workloadFlags {
	f := &workloadFlags{command: command, flags: command.Flags()}
	f.flags.StringVar(&f.path, "workload", "", "workload `file`, or the name of a built-in one such as demo or reference")
	f.flags.IntVar(&f.cellCount, "cells", 1, "number of cells")
	f.flags.StringVar(&f.policy, "policy", pb.DefaultPolicy, "scheduling `policy`: deadline, slack, tiers, priority, fifo or silo, optionally followed by :key=value,...")
	markAdvancedFlags(f.flags, "policy")
	f.flags.Var((*slotCountValue)(&f.machineCoreCount), "machine-cores", "run the replicas as machines with up to this `number` of slots, each of which hosts every stage")
	f.flags.StringVar(&f.groups, "fuse", "", "let these `groups` of stages share their workers: FIRST..LAST,..., max for the longest that a batch can pass, or none (default: the workload's)")
	command.MarkFlagsMutuallyExclusive("fuse", "machine-cores")
	f.flags.Uint64Var(&f.seed, "seed", 0, "random seed (default: the workload's)")
	f.flags.DurationVar(&f.warmup, "warmup", 0, "time before measurement starts (default: the workload's)")
	f.flags.DurationVar(&f.duration, "duration", 0, "measured time (default: the workload's)")
	return f
}

func (f *workloadFlags) addReplicasFlag() *workloadFlags {
	f.flags.StringVar(&f.replicas, "replicas", "", "fleet size as a total `N`, or N1,N2,... per stage or group; a total of 80 or more runs on machines that host every stage "+
		"(default: an estimate with room to spare)")
	addPartitionsFlag(f.flags, &f.partitionCount)
	addSlotsFlag(f.flags, &f.slotCount, "run the replicas as workers of one stage or group, with up to this `number` of slots")
	f.command.MarkFlagsMutuallyExclusive("slots", "machine-cores")
	return f
}

func addPartitionsFlag(flags *pflag.FlagSet, partitionCount *int) {
	flags.IntVar(partitionCount, "partitions", 0, "`number` of partitions, each with its own cells, dispatchers and workers "+
		"(default: one for every 4 cells, if each then has about 400 replicas or more)")
}

// addDispatchersFlag is for the commands that start a cluster on this machine.
func (f *workloadFlags) addDispatchersFlag() *workloadFlags {
	f.flags.IntVar(&f.dispatcherCount, "dispatchers", 0, dispatchersUsage+" (default: as many as the workload needs)")
	cells := f.flags.Lookup("cells")
	cells.Usage, cells.DefValue = "`number` of cells (default: one for every 160,000 requests/s of the workload)", "0"
	f.isLocal = true
	return f
}

func (f *workloadFlags) selectCellCount(w *workload.Workload) int {
	if !f.isLocal || f.flags.Changed("cells") {
		return f.cellCount
	}
	return plan.ChooseLocalCellCount(w)
}

func (f *workloadFlags) selectDispatcherCount(w *workload.Workload) int {
	if f.flags.Changed("dispatchers") {
		return f.dispatcherCount
	}
	count := plan.ChooseLocalDispatcherCount(w, f.selectCellCount(w), runtime.GOMAXPROCS(0))
	_, layout, err := f.buildFleet(w)
	if err != nil || !layout.HostsAllStages { // every caller reports the error of buildFleet
		return count
	}
	return min(count, plan.CountDispatchersForMachines(w))
}

// loadWorkload reads the workload and applies the flags that override it.
func (f *workloadFlags) loadWorkload() (*workload.Workload, error) {
	if f.path == "" {
		return nil, errors.New("--workload is required")
	}
	w, err := workload.Load(f.path)
	if err != nil {
		return nil, err
	}
	return w, f.applyOverrides(w)
}

// loadInput is loadWorkload for a command that also takes a trace. It describes
// a trace on output, and returns the warnings about it.
func (f *workloadFlags) loadInput(output io.Writer) (w *workload.Workload, warnings []string, err error) {
	if f.path == "" && f.trace.path == "" {
		return nil, nil, errors.New("--workload is required, or else --trace and --profile")
	} else if f.path != "" {
		w, err = f.loadWorkload()
		return w, nil, err
	}
	replay, err := f.trace.loadReplay(output)
	if err != nil {
		return nil, nil, err
	}
	return replay.Workload, replay.Warnings, f.applyOverrides(replay.Workload)
}

func (f *workloadFlags) applyOverrides(w *workload.Workload) error {
	if f.flags.Changed("seed") {
		w.Seed = f.seed
	}
	if f.flags.Changed("warmup") {
		w.WarmupSeconds = f.warmup.Seconds()
	}
	if f.flags.Changed("duration") {
		w.DurationSeconds = f.duration.Seconds()
	}
	if err := w.Validate(); err != nil {
		return fmt.Errorf("--warmup or --duration: %w", err)
	}
	if f.flags.Changed("fuse") {
		if err := w.Fuse(f.groups); err != nil {
			return fmt.Errorf("--fuse: %w", err)
		}
	}
	return nil
}

// buildFleet chooses the layout itself, unless a flag, a group or a count per stage implies one.
func (f *workloadFlags) buildFleet(w *workload.Workload) (workload.Fleet, workload.Layout, error) {
	fleet, err := plan.ParseFleet(w, f.policy, f.replicas, f.selectCellCount(w))
	hasGroups := f.flags.Changed("fuse") || len(w.ListGroups()) < len(w.Stages)
	if hasGroups || f.machineCoreCount > 0 || f.flags.Changed("slots") || strings.Contains(f.replicas, ",") || f.prefersStageWorkers {
		return fleet, f.getLayout(w), err
	}
	return fleet, plan.ChooseLayout(fleet, f.policy, f.partitionCount), err
}

func (f *workloadFlags) getLayout(w *workload.Workload) workload.Layout {
	return workload.Layout{SlotCount: cmp.Or(f.machineCoreCount, f.slotCount), HostsAllStages: f.machineCoreCount > 0, Groups: w.ListGroups()}
}
