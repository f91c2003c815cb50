package main

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/stage"
	"example.com/vireo/stage/stagemetrics"
)

// simulatedStageFlags select the simulated stage of a workload file.
type simulatedStageFlags struct {
	workloadPath string
	seed         uint64
	hasSeed      bool
	work         string
	index        indexFlags
	options      simstage.WorkerOptions
}

func newWorkerCommand() *cobra.Command {
	var replica stage.Options
	var simulated simulatedStageFlags
	command := &cobra.Command{
		Use:   "worker --cluster-dir DIR --name NAME --stage STAGE --handler-url URL",
		Short: "Run replicas of one or several stages",
		Long: `Run a stage by calling its HTTP service, as docs/stages.md describes. Each of --slots is
one replica, and needs a service of its own (--ports) or one that takes several batches
at a time (--shared-service).
To host several stages, give --stage a name for their group, and --member before the
service flags of each. Every slot then runs whichever of them has work.

SIGTERM finishes the batches that the worker holds and then exits. A call that
exceeds the stage's timeout is cancelled, and leaves only its own items in doubt.`,
		Example: `  vireo worker --cluster-dir cluster/worker --name classify-1 --stage classify \
    --handler-url http://127.0.0.1:8000/batch
  vireo worker --cluster-dir cluster/worker --name classify-1 --stage classify \
    --slots 2 --handler-url 'http://127.0.0.1:$PORT/batch' --ports 8000,8001
  vireo worker --cluster-dir cluster/worker --name extract-1 --stage extract \
    --handler-url http://127.0.0.1:9998/text --protocol document --send payload --concurrency 8
  vireo worker --cluster-dir cluster/worker --name parse-1 --stage parse \
    --member decode --handler-url http://127.0.0.1:8000/decode \
    --member scan --handler-url http://127.0.0.1:8001/scan`,
		Args: cobra.NoArgs,
	}
	node, services, flags := addNodeFlags(command), addServiceFlags(command), command.Flags()
	flags.Func("stage", "`name` of the stage in the chain, or with --member a name for the group", func(name string) error {
		if replica.Stage != "" {
			return errors.New("it is given twice; use --member for each of several stages")
		}
		replica.Stage = name
		return nil
	})
	addSlotsFlag(flags, &replica.Slots, "`number` of batches to run at once")
	flags.IntVar(&replica.Cell, "cell", stage.AnyCell, "`index` of the cell to ask first, or -1 for any; the cluster decides which partition the worker serves")
	flags.IntVar(&replica.Pool, "pool", 0, "`index` of the pool, under the silo and tiers policies")
	flags.StringVar(&replica.Version, "version", "", "`version` of the stage's code; each has its own cost model and metrics")
	flags.Func("member-version", "replace --version for one member: `NAME=VERSION`; repeatable",
		func(text string) error { return addAssignment(&replica.MemberVersions, text) })
	simulated.register(command)
	requireFlags(command, "stage")
	command.MarkFlagsMutuallyExclusive("handler-url", "workload")
	command.MarkFlagsRequiredTogether("workload", "index-address")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if simulated.workloadPath == "" && !flags.Changed("handler-url") {
			return errors.New("--handler-url is required")
		}
		simulated.hasSeed, replica.Members = flags.Changed("seed"), services.members
		return node.runNode(command.Context(), pki.RoleWorker, func(environment nodeEnvironment) error {
			replica.ClusterDirectory, replica.DialProxy, replica.Zone = node.clusterDirectory, environment.Dialer.Proxy, environment.Dialer.Zone
			replica.Name, replica.Logger = environment.Name, environment.Logger
			replica.OnStateChange = func(state stage.State) {
				environment.Readiness.SetCheck(func() (string, bool) { return string(state), state == stage.StateServing })
			}
			if err := stagemetrics.Register(environment.Registry, &replica); err != nil {
				return err
			}
			if simulated.workloadPath == "" {
				return services.runWorker(command.Context(), replica)
			}
			return simulated.runWorker(command.Context(), replica)
		})
	}
	return command
}

// simulatedStageGCPercent makes the smallest heap 16 MiB. With the default of 4 MiB, a
// fleet on one machine spends up to half of its CPU on collections.
const simulatedStageGCPercent = 400

// register hides its flags and --pool, which only docs/benchmarking.md needs, from the help.
func (simulated *simulatedStageFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&simulated.workloadPath, "workload", "", "simulate the stage as this workload `file` describes it")
	flags.Uint64Var(&simulated.seed, "seed", 0, "with --workload: replaces the file's seed")
	addWorkFlag(command, &simulated.work)
	flags.IntVar(&simulated.options.ReplicaIndex, "replica", 0, "with --workload: `index` of the first slot within its stage")
	simulated.index.register(command, "--workload")
	for _, name := range []string{"workload", "seed", "work", "replica", "index-address", "index-token-file", "pool"} {
		cobra.CheckErr(flags.MarkHidden(name))
	}
}

func (simulated *simulatedStageFlags) runWorker(ctx context.Context, replica stage.Options) (err error) {
	options := simulated.options
	switch simulated.work {
	case "sleep":
		// With a second processor, each hand-over between goroutines wakes a thread.
		runtime.GOMAXPROCS(1)
	case "burn":
		// The last processor receives the next batches meanwhile, even without a core of its own.
		runtime.GOMAXPROCS(replica.Slots + 1)
		options.BurnsCPU = true
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(simulatedStageGCPercent)
	}
	if options.Index, err = simulated.index.loadEndpoint(); err != nil {
		return err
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
