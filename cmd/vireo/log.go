package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/goruntime"
)

func newLogCommand() *cobra.Command {
	options := cell.Options{ParsePolicy: baseline.ParsePolicy}
	command := &cobra.Command{
		Use:   "log --cluster-dir DIR --name NAME --data-dir DIR",
		Short: "Run one log node",
		Long: `Run one log node. It replicates its cell's log and dispatches the stages that
are placed on it. SIGTERM moves those and the leadership before the node stops.

It never creates a cluster: with an empty data directory it rejoins the others.
With --spare it belongs to no cell until one has lost a member, which it replaces.`,
		Example: "  vireo log --cluster-dir /etc/vireo/log --name log-0-1 --data-dir /var/lib/vireo",
		Args:    cobra.NoArgs,
	}
	node, heap := addNodeFlags(command), addHeapFlag(command)
	spare := addSpareFlags(command)
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "", "`directory` for the log and the retained outcomes")
	command.Flags().StringVar(&options.ListenAddress, "listen", "", "`address` to listen on (default: this node's address in the cluster directory)")
	command.Flags().StringVar(&options.WitnessDirectory, "witness-dir", raftlog.DefaultWitnessDirectory,
		"`directory` on a tmpfs, where 16 bytes let a restarted node keep its vote; \"\" on a machine whose memory may be restored from a snapshot")
	requireFlags(command, "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return node.runNode(command.Context(), pki.RoleLog, func(environment nodeEnvironment) error {
			tuner := goruntime.NewLogProfile().Apply(command.Context(), heap.getBytes())
			options.Cluster, options.Name = environment.Node, environment.Name
			options.Dialer, options.Logger = environment.Dialer, environment.Logger
			var err error
			if options.MemoryLimitBytes, err = goruntime.ReadMemoryLimit(); err != nil {
				return fmt.Errorf("read the memory limit: %w", err)
			}
			if err := datadir.FinishDiscard(options.DataDirectory); err != nil {
				return err
			}
			if err := spare.waitForCell(command.Context(), environment, &options); errors.Is(err, context.Canceled) {
				return nil
			} else if err != nil {
				return err
			}
			logNode, err := cell.Open(options)
			if err != nil {
				return err
			}
			environment.Registry.MustRegister(logNode.NewCollector())
			environment.Readiness.SetCheck(logNode.CheckReadiness)
			go func() {
				tuner.Run(command.Context(), logNode.WaitForReservedRate, nil)
				tuner.DiscountBuffers(command.Context(), logNode.CountQueueBufferBytes)
			}()
			return logNode.Run(command.Context())
		})
	}
	return command
}
