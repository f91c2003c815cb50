// Command vireo runs, measures and operates a Vireo cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/sys/goruntime"
)

// The titles of the command groups that write a node's data.
const deployGroup, operateGroup = "Deploy a cluster:", "Operate a cluster:"

func main() {
	goruntime.ReduceHeapSampling()
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	// The first signal starts a graceful stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := executeCommand(ctx, newRootCommand()); err != nil {
		fmt.Fprintln(os.Stderr, "vireo:", err)
		os.Exit(1)
	}
}

// executeCommand adds the command's usage to an error in its arguments.
func executeCommand(ctx context.Context, root *cobra.Command) error {
	hasValidArguments := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		restrictFileModes(command)
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		hasValidArguments = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err != nil && !hasValidArguments {
		return fmt.Errorf("%s\nUsage: %s\nRun \"%s --help\" for more", strings.TrimSpace(err.Error()), command.UseLine(), command.CommandPath())
	}
	return err
}

// restrictFileModes sets the umask, without which storage libraries create files that anyone may read.
// The other groups keep the user's mask, for reports and for the user's own programs.
func restrictFileModes(command *cobra.Command) {
	for ; command != nil; command = command.Parent() {
		if command.GroupID == deployGroup || command.GroupID == operateGroup {
			syscall.Umask(0o077)
		}
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "vireo COMMAND",
		Short: "A durable deadline scheduler for a shared chain of batched stages",
		Example: `  vireo demo
  vireo up --config vireo.yaml --data-dir ./data
  source <(vireo completion bash)`,
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommandGroup(root, "Run a local cluster and send requests:",
		newDemoCommand(),
		newUpCommand(),
		newSubmitCommand(),
		newGetCommand(),
		newCancelCommand(),
		newRequestsCommand(),
		newImportCommand(),
	)
	addCommandGroup(root, "Size and measure a fleet:",
		newProfileCommand(),
		newPlanCommand(),
		newSimCommand(),
		newBenchCommand(),
		newCheckCommand(),
		newIndexServiceCommand(),
	)
	addCommandGroup(root, deployGroup,
		newInitCommand(),
		newLogCommand(),
		newDispatcherCommand(),
		newGatewayCommand(),
		newWorkerCommand(),
		newKubernetesCommand(),
	)
	addCommandGroup(root, operateGroup,
		newStatusCommand(),
		newExplainCommand(),
		newConfigCommand(),
		newStageCommand(),
		newTokenCommand(),
		newCertificatesCommand(),
		newSinkCommand(),
		newMemberCommand(),
		newNodeCommand(),
		newCellCommand(),
		newBackupCommand(),
		newRestoreCommand(),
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
		Use:   name + " COMMAND",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
