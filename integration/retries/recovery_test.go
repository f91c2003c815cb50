package retries

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/sys/testwait"
)

// recoverFrom wipes the other log nodes, and starts a new history from the data of survivor.
func (c *testCluster) recoverFrom(survivor *localcluster.Node) {
	testwait.Until(c.tb, "every member has all entries", func() bool {
		status, err := c.Admin.GetStatus(c.newContext(), &pb.GetStatusRequest{})
		return err == nil && !slices.ContainsFunc(status.Members, func(member *pb.MemberStatus) bool { return member.LagEntries > 0 })
	})
	others := slices.DeleteFunc(c.ListNodes(localcluster.RoleLog), func(node *localcluster.Node) bool { return node == survivor })
	require.NoError(c.tb, errors.Join(fault.Wipe(others[0]), fault.Wipe(others[1]), survivor.Kill()))
	output, err := exec.CommandContext(c.newContext(), c.GetBinary(), clustertest.ListRecoverArguments(c.tb, c.Cluster, survivor)...).CombinedOutput()
	require.NoError(c.tb, err, "%s", output)
	require.NoError(c.tb, errors.Join(survivor.Start(), others[0].Start(), others[1].Start(), c.WaitUntilServing(c.newContext())))
}

func TestGenerationsSurviveForcedRecoveries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, listChainStages()...)
	c.breakStage("classify")
	c.submitFailing("mail", "kept", "succeeded", "unfinished")
	require.Equal(t, client.StatusFailed, c.submitLarge("mail", "large").Status)
	c.repairStage("classify")
	request := selectStream("mail")
	request.Filter.Key = "succeeded"
	require.Equal(t, map[string]int{"": 1}, c.retry(request))
	c.requireOneExecution("mail", 2, 1, "succeeded")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "classify"))
	request.Filter.Key = "unfinished"
	require.Equal(t, map[string]int{"": 1}, c.retry(request))

	members := c.ListNodes(localcluster.RoleLog)
	c.recoverFrom(members[0])
	c.recoverFrom(members[1])
	require.Equal(t, map[string]int{"": 2}, c.retry(selectStream("mail")))
	require.Empty(t, c.listItems("index", "unfinished"), "the hold has survived")
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "classify"))
	c.requireOneExecution("mail", 2, 1, "kept", "succeeded", "unfinished", "large")
}

func TestWebhookDeliversEachGenerationUnderItsOwnID(t *testing.T) {
	t.Parallel()
	c, secretPath := startCluster(t, 1, listChainStages()...), filepath.Join(t.TempDir(), "secret")
	var documents sync.Map // by generation
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message struct{ Data answerjson.Document }
		if json.NewDecoder(request.Body).Decode(&message) == nil && request.Header.Get("Webhook-Id") == "msg_"+message.Data.RequestID {
			documents.Store(message.Data.Generation, message.Data)
		}
	}))
	defer receiver.Close()
	require.NoError(t, os.WriteFile(secretPath, []byte("whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600))
	sink := c.newCommand(c.AdminToken, "sink", "webhook", "--stream", "mail", "--webhook-url", receiver.URL, "--secret-file", secretPath)
	require.NoError(t, sink.Start())
	defer func() { require.Error(t, errors.Join(sink.Process.Kill(), sink.Wait())) }()

	c.breakStage("classify")
	require.Equal(t, client.StatusFailed, c.submitLarge("mail", "large").Status)
	c.repairStage("classify")
	require.Equal(t, map[string]int{"": 1}, c.retry(selectStream("mail")))
	for generation, status := range map[uint32]string{0: "failed", 2: "succeeded"} {
		testwait.Until(t, "the generation is delivered", func() bool { _, isDelivered := documents.Load(generation); return isDelivered })
		delivered, _ := documents.Load(generation)
		document, answer := delivered.(answerjson.Document), c.readGeneration("mail", "large", generation)
		require.Equal(t, []any{status, answer.RequestID.Format(), len(answer.Result)}, []any{document.Status, document.RequestID, len(document.Result)})
	}
}

func TestErrorTextCannotNameAWorkerVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "classify, effect: none, max_attempts: 1")
	for key, isRetryable := range map[string]bool{"permanent": false, "retryable": true} {
		c.mutex.Lock()
		c.stageErrors["classify"] = map[string]any{"message": `upstream: broken (worker version "v2")`, "retryable": isRetryable}
		c.mutex.Unlock()
		c.submitFailing("mail", key)
	}
	require.Empty(t, c.listFailures(&pb.FailureFilter{Stream: "mail", WorkerVersion: "v2"}))
	require.Len(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}), 2)
}

func TestPageTokenOfAnAbsentCellIsInvalid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "classify, effect: none")
	for method, resource := range map[string]string{http.MethodGet: "failures", http.MethodPost: "retries"} {
		for _, token := range []string{"next", "AAAA", "AAAAAAAA" + strings.Repeat("A", 100)} {
			require.Contains(t, c.sendHTTP(c.Token, method, "/v1/streams/mail/"+resource+"?page_token="+token, http.StatusBadRequest, nil), "page_token")
		}
	}
}
