package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/planning/baseline"
)

const initSummary = `Created the cluster in %s. Copy each part to where it is used:

  log/ and data/NAME/  to log node NAME, as --cluster-dir and --data-dir
  gateway/             to each gateway, as --cluster-dir
  worker/              to each worker, as --cluster-dir
  ca.pem               to clients, to verify the gateways
  client.token         is valid for every stream
  admin.token          is for "vireo config", "vireo token" and "vireo status"

Move each data/NAME/ only once, and keep no copy of it.
`

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --config FILE --output-dir DIR",
		Short: "Bootstrap a new cluster, once",
		Long: `Creates the certificates, tokens and log directories of a new cluster from a
cluster file that lists its cells. It never overwrites an existing cluster.`,
		Example: "  vireo init --config vireo.yaml --output-dir ./production",
		Args:    cobra.NoArgs,
	}
	var partitionCount int
	addPartitionsFlag(command.Flags(), &partitionCount)
	return attachProvisioning(command, func(file *config.File, layout provision.Layout) error {
		if len(file.Cells) == 0 {
			return errors.New(`the key cells is required, with the name and address of each log node; "vireo up" runs a local cluster without it`)
		}
		if err := checkFileOfNewCluster(file); err != nil {
			return err
		}
		cells, err := config.DivideCells(file.Cells, partitionCount, 0)
		if err != nil {
			return err
		}
		if err := provision.Create(layout, provision.Options{Chain: file.Chain(), Cells: cells, Spares: file.Spares, GatewayHosts: file.Gateways.Hosts}); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), initSummary, layout)
		if len(file.Spares) > 0 {
			fmt.Fprintln(command.OutOrStdout(), "A spare needs only log/, an empty --data-dir and the flag --spare.")
		}
		printLines(command.OutOrStdout(), config.ListZoneWarnings(cells))
		if count := config.CountPartitions(cells); count > 1 {
			fmt.Fprintf(command.OutOrStdout(), "\nThe cluster has %d partitions. Those of its cells are %v.\n", count, config.ListPartitions(cells))
		}
		return nil
	})
}

// checkFileOfNewCluster takes a file without cells as one for "vireo up".
func checkFileOfNewCluster(file *config.File) error {
	if len(file.Cells) > 0 && file.Chain().GetObjectStore().GetUrl() == pb.LocalObjectStoreURL {
		return errors.New(`object_store.url is local, which only "vireo up" provides; name a bucket or a shared directory, or remove the key cells to restore for "vireo up"`)
	}
	_, err := baseline.ParsePolicy(file.Policy)
	return err
}

// attachProvisioning makes command turn a cluster file into a new directory.
func attachProvisioning(command *cobra.Command, create func(*config.File, provision.Layout) error) *cobra.Command {
	var configPath, outputDirectory string
	command.RunE = func(*cobra.Command, []string) error {
		file, err := config.Load(configPath)
		if err != nil {
			return err
		}
		return create(file, provision.Layout(outputDirectory))
	}
	command.Flags().StringVar(&configPath, "config", "", "cluster `file` in YAML")
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "`directory` to create")
	requireFlags(command, "config", "output-dir")
	return command
}
