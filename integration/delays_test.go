package integration

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func TestSimulatorTakesTheDelaysOfARunningCluster(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	cluster, _ := startCluster(t, loadWorkload(t, 1), 2)
	directory := t.TempDir()
	statusPath := filepath.Join(directory, "status.json")
	simulate := func() (string, error) {
		status, err := runVireo(t, directory, "status", "--json", "--cluster", filepath.Dir(string(cluster.Layout)))
		if err != nil {
			return status, err
		}
		require.NoError(t, os.WriteFile(statusPath, []byte(status), 0o600))
		return runVireo(t, directory, "sim", "--workload", workloadPath, "--duration", "1s", "--delays", statusPath, "--jitter", "0.33")
	}
	output, err := simulate()
	require.Error(t, err, "an idle cluster has no delays: %s", output)

	testwait.Until(t, "the leader has measured enough delays", func() bool {
		// The load need not hold.
		_, _ = runVireo(t, directory, "bench", "--workload", workloadPath, "--warmup", "0s", "--duration", "2s",
			"--target", cluster.ListNodes(localcluster.RoleGateway)[0].Address, "--token", cluster.Token)
		output, err = simulate()
		return err == nil
	})
	require.Regexp(t, `^Delays: --round-trip [0-9.]+[µm]s --commit-delay [0-9.]+[µm]s --jitter 0.33 `, output)
}
