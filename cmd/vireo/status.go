package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
)

const statusTimeout = 5 * time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show each cell's members and streams, and the stages",
		Long:    "Show each cell's members and streams, and the stages with their dispatchers.\nCounts start when a cell's leader does.\nThe exit status is 1 if a cell has no leader; the error then shows each of its members.",
		Example: "  vireo status --cluster ./data\n  vireo status --cluster ./data --safe-to-stop log-0-2\n  vireo status --url https://gateway.example:8443 --json",
		Args:    cobra.NoArgs,
	}
	connection := addClientFlags(command, true)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	nodeToStop := command.Flags().String("safe-to-stop", "", "only check whether the log node or gateway with this `name`, or all those of zone:NAME, can be stopped; exit with 1 if not")
	command.MarkFlagsMutuallyExclusive("json", "safe-to-stop")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := connection.dial(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(command.Context(), statusTimeout)
		defer cancel()
		cells, readError := control.ReadCells(ctx, cluster.Admin(), cluster.CountCells())
		if command.Flags().Changed("safe-to-stop") {
			if readError == nil {
				readError = control.CheckSafeToStop(ctx, pb.NewMembersClient(cluster.Conn()), cells, *nodeToStop)
			}
			if readError != nil {
				return fmt.Errorf("%q is not safe to stop: %w", *nodeToStop, readError)
			}
			fmt.Fprintf(command.OutOrStdout(), "%s is safe to stop\n", *nodeToStop)
			return nil
		}
		write := control.WriteStatusText
		if *isJSON {
			write = control.WriteStatusJSON
		}
		if err := write(command.OutOrStdout(), cells); err != nil {
			return errors.Join(readError, fmt.Errorf("write the status: %w", err))
		}
		readStates := control.ReadThroughGateway(pb.NewMembersClient(cluster.Conn()))
		return errors.Join(readError, control.ExplainOutages(command.Context(), readStates, cells, cluster.CountCells()))
	}
	return command
}
