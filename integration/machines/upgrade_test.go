package machines

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// fusedFile has groups that the last release runs as one stage each.
const fusedFile = `
streams: [{name: team, deadline: 5m}]
stages:
  - {name: decode, effect: none, group: parse, replicas: 2, handler_url: "$SERVICE/decode"}
  - {name: scan, effect: transactional, group: parse, handler_url: "$SERVICE/scan"}
  - {name: store, effect: idempotent, group: save, handler_url: "$SERVICE/store"}
  - {name: note, effect: transactional, group: save, handler_url: "$SERVICE/note"}
`

// runLastRelease leaves a request blocked in the last stage of each group, and kills the cluster.
func runLastRelease(c *testCluster, options *localcluster.Options) {
	options.DataDirectory = c.t.TempDir()
	clustertest.RunAndKillRelease(c.t, clustertest.LastReleaseWithGroups, c.writeFile(fusedFile), options.DataDirectory, func(acceptRequest func(stream, key, query, payload string)) {
		for _, name := range []string{"note", "scan"} {
			acceptRequest("team", name, "wait=accept", name+":block-once")
			c.waitForCall(name, name)
		}
	})
}

func TestKilledClusterWithFusedGroupsFinishesItsRequests(t *testing.T) {
	c := startCluster(t, fusedFile, runLastRelease)
	for _, key := range []string{"note", "scan"} {
		answer := c.waitForOutcome("team", key)
		c.requireStages(answer, "decode", "scan", "store", "note")
		c.requireEffectsOfResult(answer, c.readEffects(), "scan", "note")
		calls := c.service.listCalls("store", key)
		for _, one := range calls {
			require.Equal(t, []any{calls[0].IdempotencyKey, calls[0].Input}, []any{one.IdempotencyKey, one.Input})
		}
	}
	c.waitForContinuation("team", "scan", "note")
	c.runCommand("config", "apply", c.writeFile(fusedFile))
	// The chain lost its groups, so the start used a temporary gateway.
	testwait.Until(t, "the cluster expects only the nodes that run", func() bool {
		status, err := c.Admin.GetStatus(c.newContext(), &pb.GetStatusRequest{})
		isExpected := func(node *pb.NodeStatus) bool {
			return node.Name == "gateway-startup" && node.State != pb.NodeStatus_STATE_DRAINED
		}
		return err == nil && !slices.ContainsFunc(status.Nodes, isExpected)
	})
}
