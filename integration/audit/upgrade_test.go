package audit

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/transport"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of the vireo to upgrade from (default: each of the last four releases)")

func TestPromisesHoldDuringAnUpgrade(t *testing.T) {
	if *previousBinary != "" {
		auditUpgrade(t, *previousBinary)
		return
	}
	clustertest.RunForEachRelease(t, func(t *testing.T, release string) { auditUpgrade(t, clustertest.BuildPreviousRelease(t, release)) })
}

// removePartitionFlag returns a program that runs binary without the dispatchers' --partition, which earlier releases lack.
func removePartitionFlag(t *testing.T, binary string) string {
	path := filepath.Join(t.TempDir(), "vireo")
	script := "#!/bin/bash\nif [[ ${*: -2:1} == --partition ]]; then set -- \"${@:1:$#-2}\"; fi\nexec '" + binary + "' \"$@\"\n"
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

func auditUpgrade(t *testing.T, installedBinary string) {
	if *dispatcherCount > 0 && !hasCurrentWireVersion(t, installedBinary) {
		installedBinary = removePartitionFlag(t, installedBinary)
	}
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		u := &upgrade{link: filepath.Join(t.TempDir(), "vireo"), installed: installedBinary, next: clustertest.BuildBinary(t)}
		u.selectBinary(t, u.installed)
		auditCluster(t, random, setup{intercept: delayItem, binary: u.link}, func(h *harness, random *rand.Rand) {
			if hasCurrentWireVersion(t, u.installed) {
				u.restartInRandomOrder(h, random)
			} else {
				h.restartAfterFullStop(func() { u.selectBinary(t, u.next) })
				u.installed = u.next
			}
			// A crash gives the resends that the coverage check expects.
			require.NoError(t, killEveryLogNode(h, nil, func() {}))
			require.NoError(t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
		})
	})
}

// createDataDirectory lets binary provision the cluster, since an earlier release refuses the logs that this build creates.
func createDataDirectory(t *testing.T, binary, clusterFile string, cellCount int) string {
	var ports localcluster.PortSet
	defer ports.ReleaseAll()
	cells, err := ports.ReserveCells(cellCount)
	require.NoError(t, err)
	for _, cell := range cells {
		clustertest.PinAddresses(t, cell.ListAddresses()...)
	}
	cellsJSON, err := json.Marshal(cells)
	require.NoError(t, err)
	path, directory := filepath.Join(t.TempDir(), "vireo.yaml"), t.TempDir()
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%scells: %s\n", clusterFile, cellsJSON), 0o600))
	output, err := exec.CommandContext(t.Context(), binary, "init", "--config", path, "--output-dir", filepath.Join(directory, "cluster")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

func hasCurrentWireVersion(t *testing.T, binary string) bool {
	version, err := exec.CommandContext(t.Context(), binary, "--version").Output()
	require.NoError(t, err)
	return strings.Contains(string(version), fmt.Sprintf("wire version %d,", transport.WireVersion))
}

// upgrade moves a cluster from the binary installed to next. The nodes' commands name link.
type upgrade struct {
	link, installed, next string
}

func (u *upgrade) selectBinary(t *testing.T, binary string) {
	require.NoError(t, os.Symlink(binary, u.link+".new"))
	require.NoError(t, os.Rename(u.link+".new", u.link))
}

// restartInRandomOrder alternates between an upgrade and its rollback.
func (u *upgrade) restartInRandomOrder(h *harness, random *rand.Rand) {
	nodes := h.cluster.ListNodes()
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	binaries := map[*localcluster.Node]string{}
	for _, node := range nodes {
		binaries[node] = u.installed
	}
	for _, node := range nodes {
		binaries[node] = u.next
		// The leader's restart makes each mixture of versions go through a leadership transfer.
		for _, restarted := range []*localcluster.Node{node, h.findLeader(node.Cell)} {
			u.selectBinary(h.t, binaries[restarted])
			require.NoError(h.t, h.cluster.RestartGracefully(h.newTimeoutContext(), restarted))
		}
	}
	u.installed, u.next = u.next, u.installed
}
