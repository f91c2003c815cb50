package main

import (
	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench/pathreport"
	"example.com/vireo/internal/ops/pathtrace"
)

func newBenchTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace DIR...",
		Short: "Show where the time of a benchmark's requests went",
		Long: "Merges the files that the nodes, the workers and vireo bench write while " + pathtrace.DirectoryVariable + " names a directory.\n" +
			"For each deadline it prints the legs of the path, and the legs and nodes that delayed the slowest requests.\n" +
			"Keep each machine's files in a directory of their own, in or below DIR: each directory gets its own clock offset.",
		Example: "  " + pathtrace.DirectoryVariable + "=$PWD/trace vireo bench --workload reference\n" +
			"  vireo bench trace --skip 10s --max-deadline 150ms trace",
		Args: cobra.MinimumNArgs(1),
	}
	var options pathreport.Options
	flags := command.Flags()
	flags.DurationVar(&options.Skip, "skip", 0, "omit the requests of this first part of the run")
	flags.DurationVar(&options.MaxDeadline, "max-deadline", 0, "omit the requests with a longer deadline; 0 omits none")
	flags.IntVar(&options.ExampleCount, "examples", 0, "list the legs of this `count` of slow requests per deadline")
	command.RunE = func(command *cobra.Command, directories []string) error {
		trace, err := pathreport.Load(directories)
		if err != nil {
			return err
		}
		return trace.WriteReport(command.OutOrStdout(), options)
	}
	return command
}
