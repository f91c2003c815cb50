package main

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench"
)

type benchOptions struct {
	*workloadFlags
	run       bench.Options
	local     bench.Local
	index     indexFlags
	autoscale autoscaleFlags

	connection                 clientFlags
	adminToken, shard, startAt string
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench (--workload FILE | --trace FILE --profile FILE)",
		Short: "Measure a real cluster under a workload, and check its promises",
		Long: "Starts a cluster on this machine, sends the workload's arrivals on an open loop, injects its faults,\n" +
			"checks the history and prints the report. With --target it only sends load, to a running cluster.\n" +
			"The exit status is 1 if a safety promise was violated.",
		Example: "  vireo bench --workload reference --replicas 800 --json report.json\n" +
			"  vireo bench --workload chaos --replicas 220 --seed 7 --data-dir run7\n" +
			"  vireo bench --workload demo --target 127.0.0.1:7400 --token \"$TOKEN\"",
		Args: cobra.NoArgs,
	}
	o := &benchOptions{workloadFlags: addWorkloadFlags(command).addReplicasFlag().addDispatchersFlag()}
	o.trace = addTraceFlags(command)
	files := addReportFileFlags(command)
	flags := command.Flags()
	flags.StringVar(&o.run.HistoryPath, "history", "", "keep the history in `file`, for \"vireo check\"")
	flags.DurationVar(&o.run.DrainTimeout, "drain-timeout", bench.DefaultDrainTimeout, "longest wait for outcomes after the last arrival")
	o.autoscale.register(flags)
	addWorkFlag(command, &o.local.Work)
	flags.StringVar(&o.local.DataDirectory, "data-dir", "", "keep the cluster's data and logs in this new `directory` (default: a temporary one)")
	flags.IntVar(&o.local.ZoneCount, "zones", 0, zonesUsage)
	flags.BoolVar(&o.local.Profile, "cpu-profile", false, "write CPU profiles to the profiles directory of --data-dir")
	flags.StringVar(&o.connection.urls, "target", "", "comma-separated gateway `addresses` of a running cluster")
	flags.StringVar(&o.connection.token, "token", "", "with --target: a token for every stream (default: $VIREO_TOKEN)")
	flags.StringVar(&o.adminToken, "admin-token", "", "with --target: a token for the status and the effect feed (default: $VIREO_ADMIN_TOKEN)")
	flags.StringVar(&o.connection.authorityPath, "ca-file", "", "with --target: PEM `file` of the gateways' certificate authority")
	flags.StringVar(&o.connection.clusterPath, "cluster", "", "with --target: take the tokens from this data `directory` of \"vireo up\"")
	o.index.register(command, "--target")
	flags.StringVar(&o.shard, "shard", "0/1", "with --target: send only part `I/N` of the arrivals, where I counts from 0")
	flags.StringVar(&o.startAt, "start-at", "", "with --target: start `time` of warm-up, in Unix seconds or RFC 3339; all shards need the same")
	for _, name := range []string{"replicas", "slots", "machine-cores", "cells", "partitions", "dispatchers", "zones", "policy", "work", "data-dir", "cpu-profile", "autoscale"} {
		command.MarkFlagsMutuallyExclusive("target", name)
	}
	command.AddCommand(newBenchInitCommand(), newBenchScenarioCommand(), newBenchCalibrateCommand(), newBenchTraceCommand())
	command.RunE = func(command *cobra.Command, _ []string) error {
		var err error
		if o.run.Workload, o.run.Warnings, err = o.loadInput(command.OutOrStdout()); err != nil {
			return err
		}
		o.run.Progress = command.ErrOrStderr()
		run := o.runLocal
		if flags.Changed("target") {
			run = o.runTarget
		}
		result, err := run(command)
		if err != nil {
			return err
		}
		return writeBenchReport(command.OutOrStdout(), files, result)
	}
	return command
}

func (o *benchOptions) runLocal(command *cobra.Command) (*bench.Report, error) {
	for _, name := range []string{"token", "admin-token", "ca-file", "cluster", "index-address", "shard", "start-at"} {
		if command.Flags().Changed(name) {
			return nil, fmt.Errorf("--%s needs --target", name)
		}
	}
	if o.local.Profile && o.local.DataDirectory == "" {
		return nil, errors.New("--cpu-profile needs --data-dir")
	}
	var err error
	if o.local.Autoscaler, err = o.autoscale.buildAutoscaler(); err != nil {
		return nil, err
	}
	o.prefersStageWorkers = o.autoscale.isEnabled
	o.local.PartitionCount = o.partitionCount
	o.local.Policy, o.local.DispatcherCount = o.policy, o.selectDispatcherCount(o.run.Workload)
	if o.local.Fleet, o.local.Layout, err = o.buildFleet(o.run.Workload); err != nil {
		return nil, err
	}
	return bench.RunLocal(command.Context(), o.run, o.local)
}

func (o *benchOptions) runTarget(command *cobra.Command) (*bench.Report, error) {
	var target bench.Target
	var err error
	if target.Index, err = o.index.loadEndpoint(); err != nil {
		return nil, err
	}
	if target.Client, err = o.connection.buildConfig(); err != nil {
		return nil, err
	}
	admin := o.connection
	admin.needsAdmin, admin.token = true, o.adminToken
	if config, err := admin.buildConfig(); err == nil && config.Token != target.Client.Token {
		target.AdminToken = config.Token
	}
	if target.Shard, err = bench.ParseShard(o.shard); err != nil {
		return nil, fmt.Errorf("--shard: %w", err)
	}
	if o.startAt != "" {
		startAt, err := parseStartTime(o.startAt)
		if err != nil {
			return nil, err
		}
		target.GetStartTime = func() time.Time { return startAt }
	} else if target.Shard.Count > 1 {
		return nil, errors.New("--shard needs --start-at, with the same value for every shard")
	}
	return bench.RunTarget(command.Context(), o.run, target)
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("--start-at: %q is neither Unix seconds nor an RFC 3339 time", text)
	}
	return instant, nil
}
