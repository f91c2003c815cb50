package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/scenario"
)

func newBenchScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenario NAME --workload FILE",
		Short: "Measure what a planned change costs under load",
		Long: `Runs the workload on a local cluster and performs one planned change meanwhile.
The exit status is 1 unless the fleet holds the workload with no violation, and
99% of the requests offered during the change are on time.

Scenarios:`,
		Example: `  vireo bench scenario restart-nodes --workload demo --duration 30s
  vireo bench scenario ramp --workload reference --replicas 700 --duration 3m`,
		Args: cobra.ExactArgs(1),
	}
	for _, change := range scenario.List() {
		command.Long += fmt.Sprintf("\n  %-16s %s", change.Name, change.Summary)
		command.ValidArgs = append(command.ValidArgs, cobra.CompletionWithDesc(change.Name, change.Summary))
	}
	var local bench.Local
	workloadFlags, files := addWorkloadFlags(command).addReplicasFlag().addDispatchersFlag(), addReportFileFlags(command)
	command.Flags().StringVar(&local.DataDirectory, "data-dir", "", "keep the cluster's data and logs in this new `directory` (default: a temporary one)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change, err := scenario.Find(arguments[0])
		if err != nil {
			return err
		}
		options := bench.Options{Progress: command.ErrOrStderr()}
		if options.Workload, err = workloadFlags.loadWorkload(); err != nil {
			return err
		}
		workloadFlags.prefersStageWorkers = change.ScalesStages
		local.Policy, local.DispatcherCount = workloadFlags.policy, workloadFlags.selectDispatcherCount(options.Workload)
		if local.Fleet, local.Layout, err = workloadFlags.buildFleet(options.Workload); err != nil {
			return err
		}
		result, err := change.Run(command.Context(), options, local)
		if err != nil {
			return err
		}
		return errors.Join(result.WriteText(command.OutOrStdout()), files.write(result, result.BuildPage()), result.Check())
	}
	return command
}
