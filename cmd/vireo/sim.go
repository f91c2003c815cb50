package main

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/goruntime"
)

// defaultTolerance is the share of a fleet by which a search may exceed the minimum.
const defaultTolerance = 0.005

// simulatorHeapBytes is the part of the heap that gets huge pages.
const simulatorHeapBytes = 512 << 20

type simOptions struct {
	*workloadFlags
	delays        *platformFlags
	runCount      int
	findMinimum   bool
	admitAll      bool
	tunesBaseline bool
	autoscale     autoscaleFlags
	files         *reportFiles
}

func newSimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sim (--workload FILE | --trace FILE --profile FILE)",
		Short: "Run a workload in the simulator",
		Long: "Runs the production scheduler and admission control on a virtual clock, and prints the report that bench would.\n" +
			"The same flags give the same report.",
		Example: "  vireo sim --workload reference --replicas 700\n" +
			"  vireo sim --trace arrivals.csv --profile profile.json --deadline 500ms --replicas 4,12\n" +
			"  vireo sim --workload day --autoscale\n" +
			"  vireo sim --workload demo --runs 3 --find-minimum",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	delays := addPlatformFlags(flags, new(sim.NewLocalPlatform()))
	options := &simOptions{workloadFlags: addWorkloadFlags(command).addReplicasFlag(), delays: delays, files: addReportFileFlags(command)}
	options.trace = addTraceFlags(command)
	flags.IntVar(&options.runCount, "runs", 1, "number of consecutive seeds to run in parallel; the worst run is reported")
	flags.BoolVar(&options.findMinimum, "find-minimum", false, "search for the fewest replicas that hold in every run, starting at --replicas")
	flags.BoolVar(&options.tunesBaseline, "tune", true, "with --find-minimum, also search the parameters of a baseline")
	flags.BoolVar(&options.admitAll, "admit-all", false, "disable admission control")
	markAdvancedFlags(flags, "tune", "admit-all")
	options.autoscale.register(flags)
	command.MarkFlagsMutuallyExclusive("autoscale", "find-minimum")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.run(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func (o *simOptions) run(ctx context.Context, output, progress io.Writer) error {
	goruntime.Tune(runtime.GOMAXPROCS(0), simulatorHeapBytes)
	if err := o.delays.apply(output); err != nil {
		return err
	}
	w, warnings, err := o.loadInput(output)
	if err != nil {
		return err
	}
	search, err := o.buildSearch(w, progress)
	if err != nil {
		return err
	}
	var trial plan.Trial
	if o.findMinimum {
		trial, err = search.FindMinimum(ctx)
	} else {
		trial, err = plan.RunTrial(ctx, search.Config, search.Seeds)
	}
	if err != nil {
		return err
	}
	worst := trial.FindWorst()
	worst.Warnings = append(warnings, worst.Warnings...)
	if err := worst.WriteText(output); err != nil {
		return err
	}
	if len(trial) > 1 || o.findMinimum {
		fmt.Fprintln(output, trial)
	}
	page := worst.BuildPage()
	if o.findMinimum && o.files.htmlPath != "" {
		curve, err := search.MeasureCurve(ctx, trial)
		if err != nil {
			return err
		}
		chart := plan.PlotCurves(plan.Sizing{Policy: o.policy, Curve: curve})
		page.Sections = slices.Insert(page.Sections, 0, report.Section{Heading: "Other fleets", Charts: []report.Chart{chart}})
	}
	return o.files.write(worst, page)
}

func (o *simOptions) buildSearch(w *workload.Workload, progress io.Writer) (search plan.Search, err error) {
	search = plan.Search{
		Config:    sim.Config{Workload: w, Policy: o.policy, Platform: *o.delays.platform, AdmitAll: o.admitAll, PartitionCount: o.partitionCount},
		CellCount: o.cellCount, Tolerance: defaultTolerance, TunesBaseline: o.tunesBaseline,
		OnTrial: func(trial plan.Trial) { fmt.Fprintln(progress, trial) },
	}
	if search.Config.Autoscaler, err = o.autoscale.buildAutoscaler(); err != nil {
		return search, err
	}
	if search.Seeds, err = plan.ListSeeds(w.Seed, o.runCount); err != nil {
		return search, err
	}
	o.prefersStageWorkers = o.autoscale.isEnabled
	search.Config.Fleet, search.Config.Layout, err = o.buildFleet(w)
	if o.replicas != "" {
		search.Start = search.Config.Fleet.CountReplicas()
	}
	return search, err
}
