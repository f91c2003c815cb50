package options

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/optionheader"
	"example.com/vireo/internal/sys/testwait"
)

const (
	// secret starts every value that no log or metric may have.
	secret = "confidential"
	// awkwardText has what a header, a URL, a shell, JSON or YAML might change.
	awkwardText = secret + " +%2B&=,;\"'\\ ${HOME} $PORT <b>\t\r\n\u2028\uFEFF\uFFFD é e\u0301 履歴 😀 "
	requestPath = "/v1/streams/mail/requests"
)

func TestEveryInterfaceDeliversTheSameText(t *testing.T) {
	c := startCluster(t, `
object_store: {url: local}
stages:
  - {name: first, effect: none, handler_url: $SERVICE/first}
  - name: plain
    effect: none
    handler_url: $SERVICE/plain/service?fixed=a%2Bb&text=default
    protocol: document
    send: payload
    headers: {X-Language: default}
    option_headers: {language: X-Language}
    option_parameters: {note: text}
streams:
  - {name: mail, deadline: 10m, route: [first], options: {language: `+secret+`, psm: 06, flag: no}}
  - {name: scans, deadline: 10m, route: [plain]}
`)
	given, large := options{"note": awkwardText, "language": ""}, strings.Repeat("x", 2*pb.MaxPayloadBytes)
	expected := options{"note": awkwardText, "language": "", "psm": "06", "flag": "no"}
	for key, payload := range map[string]string{"small": "x", "upload": large} {
		request := client.Request{Stream: "mail", Key: key, Payload: []byte(payload), Options: given}
		require.Equal(t, expected, c.decodeOptions(c.submit(request)))

		// A resend through another interface, in another order.
		pairs := pb.NewOptions(given)
		header := http.Header{"Idempotency-Key": {key}, optionheader.Name: {optionheader.Format(pairs[1:]), optionheader.Format(pairs[:1])}}
		statusCode, body := c.sendHTTP(c.Token, http.MethodPost, requestPath, header, payload)
		require.Equal(t, http.StatusOK, statusCode, body)
		header.Set("Idempotency-Key", key+"-http")
		header.Set(optionheader.Name, optionheader.Format(pairs))
		statusCode, body = c.sendHTTP(c.Token, http.MethodPost, requestPath, header, payload)
		require.Equal(t, http.StatusOK, statusCode, body)
		require.Equal(t, expected, c.listItems("first", key+"-http")[0].Options)

		for _, other := range []options{nil, {"note": awkwardText}, {"note": awkwardText, "language": "", "psm": "06"}} {
			request.Options = other
			require.Equal(t, pb.CodeConflict, c.submit(request).Error.Code, "%q", other)
		}
	}
	c.runCommand(c.Token, 0, "submit", "--stream", "mail", "--key", "cli", "--data", "x", "--option", "note="+awkwardText, "--option", "language=")
	require.Equal(t, expected, c.listItems("first", "cli")[0].Options)
	require.Equal(t, "\x00", c.decodeOptions(c.submit(client.Request{Stream: "mail", Options: options{"nul": "\x00"}}))["nul"])

	checkDocumentService(t, c)
	checkLimits(t, c)
	c.requireNoSecretInLogs()
}

func checkDocumentService(t *testing.T, c *testCluster) {
	given := options{"note": awkwardText, "language": "deu+日本"}
	answer := c.submit(client.Request{Stream: "scans", Options: given})
	expected, err := json.Marshal([]any{map[string][]string{"fixed": {"a+b"}, "text": {awkwardText}}, "deu+日本", optionheader.Format(pb.NewOptions(given))})
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(answer.Result))
	require.JSONEq(t, `[{"fixed": ["a+b"], "text": ["default"]}, "default", ""]`, string(c.submit(client.Request{Stream: "scans"}).Result))

	answer = c.submit(client.Request{Stream: "scans", Options: options{"language": secret + "\r\nHost: other"}})
	require.Equal(t, client.StatusFailed, answer.Status)
	require.Contains(t, answer.Error.Message, "header X-Language cannot carry")
}

func checkLimits(t *testing.T, c *testCluster) {
	require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "mail", Options: options{"a": strings.Repeat("v", pb.MaxOptionBytes-1)}}).Status)
	require.Equal(t, pb.CodeInvalidRequest, c.submit(client.Request{Stream: "mail", Options: options{"a": "\xff"}}).Error.Code)
	for value, expected := range map[string]string{
		"a=" + strings.Repeat("v", pb.MaxOptionBytes): "have 1025 bytes", strings.Repeat("a=1,", 17): "more than 16", "a=1,a=1": "given twice",
		"a b=1": "option name", "a=%FF": "not valid UTF-8", "a": "malformed", "a=%": "malformed", "a=1&b=2": "malformed",
	} {
		statusCode, body := c.sendHTTP(c.Token, http.MethodPost, requestPath, http.Header{"Idempotency-Key": {"invalid"}, optionheader.Name: {value}}, "")
		require.Equal(t, http.StatusBadRequest, statusCode, body)
		require.Contains(t, body, expected)
	}
}

func (c *testCluster) requireNoSecretInLogs() {
	for _, node := range c.ListNodes() {
		output, err := os.ReadFile(node.GetLogPath())
		require.NoError(c.t, err)
		require.NotContains(c.t, string(output), secret, "log of %s", node.Name)
		if node.MetricsAddress == "" {
			continue
		}
		request, err := http.NewRequestWithContext(c.newContext(), http.MethodGet, "http://"+node.MetricsAddress+"/metrics", nil)
		require.NoError(c.t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(c.t, err)
		output, err = io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		require.NotContains(c.t, string(output), secret, "metrics of %s", node.Name)
	}
	_, overview := c.sendHTTP(c.AdminToken, http.MethodGet, "/v1/overview", nil, "")
	require.NotContains(c.t, overview, secret)
}

func TestAcceptedRequestKeepsItsOptionsThroughAChangeAFailoverAnAddedCellAndARetry(t *testing.T) {
	const file = `
stages:
  - {name: first, effect: none, handler_url: $SERVICE/first}
  - {name: second, effect: idempotent, handler_url: $SERVICE/second}
streams:
  - {name: mail, deadline: 10m, keep_failed: 1h, options: {%s}}
`
	c := startCluster(t, fmt.Sprintf(file, "language: "+secret+"-old, removed: x"))
	original := options{"language": secret + "-old", "removed": "x", "tenant": "t"}
	require.NoError(t, c.admin.HoldStage(c.newContext(), "first"))
	var requests []client.Request
	for index := range 20 {
		requests = append(requests, client.Request{Stream: "mail", Key: strconv.Itoa(index), Payload: []byte("second fail"), Options: options{"tenant": "t"}})
		c.accept(requests[index])
	}
	output := c.runCommand(c.AdminToken, 0, "config", "apply", c.writeFile(fmt.Sprintf(file, "language: "+secret+"-new, added: x")))
	require.Contains(t, output, `option "language" has a new value`)
	require.NoError(t, c.StartNewCell(c.newContext()))
	require.NoError(t, c.ActivateNewCell(c.newContext()))
	c.restartLeader(0)
	resendAll := func() {
		for _, request := range requests {
			request.NoWait = true
			require.True(t, c.submit(request).Duplicate, request.Key)
			request.Options = options{"tenant": "other"}
			require.Equal(t, pb.CodeConflict, c.submit(request).Error.Code, request.Key)
		}
	}
	resendAll()
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "first"))
	for _, request := range requests {
		require.Equal(t, client.StatusFailed, c.waitForOutcome("mail", request.Key).Status)
	}
	resendAll()

	c.mutex.Lock()
	c.isBroken = false
	c.mutex.Unlock()
	c.runCommand(c.Token, 0, "requests", "retry", "--stream", "mail")
	for _, request := range requests {
		request.Generation = 2
		answer, _ := c.client.Get(c.newContext(), request)
		require.Equal(t, original, c.decodeOptions(answer))
	}
	for _, item := range slices.Concat(slices.Concat(c.listBatches("first"), c.listBatches("second"))...) {
		require.Equal(t, original, item.Options)
	}
	require.Contains(t, c.runCommand(c.Token, 0, "explain", "--stream", "mail", "--key", "0"), "generation 2) succeeded")
	require.Equal(t, options{"language": secret + "-new", "added": "x"}, c.decodeOptions(c.submit(client.Request{Stream: "mail"})))
	c.requireNoSecretInLogs()
}

// batch_by is added to the second member of a group with a canary, while the requests are queued.
func TestBatchByAppliesToQueuedRequestsOfAGroupWithACanary(t *testing.T) {
	const file = `
stages:
  - {name: first, effect: none, group: both, handler_url: $SERVICE/first, canary: {version: v2, share: 0.5}}
  - {name: second, effect: none, group: both, handler_url: $SERVICE/second, batch_by: [%s]}
streams:
  - {name: mail, deadline: 10m, options: {language: eng}}
  - {name: plain, deadline: 10m}
`
	const requestCount = 240
	c := startCluster(t, fmt.Sprintf(file, ""))
	_, err := c.StartWorker(localcluster.Worker{SlotCount: 1, Stage: "both", Members: []string{"first", "second"}}, "v2")
	require.NoError(t, err)
	testwait.Until(t, "the canary has a worker", func() bool {
		status, err := c.admin.Admin().GetStatus(c.newContext(), &pb.GetStatusRequest{})
		return err == nil && status.Stages[0].Workers == 2
	})
	for range 40 { // documents of unknown cost run alone
		c.submit(client.Request{Stream: "mail"})
		c.submit(client.Request{Stream: "plain"})
	}
	warmUpCount := len(c.listBatches("second"))
	require.NoError(t, c.admin.HoldStage(c.newContext(), "first"))
	streams := []string{"mail", "plain"}
	for index := range requestCount {
		given := []options{{"language": "deu"}, {"language": "eng"}, {"other": strconv.Itoa(index)}}[index%3]
		c.accept(client.Request{Stream: streams[index%2], Key: strconv.Itoa(index), Options: given})
	}
	c.runCommand(c.AdminToken, 0, "config", "apply", c.writeFile(fmt.Sprintf(file, "language")))
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "first"))
	for index := range requestCount {
		require.Equal(t, client.StatusSucceeded, c.waitForOutcome(streams[index%2], strconv.Itoa(index)).Status)
	}
	batches := c.listBatches("second")[warmUpCount:]
	for _, batch := range batches {
		for _, item := range batch {
			require.Equal(t, batch[0].Options["language"], item.Options["language"])
		}
	}
	require.Less(t, len(batches), requestCount/2, "equal options must still share batches")
}
