package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/fileowner"
)

const recoverRisk = `Everything that the cell committed and this node's log lacks is lost: accepted
requests can disappear, and a resent one can run again, with its side effects,
and get a different result. A sink can hold effects that the cell has lost.
Changes of settings and tokens, including revocations, are lost too, unless
another cell has them.`

func newRecoverCommand() *cobra.Command {
	var dataDirectory string
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "recover --data-dir DIR [--accept-data-loss]",
		Short: "Restart a cell that has lost its majority from one log node, at the risk of data loss",
		Long: `Restart a cell from one log node. Use this only if a majority of its disks is lost
for good. With a majority, "vireo member resume" is enough, and loses nothing.

` + recoverRisk + `

  1. Stop every remaining log node of the cell, and restart any dispatchers.
  2. Run this command on each without --accept-data-loss, which changes nothing.
     Choose the highest last term, and among those the highest last index.
  3. Run it with --accept-data-loss on that node only, and start that node.
     If its address has changed, run "vireo member replace NAME NAME ADDRESS".
  4. Start the others with empty data directories, and use "vireo member replace"
     for those that are gone. Until they join, the cell has a single copy.
  5. Run "vireo config apply", and check "vireo token list".`,
		Example: "  vireo recover --data-dir /var/lib/vireo\n  vireo recover --data-dir /var/lib/vireo --accept-data-loss",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, output := datadir.GetLogDirectory(dataDirectory), command.OutOrStdout()
			if err := fileowner.SwitchUser(directory); err != nil {
				return err
			}
			index, term, err := ledger.ReadDurablePosition(datadir.GetLedgerDirectory(dataDirectory))
			if err != nil {
				return err
			}
			applied := &logpb.Position{Index: index, Term: term}
			summary, err := raftlog.InspectLog(directory, applied)
			if err != nil {
				return err
			}
			fmt.Fprintf(output, "Node %s: last term %d, last index %d, members %s\n",
				summary.Name, summary.LastTerm, summary.LastIndex, strings.Join(summary.MemberNames, ", "))
			if summary.IsIncomplete {
				fmt.Fprintln(output, "This node was still rebuilding an empty data directory.")
			}
			if !acceptsDataLoss {
				fmt.Fprintf(output, "\nNothing was changed. --accept-data-loss restarts the cell from this node alone.\n%s\n", recoverRisk)
				return nil
			}
			entry, err := ledger.NewDataLossEntry(time.Now()).MarshalVT()
			if err != nil {
				return err
			}
			if err := raftlog.ForceRecovery(directory, applied, entry); err != nil {
				return err
			}
			fmt.Fprintf(output, "%s is now the only voter. Start it, then the other members with empty data directories.\n", summary.Name)
			return nil
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data `directory` of a stopped log node")
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "make this node the cell's only voter")
	requireFlags(command, "data-dir")
	return command
}
