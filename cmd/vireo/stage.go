package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"example.com/vireo/client"
)

func newStageCommand() *cobra.Command {
	command := newGroupCommand("stage", "Hold a stage, so that requests wait before it, or release it")
	connection := addClientFlags(command, true)
	hold := newStageHoldCommand(connection, (*client.Client).HoldStage, "Stage %q is held. Its running batches finish, and no other starts.\n")
	hold.Use, hold.Short = "hold STAGE", "Make requests wait before a stage"
	hold.Long = "Make requests wait before a stage, as while its workers are replaced. The hold lasts until\n" +
		"\"vireo stage release\". Deadlines keep running, and new requests are refused once the wait would exceed theirs."
	hold.Example = "  vireo stage hold classify --cluster ./data"
	release := newStageHoldCommand(connection, (*client.Client).ReleaseStage, "Stage %q is released.\n")
	release.Use, release.Short = "release STAGE", "Let a held stage run again"
	release.Example = "  vireo stage release classify --cluster ./data"
	command.AddCommand(hold, release)
	return command
}

// newStageHoldCommand takes a resultFormat for the stage's name.
func newStageHoldCommand(connection *clientFlags, change func(*client.Client, context.Context, string) error, resultFormat string) *cobra.Command {
	return &cobra.Command{Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		cluster, err := connection.dial(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(command.Context(), adminTimeout)
		defer cancel()
		if err := change(cluster, ctx, arguments[0]); err != nil {
			return errors.New(status.Convert(err).Message())
		}
		fmt.Fprintf(command.OutOrStdout(), resultFormat, arguments[0])
		return nil
	}}
}
