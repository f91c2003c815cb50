package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
)

const maxBackupMiBPerSecond = 1 << 20

func newBackupCommand() *cobra.Command {
	var options backup.TakeOptions
	command := &cobra.Command{
		Use:   "backup --output-dir DIR",
		Short: "Copy every cell of a running cluster",
		Long: `Copy each cell's configuration, outcomes, unfinished requests, feeds and sink
offsets, as of one moment, from one of its followers. The directory appears only
when it is complete. It holds results and effects, and is not encrypted.`,
		Example: "  vireo backup --output-dir /backups/monday --url https://gateway.example:8443",
		Args:    cobra.NoArgs,
	}
	connection := addClientFlags(command, true)
	command.Flags().StringVar(&options.Directory, "output-dir", "", "`directory` to create")
	mebibytesPerSecond := command.Flags().Int64("max-mib-per-second", 64, "`rate` of the copy, which passes through a gateway")
	requireFlags(command, "output-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *mebibytesPerSecond < 1 || *mebibytesPerSecond > maxBackupMiBPerSecond {
			return fmt.Errorf("--max-mib-per-second is %d, expected 1 to %d", *mebibytesPerSecond, maxBackupMiBPerSecond)
		}
		cluster, err := connection.dial(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		options.CellCount, options.MaxBytesPerSecond = cluster.CountCells(), *mebibytesPerSecond<<20
		options.OnCell = func(cell int, copied backup.CellCopy) {
			fmt.Fprintf(command.OutOrStdout(), "Cell %d: copied %.1f MiB from %s, as of %s (log index %d).\n",
				cell, float64(copied.CountBytes())/(1<<20), copied.Member, copied.StartedAt.Format(time.RFC3339), copied.Index)
		}
		return backup.Take(command.Context(), pb.NewBackupsClient(cluster.Conn()), options)
	}
	return command
}

const restoreLosses = `
Lost: every request accepted after those times. Its key is free, so a resend runs
again, side effects included, under a new request ID. Sinks keep what they have
stored, and log how many of the lost effects that includes. Later changes of the
configuration are undone: apply them again, and revoke again any revoked token.
`

const restoreSummary = `
Created the cluster in %s. Stop every node of the original, and deploy this
directory as one from "vireo init". Clients need the new ca.pem. The backup's
tokens remain valid beside the new admin.token and client.token.
`

func newRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore --backup DIR --config FILE --output-dir DIR",
		Short: "Create a cluster from a backup",
		Long: `Create the certificates and log directories of a cluster that continues from a
backup. The cluster file gives the log nodes and the gateways' hosts; the stages
and streams are the backup's. No request ID and no feed offset is used again.

The original may have continued the requests that are unfinished in the backup.
Unless no stage has an effect, they therefore fail with effect_unknown.`,
		Example: "  vireo restore --backup /backups/monday --config vireo.yaml --output-dir ./production",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&options.Directory, "backup", "", "`directory` that \"vireo backup\" wrote")
	command.Flags().BoolVar(&options.RerunsUnfinished, "rerun-unfinished", false, "finish the unfinished requests, which repeats any effect that the original applied after the backup")
	requireFlags(command, "backup")
	return attachProvisioning(command, func(file *config.File, layout provision.Layout) error {
		if len(file.Cells) == 0 {
			return errors.New("the key cells is required, with the name and address of each log node")
		}
		options.Cells, options.GatewayHosts = file.Cells, file.Gateways.Hosts
		cells, err := backup.Restore(layout, options)
		if err == nil {
			describeRestore(command.OutOrStdout(), layout, cells)
		}
		return err
	})
}

func describeRestore(output io.Writer, layout provision.Layout, cells []backup.RestoredCell) {
	for index, cell := range cells {
		action := "run again"
		if cell.AreFailed {
			action = "fail with effect_unknown"
		}
		fmt.Fprintf(output, "Cell %d: restored to %s, %v ago. %d unfinished requests %s.\n",
			index, cell.StartedAt.Format(time.RFC3339), time.Since(cell.StartedAt).Round(time.Second), len(cell.Unfinished), action)
	}
	fmt.Fprintf(output, "%s lists those requests.\n", filepath.Join(string(layout), backup.UnfinishedFileName))
	fmt.Fprint(output, restoreLosses)
	fmt.Fprintf(output, restoreSummary, layout)
}
