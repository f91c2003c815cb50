package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
)

const (
	cellCommandTimeout   = time.Minute
	manifestPollInterval = 50 * time.Millisecond
	// addCellSignal makes "vireo up" start the log nodes of one more cell.
	addCellSignal = syscall.SIGUSR1
	// partitionRequestFileName, in the data directory of "vireo up", holds the partition for the next addCellSignal.
	partitionRequestFileName = "new-cell-partition"
)

func newCellCommand() *cobra.Command {
	command := newGroupCommand("cell", "Add a cell to a running cluster")
	connection := addClientFlags(command, true)
	command.AddCommand(newCellInitCommand(connection), newCellAddCommand(connection))
	return command
}

// callWithCells calls run with the cells of the cluster file at configPath, or with nil if that is empty.
func callWithCells(
	ctx context.Context, connection *clientFlags, configPath string, run func(context.Context, *client.Client, []config.Cell) error,
) error {
	var cells []config.Cell
	if configPath != "" {
		file, err := config.Load(configPath)
		if err != nil {
			return err
		}
		cells = file.Cells
		if len(cells) == 0 {
			return fmt.Errorf("%s: cells is empty, expected the cluster's cells and a new one", configPath)
		}
	}
	cluster, err := connection.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, cellCommandTimeout)
	defer cancel()
	return run(ctx, cluster, cells)
}

func newCellInitCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "init --config FILE --output-dir DIR",
		Short: "Write the data directories of a new cell's log nodes",
		Long: `Writes DIR/topology.json, and DIR/data/NAME for each log node of the last cell in
the cluster file, which must list the cluster's cells and one more. The running
cluster does not change. Start those log nodes with the cluster's log directory
and the new topology.json, and then run "vireo cell add".`,
		Example: "  vireo cell init --config vireo.yaml --output-dir cell-1",
		Args:    cobra.NoArgs,
	}
	configPath := command.Flags().String("config", "", "cluster `file` in YAML, with the new cell last")
	outputDirectory := command.Flags().String("output-dir", "", "`directory` to create")
	requireFlags(command, "config", "output-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return callWithCells(command.Context(), connection, *configPath, func(ctx context.Context, cluster *client.Client, cells []config.Cell) error {
			file, err := config.Load(*configPath)
			if err != nil {
				return err
			}
			topology, chain, err := control.PlanCell(ctx, cluster.Conn(), cells, file.Spares)
			if err != nil {
				return err
			}
			if err := provision.CreateCell(provision.Layout(*outputDirectory), topology, chain); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote cell %d to %s. Start its log nodes next. It is in partition %d.\n",
				len(cells)-1, *outputDirectory, topology.Cells[len(cells)-1].GetPartition())
			return nil
		})
	}
	return command
}

func newCellAddCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "add [--config FILE]",
		Short: "Give a new cell its share of the keys",
		Long: `Gives the last cell in the cluster file an equal share of the keys, under load.
Its log nodes must be running; see "vireo cell init". A cell cannot be removed.
If the command is interrupted, run it again.

For "vireo up", omit --config: it then starts the log nodes of one more cell.`,
		Example: `  vireo cell add --config vireo.yaml
  vireo cell add --cluster ./data
  vireo cell add --cluster ./data --partition 1`,
		Args: cobra.NoArgs,
	}
	configPath := command.Flags().String("config", "", "cluster `file` in YAML, with the new cell last")
	partition := command.Flags().Int("partition", 0, "for \"vireo up\", the `index` of the cell's partition; the next one begins a partition (default: chosen from the cells and the workers)")
	command.MarkFlagsMutuallyExclusive("config", "partition")
	command.RunE = func(command *cobra.Command, _ []string) error {
		output := command.OutOrStdout()
		if !command.Flags().Changed("partition") {
			partition = nil
		}
		addCell := func(ctx context.Context, cluster *client.Client, cells []config.Cell) (err error) {
			if cells == nil {
				cells, err = startLocalCell(ctx, connection, cluster, partition)
			}
			if err == nil {
				err = control.AddCell(ctx, cluster.Conn(), cells, func(step string) { fmt.Fprintln(output, step) })
			}
			if err == nil {
				fmt.Fprintf(output, "Cell %d is active.\n", len(cells)-1)
			}
			return err
		}
		return callWithCells(command.Context(), connection, *configPath, addCell)
	}
	return command
}

// startLocalCell returns the cells of "vireo up", once it runs one whose addition is incomplete.
func startLocalCell(ctx context.Context, connection *clientFlags, cluster *client.Client, partition *int) ([]config.Cell, error) {
	path := cmp.Or(connection.clusterPath, os.Getenv("VIREO_CLUSTER"))
	manifest, err := readClusterManifest(path)
	if err != nil {
		return nil, err
	}
	// No gateway outlives its supervisor, so the PID is current if this token has just been accepted.
	if dialed, _ := connection.buildConfig(); manifest.PID <= 0 || dialed.Token != manifest.AdminToken {
		return nil, errors.New("--config is required, unless --cluster alone selects a cluster of \"vireo up\"")
	}
	// The last cell is also the last to log an activation.
	activeCount, err := control.FetchCellCount(ctx, cluster.Admin(), uint32(cluster.CountCells()-1))
	if err != nil {
		return nil, err
	}
	if len(manifest.ListCells()) <= int(activeCount) {
		if err := requestPartition(manifest, partition); err != nil {
			return nil, err
		}
		if err := syscall.Kill(manifest.PID, addCellSignal); err != nil {
			return nil, fmt.Errorf("signal \"vireo up\", process %d: %w", manifest.PID, err)
		}
	}
	for ; ctx.Err() == nil && err == nil; manifest, err = readClusterManifest(path) {
		if cells := manifest.ListCells(); len(cells) > int(activeCount) && localcluster.CheckListening(ctx, cells[activeCount]) == nil {
			return cells[:activeCount+1], nil
		}
		time.Sleep(manifestPollInterval)
	}
	return nil, cmp.Or(err, errors.New("\"vireo up\" has not started the new log nodes; its output has the cause"))
}

// requestPartition leaves partition, which may be nil, for takeRequestedPartition.
func requestPartition(manifest localcluster.Manifest, partition *int) error {
	path := filepath.Join(manifest.DataDirectory, partitionRequestFileName)
	if partition == nil {
		return os.RemoveAll(path)
	}
	if partitionCount := config.CountPartitions(manifest.ListCells()); *partition < 0 || *partition > partitionCount {
		return fmt.Errorf("--partition is %d, expected an existing one, or %d for a new one", *partition, partitionCount)
	}
	return os.WriteFile(path, []byte(strconv.Itoa(*partition)), 0o600)
}

// takeRequestedPartition returns nil if there is no request.
func takeRequestedPartition(dataDirectory string) *int {
	path := filepath.Join(dataDirectory, partitionRequestFileName)
	defer os.Remove(path)
	content, readError := os.ReadFile(path)
	partition, parseError := strconv.Atoi(string(content))
	if readError != nil || parseError != nil {
		return nil
	}
	return &partition
}
