package gateway

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

const bulkPath = "/v1/streams/team-a/bulk"

// postBulk returns the status of each answer, followed by its error code or "duplicate".
func (g *testGateway) postBulk(query string, requests ...string) (summaries []string) {
	g.t.Helper()
	response := g.send(http.MethodPost, bulkPath+query, teamToken, "", strings.NewReader(`{"requests": [`+strings.Join(requests, ",")+"]}"))
	require.Equal(g.t, http.StatusOK, response.statusCode, response.body)
	var document struct{ Answers []answerjson.Document }
	require.NoError(g.t, json.Unmarshal([]byte(response.body), &document))
	for _, answer := range document.Answers {
		if answer.Error != nil {
			answer.Status += " " + answer.Error.Code
		} else if *answer.Duplicate {
			answer.Status += " duplicate"
		}
		summaries = append(summaries, answer.Status)
	}
	return summaries
}

func TestBulkAnswersEachRequestByItself(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	g.post("", "finished", "a").expect(t, 200, "succeeded")
	g.post("", "used", "a").expect(t, 200, "succeeded")
	require.Equal(t,
		[]string{"accepted", "accepted duplicate", "error conflict", "error invalid_request", "error invalid_request", "error invalid_request", "error payload_too_large"},
		g.postBulk("",
			`{"key": "new", "payload": "aGVsbG8=", "size_bytes": 5000, "type": "pdf", "deadline_ms": 30000, "options": {"language": "deu"}}`,
			`{"key": "finished", "text": "a"}`, `{"key": "used", "text": "b"}`, `{"key": "\udcff", "text": ""}`, `{"key": "no payload"}`,
			`{"key": "k", "text": "", "deadline_ms": 0}`, `{"key": "large", "text": "`+strings.Repeat("x", pb.MaxPayloadBytes+1)+`"}`))
	var sent *wire.Submission
	cluster.cell.update(func() { sent = cluster.cell.requests[[2]string{"team-a", "new"}].submission })
	require.Equal(t, []any{"hello", int64(5000), "pdf", int64(30e6), "deu"},
		[]any{string(sent.Request.Payload), sent.Request.SizeBytes, sent.Request.Type, sent.DeadlineUs, sent.Request.Options[0].Value})

	g.setRefusal(cluster.cell, pb.CodeOverloaded)
	requests := []string{`{"key": "finished", "text": "a"}`, `{"key": "absent", "text": "a"}`}
	require.Equal(t, "refused overloaded", g.postBulk("", requests...)[1])
	require.Equal(t, []string{"accepted duplicate", "unknown overloaded"}, g.postBulk("?elapsed_ms=5", requests...), "a resend is never refused")
	testwait.Until(t, "the buffers are released", func() bool { return g.bufferedBytes.Load() == 0 })
}

func TestBulkAcceptsTheFirstRequestOfAKey(t *testing.T) {
	const keyCount = 100
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	var bodies []string
	for index := range 2 * keyCount {
		bodies = append(bodies, fmt.Sprintf(`{"key": "http-%d", "text": "%d"}`, index/2, index%2))
	}
	assert.Equal(t, slices.Repeat([]string{"accepted", "error conflict"}, keyCount), g.postBulk("", bodies...))
	sdk := dialClient(t, teamToken, g)
	for index := range keyCount {
		key := fmt.Sprint("sdk-", index)
		answers, err := sdk.SubmitMany(t.Context(), []client.Request{{Stream: "team-a", Key: key, Payload: []byte("0")}, {Stream: "team-a", Key: key, Payload: []byte("1")}})
		require.NoError(t, err)
		require.NotNil(t, answers[0].RequestID, "%v", answers[0].Error)
		require.Equal(t, client.StatusError, answers[1].Status)
		require.Equal(t, pb.CodeConflict, answers[1].Error.Code)
		var accepted []byte
		cluster.cell.update(func() { accepted = cluster.cell.requests[[2]string{"team-a", key}].submission.Request.Payload })
		require.Equal(t, "0", string(accepted))
	}
}

func TestBulkSubmitsTheSameContentOfAKeyOnce(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	require.Equal(t, []string{"error invalid_request", "accepted", "accepted duplicate", "error conflict", "accepted duplicate"}, g.postBulk("",
		`{"key": "k", "text": "a", "deadline_ms": 0}`, `{"key": "k", "text": "a"}`, `{"key": "k", "text": "a"}`,
		`{"key": "k", "text": "b"}`, `{"key": "k", "payload": "YQ==", "deadline_ms": 30000}`))
	require.Equal(t, 2, cluster.cell.countSubmissions())
}

func TestBulkWithAnErrorStatusStartsNoRequest(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	const start = `{"requests": [{"key": "k", "text": "a"}`
	for _, test := range []struct {
		path, token, body string
		statusCode        int
		cause             string
	}{
		{bulkPath, "wrong", start + "]}", 401, "unknown or revoked"},
		{"/v1/streams/team-b/bulk", teamToken, start + "]}", 403, "team-b"},
		{bulkPath + "?wait=outcome", teamToken, start + "]}", 400, "only for the accepts"},
		{bulkPath, teamToken, start, 400, "malformed near byte"},
		{bulkPath, teamToken, start + "]} {}", 400, "malformed near byte"},
		{bulkPath, teamToken, start + `, {"kye": "b"}]}`, 400, `requests[1]: json: unknown field "kye"`},
		{bulkPath, teamToken, start + `, {"key": "b", "payload": "s3://a"}]}`, 400, "base64"},
		{bulkPath, teamToken, start + ", {\"key\": \"\xff\"}]}", 400, "UTF-8"},
		{bulkPath, teamToken, start + strings.Repeat(",{}", pb.MaxBulkCount) + "]}", 413, "1000 requests"},
		{bulkPath, teamToken, start + strings.Repeat(" ", pb.MaxBulkBytes) + "]}", 413, "8388608 bytes"},
	} {
		for _, body := range []io.Reader{strings.NewReader(test.body), io.MultiReader(strings.NewReader(test.body))} {
			answer := g.send(http.MethodPost, test.path, test.token, "", body)
			require.Equal(t, test.statusCode, answer.statusCode, answer.body)
			require.Contains(t, answer.Error.Message, test.cause)
		}
	}
	g.get("k").expect(t, 404, "")
}

func TestSubmitManyReturnsAnAnswerForEachRequest(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	g.post("", "used", "a").expect(t, 200, "succeeded")
	cluster.cell.update(func() { cluster.cell.holdsOutcomes = true })
	sdk := dialClient(t, teamToken, g)
	requests := []client.Request{{Stream: "team-a", Key: "used", Payload: []byte("b")}}
	for index := range 40 { // more bytes than the send queue holds
		requests = append(requests, client.Request{Stream: "team-a", Key: strconv.Itoa(index), Payload: make([]byte, pb.MaxPayloadBytes)})
	}
	// On a slow machine the payloads delay the leader's grants. A full send queue would refuse as overloaded instead.
	testwait.Until(t, "no request is refused as unavailable", func() bool {
		answers, err := sdk.SubmitMany(t.Context(), requests)
		require.NoError(t, err)
		require.Len(t, answers, len(requests))
		var refused []client.Request
		for index, answer := range answers {
			require.Equal(t, requests[index].Key, answer.Key)
			switch {
			case answer.Status == client.StatusRefused && answer.Error.Code == pb.CodeUnavailable:
				refused = append(refused, requests[index])
			case answer.Key == "used":
				require.Equal(t, pb.CodeConflict, answer.Error.Code)
			default:
				require.Equal(t, client.StatusAccepted, answer.Status, "%v", answer.Error)
			}
		}
		requests = refused
		return len(refused) == 0
	})
	_, err := sdk.SubmitMany(t.Context(), make([]client.Request, pb.MaxBulkCount+1))
	require.ErrorContains(t, err, "at most 1000")
}

func TestBulkRejectsAnUnpairedSurrogateInAnyString(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	for _, fields := range []string{
		`"text": "M\udcfcller"`, `"text": "\ud83d"`, `"text": "\ud83d\n"`, `"text": "\ude00\ud83d"`,
		`"text": "", "type": "\udcfc"`, `"text": "", "options": {"file": "\udcfc"}`,
	} {
		actual := g.postBulk("", `{"key": "k", `+fields+`}`, `{"key": "`+rand.Text()+`\ufffd", "text": "\ud83d\ude00 \ufffd \\udcfc"}`)
		require.Equal(t, []string{"error invalid_request", "accepted"}, actual, fields)
	}
}

func TestBulkValidatesADuplicate(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	require.Equal(t, []string{"accepted", "error invalid_request", "error invalid_request"}, g.postBulk("",
		`{"key": "k", "text": "a"}`, `{"key": "k", "text": "a", "deadline_ms": 1e12}`, `{"key": "k", "text": "a", "part_count": 10000000}`))
}

func TestBulkSubmitsARequestAfterARefusedOneWithItsKey(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	require.Equal(t, []string{"refused deadline_infeasible", "accepted", "refused deadline_infeasible", "accepted"}, g.postBulk("",
		`{"key": "same", "text": "a", "deadline_ms": 1}`, `{"key": "same", "text": "a"}`,
		`{"key": "other", "text": "a", "deadline_ms": 1}`, `{"key": "other", "text": "b"}`))
}

func TestBulkCallThatIsNotReadGetsARefusalOrAsAResendAnUnknown(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	g.bufferedBytes.Add(maxBufferedBytes)
	defer g.bufferedBytes.Add(-maxBufferedBytes)
	const body = `{"requests": [{"key": "k", "text": "a"}]}`
	refusal := g.send(http.MethodPost, bulkPath, teamToken, "", strings.NewReader(body)).expect(t, 503, "refused")
	require.Equal(t, []string{"team-a", ""}, []string{refusal.Stream, refusal.Key})
	g.send(http.MethodPost, bulkPath+"?elapsed_ms=5", teamToken, "", strings.NewReader(body)).expect(t, 504, "unknown")
}
