package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check recorded histories against the promises",
		Long: "Merges the histories that \"vireo bench --history\" wrote for the shards of one run, checks them and prints\n" +
			"the run's report. For a run with --target, also name the index service's record file.\n" +
			"The exit status is 1 if a safety promise was violated.",
		Example: "  vireo check run.history\n" +
			"  vireo check shard-0.history shard-1.history index.records --json report.json",
		Args: cobra.MinimumNArgs(1),
	}
	files := addReportFileFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		result, err := bench.Analyze(paths)
		if err != nil {
			return err
		}
		return writeBenchReport(command.OutOrStdout(), files, result)
	}
	return command
}

// writeBenchReport fails if the report lists a violation, after writing all of it.
func writeBenchReport(output io.Writer, files *reportFiles, result *bench.Report) error {
	if err := errors.Join(result.WriteText(output), files.write(result, result.BuildPage())); err != nil {
		return err
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("the run violated promise %s: %s", result.Violations[0].Promise, result.Violations[0].Description)
	}
	return nil
}
