package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench/calibration"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
)

const costsFileName = "costs.json"

func newBenchCalibrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "calibrate --output-dir DIR",
		Short: "Measure the platform's CPU costs on this machine, for plan and sim",
		Long: "Runs short benchmarks, fits the CPU time of each role per message, item and byte, and prints the errors.\n" +
			"It writes " + costsFileName + ", for --costs. It takes about four minutes and needs 8 idle cores.\n" +
			"A repeated command keeps the measurements that DIR already has.",
		Example: "  vireo bench calibrate --output-dir calibration\n" +
			"  vireo plan --workload reference --machine-cores 16 --costs calibration/" + costsFileName,
		Args: cobra.NoArgs,
	}
	directory := command.Flags().String("output-dir", "", "`directory` for the measurements and the costs")
	requireFlags(command, "output-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runCalibration(command.Context(), *directory, command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func runCalibration(ctx context.Context, directory string, output, progress io.Writer) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	var samples []calibration.Sample
	cases := calibration.ListCases()
	for index, selected := range cases {
		fmt.Fprintf(progress, "Case %d of %d: %s\n", index+1, len(cases), selected)
		measured, err := selected.Measure(ctx, directory)
		if err != nil {
			return err
		}
		samples = append(samples, calibration.Sample{Case: selected, Measured: measured})
	}
	costs, err := calibration.Fit(ctx, samples, sim.NewMeasuredCosts())
	if err != nil {
		return err
	}
	path := filepath.Join(directory, costsFileName)
	if err := report.WriteJSON(path, costs); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "Measured per request, with the error of the simulator:\n\n%s\nUse these costs with --costs %s\n",
		calibration.FormatErrors(samples, &costs), path)
	return err
}
