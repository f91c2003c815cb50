package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/pki"
	"example.com/vireo/internal/simstage"
	"example.com/vireo/internal/workload"
	"example.com/vireo/stage"
)

// simulatedStageFlags select the simulated stage of a workload file.
type simulatedStageFlags struct {
	workloadPath string
	seed         uint64
	hasSeed      bool
	work         string
	options      simstage.WorkerOptions
}

func newWorkerCommand() *cobra.Command {
	var replica stage.Options
	var simulated simulatedStageFlags
	command := &cobra.Command{
		Use:   "worker",
		Short: "Run one replica of a stage",
		Args:  cobra.NoArgs,
	}
	node, flags := addNodeFlags(command), command.Flags()
	flags.StringVar(&replica.Stage, "stage", "", "`name` of the stage in the chain (required)")
	flags.IntVar(&replica.Cell, "cell", 0, "`index` of the cell to serve")
	flags.IntVar(&replica.Pool, "pool", 0, "`index` of the partition, under the silo and tiers policies")
	flags.StringVar(&replica.Version, "version", "", "`version` of the stage's code; each has its own cost model")
	flags.StringVar(&simulated.workloadPath, "workload", "", "simulate the stage as this workload `file` describes it")
	flags.Uint64Var(&simulated.seed, "seed", 0, "with --workload: replaces the file's seed")
	flags.StringVar(&simulated.work, "work", "sleep", "with --workload: sleep, or burn CPU")
	flags.IntVar(&simulated.options.ReplicaIndex, "replica", 0, "with --workload: `index` of the replica within its stage")
	flags.StringVar(&simulated.options.IndexAddress, "index-address", "", "with --workload: `address` of the index service")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if replica.Stage == "" {
			return errors.New("--stage is required")
		}
		simulated.hasSeed = flags.Changed("seed")
		return node.runNode(command.Context(), pki.RoleWorker, func(environment nodeEnvironment) error {
			replica.ClusterDirectory, replica.DialProxy = node.clusterDirectory, node.dialProxy
			replica.Name, replica.Logger = environment.Name, environment.Logger
			return simulated.runWorker(command.Context(), replica)
		})
	}
	return command
}

func (simulated *simulatedStageFlags) runWorker(ctx context.Context, replica stage.Options) (err error) {
	options := simulated.options
	switch simulated.work {
	case "sleep":
		// With a second processor, each hand-over between goroutines wakes a thread.
		runtime.GOMAXPROCS(1)
	case "burn":
		// The second processor receives the next batch meanwhile, even on one core.
		runtime.GOMAXPROCS(2)
		options.BurnsCPU = true
	default:
		return fmt.Errorf("--work is %q, expected sleep or burn", simulated.work)
	}
	if options.IndexAddress == "" {
		return errors.New("--workload requires --index-address")
	}
	if options.Workload, err = workload.Load(simulated.workloadPath); err != nil {
		return err
	}
	if simulated.hasSeed {
		options.Workload.Seed = simulated.seed
	}
	options.Crash = func() {
		replica.Logger.Error("exiting on a poison document")
		os.Exit(1)
	}
	return simstage.RunWorker(ctx, replica, options)
}
