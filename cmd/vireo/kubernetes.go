package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/kubernetes"
	"example.com/vireo/internal/ops/provision"
)

func newKubernetesCommand() *cobra.Command {
	command := newGroupCommand("kubernetes", "Steps that the Helm chart runs in its pods")
	command.AddCommand(newKubernetesInitCommand(), newKubernetesApplyCommand(), newAddCellsCommand(), newPrepareVolumeCommand(), newWaitUntilSafeCommand(), newKubernetesRecoverCommand())
	return command
}

func newKubernetesInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init --config FILE --release NAME",
		Short:   "Store a new cluster's credentials in Secrets, or prepare an existing one for a rollout",
		Example: "  vireo kubernetes init --config /etc/vireo/vireo.yaml --release vireo",
		Args:    cobra.NoArgs,
	}
	configPath := command.Flags().String("config", "", "cluster `file` in YAML")
	var revision kubernetes.Revision
	release := &revision.Release
	command.Flags().StringVar(release, "release", "", "`name` of the Helm release")
	gatewayURL := command.Flags().String("url", "", "`URL` of the gateways")
	command.Flags().StringArrayVar(&revision.Workers, "worker", nil, "`STAGE=VERSION` of workers that the revision deploys; can be repeated")
	command.Flags().StringVar(&revision.LogTemplateHash, "log-template-hash", "", "`hash` of the revision's template of log pods")
	mustExist := command.Flags().Bool("must-exist", false, "fail instead of creating a cluster")
	backupDirectory, parameters := addRestoreFlags(command)
	requireFlags(command, "config", "release")
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		if err := checkFileOfNewCluster(file); err != nil && !*mustExist {
			return err
		}
		api, err := kubernetes.LoadAPI()
		if err != nil {
			return err
		}
		options := provision.Options{Chain: file.Chain(), Cells: file.Cells, GatewayHosts: file.Gateways.Hosts}
		var source *backup.Backup
		var restore *kubernetes.Restore
		if *backupDirectory != "" {
			source, err = backup.Open(*backupDirectory)
			if err != nil {
				return err
			}
			restore = &kubernetes.Restore{BackupID: source.GetID(), Parameters: *parameters}
			options.ClusterID, options.AddedCellCount, options.HistoryID = source.ClusterID, source.AddedCellCount, parameters.HistoryID
		}
		err = api.CheckCluster(command.Context(), *release, file.Cells, restore)
		if err == nil {
			revision.Cells, revision.Chain = file.Cells, options.Chain
			return prepareRollout(command.Context(), api, revision, *gatewayURL, command.OutOrStdout())
		} else if *mustExist || !errors.Is(err, kubernetes.ErrNoCluster) {
			return err
		}
		if source != nil {
			// Values that do not fit the backup are refused before any Secret exists.
			if err := source.CheckRestore(options.Cells, options.Chain, *parameters); err != nil {
				return err
			}
			if err := source.RestoreObjects(command.Context(), options.Chain.ObjectStore, "", *parameters); err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), source.DescribeMissingObjects(options.Chain.ObjectStore))
		}
		fmt.Fprintf(command.OutOrStdout(), "Creating the cluster %s.\n", *release)
		return api.CreateCluster(command.Context(), *release, options, restore)
	}
	addRollbackFlag(command, &revision)
	return command
}

func newPrepareVolumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "prepare-volume --cluster-dir DIR --name NAME --data-dir DIR",
		Short:   "Write a log node's first data directory, at most once per member",
		Example: "  vireo kubernetes prepare-volume --cluster-dir /etc/vireo/log --name vireo-log-0-0 --data-dir /var/lib/vireo/data",
		Args:    cobra.NoArgs,
	}
	var volume kubernetes.Volume
	command.Flags().StringVar(&volume.ClusterDirectory, "cluster-dir", "", "`directory` with the log nodes' Secret")
	command.Flags().StringVar(&volume.MemberName, "name", "", "`name` of the log node")
	command.Flags().StringVar(&volume.DataDirectory, "data-dir", "", "the log node's data `directory`, below the root of its volume")
	command.Flags().StringVar(&volume.BackupDirectory, "backup", "", "`directory` of the backup that the cluster is restored from")
	requireFlags(command, "cluster-dir", "name", "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		api, err := kubernetes.LoadAPI()
		if err != nil {
			return err
		}
		volume.Report = command.OutOrStdout()
		isBootstrapped, err := api.PrepareVolume(command.Context(), volume)
		if isBootstrapped {
			fmt.Fprintf(command.OutOrStdout(), "Bootstrapped %s.\n", volume.MemberName)
		}
		return err
	}
	return command
}

func newWaitUntilSafeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "wait-until-safe --cluster-dir DIR",
		Short:   "Wait until a log node's cell keeps a quorum without it, or has no leader",
		Example: "  vireo kubernetes wait-until-safe --cluster-dir /etc/vireo/gateway",
		Args:    cobra.NoArgs,
	}
	clusterDirectory := command.Flags().String("cluster-dir", "", "`directory` with the gateways' Secret")
	// Kubernetes expands no variables in the command of a hook.
	name := command.Flags().String("name", os.Getenv("VIREO_NAME"), "`name` of the log node ($VIREO_NAME)")
	requireFlags(command, "cluster-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		node, err := config.LoadNode(*clusterDirectory)
		if err != nil {
			return fmt.Errorf("--cluster-dir: %w", err)
		}
		return kubernetes.WaitUntilSafeToStop(command.Context(), node, *name)
	}
	return command
}
