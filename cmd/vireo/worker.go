package main

import (
	"context"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/stage"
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
	var service httpstage.Options
	command := &cobra.Command{
		Use:   "worker --cluster-dir DIR --name NAME --stage STAGE --handler-url URL",
		Short: "Run one replica of a stage",
		Long: `Run one replica of a stage: an HTTP service that speaks the batch protocol of
docs/stages.md, or a simulated stage of a workload file.

SIGTERM finishes the batches that the replica holds and then exits. The replica
exits with status 1 when a batch exceeds the stage's timeout, so run it under a
supervisor that restarts it.`,
		Example: `  vireo worker --cluster-dir cluster/worker --name classify-1 --stage classify \
    --handler-url http://127.0.0.1:8000/batch`,
		Args: cobra.NoArgs,
	}
	node, flags := addNodeFlags(command), command.Flags()
	flags.StringVar(&replica.Stage, "stage", "", "`name` of the stage in the chain")
	flags.IntVar(&replica.Cell, "cell", 0, "`index` of the cell to serve")
	flags.IntVar(&replica.Pool, "pool", 0, "`index` of the partition, under the silo and tiers policies")
	flags.StringVar(&replica.Version, "version", "", "`version` of the stage's code; each has its own cost model")
	flags.StringVar(&service.URL, "handler-url", "", "`URL` of the service that handles the batches")
	flags.StringVar(&service.ReadinessURL, "ready-url", "", "`URL` that answers 2xx when the service is ready (default: any answer from --handler-url but 401 and 502 to 504)")
	addHandlerTokenFlag(command, &service.TokenPath)
	flags.IntVar(&service.Concurrency, "concurrency", 1, "above 1, send each item in a call of its own, this many at a time")
	flags.BoolVar(&service.AllowPlaintext, "allow-plaintext", false, "allow an http URL whose host is not loopback")
	flags.StringVar(&simulated.workloadPath, "workload", "", "simulate the stage as this workload `file` describes it")
	flags.Uint64Var(&simulated.seed, "seed", 0, "with --workload: replaces the file's seed")
	addWorkFlag(command, &simulated.work)
	flags.IntVar(&simulated.options.ReplicaIndex, "replica", 0, "with --workload: `index` of the replica within its stage")
	simulated.index.register(command, "--workload")
	requireFlags(command, "stage")
	command.MarkFlagsOneRequired("handler-url", "workload")
	command.MarkFlagsMutuallyExclusive("handler-url", "workload")
	command.MarkFlagsRequiredTogether("workload", "index-address")
	command.RunE = func(command *cobra.Command, _ []string) error {
		simulated.hasSeed = flags.Changed("seed")
		return node.runNode(command.Context(), pki.RoleWorker, func(environment nodeEnvironment) error {
			replica.ClusterDirectory, replica.DialProxy = node.clusterDirectory, environment.Dialer.Proxy
			replica.Name, replica.Logger = environment.Name, environment.Logger
			replica.OnStateChange = func(state stage.State) {
				environment.Readiness.SetCheck(func() (string, bool) { return string(state), state == stage.StateServing })
			}
			if service.URL != "" {
				return runServiceWorker(command.Context(), replica, service)
			}
			return simulated.runWorker(command.Context(), replica)
		})
	}
	return command
}

func addHandlerTokenFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "handler-token-file", "", "`file` with the token that the service requires (default: $"+
		httpstage.TokenFileVariable+", or else ~/"+httpstage.UserTokenFile+" for a loopback URL)")
}

func runServiceWorker(ctx context.Context, replica stage.Options, service httpstage.Options) error {
	service.Logger, replica.AsyncResults = replica.Logger, true
	handler, err := httpstage.NewHandler(service)
	if err != nil {
		return err
	}
	defer handler.Close()
	return stage.Run(ctx, replica, handler)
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
