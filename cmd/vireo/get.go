package main

import (
	"github.com/spf13/cobra"

	"example.com/vireo/client"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get --stream STREAM --key KEY",
		Short: "Print the state or the outcome of a request",
		Long: "Print the state or the outcome of a request as JSON.\n" +
			"\"late\" is always true, because this delivery is not timed; \"completed_late\" means that\n" +
			"the leader received the result after the deadline, or cannot exclude that.",
		Example: "  vireo get --cluster ./data --stream team-01 --key invoice-7 --wait outcome",
		Args:    cobra.NoArgs,
	}
	call := addCallFlags(command, "accept", "outcome")
	call.addGenerationFlag(command)
	requireFlags(command, "key")
	command.RunE = func(command *cobra.Command, _ []string) error { return call.run(command, (*client.Client).Get) }
	return command
}

func (call *callFlags) addGenerationFlag(command *cobra.Command) {
	command.Flags().Uint32Var(&call.request.Generation, "generation", 1, "`number` of the key's generation: 1 is the submitted request, 2 its first retry")
}
