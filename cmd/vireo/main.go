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
		Use:   "vireo",
		Short: "A durable deadline scheduler for a shared chain of batched stages",
		Example: `  vireo demo
  vireo up --config vireo.yaml --data-dir ./data
  source <(vireo completion bash)`,
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, command.CommandPath())
	})
	addCommandGroup(root, "Run a local cluster and send requests:",
		newDemoCommand(),
		newUpCommand(),
		newSubmitCommand(),
		newGetCommand(),
	)
	addCommandGroup(root, "Size and measure a fleet:",
		newProfileCommand(),
		newPlanCommand(),
		newSimCommand(),
		newBenchCommand(),
		newCheckCommand(),
		newIndexServiceCommand(),
	)
	addCommandGroup(root, "Deploy a cluster:",
		newInitCommand(),
		newLogCommand(),
		newGatewayCommand(),
		newWorkerCommand(),
	)
	addCommandGroup(root, "Operate a cluster:",
		newStatusCommand(),
		newExplainCommand(),
		newConfigCommand(),
		newTokenCommand(),
		newCertificatesCommand(),
		newSinkCommand(),
		newMemberCommand(),
		newRecoverCommand(),
	)
	return root
}

// addCommandGroup lists commands under title in the help.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newGroupCommand returns a command that only holds subcommands. Being runnable
// makes a misspelt subcommand an error instead of a help page with exit status 0.
func newGroupCommand(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
