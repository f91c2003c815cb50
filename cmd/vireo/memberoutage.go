package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
)

func newMemberStatusCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show each log node's own state, also without a leader",
		Example: "  vireo member status --gateway-dir /etc/vireo/gateway",
	}
	return runForEachCell(command, connection, control.DescribeMembers)
}

func newMemberResumeCommand(connection *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Let a majority of a cell's log nodes serve without the absent ones",
		Long: `Let each cell that has no leader restart with the majority that is running.

After a power loss, a log node cannot tell whether its disk is an old copy, so
a bare majority waits for the other members. This command states that no running
member's data directory was restored from a backup or a snapshot. If that is
true, no accepted request is lost. Nothing is deleted, and the absent members
rejoin when they start, or can be replaced.`,
		Example: "  vireo member resume --gateway-dir /etc/vireo/gateway\n  vireo member resume --url https://gateway.example:8443",
	}
	return runForEachCell(command, connection, control.ResumeCell)
}

// runForEachCell makes command print what run returns for each cell.
func runForEachCell(command *cobra.Command, connection *clientFlags, run func(context.Context, control.StateReader, uint32) (string, error)) *cobra.Command {
	gatewayDirectory := command.Flags().String("gateway-dir", "",
		"ask the log nodes directly, with the credentials in a gateway's cluster `directory`. A gateway that started during the outage can check no token")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		runAll := func(read control.StateReader, cellCount int) (failures error) {
			for cell := range uint32(cellCount) {
				text, err := run(command.Context(), read, cell)
				if failures = errors.Join(failures, err); err == nil {
					fmt.Fprintln(command.OutOrStdout(), text)
				}
			}
			return failures
		}
		if *gatewayDirectory == "" {
			cluster, err := connection.dial(command.Context())
			if err != nil {
				return fmt.Errorf("%w. --gateway-dir works without a gateway", err)
			}
			defer cluster.Close()
			return runAll(control.ReadThroughGateway(pb.NewMembersClient(cluster.Conn())), cluster.CountCells())
		}
		node, err := config.LoadNode(*gatewayDirectory)
		if err != nil {
			return fmt.Errorf("--gateway-dir: %w", err)
		}
		if node.Credentials.Role != pki.RoleGateway {
			return fmt.Errorf("--gateway-dir %s holds credentials for role %q, expected %q", *gatewayDirectory, node.Credentials.Role, pki.RoleGateway)
		}
		dialer := transport.Dialer{Credentials: node.Credentials, Proxy: os.Getenv("VIREO_DIAL_PROXY"), LoadHistoryID: node.NewHistoryLoader()}
		return runAll(func(ctx context.Context, request *pb.GetMemberStatesRequest) (*pb.MemberStates, error) {
			return control.AskMembers(ctx, dialer, node.Cells[request.Cell].Members, request, node.Spares...), nil
		}, len(node.Cells))
	}
	return command
}
