package audit

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of an earlier vireo with the same wire version")

func TestPromisesHoldDuringARollingUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("-previous-binary is not set")
	}
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		link := filepath.Join(t.TempDir(), "vireo")
		require.NoError(t, os.Symlink(*previousBinary, link))
		// Further rounds alternate between a downgrade and an upgrade.
		installed, next := *previousBinary, clustertest.BuildBinary(t)
		auditCluster(t, random, setup{intercept: delayItem, binary: link}, func(h *harness, random *rand.Rand) {
			nodes := h.cluster.ListNodes()
			random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			binaries := map[*localcluster.Node]string{}
			for _, node := range nodes {
				binaries[node] = installed
			}
			for _, node := range nodes {
				binaries[node] = next
				// The leader's restart makes each mixture of versions go through a handover.
				for _, restarted := range []*localcluster.Node{node, h.findLeader(node.Cell)} {
					require.NoError(t, os.Symlink(binaries[restarted], link+".new"))
					require.NoError(t, os.Rename(link+".new", link))
					require.NoError(t, h.cluster.RestartGracefully(h.newTimeoutContext(), restarted))
				}
			}
			installed, next = next, installed
			// A crash gives the refusals that the coverage check expects.
			require.NoError(t, killEveryLogNode(h, nil, func() {}))
			require.NoError(t, h.cluster.WaitUntilServing(h.newTimeoutContext()))
		})
	})
}
