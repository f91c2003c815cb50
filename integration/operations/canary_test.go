package operations

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func (d *deployment) applyCanary(canary string) {
	d.writeConfig(twoStreams)
	content, err := os.ReadFile(filepath.Join(d.directory, "vireo.yaml"))
	require.NoError(d.t, err)
	d.writeFile("vireo.yaml", strings.Replace(string(content), "streams:", "    canary: "+canary+"\nstreams:", 1))
	d.run(0, `~ stage "upper": canary`, "config", "apply", "vireo.yaml")
}

func (d *deployment) countCanaryFailures(stream string, requestCount int) (failedCount int) {
	for range requestCount {
		if result := d.submit(d.Token, stream, "", "x"); string(result.Result) != "X" {
			require.Contains(d.t, result.body, `(worker version \"v2\")`)
			failedCount++
		}
	}
	return failedCount
}

func TestBadCanaryFailsOnlyItsSelection(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	d.applyCanary("{version: v2, streams: [beta]}")
	service := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			http.Error(response, "not a PDF", http.StatusUnprocessableEntity)
		}
	}))
	t.Cleanup(service.Close)
	startProcess(t, append(slices.Clone(d.findNode(localcluster.RoleWorker).Command),
		"--name", "canary", "--version", "v2", "--handler-url", service.URL, "--protocol", "document", "--send", "payload", "--metrics-listen", "")...)
	// A worker that reaches the standby first joins that until it has a link to the active shard.
	testwait.Until(t, "the status lists the canary's worker at the stage's dispatcher", func() bool {
		status := d.run(0, "", "status")
		dispatcher := regexp.MustCompile(`(?m)^upper +(log-\S+)`).FindStringSubmatch(status)
		return dispatcher != nil && regexp.MustCompile(`upper +v2 +`+dispatcher[1]+` +1 `).MatchString(status)
	})
	// A move of the shard diverts requests, so only the upper bounds are exact.
	require.NotZero(t, d.countCanaryFailures("beta", 20))
	require.Zero(t, d.countCanaryFailures("alpha", 20))
	failedSeries := regexp.MustCompile(`vireo_canary_attempts_total\{.*result="failed",stage="upper",version="v2"\} [1-9]`)
	testwait.Until(t, "a log node's metrics name the version", func() bool {
		return slices.ContainsFunc(d.Nodes, func(node localcluster.ManifestNode) bool {
			return node.Role == localcluster.RoleLog && failedSeries.MatchString(
				sendRequest(t, http.DefaultClient, http.MethodGet, "http://"+node.MetricsAddress+"/metrics", string(d.ServiceToken), "", "").body)
		})
	})

	d.applyCanary("{version: v2, share: 0.1}")
	testwait.Until(t, "the shard has the new chain", func() bool { return d.countCanaryFailures("beta", 1) == 0 })
	failedCount := d.countCanaryFailures("alpha", 100)
	require.NotZero(t, failedCount)
	require.LessOrEqual(t, failedCount, 12)
}
