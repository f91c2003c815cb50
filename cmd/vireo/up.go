package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/baseline"
)

// machineGroupName names the workers of a cluster file under --machine-cores.
const machineGroupName = "machine"

type upFlags struct {
	workload      *workloadFlags
	configPath    string
	dataDirectory string
	listenAddress string
	work          string
	noRestart     bool
	spareCount    int
	replaceAfter  time.Duration
	logLevel      slog.Level
}

func newUpCommand() *cobra.Command {
	var up upFlags
	command := &cobra.Command{
		Use:   "up (--config FILE | --workload FILE) --data-dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Starts two gateways, three log nodes per cell and every worker, each as its own
process, and stays in the foreground. Once it is serving, DIR/cluster.json holds
the URL and the tokens. Running it again on the same DIR reopens the data.`,
		Example: `  vireo up --workload demo --data-dir ./data
  vireo up --config vireo.yaml --data-dir ./data --listen 127.0.0.1:8080`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := up.buildOptions()
			if err != nil {
				return err
			}
			options.DataDirectory, options.ListenAddress, options.NoRestart = up.dataDirectory, up.listenAddress, up.noRestart
			if err := checkReplaceAfter(up.replaceAfter); err != nil {
				return err
			}
			options.SpareCount, options.ReplaceAfter = cmp.Or(up.spareCount, options.SpareCount), up.replaceAfter
			options.PartitionCount = cmp.Or(up.workload.partitionCount, options.PartitionCount)
			options.LogLevel, options.Logger = up.logLevel, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return runCluster(command.Context(), options, command.OutOrStdout())
		},
	}
	up.workload = addWorkloadFlags(command).addReplicasFlag().addDispatchersFlag()
	flags := command.Flags()
	flags.StringVar(&up.configPath, "config", "", "cluster `file` in YAML, with a handler_url or a command for each stage")
	flags.StringVar(&up.dataDirectory, "data-dir", "", "`directory` for the cluster's data, credentials and logs")
	flags.StringVar(&up.listenAddress, "listen", "", "`address` of the first gateway; uses TLS unless it is loopback (default: a free loopback port)")
	flags.IntVar(&up.spareCount, "spares", 0, "`number` of spare log nodes (default: as many as the cluster file lists)")
	addReplaceAfterFlag(command, &up.replaceAfter)
	addWorkFlag(command, &up.work)
	flags.BoolVar(&up.noRestart, "no-restart", false, "leave a dead node down instead of restarting it after 1s")
	flags.TextVar(&up.logLevel, "log-level", slog.LevelInfo, "lowest `level` that the nodes log: debug, info, warn or error")
	requireFlags(command, "data-dir")
	command.MarkFlagsOneRequired("config", "workload")
	for _, name := range []string{"workload", "seed", "work", "warmup", "duration", "fuse"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return command
}

func (up *upFlags) buildOptions() (localcluster.Options, error) {
	if up.configPath != "" {
		options, err := up.buildFileOptions()
		options.DispatcherCount = up.workload.dispatcherCount
		return options, err
	}
	simulated, err := up.workload.loadWorkload()
	if err != nil {
		return localcluster.Options{}, err
	}
	fleet, layout, err := up.workload.buildFleet(simulated)
	if err != nil {
		return localcluster.Options{}, err
	}
	options, _, err := testbed.NewOptions(simulated, up.workload.policy, fleet, layout, up.work)
	options.DispatcherCount = up.workload.selectDispatcherCount(simulated)
	return options, err
}

func (up *upFlags) buildFileOptions() (localcluster.Options, error) {
	file, err := config.Load(up.configPath)
	if err != nil {
		return localcluster.Options{}, err
	}
	shared := up.workload
	if shared.flags.Changed("policy") {
		file.Policy = shared.policy
	}
	if shared.machineCoreCount > 0 {
		file.MergeGroups(machineGroupName)
		file.SetSlots(shared.machineCoreCount)
	}
	if shared.replicas != "" {
		if err := overrideReplicas(file, shared.replicas); err != nil {
			return localcluster.Options{}, fmt.Errorf("--replicas: %w", err)
		}
	}
	if shared.flags.Changed("slots") {
		file.SetSlots(shared.slotCount)
	}
	cellCount := shared.cellCount
	if !shared.flags.Changed("cells") {
		cellCount = max(1, len(file.Cells))
	}
	poolOfStream, err := baseline.AssignPools(file.Chain())
	if err != nil {
		return localcluster.Options{}, err
	}
	options, err := localcluster.NewFileOptions(file, cellCount)
	if cellCount == len(file.Cells) && file.Cells[0].Partition != nil {
		options.PartitionCount = config.CountPartitions(file.Cells)
	}
	options.Workers = localcluster.ListFileWorkers(file, cellCount, slices.Max(poolOfStream)+1)
	return options, err
}

// overrideReplicas applies a count per stage or group, or a total. A cluster file has no
// cost curves, so a total is split evenly.
func overrideReplicas(file *config.File, value string) error {
	groups := file.ListGroups()
	fields := strings.Split(value, ",")
	if len(fields) != 1 && len(fields) != len(groups) {
		return fmt.Errorf("has %d values, expected a total or one for each of the %d stages or groups", len(fields), len(groups))
	}
	for index, group := range groups {
		count, err := strconv.Atoi(strings.TrimSpace(fields[index%len(fields)]))
		if len(fields) == 1 {
			count = (count + len(groups) - 1 - index) / len(groups)
		}
		if err != nil || count < 1 {
			return fmt.Errorf("%q gives stage %q no replica", value, group.Name)
		}
		for index := range file.Stages {
			if stage := &file.Stages[index]; slices.Contains(group.ListStages(), stage.Name) {
				stage.Replicas = count
			}
		}
	}
	return nil
}

func runCluster(ctx context.Context, options localcluster.Options, output io.Writer) error {
	cellRequests := make(chan os.Signal, 1)
	signal.Notify(cellRequests, addCellSignal)
	defer signal.Stop(cellRequests)
	cluster, err := localcluster.Start(ctx, options)
	if ctx.Err() != nil && err != nil {
		return nil // a signal during startup is a request to stop, not a failure
	} else if err != nil {
		return err
	}
	defer cluster.Drain()
	fmt.Fprintf(output, `Serving at %s with %d log nodes and %d workers. Press Ctrl-C to stop.
The tokens are in %s. In another terminal:

  export VIREO_CLUSTER=%s
  vireo status
`, cluster.URL, len(cluster.ListNodes(localcluster.RoleLog)), len(cluster.ListNodes(localcluster.RoleWorker)),
		filepath.Join(options.DataDirectory, localcluster.ManifestFileName), quoteForShell(cluster.GetPath()))
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-cellRequests:
			if err := cluster.StartNewCellIn(ctx, takeRequestedPartition(cluster.GetPath())); err != nil {
				fmt.Fprintf(output, "Cannot start the log nodes of a new cell: %v\n", err)
			}
		}
	}
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
