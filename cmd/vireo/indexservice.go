package main

import (
	"errors"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/simstage"
)

func newIndexServiceCommand() *cobra.Command {
	var address, recordPath string
	command := &cobra.Command{
		Use:     "index-service",
		Short:   "Run the outside system that simulated stages write to",
		Hidden:  true,
		Example: "  vireo index-service --listen 127.0.0.1:7500 --record-file index.records",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if address == "" || recordPath == "" {
				return errors.New("--listen and --record-file are required")
			}
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", address)
			if err != nil {
				return err
			}
			return simstage.ServeIndex(command.Context(), listener, recordPath, slog.Default())
		},
	}
	command.Flags().StringVar(&address, "listen", "", "`address` to serve, without authentication (required)")
	command.Flags().StringVar(&recordPath, "record-file", "", "`file` that records every write (required)")
	return command
}
