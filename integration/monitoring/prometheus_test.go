package monitoring

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

const prometheusConfiguration = `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: vireo, authorization: {credentials: %q}, static_configs: [{targets: [%s]}]}]
`

// totalsAreCurrentQuery holds once the leaders' samples of each second include every outcome.
const totalsAreCurrentQuery = `sum(vireo_request_duration_seconds_count) == sum(vireo_outcomes_total{outcome!="failed"})`

func startPrometheus(t *testing.T, executable string, cluster *localcluster.Cluster) prometheusv1.API {
	var targets []string
	for _, node := range cluster.ListNodes(localcluster.RoleLog, localcluster.RoleGateway) {
		targets = append(targets, fmt.Sprintf("%q", node.MetricsAddress))
	}
	rulePath, err := filepath.Abs("../../deploy/alerts.yml")
	require.NoError(t, err)
	address := clustertest.ReserveAddress(t)
	startProgram(t, executable, "--config.file", fmt.Sprintf(prometheusConfiguration, rulePath, string(cluster.ServiceToken), strings.Join(targets, ", ")),
		"--web.listen-address="+address, "--storage.tsdb.path=data")
	connection, err := api.NewClient(api.Config{Address: "http://" + address})
	require.NoError(t, err)
	return prometheusv1.NewAPI(connection)
}

// listDashboardQueries replaces the variables as Grafana does, with all streams selected.
func listDashboardQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile("../../deploy/grafana.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$__rate_interval", "1m", "$__range", "1h", "$stream", ".*", "$job", "vireo").Replace(target.Expr))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

// submitRequests waits for the answers of count concurrent submissions, which share batches.
func submitRequests(t *testing.T, sdk *client.Client, count int) {
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() { _, _ = sdk.Submit(t.Context(), client.Request{Stream: "imports"}) })
	}
	calls.Wait()
}

func TestDashboardQueriesAndAlertsWorkInPrometheus(t *testing.T) {
	executable := clustertest.RequireProgram(t, "prometheus")
	const cellCount = 2
	cluster, sdk := startCluster(t, cellCount)
	prometheus := startPrometheus(t, executable, cluster)
	hasResult := func(query string) bool {
		result, _, _, _ := prometheus.Query(t.Context(), query, time.Now())
		samples, _ := result.(model.Vector)
		return len(samples) > 0
	}
	waitForQuery := func(query string, whileWaiting func()) {
		t.Helper()
		testwait.Until(t, query+" has a result", func() bool {
			whileWaiting()
			return hasResult(query)
		})
	}
	waitForQuery(fmt.Sprintf("count(vireo_raft_term) == %d", len(cluster.ListNodes(localcluster.RoleLog))), func() {})
	startTime := model.Now()
	for _, query := range listDashboardQueries(t) {
		waitForQuery("("+query+") >= 0", func() { submitRequests(t, sdk, 8) }) // the comparison leaves out NaN
	}
	for _, query := range []string{
		// Two cells share the stages, and count them once.
		fmt.Sprintf("sum(vireo_stage_workers) == %d", cellCount*len(sdk.ListStageNames())),
		totalsAreCurrentQuery,
		// Each stage takes at least 10 ms.
		`sum(vireo_request_duration_seconds_bucket{le="0.025"}) == 0`,
		`sum(vireo_replica_seconds_total{stream="previews"}) == 0`,
	} {
		waitForQuery(query, func() {})
	}

	const idleTime = 2 * time.Second
	waitForIdleScrape := func() model.Time {
		waitForQuery(fmt.Sprintf("(%s) and min(timestamp(up)) > %d", totalsAreCurrentQuery, time.Now().Add(idleTime).Unix()), func() {})
		return model.Now()
	}
	// Only repeated attempts are busy time that no stream is charged for.
	const ratioFormat, chargedTime, busyTime = "min(%s / %s) > 0.7 < 1.3", "vireo_replica_seconds_total", "vireo_stage_busy_seconds_total"
	formatSum := func(counter string) string { return fmt.Sprintf("sum by (stage) (%s)", counter) }
	testwait.Until(t, "requests finish without a new term or a move of a stage", func() bool {
		endTime := waitForIdleScrape()
		ratioQuery := fmt.Sprintf(ratioFormat, formatSum(chargedTime), formatSum(busyTime))
		// Either event restarts one of the two counters, so that only their later increases can be compared.
		restartQuery := fmt.Sprintf("changes(vireo_raft_term[%[1]dms] @ %[2]s) > 0 or changes(vireo_stage_moves_total[%[1]dms] @ %[2]s) > 0",
			(endTime.Sub(startTime) + idleTime).Milliseconds(), endTime)
		waitForQuery(ratioQuery+" or "+restartQuery, func() {})
		if hasResult(ratioQuery) {
			return true
		}
		startTime = endTime
		formatSum = func(counter string) string {
			return fmt.Sprintf("(sum by (stage) (%[1]s) - sum by (stage) (%[1]s @ %[2]s))", counter, startTime)
		}
		for range 10 {
			submitRequests(t, sdk, 8)
		}
		return false
	})

	for _, worker := range cluster.ListNodes(localcluster.RoleWorker) {
		if worker.Stage == "scan" {
			require.NoError(t, worker.Kill())
		}
	}
	waitForQuery(`count(ALERTS{alertname="VireoStageWithoutWorkers", stage="scan"}) == 1`, func() {})
	rules, err := prometheus.Rules(t.Context(), nil)
	require.NoError(t, err)
	for _, rule := range rules.Groups[0].Rules {
		require.Equal(t, prometheusv1.RuleHealth(prometheusv1.RuleHealthGood), rule.(prometheusv1.AlertingRule).Health, "%+v", rule)
	}
}

func TestAlertRulesKeepTwoClustersApart(t *testing.T) {
	command := exec.CommandContext(t.Context(), clustertest.RequireProgram(t, "promtool"), "test", "rules", "testdata/alerts_test.yml")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
