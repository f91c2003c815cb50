package monitoring

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
)

func startCluster(t *testing.T, cellCount int) (*localcluster.Cluster, *client.Client) {
	if testing.Short() {
		t.Skip("runs a cluster for several seconds")
	}
	workloadJSON, err := os.ReadFile("../testdata/small.json")
	require.NoError(t, err)
	options := clustertest.NewSimulationOptions(t, workloadJSON, 1)
	options.CellCount, options.NoRestart = cellCount, true
	workersPerCell := len(options.Workers)
	options.Workers = slices.Repeat(options.Workers, cellCount)
	for index := range options.Workers {
		options.Workers[index].Cell = index / workersPerCell
	}
	cluster := clustertest.Start(t, options)
	sdk, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.Token))
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return cluster, sdk
}

// startProgram runs executable until the test ends, with configuration in the file that configFlag names.
func startProgram(t *testing.T, executable, configFlag, configuration string, arguments ...string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.yaml"), []byte(configuration), 0o600))
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), executable, append(arguments, configFlag+"=config.yaml")...)
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Logf("output of %s:\n%s", executable, output.String())
		}
	})
}
