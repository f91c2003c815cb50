package main

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/internal/sys/goruntime"
)

// One lock covers the index service's work, most of which is cache misses in a table of all keys.
const indexServiceThreadCount, indexServiceHugePageBytes = 2, 1 << 30

func newIndexServiceCommand() *cobra.Command {
	var address, tokenPath, recordPath string
	command := &cobra.Command{
		Use:     "index-service",
		Short:   "Run the outside system that simulated stages write to",
		Hidden:  true,
		Example: "  vireo index-service --listen 127.0.0.1:7500 --token-file cluster/index.token --record-file index.records",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := secret.Load(tokenPath)
			if err != nil {
				return fmt.Errorf("--token-file: %w", err)
			}
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", address)
			if err != nil {
				return err
			}
			goruntime.Tune(indexServiceThreadCount, indexServiceHugePageBytes)
			return simstage.ServeIndex(command.Context(), listener, token, recordPath, slog.Default())
		},
	}
	command.Flags().StringVar(&address, "listen", "", "`address` to serve")
	command.Flags().StringVar(&tokenPath, "token-file", "", "`file` with the token that clients must present, such as index.token of \"vireo bench init\"")
	command.Flags().StringVar(&recordPath, "record-file", "", "`file` that records every write")
	requireFlags(command, "listen", "token-file", "record-file")
	return command
}

// indexFlags say how a command reaches the index service.
type indexFlags struct {
	address, tokenPath string
}

// register adds the flags, which apply only together with the flag called condition.
func (index *indexFlags) register(command *cobra.Command, condition string) {
	flags := command.Flags()
	flags.StringVar(&index.address, "index-address", "", "with "+condition+": `address` of the index service")
	flags.StringVar(&index.tokenPath, "index-token-file", "", "with --index-address: `file` with the index service's token")
	command.MarkFlagsRequiredTogether("index-address", "index-token-file")
}

func (index *indexFlags) loadEndpoint() (simstage.Endpoint, error) {
	token, err := secret.Load(index.tokenPath)
	if err != nil {
		return simstage.Endpoint{}, fmt.Errorf("--index-token-file: %w", err)
	}
	return simstage.Endpoint{Address: index.address, Token: token}, nil
}
