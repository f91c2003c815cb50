package clustertest

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// RunAndKillRelease runs `vireo up` of release with the cluster file at configPath, and kills all its processes once use has returned.
// acceptRequest repeats a submission until it is accepted.
func RunAndKillRelease(t *testing.T, release, configPath, dataDirectory string, use func(acceptRequest func(stream, key, query, payload string))) {
	up := exec.CommandContext(t.Context(), BuildPreviousRelease(t, release), "up", "--config", configPath, "--data-dir", dataDirectory)
	require.NoError(t, up.Start())
	var manifest localcluster.Manifest
	testwait.Until(t, "the release serves", func() bool {
		content, _ := os.ReadFile(filepath.Join(dataDirectory, localcluster.ManifestFileName))
		return json.Unmarshal(content, &manifest) == nil
	})
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleLog {
			PinAddresses(t, node.Address)
		}
	}
	use(func(stream, key, query, payload string) {
		testwait.Until(t, "the release accepts a request", func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, manifest.URL+"/v1/streams/"+stream+"/requests?"+query, strings.NewReader(payload))
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + manifest.Token}, "Idempotency-Key": {key}}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer func() { require.NoError(t, response.Body.Close()) }()
			var answer struct {
				RequestID string `json:"request_id"`
			}
			return json.NewDecoder(response.Body).Decode(&answer) == nil && answer.RequestID != ""
		})
	})
	require.NoError(t, up.Process.Signal(syscall.SIGSTOP))
	for _, node := range manifest.Nodes {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	require.NoError(t, up.Process.Kill())
	require.Error(t, up.Wait())
}
