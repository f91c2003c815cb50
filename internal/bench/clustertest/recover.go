package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
)

// ListRecoverArguments returns the command that recovers a cluster of one cell from survivor.
func ListRecoverArguments(tb testing.TB, cluster *localcluster.Cluster, survivor *localcluster.Node) []string {
	clusterFile := filepath.Join(tb.TempDir(), "vireo.yaml") // the command reads only its cells
	require.NoError(tb, os.WriteFile(clusterFile, []byte("stages: [{name: model, effect: none}]\nstreams: [{name: team, deadline: 1s}]\n"), 0o600))
	return []string{
		"recover", "--data-dir", survivor.DataDirectory, "--cluster-dir", cluster.Layout.GetRoleDirectory(pki.RoleLog),
		"--config", clusterFile, "--cell-count", "1", "--accept-data-loss",
	}
}
