package integration

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/sys/testwait"
)

const waitTimeout = 30 * time.Second

func dialCluster(tb testing.TB, cluster *localcluster.Cluster) *client.Client {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), waitTimeout)
	defer cancel()
	sdk, err := client.Dial(ctx, cluster.NewClientConfig(cluster.Token))
	require.NoError(tb, err)
	tb.Cleanup(sdk.Close)
	return sdk
}

func TestCommandLineAndTimelineSurviveAFailover(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, loadWorkload(t, 1), 1)
	directory := filepath.Dir(string(cluster.Layout))
	run := func(arguments ...string) (string, error) {
		return runVireo(t, t.TempDir(), append(arguments, "--cluster", directory)...)
	}
	waitForOutput := func(expected string, arguments ...string) (output string) {
		t.Helper()
		testwait.Until(t, fmt.Sprintf("%v prints %q", arguments, expected), func() bool {
			output, _ = run(arguments...)
			return strings.Contains(output, expected)
		})
		return output
	}
	submit := []string{"submit", "--stream", "previews", "--key", "k", "--data", "document", "--deadline", "1m"}
	require.Contains(t, waitForOutput(`"name": "decode"`, submit...), `"deadline_ms": 60000`)
	waitForOutput(`"duplicate": true`, submit...)
	for expected, arguments := range map[string][]string{
		"conflict":            {"submit", "--stream", "previews", "--key", "k", "--data", "other", "--resend"},
		"not_found":           {"get", "--stream", "previews", "--key", "absent"},
		"deadline_infeasible": {"submit", "--stream", "previews", "--data", "x", "--deadline", "1ms"},
		"unknown or revoked":  {"status", "--token", "wrong"},
		"does not exist":      {"explain", "--stream", "absent"},
	} {
		if output, err := run(arguments...); err == nil || !strings.Contains(output, expected) {
			t.Errorf("%v: error %v, output %q; expected %q", arguments, err, output, expected)
		}
	}
	waitForOutput("1 requests were refused as deadline_infeasible", "explain", "--stream", "previews")

	leader, err := cluster.FindLeader(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	require.Contains(t, waitForOutput(`"status": "succeeded"`, "get", "--stream", "previews", "--key", "k"), "The leader received the result on time")
	successor, err := cluster.FindLeader(t.Context(), 0)
	require.NoError(t, err)
	waitForOutput("leader "+successor.Name, "status")
	var explanation timeline.Explanation
	output := waitForOutput(successor.Name+" became the leader", "explain", "--stream", "previews", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &explanation))
	if explanation.Stream.OnTime != 1 || explanation.Refusals["deadline_infeasible"] != 1 {
		t.Errorf("after the failover, expected the earlier success and refusal in %s", output)
	}
}

func TestRequestThatWaitedInAPausedGatewayIsLate(t *testing.T) {
	t.Parallel()
	const deadline = time.Second
	cluster, _ := startCluster(t, loadWorkload(t, 1), 1)
	sdk := dialCluster(t, cluster)
	testwait.Until(t, "a request succeeds", func() bool {
		_, err := sdk.Submit(t.Context(), client.Request{Stream: "previews", Key: "k", Deadline: deadline})
		return err == nil
	})
	gateway := cluster.ListNodes(localcluster.RoleGateway)[0]
	require.NoError(t, gateway.Pause())
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", gateway.Address)
	require.NoError(t, err)
	defer connection.Close()
	// A read needs no credit, so the gateway serves it as soon as it resumes.
	_, err = fmt.Fprintf(connection, "GET /v1/streams/previews/requests/k?elapsed_ms=0 HTTP/1.1\r\nHost: vireo\r\nAuthorization: Bearer %s\r\n\r\n", cluster.Token)
	require.NoError(t, err)
	if answer, err := sdk.Get(t.Context(), client.Request{Stream: "previews", Key: "k"}); err != nil {
		t.Errorf("the SDK did not use the other gateway: %+v", answer)
	}
	time.Sleep(deadline)
	require.NoError(t, gateway.Resume())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), `"late":true`) {
		t.Errorf("got %s, expected a late outcome", body)
	}
}

func TestAlertRulesAndDocumentationNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t, 1)
	// Only a background stream exports vireo_backlog_*.
	background := w.Streams[0]
	background.Name, background.Class, background.DeadlineMs = "import", "background", 3_600_000
	w.Streams = append(w.Streams, background)
	cluster, _ := startCluster(t, w, 1)
	admin, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.AdminToken))
	require.NoError(t, err)
	defer admin.Close()
	_, err = pb.NewFeedClient(admin.Conn()).RegisterSink(t.Context(), &pb.RegisterSinkRequest{Name: "archive"})
	require.NoError(t, err)
	var exported []byte
	for _, node := range cluster.ListNodes(localcluster.RoleLog, localcluster.RoleGateway) {
		response, err := http.Get("http://:" + string(cluster.ServiceToken) + "@" + node.MetricsAddress + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		exported = append(exported, body...)
	}
	for _, path := range []string{"../deploy/alerts.yml", "../deploy/grafana.json", "../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`\bvireo_[a-z_]+`).FindAllString(string(content), -1) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `\b`).Match(exported) {
				t.Errorf("%s names %s, which no node exports", path, name)
			}
		}
	}
}

func TestTokenThatRevokesItselfReportsSuccess(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, loadWorkload(t, 1), 1)
	run := func(token string, arguments ...string) (string, error) {
		return runVireo(t, t.TempDir(), append(arguments, "--url", cluster.ListGatewayURLs()[0], "--token", strings.TrimSpace(token))...)
	}
	secret, err := run(cluster.AdminToken, "token", "create", "own", "--admin")
	require.NoError(t, err, secret)
	testwait.Until(t, "the new token works", func() bool {
		_, err := run(secret, "token", "list")
		return err == nil
	})
	output, err := run(secret, "token", "revoke", "own")
	require.NoError(t, err, output)
	output, err = run(secret, "token", "revoke", "own")
	require.Error(t, err, output)
}
