package machines

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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
	t, directory := c.t, c.t.TempDir()
	options.DataDirectory = directory
	file := c.writeFile(fusedFile)
	up := exec.CommandContext(t.Context(), clustertest.BuildPreviousRelease(t, clustertest.LastReleaseWithGroups), "up", "--config", file, "--data-dir", directory)
	require.NoError(t, up.Start())
	var manifest localcluster.Manifest
	testwait.Until(t, "the last release serves", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, localcluster.ManifestFileName))
		return json.Unmarshal(content, &manifest) == nil
	})
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleLog {
			clustertest.PinAddresses(t, node.Address)
		}
	}
	for _, name := range []string{"note", "scan"} {
		testwait.Until(t, "the last release accepts a request", func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, manifest.URL+"/v1/streams/team/requests?wait=accept", strings.NewReader(name+":block-once"))
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + manifest.Token}, "Idempotency-Key": {name}}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode < http.StatusMultipleChoices
		})
		c.waitForCall(name, name)
	}
	require.NoError(t, up.Process.Signal(syscall.SIGSTOP))
	for _, node := range manifest.Nodes {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	require.NoError(t, up.Process.Kill())
	require.Error(t, up.Wait())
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
