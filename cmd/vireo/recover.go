package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/kubernetes"
	"example.com/vireo/internal/ops/recovery"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/sys/fileowner"
)

const recoverRisk = `Everything that the cell committed and this node's log lacks is lost: accepted
requests can disappear, and a resent one can run again, with its side effects,
and get a different result. A sink can hold effects that the cell has lost.
Changes of settings and tokens, including revocations, are lost too, unless
another cell has them.`

const recoverSteps = `  1. Stop every remaining log node of the cell, and restart any dispatchers.
  2. Run this command on each with only --data-dir, which changes nothing.
     Choose the highest last term, and among those the highest last index.
  3. Run it with all flags on that node only. It writes the cell's new history ID
     to topology.json in --cluster-dir and in the role directories beside it.
  4. Copy that file to every node of the cluster. Running nodes read it within
     2 s, and from then on refuse the cell's former members.
  5. Start the node. If its address has changed, run
     "vireo member replace NAME NAME ADDRESS".
  6. Start the others with empty data directories, and use "vireo member replace"
     for those that are gone. Until they join, the cell has a single copy.
  7. Run "vireo config apply", and check "vireo token list". If that reports a lost
     addition of a cell, run "vireo cell add" first.`

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --data-dir DIR [--cluster-dir DIR --config FILE --cell-count N --accept-data-loss]",
		Short: "Restart a cell that has lost its majority from one log node, at the risk of data loss",
		Long: `Restart a cell from one log node. Use this only if a majority of its disks is lost
for good. With a majority, "vireo member resume" is enough, and loses nothing.

` + recoverRisk + "\n\n" + recoverSteps,
		Example: "  vireo recover --data-dir /var/lib/vireo\n" +
			"  vireo recover --data-dir /var/lib/vireo --cluster-dir /etc/vireo/log --config vireo.yaml --cell-count 2 --accept-data-loss",
		Args: cobra.NoArgs,
	}
	clusterDirectory := command.Flags().String("cluster-dir", "", "the log node's `directory` with the current topology.json, which is rewritten")
	configPath := command.Flags().String("config", "", "the current cluster `file` in YAML")
	cellCount := command.Flags().Int("cell-count", 0, "`number` of cells that the cluster had before the failure, with every added one; keys run twice if it is too low")
	var topology config.Topology
	var credentials *pki.Credentials
	// The service user may be unable to read the cluster file, so this precedes the switch to that user.
	prepare := func() error {
		if *clusterDirectory == "" || *configPath == "" || *cellCount < 1 {
			return errors.New(`--accept-data-loss needs --cluster-dir, --config and a --cell-count of at least 1; see "vireo recover --help"`)
		}
		file, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		node, err := config.LoadNode(*clusterDirectory)
		if err != nil {
			return fmt.Errorf("--cluster-dir: %w", err)
		}
		credentials = node.Credentials
		topology, err = recovery.CompleteTopology(node.Topology, file.Cells, *cellCount)
		if err == nil {
			topology.Cells, err = recovery.FetchPartitions(command.Context(), credentials, topology.Cells, len(node.Cells))
		}
		return err
	}
	check := func(survivor *recovery.Survivor) error {
		return survivor.CheckRunningCells(command.Context(), topology, credentials)
	}
	return attachRecovery(command, &topology, prepare, check, func() error {
		paths, err := recovery.WriteTopology(*clusterDirectory, topology)
		for _, path := range paths {
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", path)
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "Copy that file to every node of the cluster.")
		}
		return err
	})
}

func newKubernetesRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "recover --data-dir DIR --release NAME [--accept-data-loss]",
		Short:   `Run "vireo recover" with the topology in the release's Secrets`,
		Example: "  vireo kubernetes recover --data-dir /var/lib/vireo/data --release vireo --accept-data-loss",
		Args:    cobra.NoArgs,
	}
	release := command.Flags().String("release", "", "`name` of the Helm release")
	requireFlags(command, "release")
	var api *kubernetes.API
	var topology config.Topology
	// The Secrets list a cell before the chart adds it.
	prepare := func() (err error) {
		api, err = kubernetes.LoadAPI()
		if err == nil {
			topology, err = api.ReadTopology(command.Context(), *release)
		}
		return err
	}
	check := func(*recovery.Survivor) error { return nil } // the Secrets are the only copy of the topology
	return attachRecovery(command, &topology, prepare, check, func() error { return api.WriteTopology(command.Context(), *release, topology) })
}

// attachRecovery makes command inspect a data directory, or recover its cell. loadTopology sets topology,
// checkTopology can refuse it before any change, and saveTopology stores its next value.
func attachRecovery(
	command *cobra.Command, topology *config.Topology, loadTopology func() error, checkTopology func(*recovery.Survivor) error, saveTopology func() error,
) *cobra.Command {
	dataDirectory := command.Flags().String("data-dir", "", "data `directory` of a stopped log node")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "make this node the cell's only voter")
	requireFlags(command, "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *acceptsDataLoss {
			if err := loadTopology(); err != nil {
				return err
			}
		}
		if err := fileowner.SwitchUser(datadir.GetLogDirectory(*dataDirectory)); err != nil {
			return err
		}
		survivor, err := recovery.Inspect(*dataDirectory)
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		fmt.Fprintf(output, "Node %s: last term %d, last index %d, history %d, members %s\n",
			survivor.Name, survivor.LastTerm, survivor.LastIndex, survivor.HistoryID, strings.Join(survivor.MemberNames, ", "))
		if survivor.IsIncomplete {
			fmt.Fprintln(output, "This node was still rebuilding an empty data directory.")
		}
		if !*acceptsDataLoss {
			fmt.Fprintf(output, "\nNothing was changed. --accept-data-loss restarts the cell from this node alone.\n%s\n", recoverRisk)
			return nil
		}
		if err := checkTopology(survivor); err != nil {
			return err
		}
		cellIndex, recovered, err := survivor.Recover(*topology)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s is now the only voter of cell %d, in history %d.\n", survivor.Name, cellIndex, recovered.HistoryIDs[cellIndex])
		*topology = recovered
		if err := saveTopology(); err != nil {
			return fmt.Errorf("the topology lacks the new history; remove the cause, and run this command again: %w", err)
		}
		fmt.Fprintf(output, "Start %s, then the other members with empty data directories.\n", survivor.Name)
		return nil
	}
	return command
}
