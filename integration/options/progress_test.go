package options

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/sys/testwait"
)

const progressFile = `
stages:
  - {name: decode, effect: none, handler_url: $SERVICE/decode}
  - {name: extract, effect: none, max_batch: 1, timeout: 5m, handler_url: $SERVICE/extract}
streams:
  - {name: mail, deadline: 10m}
  - {name: archive, deadline: 10m}
`

func (c *testCluster) waitForProgress(stream, key string, matches func(*pb.Progress) bool) (progress *pb.Progress) {
	c.t.Helper()
	defer func() { c.t.Logf("progress of %s: %v", key, progress) }()
	testwait.Until(c.t, "the progress of "+key+" matches", func() bool {
		answer, _ := c.client.Get(c.newContext(), client.Request{Stream: stream, Key: key, NoWait: true})
		progress = answer.Progress
		return progress != nil && matches(progress)
	})
	return progress
}

func (c *testCluster) waitForState(stream, key, stage string, state pb.ProgressState) *pb.Progress {
	c.t.Helper()
	return c.waitForProgress(stream, key, func(progress *pb.Progress) bool { return progress.State == state && progress.Stage == stage })
}

// readUntil repeats read, since a busy machine can make any single one unknown.
func (c *testCluster) readUntil(expected string, read func() string) (text string) {
	c.t.Helper()
	defer func() { c.t.Log(text) }()
	testwait.Until(c.t, "an answer has "+expected, func() bool {
		text = read()
		return strings.Contains(text, expected)
	})
	return text
}

func TestWaitingRequestNamesOtherStreamsOnlyToAnAdmin(t *testing.T) {
	c := startCluster(t, progressFile)
	teamToken := strings.Fields(c.runCommand(c.AdminToken, 0, "token", "create", "team", "--stream", "mail"))
	token := teamToken[slices.IndexFunc(teamToken, func(word string) bool { return len(word) > 30 })]
	c.accept(client.Request{Stream: "archive", Key: "long-scan", Payload: []byte("extract block")})
	running := c.waitForState("archive", "long-scan", "extract", pb.ProgressState_PROGRESS_STATE_RUNNING)
	require.EqualValues(t, 1, running.Attempt)
	require.Equal(t, c.ListNodes(localcluster.RoleWorker)[1].Name, running.Worker)
	c.waitForProgress("archive", "long-scan", func(progress *pb.Progress) bool { return progress.StateAgeUs > running.StateAgeUs+100_000 })

	c.accept(client.Request{Stream: "mail", Key: "a/b ü"})
	c.waitForState("mail", "a/b ü", "extract", pb.ProgressState_PROGRESS_STATE_QUEUED)
	readHTTP := func(token, path string) func() string {
		return func() string {
			_, body := c.sendHTTP(token, http.MethodGet, path, nil, "")
			return body
		}
	}
	for reader, isAdmin := range map[string]bool{token: false, c.Token: false, c.AdminToken: true} {
		explain := func() string { return c.runCommand(reader, 0, "explain", "--stream", "mail", "--key", "a/b ü") }
		body := c.readUntil(`"state":"queued"`, readHTTP(reader, requestPath+"/a%2Fb%20%C3%BC"))
		for _, text := range []string{
			body, c.readUntil(`is queued at stage "extract"`, explain), c.readUntil("is queued", readHTTP(reader, "/v1/explanation?stream=mail&key=a%2Fb+%C3%BC")),
			c.readUntil(`"state": "queued"`, func() string { return c.runCommand(reader, 0, "get", "--stream", "mail", "--key", "a/b ü") }),
		} {
			require.Equal(t, isAdmin, strings.Contains(text, "archive"), text)
			require.NotContains(t, text, "long-scan")
		}
		var document answerjson.Document
		require.NoError(t, json.Unmarshal([]byte(body), &document))
		require.WithinDuration(t, time.Now(), document.Progress.Since, callTimeout)
	}
	for _, key := range []string{"long-scan", "absent"} {
		require.Contains(t, c.runCommand(token, 1, "explain", "--stream", "archive", "--key", key), "forbidden")
		require.Contains(t, readHTTP(token, "/v1/explanation?stream=archive&key="+key)(), "forbidden")
	}
	statusCode, _ := c.sendHTTP(c.AdminToken, http.MethodDelete, "/v1/streams/archive/requests/long-scan", nil, "")
	require.Equal(t, http.StatusForbidden, statusCode, "an admin token only reads")

	c.unblockItems()
	require.Nil(t, c.waitForOutcome("mail", "a/b ü").Progress)
	require.Contains(t, c.runCommand(token, 0, "explain", "--stream", "mail", "--key", "a/b ü"), `in the queue of stage "extract"`)
}

func TestProgressNamesEachCauseOfAWait(t *testing.T) {
	c := startCluster(t, progressFile)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "extract"))
	c.accept(client.Request{Stream: "mail", Key: "k", Payload: []byte("extract defer")})
	require.Zero(t, c.waitForState("mail", "k", "extract", pb.ProgressState_PROGRESS_STATE_HELD).EstimatedRemainingUs)
	c.restartLeader(0)
	c.waitForState("mail", "k", "extract", pb.ProgressState_PROGRESS_STATE_HELD)

	worker := c.ListNodes(localcluster.RoleWorker)[1]
	require.NoError(t, worker.Kill())
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "extract"))
	c.waitForProgress("mail", "k", func(progress *pb.Progress) bool {
		return progress.Stage == "extract" && strings.Contains(progress.Detail, "no worker")
	})
	require.NoError(t, worker.Start())
	retried := c.waitForState("mail", "k", "extract", pb.ProgressState_PROGRESS_STATE_WAITING_FOR_RETRY)
	require.EqualValues(t, 2, retried.Attempt)
	require.Contains(t, retried.Detail, "rate limit")
}

func TestExplanationOfAnExpiredRequestNamesItsLastQueue(t *testing.T) {
	c := startCluster(t, progressFile+"  - {name: preview, deadline: 2s, fail_late: true, route: [extract]}\n")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "extract"))
	c.accept(client.Request{Stream: "preview", Key: "expired"})
	text := c.readUntil("deadline_exceeded", func() string { return c.runCommand(c.Token, 0, "explain", "--stream", "preview", "--key", "expired") })
	require.Contains(t, text, "failed, after its deadline")
	require.Contains(t, text, `in the queue of stage "extract"`)
}

func TestSplitRequestCountsItsPartsWhichHaveItsOptions(t *testing.T) {
	c := startCluster(t, `
stages:
  - {name: decode, effect: none, handler_url: $SERVICE/decode, split: {max_parts: 10}}
  - {name: page, effect: none, max_batch: 1, replicas: 6, timeout: 5m, handler_url: $SERVICE/page}
  - {name: merge, effect: none, handler_url: $SERVICE/merge, join: {from: decode}}
streams:
  - {name: mail, deadline: 10m, options: {language: deu}}
`)
	c.accept(client.Request{Stream: "mail", Key: "k", Payload: []byte("decode split"), Options: options{"psm": "6"}})
	progress := c.waitForProgress("mail", "k", func(progress *pb.Progress) bool {
		return progress.PartsDone == 2 && progress.State == pb.ProgressState_PROGRESS_STATE_RUNNING
	})
	require.EqualValues(t, 6, progress.PartCount)
	require.Equal(t, "page", progress.Stage)
	c.unblockItems()
	expected := options{"language": "deu", "psm": "6"}
	require.Equal(t, expected, c.decodeOptions(c.waitForOutcome("mail", "k")))
	for _, item := range slices.Concat(c.listBatches("page")...) {
		require.Equal(t, expected, item.Options)
	}
}
