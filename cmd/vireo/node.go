package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/ops/control"
)

const forgetTimeout = 30 * time.Second

func newNodeCommand() *cobra.Command {
	command := newGroupCommand("node", "Change which dispatchers, gateways and workers the cluster expects")
	command.AddCommand(newNodeForgetCommand(addClientFlags(command, true)))
	return command
}

func newNodeForgetCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "forget NAME...",
		Short: "Stop reporting a dispatcher, gateway or worker that is gone for good",
		Long: `Stop reporting a dispatcher, gateway or worker that is gone for good. "vireo status" lists
the missing ones. A node is expected again as soon as it connects.

A node that stopped with SIGTERM, or that one with a new name has replaced, needs
no command. For a log node, use "vireo member replace".`,
		Example: "  vireo node forget dispatcher-3 --url https://gateway.example:8443",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) (failures error) {
			cluster, err := connection.dial(command.Context())
			if err != nil {
				return err
			}
			defer cluster.Close()
			ctx, cancel := context.WithTimeout(command.Context(), forgetTimeout)
			defer cancel()
			for _, name := range names {
				if err := control.ForgetNode(ctx, cluster.Admin(), cluster.CountCells(), name); err != nil {
					failures = errors.Join(failures, err)
				} else {
					fmt.Fprintf(command.OutOrStdout(), "The cluster no longer expects %s.\n", name)
				}
			}
			return failures
		},
	}
}
