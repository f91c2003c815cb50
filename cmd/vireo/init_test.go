package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestLocalStoreIsRefusedForSeparateMachines(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "vireo.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte(`
stages: [{name: decode, effect: none}]
streams: [{name: team, deadline: 1s}]
object_store: {url: local}
cells: [{members: [{name: a, address: "127.0.0.1:1"}, {name: b, address: "127.0.0.1:2"}, {name: c, address: "127.0.0.1:3"}]}]
`), 0o600))
	for _, command := range []*cobra.Command{newInitCommand(), newRestoreCommand()} {
		require.NoError(t, command.Flags().Set("config", configPath))
		require.ErrorContains(t, command.RunE(command, nil), "object_store.url is local", command.Name())
	}
}
