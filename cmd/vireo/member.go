package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
)

func newMemberCommand() *cobra.Command {
	command := newGroupCommand("member", "Inspect and change the log nodes of a cell")
	connection := addClientFlags(command, true)
	command.AddCommand(newMemberReplaceCommand(connection), newMemberCancelCommand(connection), newMemberStatusCommand(connection), newMemberResumeCommand(connection))
	return command
}

// callMembers calls run with the cell that control.FindReplacementCell returns.
func callMembers(ctx context.Context, connection *clientFlags, oldName, newName string, run func(members pb.MembersClient, cell uint32) error) error {
	cluster, err := connection.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	cells, readError := control.ReadCells(ctx, cluster.Admin(), cluster.CountCells())
	cell, err := control.FindReplacementCell(cells, oldName, newName, readError == nil)
	if err != nil {
		return errors.Join(err, readError)
	}
	return run(pb.NewMembersClient(cluster.Conn()), cell)
}

func newMemberReplaceCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "replace OLD_NAME NEW_NAME NEW_ADDRESS",
		Short: "Replace a log node by one with a new name or address",
		Long: `Replace a log node, running or lost, by one with a new name or address, and
show the progress. The old node keeps its vote until the new one has caught up.

Put the new name and address in place of the old ones in every topology.json,
and start "vireo log" for the new node with an empty data directory, before or
after this command. Interrupting the command does not cancel the replacement;
"vireo member cancel" does. To correct the new name or address, run it again.

If the name stays, stop the old node and start the new one before this command.
A node that keeps its name and address needs no command, even with a new disk.`,
		Example: "  vireo member replace log-0-2 log-0-4 10.0.0.14:7400 --url https://gateway.example:8443",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := &pb.ReplaceMemberRequest{OldName: arguments[0], NewName: arguments[1], NewAddress: arguments[2]}
			return callMembers(command.Context(), connection, request.OldName, request.NewName, func(members pb.MembersClient, cell uint32) error {
				request.Cell = cell
				return control.ReplaceMember(command.Context(), members, request, func(text string) { fmt.Fprintln(command.OutOrStdout(), text) })
			})
		},
	}
}

func newMemberCancelCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel NEW_NAME",
		Short: "Cancel a replacement whose new node has no vote yet",
		Long: `Remove the new node of an unfinished "vireo member replace". The old node stays
a member. Interrupt that command first, or it starts the replacement again.`,
		Example: "  vireo member cancel log-0-4 --url https://gateway.example:8443",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return callMembers(command.Context(), connection, arguments[0], arguments[0], func(members pb.MembersClient, cell uint32) error {
				err := control.CancelReplacement(command.Context(), members, &pb.CancelReplacementRequest{Cell: cell, NewName: arguments[0]})
				if err == nil {
					fmt.Fprintf(command.OutOrStdout(), "Removed %s from cell %d.\n", arguments[0], cell)
				}
				return err
			})
		},
	}
}
