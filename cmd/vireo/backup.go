package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/ledger"
)

const maxBackupMiBPerSecond = 1 << 20

func newBackupCommand() *cobra.Command {
	var options backup.TakeOptions
	command := &cobra.Command{
		Use:   "backup --output-dir DIR",
		Short: "Copy every cell of a running cluster",
		Long: `Copy each cell's configuration, outcomes, unfinished requests, feeds and sink
offsets, as of one moment, from one of its followers, and the large payloads and
results that they refer to. The backup appears only when it is complete.
It holds results and effects, and is not encrypted.`,
		Example: "  vireo backup --output-dir /backups/monday --url https://gateway.example:8443",
		Args:    cobra.NoArgs,
	}
	connection := addClientFlags(command, true)
	command.Flags().StringVar(&options.Directory, "output-dir", "", "`directory` for the backup, absent or empty")
	mebibytesPerSecond := command.Flags().Int64("max-mib-per-second", 64, "`rate` of the copy, which passes through a gateway")
	skipsObjects := command.Flags().Bool("without-objects", false, "omit the payloads and results in the object store")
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
		if !*skipsObjects {
			options.Objects = pb.NewObjectsClient(cluster.Conn())
		}
		options.OnCell = func(cell int, copied backup.CellCopy) {
			fmt.Fprintf(command.OutOrStdout(), "Cell %d: copied %.1f MiB from %s, as of %s (log index %d).\n",
				cell, float64(copied.CountBytes())/(1<<20), copied.Member, copied.StartedAt.Format(time.RFC3339), copied.Index)
		}
		options.OnRetry = func(cell int, cause error) {
			fmt.Fprintf(command.ErrOrStderr(), "Cell %d: the copy was interrupted, and starts again: %v\n", cell, cause)
		}
		return backup.Take(command.Context(), pb.NewBackupsClient(cluster.Conn()), options)
	}
	return command
}

const restoreSummary = `
Lost: every request accepted after those times. Its key is free, so a resend runs
again, side effects included, under a new request ID. Sinks keep what they have
stored, and log how many of the lost effects that includes.

Created the cluster in %s. Stop every node of the original. Then deploy this
directory as one from "vireo init", or pass it to "vireo up" as --data-dir.
Clients need the new ca.pem.
`

func addRestoreFlags(command *cobra.Command) (backupDirectory *string, parameters *backup.Parameters) {
	parameters = &backup.Parameters{Time: time.Now(), HistoryID: ledger.DrawHistoryID()}
	keepsTokens := command.Flags().Bool("keep-tokens", false, "keep the backup's tokens valid, including any that were revoked after the backup")
	command.PreRun = func(*cobra.Command, []string) { parameters.DropsTokens = !*keepsTokens }
	command.Flags().BoolVar(&parameters.RerunsUnfinished, "rerun-unfinished", false,
		"finish all unfinished requests, which repeats any effect that the original applied after the backup")
	command.Flags().BoolVar(&parameters.SkipsObjects, "without-objects", false, "do not copy the backup's large payloads and results to the object store")
	return command.Flags().String("backup", "", "`directory` that \"vireo backup\" wrote"), parameters
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --backup DIR --config FILE --output-dir DIR",
		Short: "Create a cluster from a backup",
		Long: `Create the certificates and log directories of a cluster that continues from a
backup. The cluster file is applied as by "vireo config apply". If it lists no
cells, the result is for "vireo up". No request ID is used again, and every
cell begins a new history, which feed readers tell from that of another restore.

The original may have continued the requests that are unfinished in the backup.
Those with a remaining stage that has an effect therefore fail with effect_unknown.`,
		Example: "  vireo restore --backup /backups/monday --config vireo.yaml --output-dir ./production",
		Args:    cobra.NoArgs,
	}
	backupDirectory, parameters := addRestoreFlags(command)
	requireFlags(command, "backup")
	return attachProvisioning(command, func(file *config.File, layout provision.Layout) error {
		if err := checkFileOfNewCluster(file); err != nil {
			return err
		}
		source, err := backup.Open(*backupDirectory)
		if err != nil {
			return err
		}
		options := provision.Options{Chain: file.Chain(), Cells: file.Cells, Spares: file.Spares, GatewayHosts: file.Gateways.Hosts}
		if len(options.Cells) == 0 {
			var ports localcluster.PortSet
			defer ports.ReleaseAll()
			options.Spares = nil // "vireo up" adds local ones
			options.Cells, err = ports.ReserveCells(len(source.Cells))
			if err != nil {
				return err
			}
		}
		plans, err := source.Restore(command.Context(), layout, options, *parameters)
		if err == nil {
			describeRestore(command.OutOrStdout(), layout, plans, *parameters)
			fmt.Fprint(command.OutOrStdout(), source.DescribeMissingObjects(options.Chain.ObjectStore))
		}
		return err
	})
}

func describeRestore(output io.Writer, layout provision.Layout, plans []*backup.CellPlan, parameters backup.Parameters) {
	for index, plan := range plans {
		fmt.Fprintf(output, "Cell %d: restored to %s, %v ago. %d unfinished requests run again, and %d fail with effect_unknown.\n",
			index, plan.StartedAt.Format(time.RFC3339), time.Since(plan.StartedAt).Round(time.Second), plan.RerunCount, plan.FailedCount)
	}
	fmt.Fprintf(output, "%s lists those that may have had an effect since.\n", filepath.Join(string(layout), backup.UnfinishedFileName))
	if changes := plans[0].ChainChanges; len(changes) > 0 {
		fmt.Fprintf(output, "\nThe cluster file changes the backup's configuration:\n%s\n", strings.Join(changes, "\n"))
	}
	tokenState := "are valid again, so revoke any that was revoked after the backup"
	if parameters.DropsTokens {
		tokenState = "are not valid; create them again, or restore with --keep-tokens"
	}
	fmt.Fprintf(output, "\nadmin.token and client.token are new. The backup's tokens %s:\n  %s\n", tokenState, strings.Join(plans[0].TokenNames, "\n  "))
	fmt.Fprintf(output, restoreSummary, layout)
}
