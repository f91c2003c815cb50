package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/trace"
	"example.com/vireo/internal/planning/workload"
)

// traceFlags selects recorded requests in place of a workload file.
type traceFlags struct {
	// flags holds the flags that apply only with --trace.
	flags                         *pflag.FlagSet
	path, profilePath, configPath string
	options                       trace.Options
	resolution                    time.Duration
	// profileDrift is set by loadReplay.
	profileDrift float64
}

func addTraceFlags(command *cobra.Command) *traceFlags {
	f := &traceFlags{flags: pflag.NewFlagSet("trace", pflag.ContinueOnError)}
	command.Flags().StringVar(&f.path, "trace", "", "CSV or JSON Lines `file` with one request per line: time and, optionally, stream, size_bytes, type and deadline_ms")
	f.flags.StringVar(&f.profilePath, "profile", "", "with --trace: `file` with the stages' cost curves, as written by vireo profile")
	f.flags.StringVar(&f.configPath, "config", "", "with --trace: cluster `file` whose routes, groups, deadlines and limits replace the profile's")
	f.flags.DurationVar(&f.options.Deadline, "deadline", 0, "with --trace: deadline of the requests that state none (default: their stream's)")
	f.flags.DurationVar(&f.resolution, "time-resolution", 0, "with --trace: interval to which the times were rounded, or 0s for exact times (default: detected)")
	f.flags.StringToStringVar(&f.options.TypeMap, "type-map", nil,
		fmt.Sprintf("with --trace: `NAME=TYPE,...` pairs from the trace's types to the profile's, or to %q for the factor 1", trace.UnitFactorType))
	for kind := range trace.ColumnKindCount {
		column := &f.options.Columns[kind]
		f.flags.StringVar(&column.Name, kind.String()+"-column", "", fmt.Sprintf("with --trace: `name` of the %s column", kind))
		if units := kind.ListUnits(); len(units) > 0 {
			f.flags.StringVar(&column.Unit, kind.String()+"-unit", "", fmt.Sprintf("with --trace: `unit` of the %s column: %s", kind, strings.Join(units, ", ")))
		}
	}
	command.Flags().AddFlagSet(f.flags)
	command.MarkFlagsRequiredTogether("trace", "profile")
	command.MarkFlagsMutuallyExclusive("trace", "workload")
	command.MarkFlagsMutuallyExclusive("trace", "warmup")
	f.flags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("workload", flag.Name) })
	return f
}

func (f *traceFlags) loadProfile() (*workload.Profile, error) {
	profile, err := workload.LoadProfile(f.profilePath)
	if err != nil || f.configPath == "" {
		return profile, err
	}
	file, err := config.Load(f.configPath)
	if err != nil {
		return nil, err
	}
	if err := profile.ApplyFile(file); err != nil {
		return nil, fmt.Errorf("%s with profile %s: %w", f.configPath, f.profilePath, err)
	}
	return profile, nil
}

// loadReplay reads the trace, and describes on output how it was read.
func (f *traceFlags) loadReplay(output io.Writer) (*trace.Replay, error) {
	profile, err := f.loadProfile()
	if err != nil {
		return nil, err
	}
	f.profileDrift = profile.Drift
	file, err := os.Open(f.path)
	if err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	defer file.Close()
	if f.flags.Changed("time-resolution") {
		f.options.Resolution = &f.resolution
	}
	replay, err := trace.Read(filepath.Base(f.path), file, profile, f.options)
	if err != nil {
		return nil, fmt.Errorf("trace %s with profile %s: %w", f.path, f.profilePath, err)
	}
	_, err = fmt.Fprintln(output, replay.Describe())
	return replay, err
}
