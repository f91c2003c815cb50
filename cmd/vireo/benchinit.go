package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench"
)

func newBenchInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --workload FILE --log-addresses ADDRESSES --output-dir DIR",
		Short: "Bootstrap a cluster on separate machines for a workload",
		Long: "Does what \"vireo init\" does, with the stages and streams of a workload. It also writes " + bench.WorkloadFileName + ",\n" +
			"for the workers and the load generators, and " + bench.WorkersFileName + ", with the flags of one worker on each line.",
		Example: "  vireo bench init --workload reference --replicas 800 --output-dir cluster \\\n" +
			"    --log-addresses log1:7000,log2:7000,log3:7000 --gateway-hosts gateway1,gateway2",
		Args: cobra.NoArgs,
	}
	selection := addWorkloadFlags(command).addReplicasFlag()
	var deployment bench.Deployment
	flags := command.Flags()
	flags.StringSliceVar(&deployment.LogAddresses, "log-addresses", nil, "comma-separated `HOST:PORT` of the 3 or 5 log nodes of each cell in turn")
	flags.StringSliceVar(&deployment.GatewayHosts, "gateway-hosts", nil, "comma-separated `names` and IP addresses for the gateways' certificate")
	directory := flags.String("output-dir", "", "`directory` to create")
	requireFlags(command, "log-addresses", "output-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var err error
		if deployment.Workload, err = selection.loadWorkload(); err != nil {
			return err
		}
		if deployment.Fleet, deployment.Layout, err = selection.buildFleet(deployment.Workload); err != nil {
			return err
		}
		deployment.Policy, deployment.PartitionCount = selection.policy, selection.partitionCount
		if err := deployment.Create(*directory); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), initSummary, *directory)
		return err
	}
	return command
}
