package main

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/node/dispatcher"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/goruntime"
)

func newDispatcherCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dispatcher --cluster-dir DIR --name NAME --advertise HOST:PORT",
		Short: "Run an additional host for the stages' queues",
		Long: `Run a host for the stages' queues. It is optional: log nodes dispatch the stages
until such hosts join. Give each a machine; "vireo plan" says how many you need.

It has no data, and registers itself with the log nodes. SIGTERM moves its stages
away before it stops.`,
		Example: "  vireo dispatcher --cluster-dir /etc/vireo/dispatcher --name dispatcher-1 --advertise 10.0.0.7:7400",
		Args:    cobra.NoArgs,
	}
	node, heap := addNodeFlags(command), addHeapFlag(command)
	address := command.Flags().String("advertise", "", "`address` at which workers and other nodes reach this one")
	listenAddress := command.Flags().String("listen", "", "`address` to listen on (default: --advertise)")
	partitionIndex := command.Flags().Int("partition", 0, "`index` of the partition to serve (default: names that end in consecutive numbers take the partitions in turn)")
	var hasGeneratedName bool
	addGeneratedNameFlag(command, &hasGeneratedName)
	requireFlags(command, "advertise")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if host, _, err := net.SplitHostPort(*address); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("--advertise is %q, expected HOST:PORT with a host that other nodes can reach", *address)
		}
		ctx := command.Context()
		return node.runNode(ctx, pki.RoleDispatcher, func(environment nodeEnvironment) error {
			partitionCount := config.CountPartitions(environment.Cells)
			if !command.Flags().Changed("partition") {
				*partitionIndex = partition.ChooseByName(environment.Name, partitionCount)
			} else if *partitionIndex < 0 || *partitionIndex >= partitionCount {
				return fmt.Errorf("--partition is %d, expected 0 to %d, the partitions in %s", *partitionIndex, partitionCount-1, config.TopologyFileName)
			}
			tuner := goruntime.NewDispatcherProfile().Apply(ctx, heap.getBytes())
			mux, err := transport.ListenAsNode(nil, environment.Dialer.Zone, cmp.Or(*listenAddress, transport.ChooseListenAddress(*address)),
				environment.Credentials, environment.Logger)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			defer mux.Close()
			environment.Registry.MustRegister(dispatcher.NewTrafficCollector(mux))
			environment.Dialer.Address = *address
			host := dispatcher.New(dispatcher.Options{
				Name: environment.Name, HasGeneratedName: hasGeneratedName, Address: *address, IsDedicated: true,
				Cells: environment.Cells, AddedCellCount: environment.AddedCellCount, Partition: *partitionIndex,
				Mux: mux, Dialer: environment.Dialer, ParsePolicy: baseline.ParsePolicy, Logger: environment.Logger,
			})
			go tuner.Run(ctx, host.WaitForReservedRate, nil)
			environment.Readiness.SetCheck(host.CheckReadiness)
			environment.Logger.Info("the dispatcher is listening", "address", mux.Addr().String(), "partition", *partitionIndex)
			return runDispatcher(ctx, host)
		})
	}
	return command
}

// runDispatcher keeps host running after ctx ends, until it has drained.
func runDispatcher(ctx context.Context, host *dispatcher.Host) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		host.Leave()
		host.Drain(running)
		stop()
	})()
	if err := host.Run(running); running.Err() == nil {
		return err
	}
	return nil
}
