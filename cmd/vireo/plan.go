package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/sys/goruntime"
)

type planOptions struct {
	*workloadFlags
	search    plan.Options
	delays    *platformFlags
	baselines []string
	files     *reportFiles
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan (--workload FILE | --trace FILE --profile FILE)",
		Short: "Find the fewest replicas and machines that hold a workload",
		Long: "Searches by simulation for the smallest fleet that holds the workload, beside the fleets that the baselines need.\n" +
			"It also sizes the partitions, cells, dispatchers and gateways for separate machines; their flags are minima.\n" +
			"The planner uses seeds of its own, and ignores the workload's events and faults.",
		Example: "  vireo plan --workload demo\n" +
			"  vireo plan --workload demo --zones 3 --survive-zone\n" +
			"  vireo plan --trace arrivals.csv --profile profile.json --deadline 500ms\n" +
			"  vireo plan --workload reference --machine-cores 16 --drift 0.1 --spare 0.05 --delays shared --html plan.html",
		Args: cobra.NoArgs,
	}
	options := &planOptions{workloadFlags: addWorkloadFlags(command), search: plan.NewOptions(), files: addReportFileFlags(command)}
	flags, search := command.Flags(), &options.search
	options.delays = addPlatformFlags(flags, &search.Platform)
	flags.Lookup("seed").Hidden = true
	flags.StringSliceVar(&options.baselines, "compare", search.Policies[1:], "baseline policies to compare with; empty for none, which is faster")
	flags.IntVar(&search.RunCount, "runs", search.RunCount, "number of seeds that a fleet must hold")
	flags.Float64Var(&search.RequestsPerRun, "requests-per-run", search.RequestsPerRun, "search on the busiest part of the workload with about this many requests")
	flags.BoolVar(&search.TunesBaseline, "tune", search.TunesBaseline, "also search the parameters of the baselines")
	flags.BoolVar(&search.AdmitAll, "admit-all", false, "disable admission control, to see what it costs")
	markAdvancedFlags(flags, "tune", "admit-all")
	flags.Float64Var(&search.Drift, "drift", 0,
		"plan for stages that are slower than their cost curves by this `share` (default: 0.2 with a measured profile, otherwise 0)")
	flags.Float64Var(&search.Spare, "spare", 0, "add this `share` of replicas to each stage, such as 0.05, rounded up")
	flags.BoolVar(&search.SurvivesZone, "survive-zone", false, "add the workers, dispatchers and gateways that hold the workload without any one of --zones")
	flags.Float64Var(&search.MachineBytesPerSecond, "machine-bytes-per-second", search.MachineBytesPerSecond,
		"what one machine can send, for the numbers of cells, dispatchers and gateways; 6e7 with --delays shared")
	flags.Lookup("machine-cores").Usage = "answer in worker machines with this `number` of cores, and in total cores"
	options.trace = addTraceFlags(command)
	command.MarkFlagsMutuallyExclusive("trace", "duration")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.run(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func (o *planOptions) run(ctx context.Context, output, progress io.Writer) error {
	goruntime.Tune(runtime.GOMAXPROCS(0), simulatorHeapBytes)
	if err := o.delays.apply(output); err != nil {
		return err
	}
	w, warnings, err := o.loadInput(output)
	if err != nil {
		return err
	}
	if !o.flags.Changed("drift") {
		o.search.Drift = o.trace.profileDrift
	}
	o.search.Policies = append([]string{o.policy}, slices.DeleteFunc(o.baselines, func(name string) bool { return name == o.policy })...)
	o.search.CellCount, o.search.MeasuresCurves = o.cellCount, o.files.htmlPath != ""
	o.search.MachineCores, o.search.Fuse = o.machineCoreCount, o.groups
	if o.delays.source == sharedDelays && !o.flags.Changed("machine-bytes-per-second") {
		o.search.MachineBytesPerSecond = plan.SharedMachineBytesPerSecond
	}
	logger := log.New(progress, "", 0)
	o.search.OnProgress = func(line string) { logger.Print(line) }
	if len(o.search.Policies) > 1 {
		fmt.Fprintf(progress, "Also sizing %q, which takes most of the time; --compare= skips that.\n", o.search.Policies[1:])
	}
	result, err := plan.Build(ctx, w, o.search)
	if err != nil {
		return err
	}
	result.Warnings = append(warnings, result.Warnings...)
	if err := result.WriteText(output); err != nil {
		return err
	}
	return o.files.write(result, result.BuildPage())
}
