package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
)

// newPodTimeout is for the scheduling of a new log node's pod, and for its volume.
const newPodTimeout = 4 * time.Minute

func newAddCellsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-cells --config FILE",
		Short:   `Run "vireo cell add" for each cell of the cluster file that owns no keys yet`,
		Example: "  vireo kubernetes add-cells --config /etc/vireo/vireo.yaml --url https://vireo-gateway:8443",
		Args:    cobra.NoArgs,
	}
	connection := addClientFlags(command, true)
	configPath := command.Flags().String("config", "", "cluster `file` in YAML")
	requireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return callWithCells(command.Context(), connection, *configPath, func(ctx context.Context, cluster *client.Client, cells []config.Cell) error {
			// The last cell is also the last to log an activation.
			activeCount, err := control.FetchCellCount(ctx, cluster.Admin(), uint32(cluster.CountCells()-1))
			for count := int(activeCount) + 1; count <= len(cells) && err == nil; count++ {
				err = addStartingCell(command.Context(), cluster, cells[:count], command.OutOrStdout())
			}
			return err
		})
	}
	return command
}

// addStartingCell adds the last of cells, once its log nodes listen.
func addStartingCell(ctx context.Context, cluster *client.Client, cells []config.Cell, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, newPodTimeout+cellCommandTimeout)
	defer cancel()
	for startedAt := time.Now(); ctx.Err() == nil && time.Since(startedAt) < newPodTimeout; time.Sleep(time.Second) {
		if localcluster.CheckListening(ctx, cells[len(cells)-1]) == nil {
			break
		}
	}
	return control.AddCell(ctx, cluster.Conn(), cells, func(step string) { fmt.Fprintf(output, "cell %d: %s\n", len(cells)-1, step) })
}
