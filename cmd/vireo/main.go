// Command vireo runs, measures and operates a Vireo cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "vireo:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "vireo",
		Short:         "A durable deadline scheduler for a shared chain of batched stages",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newGatewayCommand(),
		newSubmitCommand(),
		newGetCommand(),
		newStatusCommand(),
		newExplainCommand(),
		newMemberCommand(),
		newRecoverCommand(),
		newSinkCommand(),
		newWorkerCommand(),
		newIndexServiceCommand(),
		newInitCommand(),
		newUpCommand(),
		newConfigCommand(),
		newTokenCommand(),
		newSimCommand(),
		newPlanCommand(),
		newDemoCommand(),
		newBenchCommand(),
		newLogCommand(),
		newCheckCommand(),
	// commands
	)
	return root
}
