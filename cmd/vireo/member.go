package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/control"
)

func newMemberCommand() *cobra.Command {
	command := newGroupCommand("member", "Change the log nodes of a cell")
	command.AddCommand(newMemberReplaceCommand(addClientFlags(command, true)))
	return command
}

func newMemberReplaceCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "replace OLD_NAME NEW_NAME NEW_ADDRESS",
		Short: "Replace a log node by one with a new name and address",
		Long: `Replace a log node, running or lost, by one with a new name and address, and
show the progress. The old node keeps its vote until the new one has caught up.

Put the new name and address in place of the old ones in every topology.json,
and start "vireo log" for the new node with an empty data directory, before or
after this command. Interrupting the command does not cancel the replacement.

A node that keeps its name and address needs no command, even with a new disk.`,
		Example: "  vireo member replace log-0-2 log-0-4 10.0.0.14:7400 --url https://gateway.example:8443 --token \"$ADMIN_TOKEN\"",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := &pb.ReplaceMemberRequest{OldName: arguments[0], NewName: arguments[1], NewAddress: arguments[2]}
			cluster, err := connection.dial(command.Context())
			if err != nil {
				return err
			}
			defer cluster.Close()
			ctx, cancel := context.WithTimeout(command.Context(), statusTimeout)
			defer cancel()
			cells, readError := control.ReadCells(ctx, cluster.Admin(), cluster.CountCells())
			cell, isFound := control.FindCell(cells, request.OldName)
			if newCell, isTaken := control.FindCell(cells, request.NewName); isTaken {
				// The replacement may have finished. Otherwise that cell refuses.
				cell, isFound = newCell, true
			}
			if !isFound {
				return errors.Join(fmt.Errorf("no cell with a leader has a member %q", request.OldName), readError)
			}
			request.Cell = cell
			return control.ReplaceMember(command.Context(), pb.NewMembersClient(cluster.Conn()), request, func(text string) {
				fmt.Fprintln(command.OutOrStdout(), text)
			})
		},
	}
}
