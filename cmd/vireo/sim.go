package main

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
	platform      *sim.Platform
	runCount      int
	findMinimum   bool
	admitAll      bool
	tunesBaseline bool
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
			"  vireo sim --workload demo --policy slack --runs 3 --find-minimum",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	platform := sim.NewLocalPlatform()
	addPlatformFlags(flags, &platform)
	options := &simOptions{workloadFlags: addWorkloadFlags(command).addReplicasFlag(), platform: &platform, files: addReportFileFlags(command)}
	options.trace = addTraceFlags(command)
	flags.IntVar(&options.runCount, "runs", 1, "number of consecutive seeds to run in parallel; the worst run is reported")
	flags.BoolVar(&options.findMinimum, "find-minimum", false, "search for the fewest replicas that hold in every run, starting at --replicas")
	flags.BoolVar(&options.tunesBaseline, "tune", true, "with --find-minimum, also search the parameters of a baseline")
	flags.BoolVar(&options.admitAll, "admit-all", false, "disable admission control")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.run(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func addPlatformFlags(flags *pflag.FlagSet, platform *sim.Platform) {
	flags.DurationVar(&platform.RoundTrip, "round-trip", platform.RoundTrip, "median network round trip between two nodes")
	flags.DurationVar(&platform.Commit, "commit-delay", platform.Commit, "median time to commit a log entry")
	flags.Float64Var(&platform.Jitter, "jitter", platform.Jitter, "sigma of the log-normal factor on network and commit delays")
	flags.Float64Var(&platform.HostSpread, "host-spread", platform.HostSpread, "sigma of a log-normal factor on delays that each machine keeps for a run")
	flags.Float64Var(&platform.SlowShare, "slow-share", platform.SlowShare, "`share` of the time that each machine spends in slow periods of 50 to 500ms")
	flags.DurationVar(&platform.BatchOverhead, "batch-overhead", platform.BatchOverhead, "a worker's own time per batch")
	flags.DurationVar(&platform.MessageCost, "message-cost", platform.MessageCost, "a leader's or a dispatcher's time per message")
	flags.DurationVar(&platform.ItemCost, "item-cost", platform.ItemCost, "a leader's or a dispatcher's time per request in a message")
	flags.Float64Var(&platform.LinkBytesPerSecond, "link-bytes-per-second", platform.LinkBytesPerSecond, "limit of each connection of a dispatcher; 0 for none")
	flags.IntVar(&platform.DispatcherCount, "dispatchers", 0, dispatchersUsage)
	flags.IntVar(&platform.GatewayCount, "gateways", platform.GatewayCount, "`number` of gateways")
	flags.DurationVar(&platform.Failover, "failover", platform.Failover, "time without a leader after one is lost")
	flags.DurationVar(&platform.MaxPause, "max-pause", platform.MaxPause, "longest random pause of a log node or a dispatcher; 0 for none")
	flags.Float64Var(&platform.Congestion, "congestion", platform.Congestion, "share by which delays rise for 3s at a time, such as 1 for twice as long")
	flags.DurationVar(&platform.InterferenceInterval, "interference-interval", platform.InterferenceInterval, "mean time between pauses, and between periods of congestion")
}

func (o *simOptions) run(ctx context.Context, output, progress io.Writer) error {
	goruntime.Tune(runtime.GOMAXPROCS(0), simulatorHeapBytes)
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
		Config:    sim.Config{Workload: w, Policy: o.policy, Platform: *o.platform, AdmitAll: o.admitAll},
		CellCount: o.cellCount, Tolerance: defaultTolerance, TunesBaseline: o.tunesBaseline,
		OnTrial: func(trial plan.Trial) { fmt.Fprintln(progress, trial) },
	}
	if search.Seeds, err = plan.ListSeeds(w.Seed, o.runCount); err != nil {
		return search, err
	}
	search.Config.Fleet, err = o.buildFleet(w)
	if o.replicas != "" {
		search.Start = search.Config.Fleet.CountReplicas()
	}
	return search, err
}
