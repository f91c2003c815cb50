package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel --stream STREAM --key KEY",
		Short: "Cancel a request and print its outcome",
		Long: "Cancel a request and print its outcome as JSON. A running batch is not interrupted, and may give the request\n" +
			"another outcome first. The exit status is 0 if the outcome is cancelled.",
		Example: "  vireo cancel --cluster ./data --stream team-01 --key invoice-7",
		Args:    cobra.NoArgs,
	}
	call := addCallFlags(command)
	call.addGenerationFlag(command)
	requireFlags(command, "key")
	command.RunE = func(command *cobra.Command, _ []string) error { return call.run(command, cancelRequest) }
	return command
}

func cancelRequest(cluster *client.Client, ctx context.Context, request client.Request) (client.Answer, error) { //nolint:revive // the form of a method expression
	answer, err := cluster.Cancel(ctx, request)
	switch {
	case answer.Status == client.StatusFailed && answer.Error.Code == pb.CodeCancelled:
		return answer, nil
	case err == nil:
		return answer, errors.New("the request succeeded before it could be cancelled")
	}
	return answer, err
}
