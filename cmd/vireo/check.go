package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/report"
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
	outputs := addReportFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		result, err := bench.Analyze(paths)
		if err != nil {
			return err
		}
		return outputs.writeReport(command.OutOrStdout(), result)
	}
	return command
}

// reportFlags name the files that receive a real cluster's report.
type reportFlags struct{ jsonPath string }

func addReportFlags(command *cobra.Command) *reportFlags {
	f := new(reportFlags)
	command.Flags().StringVar(&f.jsonPath, "json", "", "write the report to `file`")
	return f
}

// checkOutputPaths finds a mistyped directory before a long run instead of after it.
func (f *reportFlags) checkOutputPaths() error {
	for _, path := range []string{f.jsonPath} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("cannot write %s: %w", path, err)
		}
	}
	return nil
}

// writeReport fails if the report lists a violation, after writing all of it.
func (f *reportFlags) writeReport(output io.Writer, result *bench.Report) error {
	if err := result.WriteText(output); err != nil {
		return err
	}
	if f.jsonPath != "" {
		if err := report.WriteJSON(f.jsonPath, result); err != nil {
			return err
		}
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("the run violated promise %s: %s", result.Violations[0].Promise, result.Violations[0].Description)
	}
	return nil
}
