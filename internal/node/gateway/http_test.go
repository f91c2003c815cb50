package gateway

import (
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func TestSubmitReturnsTheOutcomeAndForwardsEveryParameter(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	answer := g.post("size_bytes=5000&type=pdf&deadline_ms=30000", "k1", "hello").expect(t, 200, "succeeded")
	expected := `{"stream":"team-a","key":"k1","request_id":"0-1-0","status":"succeeded","completed_late":false,"late":false,"result":"aGVsbG8=",` +
		`"stages":[{"name":"decode","budget_ms":14,"queue_ms":1.2,"run_ms":11.9,"batch_size":13,"attempts":1}],"deadline_ms":30000,"duplicate":false,"error":null}` + "\n"
	if answer.body != expected {
		t.Errorf("got %s, expected %s", answer.body, expected)
	}
	var sent *wire.Submission
	cluster.cell.update(func() { sent = cluster.cell.requests[[2]string{"team-a", "k1"}].submission })
	if sent.Request.SizeBytes != 5000 || sent.Request.Type != "pdf" || sent.DeadlineUs != 30e6 || sent.RemainingUs > 30e6 || sent.RemainingUs < 10e6 {
		t.Errorf("the leader received %v", sent)
	}

	generated := g.post("", "", "four").expect(t, 200, "succeeded")
	cluster.cell.update(func() { sent = cluster.cell.requests[[2]string{"team-a", generated.Key}].submission })
	if sent.Request.SizeBytes != 4 || sent.DeadlineUs != slowDeadline.Microseconds() {
		t.Errorf("with defaults, the leader received %v", sent)
	}
	if failure := g.post("", "k2", "fail").expect(t, 200, "failed"); failure.Error.Code != pb.CodeStageError {
		t.Errorf("got %s, expected the stage's error", failure.body)
	}
}

func TestGetReadsAnAcceptedRequestUnderAnyKey(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	for _, key := range []string{"plain", "a/b//c", "50% ?#&", "größe", "../x"} {
		cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
		accepted := g.post("wait=accept", key, "x").expect(t, 202, "accepted")
		g.get(url.PathEscape(key)).expect(t, 202, "accepted")
		cluster.cell.finishRequests()
		if answer := g.get(url.PathEscape(key)+"?wait=outcome").expect(t, 200, "succeeded"); answer.Key != key || answer.RequestID != accepted.RequestID {
			t.Errorf("key %q: got %s", key, answer.body)
		}
	}
}

func TestBadInputGetsAnErrorThatNamesTheCause(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	g.post("", "used", "original").expect(t, 200, "succeeded")
	const requests = "/v1/streams/team-a/requests"
	oversize := strings.Repeat("x", pb.MaxPayloadBytes+1)
	for _, test := range []struct {
		method, path, token, key string
		body                     io.Reader
		statusCode               int
		code, cause              string
	}{
		{"POST", requests, "", "", nil, 401, pb.CodeUnauthenticated, "Authorization"},
		{"POST", requests, "wrong", "", nil, 401, pb.CodeUnauthenticated, "unknown or revoked"},
		{"POST", requests, adminToken, "", nil, 403, pb.CodeForbidden, "team-a"},
		{"GET", "/v1/streams/team-b/requests/used", teamToken, "", nil, 403, pb.CodeForbidden, "team-b"},
		{"POST", "/v1/streams/absent/requests", teamToken, "", nil, 403, pb.CodeForbidden, "absent"},
		{"POST", "/v1/streams/absent/requests", everyStreamToken, "", nil, 404, pb.CodeUnknownStream, "absent"},
		{"GET", requests + "/absent", teamToken, "", nil, 404, pb.CodeNotFound, "key"},
		{"POST", requests, teamToken, "used", strings.NewReader("other"), 409, pb.CodeConflict, "content"},
		{"POST", requests, teamToken, "", strings.NewReader(oversize), 413, pb.CodePayloadTooLarge, "262144"},
		{"POST", requests, teamToken, "", io.MultiReader(strings.NewReader(oversize)), 413, pb.CodePayloadTooLarge, "262144"},
		{"POST", requests, teamToken, strings.Repeat("k", 257), nil, 400, pb.CodeInvalidRequest, "257 bytes"},
		{"POST", requests + "?type=%ff", teamToken, "", nil, 400, pb.CodeInvalidRequest, "UTF-8"},
		{"POST", requests + "?deadline=5", teamToken, "", nil, 400, pb.CodeInvalidRequest, `"deadline"`},
		{"POST", requests + "?deadline_ms=NaN", teamToken, "", nil, 400, pb.CodeInvalidRequest, "deadline_ms"},
		{"POST", requests + "?deadline_ms=0", teamToken, "", nil, 400, pb.CodeInvalidRequest, "deadline_ms"},
		{"POST", requests + "?deadline_ms=1e11", teamToken, "", nil, 400, pb.CodeInvalidRequest, "at most"},
		{"POST", requests + "?size_bytes=-1", teamToken, "", nil, 400, pb.CodeInvalidRequest, "size_bytes"},
		{"POST", requests + "?wait=maybe", teamToken, "", nil, 400, pb.CodeInvalidRequest, "accept or outcome"},
		{"POST", requests + "?type=a&type=b", teamToken, "", nil, 400, pb.CodeInvalidRequest, "2 times"},
		{"POST", requests + "?type=%zz", teamToken, "", nil, 400, pb.CodeInvalidRequest, "malformed"},
		{"GET", requests + "/s3://used", teamToken, "", nil, 400, pb.CodeInvalidRequest, "percent-encode"},
		{"GET", requests + "/other/../used", teamToken, "", nil, 400, pb.CodeInvalidRequest, "percent-encode"},
		{"PUT", requests, teamToken, "", nil, 405, pb.CodeInvalidRequest, "POST"},
		{"GET", "/v2/requests", teamToken, "", nil, 404, pb.CodeInvalidRequest, "endpoint"},
	} {
		answer := g.send(test.method, test.path, test.token, test.key, test.body)
		if answer.statusCode != test.statusCode || answer.Error == nil || answer.Error.Code != test.code || !strings.Contains(answer.Error.Message, test.cause) {
			t.Errorf("%s %s: got %d %s, expected %d %s naming %q", test.method, test.path, answer.statusCode, answer.body, test.statusCode, test.code, test.cause)
		}
	}
	if count := cluster.cell.countRequests(); count != 1 {
		t.Errorf("the cell holds %d requests, expected 1", count)
	}
	g.post("", "largest", oversize[1:]).expect(t, 200, "succeeded")
}

func TestRefusalsNeverReachTheLeader(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	if answer := g.post("deadline_ms=1", "k", "x").expect(t, 429, "refused"); answer.Reason != pb.CodeDeadlineInfeasible {
		t.Errorf("an impossible deadline got %s", answer.body)
	}
	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	g.post("", "k", "x").expect(t, 429, "refused")
	cluster.cell.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	if answer := g.post("", "k", "x").expect(t, 503, "refused"); answer.Error.Message != "the cell has no live leader" {
		t.Errorf("without a leader, got %s", answer.body)
	}
	g.send(http.MethodGet, "/readyz", "", "", nil).expect(t, 503, "")
	g.send(http.MethodGet, "/healthz", "", "", nil).expect(t, 200, "")

	if count := cluster.cell.countSubmissions(); count != 0 {
		t.Errorf("the leader received %d submissions, expected 0", count)
	}
	if first, second := g.TakeRefusalCount(), g.TakeRefusalCount(); first != 3 || second != 0 {
		t.Errorf("TakeRefusalCount returned %d and then %d, expected 3 and 0", first, second)
	}
	for _, code := range []string{pb.CodeDeadlineInfeasible, pb.CodeOverloaded, pb.CodeUnavailable} {
		if count := testutil.ToFloat64(g.metrics.refusals.WithLabelValues("team-a", code)); count != 1 {
			t.Errorf("the metric counts %v refusals as %s, expected 1", count, code)
		}
	}
}

func TestGatewayThatNeverReachedALeaderDoesNotRejectTokens(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.electLeader(-1)
	g := cluster.startUnreadyGateway(Options{})
	g.post("", "k", "x").expect(t, 503, "refused")
	g.post("elapsed_ms=5", "k", "x").expect(t, 504, "unknown")
	g.get("k").expect(t, 504, "unknown")
}

func TestMarkedResendNeedsNoCreditAndIsNeverRefused(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	original := g.post("", "accepted", "x").expect(t, 200, "succeeded")
	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	if answer := g.post("elapsed_ms=10", "accepted", "x").expect(t, 200, "succeeded"); answer.RequestID != original.RequestID {
		t.Errorf("the resend got request %s, expected %s", answer.RequestID, original.RequestID)
	}
	g.post("elapsed_ms=10", "lost", "x").expect(t, 504, "unknown")
	g.setRefusal(cluster.cell, "")
	if answer := g.post("elapsed_ms=3600000", "lost", "x").expect(t, 200, "succeeded"); !answer.Late {
		t.Errorf("a resend after its deadline got %s, expected late", answer.body)
	}
}

func TestDeliveryIsLateUnlessProvenOnTime(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	for _, test := range []struct {
		name   string
		answer httpAnswer
		isLate bool
	}{
		{"first attempt", g.post("", "k", "x"), false},
		{"duplicate without elapsed_ms", g.post("", "k", "x"), true},
		{"resend inside the deadline", g.post("elapsed_ms=10", "k", "x"), false},
		{"resend inside the margin", g.post("elapsed_ms=59999", "k", "x"), true},
		{"resend that names a longer deadline", g.post("elapsed_ms=70000&deadline_ms=900000", "k", "x"), true},
		{"GET without elapsed_ms", g.get("k"), true},
		{"GET inside the deadline", g.get("k?elapsed_ms=10"), false},
		{"GET after the deadline", g.get("k?elapsed_ms=60001"), true},
	} {
		if answer := test.answer.expect(t, 200, "succeeded"); answer.Late != test.isLate || answer.CompletedLate {
			t.Errorf("%s: got %s, expected late = %t", test.name, answer.body, test.isLate)
		}
	}
}

func TestSurpriseOverrunIsMarkedLate(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	waitForAnswer := g.postAsync("deadline_ms=200", "k", "x")
	testwait.Until(t, "the request is accepted", func() bool { return cluster.cell.countRequests() == 1 })
	g.waitForDuration(200 * time.Millisecond)
	cluster.cell.finishRequests()
	if answer := waitForAnswer().expect(t, 200, "succeeded"); !answer.Late {
		t.Errorf("got %s, expected late", answer.body)
	}
}

func TestQuotedKeyNamesTheSameRequestAsTheBareOne(t *testing.T) {
	cluster := startCluster(t, 2)
	g := cluster.startGateway(Options{})
	longest := strings.Repeat("k", pb.MaxKeyBytes)
	for written, key := range map[string]string{`"abc"`: "abc", `"a\"b\\c"`: `a"b\c`, `"` + longest + `"`: longest, `"unclosed`: `"unclosed`} {
		first := g.post("", written, "x").expect(t, 200, "succeeded")
		for _, answer := range []httpAnswer{first, g.post("", key, "x"), g.post("", written, "x"), g.get(url.PathEscape(key)), g.get(url.PathEscape(written))} {
			if answer.Key != key || answer.RequestID != first.RequestID {
				t.Errorf("%s: got %s, expected request %s", written, answer.body, first.RequestID)
			}
		}
	}

	require.Equal(t, []string{"accepted duplicate", "error conflict"}, g.postBulk("", `{"key": "\"abc\"", "text": "x"}`, `{"key": "\"a\\\"b\\\\c\"", "text": "y"}`))

	stored, err := dialClient(t, teamToken, g).Submit(t.Context(), client.Request{Stream: "team-a", Key: `"abc"`, Payload: []byte("y")})
	require.NoError(t, err)
	for _, answer := range []httpAnswer{g.post("", `"\"abc\""`, "y"), g.get(url.PathEscape(`"\"abc\""`))} {
		require.Equal(t, stored.RequestID.Format(), answer.RequestID, "a key that is stored with its quotes")
	}
	for _, answer := range []httpAnswer{g.post("elapsed_ms=5", `"abc"`, "x"), g.get("%22abc%22")} {
		require.Equal(t, "abc", answer.expect(t, 200, "succeeded").Key, "another request changes no key's meaning")
	}
	for _, cell := range cluster.cells {
		cell.electLeader(-1)
	}
	testwait.Until(t, "no cell is live", func() bool { _, isReady := g.CheckReadiness(); return !isReady })
	g.post("", `"new"`, "x").expect(t, 503, "refused")
}

func TestQuotedKeyIsRefusedWithoutARead(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	require.Equal(t, pb.CodeDeadlineInfeasible, g.post("deadline_ms=1", `"k"`, "x").expect(t, 429, "refused").Reason)
	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	require.Equal(t, pb.CodeOverloaded, g.post("", `"k"`, "x").expect(t, 429, "refused").Reason)
	require.Zero(t, cluster.cell.countSubmissions())
}

func TestResendBelowTheMinimumDeadlineGetsAnOutcome(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	g.post("deadline_ms=1", "k", "x").expect(t, 429, "refused")
	g.post("deadline_ms=1&elapsed_ms=5", "k", "x").expect(t, 200, "succeeded")
}

func TestResendIsNotAcceptedOnceItsFirstAttemptMayHaveExpired(t *testing.T) {
	const retention = time.Second
	cluster := startCluster(t, 1)
	cell := cluster.cell
	cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = retention.Microseconds() })
	g := cluster.startGateway(Options{})
	g.post("", "stored", "x").expect(t, 200, "succeeded")
	g.post("elapsed_ms=1000", "stored", "x").expect(t, 200, "succeeded")
	require.Equal(t, pb.CodeResendExpired, g.post("elapsed_ms=1000", "expired", "x").expect(t, 504, "unknown").Reason)
	answer, _ := dialClient(t, teamToken, g).Submit(t.Context(), client.Request{Stream: "team-a", Key: "expired", Resend: true, StartedAt: time.Now().Add(-retention)})
	require.True(t, answer.Status == client.StatusUnknown && answer.Attempts == 1, "the SDK got %+v", answer)

	// The gateway's own resend to a new leader follows the same rule.
	cell.update(func() { cell.dropsSubmissions = true })
	submissionCount := cell.countSubmissions()
	waitForAnswer := g.postAsync("", "in doubt", "x")
	testwait.Until(t, "the call is sent", func() bool { return cell.countSubmissions() > submissionCount })
	g.waitForDuration(retention)
	cell.electLeader(1)
	require.Equal(t, pb.CodeResendExpired, waitForAnswer().expect(t, 504, "unknown").Reason)
	require.Equal(t, 1, cell.countRequests())
}

func TestOpenAPIFileListsEveryOperationAndParameter(t *testing.T) {
	documented := map[string][]string{}
	for path, item := range loadSpecification(t).Paths.Map() {
		for method, operation := range item.Operations() {
			names := []string{}
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" {
					names = append(names, parameter.Value.Name)
				}
			}
			documented[method+" "+path] = names
		}
	}
	served := map[string][]string{}
	for _, route := range new(Gateway).listHTTPRoutes() {
		served[route.method+" "+strings.ReplaceAll(route.path, "...", "")] = nil
	}
	served["POST /v1/streams/{stream}/requests"] = listSubmitParameters()
	served["POST /v1/streams/{stream}/bulk"] = listBulkParameters()
	served["GET /v1/streams/{stream}/requests/{key}"] = listGetParameters()
	served["DELETE /v1/streams/{stream}/requests/{key}"] = listCancelParameters()
	served["GET /v1/streams/{stream}/outcomes"] = listOutcomeParameters()
	served["GET /v1/streams/{stream}/failures"] = slices.Collect(maps.Keys(bindFailureQuery(&pb.FailureFilter{}, nil, nil)))
	served["POST /v1/streams/{stream}/retries"] = slices.Collect(maps.Keys(bindRetryQuery(&pb.RetryFailuresRequest{Filter: &pb.FailureFilter{}})))
	served["PUT /v1/stages/{stage}/hold"] = slices.Collect(maps.Keys(bindHoldQuery(nil)))
	served["DELETE /v1/stages/{stage}/hold"] = served["PUT /v1/stages/{stage}/hold"]
	served["GET /v1/explanation"] = []string{streamParameter, keyParameter, utcOffsetParameter}
	hasSameNames := func(a, b []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	if !maps.EqualFunc(documented, served, hasSameNames) {
		t.Errorf("api/openapi.yaml documents %v, but the gateway serves %v", documented, served)
	}
}
