package stagemetrics

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"example.com/vireo/stage"
)

func TestMetricsNameTheVersion(t *testing.T) {
	registry, options := prometheus.NewRegistry(), stage.Options{Stage: "parse", Members: []string{"decode", "scan"}, Version: "v2"}
	options.MemberVersions = map[string]string{"decode": "v1"}
	require.NoError(t, Register(registry, &options))
	options.OnBatch(stage.BatchReport{Stage: "scan", Succeeded: 3, Failed: 1, RunTime: time.Second})
	options.OnBatch(stage.BatchReport{Stage: "scan", Succeeded: 1, Deferred: 2})
	options.OnBatch(stage.BatchReport{Stage: "decode", Succeeded: 7})
	response := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, line := range []string{
		`vireo_worker_attempts_total{result="succeeded",stage="scan",version="v2"} 4`,
		`vireo_worker_attempts_total{result="failed",stage="scan",version="v2"} 1`,
		`vireo_worker_attempts_total{result="deferred",stage="scan",version="v2"} 2`,
		`vireo_worker_batch_duration_seconds_count{stage="scan",version="v2"} 1`,
		`vireo_worker_attempts_total{result="succeeded",stage="decode",version="v1"} 7`,
	} {
		require.Contains(t, response.Body.String(), line+"\n")
	}
}
