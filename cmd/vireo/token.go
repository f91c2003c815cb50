package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
)

func newTokenCommand() *cobra.Command {
	command := newGroupCommand("token", "Create, list and revoke bearer tokens")
	connection := addClientFlags(command, true)
	command.AddCommand(newTokenCreateCommand(connection), newTokenListCommand(connection), newTokenRevokeCommand(connection))
	return command
}

func newTokenCreateCommand(connection *clientFlags) *cobra.Command {
	var streams []string
	var isAdmin bool
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a token and print it, once",
		Long:  "Creates a token and prints it. The cluster stores only its hash, so it cannot be shown again.",
		Example: `  vireo token create preview-service --stream previews --cluster ./data
  vireo token create on-call --admin --cluster ./data`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(streams) == 0 && !isAdmin {
				return errors.New("pass --stream or --admin; a token with neither could do nothing")
			}
			secret, token := config.GenerateToken(arguments[0], streams, isAdmin)
			return callAdmin(command.Context(), connection, func(ctx context.Context, admin pb.AdminClient) error {
				if _, err := control.UpdateChain(ctx, admin, false, control.AddToken(token)); err != nil {
					return err
				}
				_, err := fmt.Fprintln(command.OutOrStdout(), secret)
				return err
			})
		},
	}
	command.Flags().StringArrayVar(&streams, "stream", nil, "`name` of a stream that the token may use, or '*' for all; repeatable")
	command.Flags().BoolVar(&isAdmin, "admin", false, "allow the control plane: status, configuration, tokens, members and the effect feed")
	return command
}

func newTokenListCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "Show each token's name and what it may do",
		Example: "  vireo token list --cluster ./data",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return callAdmin(command.Context(), connection, func(ctx context.Context, admin pb.AdminClient) error {
				chain, err := control.FetchNewestChain(ctx, admin)
				if err != nil {
					return err
				}
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "NAME\tADMIN\tSTREAMS")
				for _, token := range chain.GetTokens() {
					fmt.Fprintf(table, "%s\t%t\t%s\n", token.GetName(), token.GetAdmin(), strings.Join(token.GetStreams(), ", "))
				}
				return table.Flush()
			})
		},
	}
}

func newTokenRevokeCommand(connection *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke a token, also on connections that are open",
		Example: "  vireo token revoke preview-service --cluster ./data",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return callAdmin(command.Context(), connection, func(ctx context.Context, admin pb.AdminClient) error {
				update, err := control.UpdateAvailableCells(ctx, admin, control.RevokeToken(arguments[0]))
				if status.Code(err) == codes.Unauthenticated && connection.usesToken(update.Before, arguments[0]) {
					err = nil // the revocation has ended its own call
				}
				if err == nil {
					fmt.Fprintf(command.OutOrStdout(), "Revoked token %q.\n", arguments[0])
				}
				return err
			})
		},
	}
}

// usesToken reports whether the command authenticates with the token of chain that is called name.
func (connection *clientFlags) usesToken(chain *pb.Chain, name string) bool {
	settings, err := connection.buildConfig()
	digest := sha256.Sum256([]byte(settings.Token))
	return err == nil && slices.ContainsFunc(chain.GetTokens(), func(token *pb.Token) bool {
		return token.Name == name && bytes.Equal(token.Sha256, digest[:])
	})
}
