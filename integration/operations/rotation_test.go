package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
)

type certificates struct {
	authority []byte
	nodes     map[pki.Role][]byte
}

func readCertificates(t *testing.T, layout provision.Layout) certificates {
	authority, err := os.ReadFile(layout.GetAuthorityPath())
	require.NoError(t, err)
	nodes := map[pki.Role][]byte{}
	for _, role := range pki.ListRoles() {
		nodes[role], err = os.ReadFile(filepath.Join(layout.GetRoleDirectory(role), "node.pem"))
		require.NoError(t, err)
	}
	return certificates{authority, nodes}
}

// TestCertificatesRotateOneNodeAtATime follows the steps of docs/security.md.
func TestCertificatesRotateOneNodeAtATime(t *testing.T) {
	if testing.Short() {
		t.Skip("restarts every node three times")
	}
	t.Parallel()
	d := newDeployment(t)
	file, err := config.Load(filepath.Join(d.directory, "vireo.yaml"))
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	cluster := clustertest.Start(t, options)
	d.URL = cluster.URL
	d.run(0, "Wrote", "certificates", "--config", "vireo.yaml", "--output-dir", "new")
	retired, err := pki.Load(filepath.Join(cluster.Layout.GetRoleDirectory(pki.RoleWorker), "node.pem"))
	require.NoError(t, err)
	old, renewed := readCertificates(t, cluster.Layout), readCertificates(t, provision.Layout(filepath.Join(d.directory, "new")))

	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	for pass, step := range []struct{ own, trusted certificates }{{old, renewed}, {renewed, old}, {renewed, renewed}} {
		for _, role := range pki.ListRoles() {
			bundle := slices.Concat(step.own.nodes[role], step.trusted.authority)
			require.NoError(t, os.WriteFile(filepath.Join(cluster.Layout.GetRoleDirectory(role), "node.pem"), bundle, 0o600))
		}
		for _, node := range cluster.ListNodes(localcluster.RoleLog, localcluster.RoleGateway, localcluster.RoleWorker) {
			require.NoError(t, cluster.RestartGracefully(ctx, node))
			d.requireResult(d.submit(cluster.Token, "alpha", fmt.Sprint(pass, node.Name), "x"), "X")
		}
	}

	retired.Roots.AppendCertsFromPEM(renewed.authority)
	if _, err := (transport.Dialer{Credentials: retired}).Dial(ctx, cluster.ListNodes(localcluster.RoleLog)[0].Address, transport.ChannelWorker); err == nil {
		t.Error("a log node still accepts the old certificate")
	}
}
