package main

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/workload"
)

// demoCoreCount is what the demo's processes need to run at full speed without
// waiting for a core; see journal/load-generator.md.
const demoCoreCount = 6

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a small cluster under load for 20 seconds, and report",
		Long: "Starts three log nodes, two gateways and a few dozen simulated workers as separate processes, sends them\n" +
			"up to 1,500 requests/s, checks every answer, and compares the fleet with those that other schedulers need.\n" +
			"It fits two cores, and leaves no process or file behind.",
		Example: "  vireo demo\n  vireo demo --html demo.html",
		Args:    cobra.NoArgs,
	}
	files := addReportFileFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runDemo(command.Context(), files, command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func runDemo(ctx context.Context, files *reportFiles, output, progress io.Writer) error {
	w, err := workload.LoadBuiltin("demo")
	if err != nil {
		return err
	}
	if coreCount := runtime.GOMAXPROCS(0); coreCount < demoCoreCount {
		factor := demoCoreCount / float64(coreCount)
		w = w.ScaleTime(factor)
		fmt.Fprintf(progress, "To fit %d cores, stage times and deadlines are multiplied by %.2g, and rates are divided by it.\n", coreCount, factor)
	}
	fleet, err := plan.ParseFleet(w, pb.DefaultPolicy, "", 1)
	if err != nil {
		return err
	}
	fmt.Fprintf(progress, "%d teams send %.0f requests/s through one shared chain of %d stages.\n", len(w.Streams), w.ComputeTotalRate(), len(w.Stages))
	layout := plan.ChooseLayout(fleet, pb.DefaultPolicy, 0)
	result, err := bench.RunLocal(ctx, bench.Options{Workload: w, Progress: progress}, bench.Local{Policy: pb.DefaultPolicy, Fleet: fleet, Layout: layout})
	if err != nil {
		return err
	}
	if err := writeBenchReport(output, files, result); err != nil {
		return err
	}
	fmt.Fprint(progress, "\nSimulating the smallest fleet for each scheduler.\n\n")
	comparison, err := plan.Compare(ctx, w)
	if err != nil {
		return err
	}
	return comparison.WriteText(output)
}
