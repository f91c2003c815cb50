package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/trace"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/goruntime"
)

type planOptions struct {
	*workloadFlags
	search    plan.Options
	baselines []string
	files     *reportFiles

	tracePath, profilePath string
	deadline               time.Duration
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan (--workload FILE | --trace FILE --profile FILE)",
		Short: "Find the fewest replicas per stage that hold a workload",
		Long: "Searches by simulation for the smallest fleet that holds the workload, beside the fleets that the baselines need.\n" +
			"The planner uses seeds of its own, and ignores the workload's events and faults.",
		Example: "  vireo plan --workload demo\n" +
			"  vireo plan --trace arrivals.csv --profile profile.json --deadline 500ms\n" +
			"  vireo plan --workload reference --drift 0.1 --spare 0.05 --round-trip 3ms --commit-delay 6ms --jitter 0.35 --html plan.html",
		Args: cobra.NoArgs,
	}
	options := &planOptions{workloadFlags: addWorkloadFlags(command), search: plan.NewOptions(), files: addReportFileFlags(command)}
	flags, search := command.Flags(), &options.search
	addPlatformFlags(flags, &search.Platform)
	flags.Lookup("seed").Hidden = true
	flags.StringSliceVar(&options.baselines, "compare", search.Policies[1:], "policies to compare with; empty for none")
	flags.IntVar(&search.RunCount, "runs", search.RunCount, "number of seeds that a fleet must hold")
	flags.Float64Var(&search.RequestsPerRun, "requests-per-run", search.RequestsPerRun, "simulate only the busiest part of the workload with about this many requests")
	flags.BoolVar(&search.TunesBaseline, "tune", false, "also search the parameters of the baselines, which takes several times as long")
	flags.Float64Var(&search.Drift, "drift", 0, "plan for stages that are slower than their cost curves by this `share`, such as 0.1")
	flags.Float64Var(&search.Spare, "spare", 0, "add this `share` of replicas to each stage, such as 0.05, rounded up")
	flags.StringVar(&options.tracePath, "trace", "", "CSV `file` with one request per row: time and, optionally, stream, size_bytes, type and deadline_ms")
	flags.StringVar(&options.profilePath, "profile", "", "`file` with the stages' cost curves, as written by vireo profile")
	flags.DurationVar(&options.deadline, "deadline", 0, "deadline of the trace's requests that state none")
	command.MarkFlagsOneRequired("workload", "trace")
	command.MarkFlagsRequiredTogether("trace", "profile")
	for _, name := range []string{"workload", "warmup", "duration"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
	command.MarkFlagsMutuallyExclusive("workload", "deadline")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.run(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func (o *planOptions) run(ctx context.Context, output, progress io.Writer) error {
	goruntime.Tune(runtime.GOMAXPROCS(0), simulatorHeapBytes)
	w, err := o.loadInput(output)
	if err != nil {
		return err
	}
	o.search.Policies = append([]string{o.policy}, slices.DeleteFunc(o.baselines, func(name string) bool { return name == o.policy })...)
	o.search.CellCount, o.search.MeasuresCurves = o.cellCount, o.files.htmlPath != ""
	o.search.OnTrial = func(trial plan.Trial) { fmt.Fprintln(progress, trial) }
	result, err := plan.Build(ctx, w, o.search)
	if err != nil {
		return err
	}
	if err := result.WriteText(output); err != nil {
		return err
	}
	return o.files.write(result, result.BuildPage())
}

// loadInput returns the workload file, or the workload of a trace, which it describes on output.
func (o *planOptions) loadInput(output io.Writer) (*workload.Workload, error) {
	if o.tracePath == "" {
		return o.loadWorkload()
	}
	profile, err := workload.LoadProfile(o.profilePath)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(o.tracePath)
	if err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	defer file.Close()
	requests, err := trace.Read(file, o.deadline)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", o.tracePath, err)
	}
	w, err := requests.BuildWorkload(filepath.Base(o.tracePath), profile)
	if err != nil {
		return nil, fmt.Errorf("trace %s with profile %s: %w", o.tracePath, o.profilePath, err)
	}
	_, err = fmt.Fprintln(output, requests.Describe(w))
	return w, err
}
