package retries

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

func (c *testCluster) applyFile(stages ...string) {
	file := c.parseFile(stages...).Chain()
	file.ObjectStore = c.options.Chain.ObjectStore
	testwait.Until(c.tb, "the cluster accepts the file", func() bool {
		_, err := control.UpdateChain(c.newContext(), c.Admin, false, control.ApplyFile(file))
		return err == nil
	})
}

func (c *testCluster) countObjects(stream, key string) (count int) {
	digest := slot.Hash(stream, key)
	_ = filepath.WalkDir(c.GetPath("objects"), func(_ string, entry fs.DirEntry, err error) error { // a sweep may remove a file meanwhile
		if err == nil && strings.HasPrefix(entry.Name(), hex.EncodeToString(digest[:])) {
			count++
		}
		return nil
	})
	return count
}

func (c *testCluster) submitLarge(stream, key string) client.Answer {
	return c.submit(client.Request{Stream: stream, Key: key, Payload: bytes.Repeat([]byte("x"), 300<<10)})
}

func TestObjectsAndTheKeyLastUntilTheNewestGenerationExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, listChainStages()...)
	c.breakStage("classify")
	require.Equal(t, client.StatusFailed, c.submitLarge("brief", "retried").Status)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "classify"))
	require.Equal(t, map[string]int{"": 1}, c.retry(selectStream("brief")))
	require.NoError(t, c.admin.HoldStage(c.newContext(), "index"))
	c.breakStage("scan")
	submittedAt := time.Now()
	require.Equal(t, client.StatusFailed, c.submitLarge("brief", "abandoned").Status)

	testwait.Until(t, "the objects of the later failure are removed", func() bool { return c.countObjects("brief", "abandoned") == 0 })
	require.Greater(t, time.Since(submittedAt), 23*time.Second, "the objects last for keep_failed, not for the retention")
	require.Empty(t, c.listFailures(&pb.FailureFilter{Stream: "brief"}))
	require.Equal(t, pb.CodeNotFound, c.readGeneration("brief", "abandoned", 1).Error.Code)
	require.Equal(t, client.StatusFailed, c.submitLarge("brief", "retried").Status, "the unfinished retry holds the key")

	c.repairStage("classify")
	c.repairStage("scan")
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "classify"))
	answers := make(chan client.Answer)
	go func() { answers <- c.readGeneration("brief", "retried", 2) }()
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "index"))
	require.Equal(t, client.StatusSucceeded, (<-answers).Status)
	testwait.Until(t, "the objects of both generations are removed", func() bool { return c.countObjects("brief", "retried") == 0 })
	reused := c.submit(client.Request{Stream: "brief", Key: "retried", Payload: []byte("new")})
	require.Equal(t, []any{client.StatusSucceeded, uint32(0)}, []any{reused.Status, reused.LatestGeneration})
}

func TestRestoredClusterRetriesFromTheBackupsObjects(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, 1, listChainStages()...), t.TempDir()
	c.breakStage("classify")
	require.Equal(t, client.StatusFailed, c.submitLarge("mail", "large").Status)
	c.submitFailing("mail", "small")
	c.repairStage("classify")
	require.NoError(t, backup.Take(t.Context(), pb.NewBackupsClient(c.admin.Conn()), backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, Objects: pb.NewObjectsClient(c.admin.Conn()), OnCell: func(int, backup.CellCopy) {},
	}))
	c.Stop()
	require.NoError(t, os.RemoveAll(c.GetPath("objects")))
	node, err := config.LoadNode(c.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	taken, err := backup.Open(directory)
	require.NoError(t, err)
	c.options.DataDirectory = filepath.Join(t.TempDir(), "restored")
	_, err = taken.Restore(t.Context(), provision.Layout(c.options.DataDirectory), provision.Options{Chain: c.options.Chain, Cells: node.Cells}, backup.Parameters{Time: time.Now()})
	require.NoError(t, err)
	c.start()

	require.Equal(t, map[string]int{"": 2}, c.retry(selectStream("mail")))
	c.requireOneExecution("mail", 2, 1, "large", "small")
}

// activateCellAndRenewFailures retries the failures of stream at each interval, since an activation on a slow machine can outlast keep_failed.
func (c *testCluster) activateCellAndRenewFailures(stream string, interval time.Duration) {
	ctx, activated := c.newContext(), make(chan error, 1)
	go func() { activated <- c.ActivateNewCell(ctx) }()
	for {
		select {
		case err := <-activated:
			require.NoError(c.tb, err)
			return
		case <-time.After(interval):
			retriedCount, err := c.retryNewestGenerations(stream)
			c.tb.Logf("%d failures were retried during the activation; error: %v", retriedCount, err)
		}
	}
}

// retryNewestGenerations retries each listed failure of stream, whatever its generation.
func (c *testCluster) retryNewestGenerations(stream string) (retriedCount int, _ error) {
	for failure, err := range c.client.ListFailures(c.newContext(), &pb.FailureFilter{Stream: stream}) {
		if err != nil {
			return retriedCount, err
		}
		filter := &pb.FailureFilter{Stream: stream, Key: failure.Key, Generation: failure.Generation}
		for page, err := range c.client.RetryFailures(c.newContext(), &pb.RetryFailuresRequest{Filter: filter}) {
			if err != nil {
				return retriedCount, err
			}
			if len(page.Results) > 0 && page.Results[0].RequestId != nil {
				retriedCount++
			}
		}
	}
	return retriedCount, nil
}

func TestRetryOfAMovedKeyStaysReadableAfterTheOtherMovedKeysExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, listChainStages()...)
	keys := slices.DeleteFunc(listKeys(20), func(key string) bool {
		return !(slot.Fence{OriginalCellCount: 1, CellCount: 2}).Excludes(slot.Hash("brief", key))
	})
	require.NoError(t, c.StartNewCell(c.newContext()))
	c.breakStage("classify")
	c.submitFailing("brief", keys[0])
	c.activateCellAndRenewFailures("brief", 8*time.Second)
	c.submitFailing("brief", keys[1])
	testwait.Until(t, "both failures are kept", func() bool { return len(c.listFailures(&pb.FailureFilter{Stream: "brief"})) == 2 })
	require.NoError(t, c.admin.HoldStage(c.newContext(), "classify"))
	c.repairStage("classify")
	time.Sleep(1500 * time.Millisecond) // the old cell logs when its moved keys expire
	retriedCount, err := c.retryNewestGenerations("brief")
	require.NoError(t, err)
	require.Equal(t, 2, retriedCount)

	time.Sleep(24 * time.Second) // that time passes
	for _, key := range keys[:2] {
		require.Equal(t, client.StatusFailed, c.submit(client.Request{Stream: "brief", Key: key, Payload: []byte(key), NoWait: true}).Status)
	}
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "classify"))
	testwait.Until(t, "the old cell holds no moved key", func() bool {
		status, err := c.Admin.GetStatus(c.newContext(), &pb.GetStatusRequest{})
		return err == nil && !status.HoldsMovedKeys
	})
	require.NotEmpty(t, c.listItems("index", keys[0]))
}

func TestRemovedStageBlocksARetryAndARetryCanBeCancelled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, listChainStages()...)
	c.breakStage("classify")
	c.submitFailing("mail", "a")
	c.applyFile(listChainStages()[:3]...)
	require.Equal(t, map[string]int{pb.CodeStageRemoved: 1}, c.retry(selectStream("mail")))
	c.applyFile(listChainStages()[1:]...)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "classify"))
	require.Equal(t, map[string]int{"": 1}, c.retry(selectStream("mail")), "the removed stage is behind it")

	first, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "mail", Key: "a"})
	require.Equal(t, pb.CodeStageError, first.Error.Code, "a cancel of the first generation leaves the retry alone")
	c.sendHTTP(c.Token, http.MethodGet, "/v1/streams/mail/requests/a?generation=2", http.StatusAccepted, nil)
	second, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "mail", Key: "a", Generation: 2})
	require.Equal(t, pb.CodeCancelled, second.Error.Code)
	require.Empty(t, c.listFailures(&pb.FailureFilter{Stream: "mail"}))
}

func TestHTTPListsPagesOfAllCellsAndChecksAccess(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 2, listChainStages()...), listKeys(25)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.submitFailing("plain", "a")
	c.repairStage("classify")
	own := strings.TrimSpace(strings.Split(c.runCommand(c.AdminToken, 0, "token", "create", "own", "--stream", "mail"), "\n")[0])

	var listed []string
	for query := ""; ; {
		var page answerjson.FailurePage
		c.sendHTTP(own, http.MethodGet, "/v1/streams/mail/failures?page_size=4&error_code=stage_error"+query, http.StatusOK, &page)
		require.LessOrEqual(t, len(page.Failures), 4)
		for _, failure := range page.Failures {
			listed = append(listed, failure.Key)
			require.Equal(t, 7*24*time.Hour, failure.KeptUntil.Sub(failure.FailedAt))
		}
		if query = "&page_token=" + page.NextPageToken; page.NextPageToken == "" {
			break
		}
	}
	require.ElementsMatch(t, keys, listed)
	c.sendHTTP(own, http.MethodGet, "/v1/streams/brief/failures", http.StatusForbidden, nil)
	c.sendHTTP(own, http.MethodPost, "/v1/streams/brief/retries", http.StatusForbidden, nil)
	c.sendHTTP(own, http.MethodPut, "/v1/stages/scan/hold", http.StatusForbidden, nil)
	require.Contains(t, c.sendHTTP(c.AdminToken, http.MethodGet, "/v1/streams/plain/failures", http.StatusBadRequest, nil), "set keep_failed")
	for _, query := range []string{"stages=scan", "key=", "since=yesterday", "page_token=!", "page_size=1001", "rate=-1", "rate=NaN", "dry_run=1", "deadline_ms=1"} {
		c.sendHTTP(own, http.MethodPost, "/v1/streams/mail/retries?"+query, http.StatusBadRequest, nil)
	}

	var retried answerjson.RetryPage
	c.sendHTTP(own, http.MethodPost, "/v1/streams/mail/retries?key=doc-7", http.StatusOK, &retried)
	require.Len(t, retried.Results, 1)
	var first, second answerjson.Document
	c.sendHTTP(own, http.MethodGet, "/v1/streams/mail/requests/doc-7?generation=2&wait=outcome", http.StatusOK, &second)
	c.sendHTTP(own, http.MethodGet, "/v1/streams/mail/requests/doc-7", http.StatusOK, &first)
	require.Equal(t, []any{"succeeded", retried.Results[0].RequestID, uint32(2)}, []any{second.Status, second.RequestID, second.Generation})
	require.Equal(t, []any{"failed", uint32(1), uint32(2)}, []any{first.Status, first.Generation, first.LatestGeneration})
	require.Contains(t, c.sendHTTP(own, http.MethodGet, "/v1/streams/mail/outcomes", http.StatusOK, nil), `"status":"succeeded","generation":2`)
}

func TestRefusedRetryEndsItsPageAndBeginsTheNext(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1, listChainStages()...), listKeys(3)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.repairStage("classify")
	setPaused := func(isPaused bool) {
		_, err := control.UpdateChain(c.newContext(), c.Admin, false, func(chain *pb.Chain) error {
			chain.Streams[0].Paused = isPaused
			return nil
		})
		require.NoError(t, err)
	}
	setPaused(true)
	var refusals []string
	for page, err := range c.client.RetryFailures(c.newContext(), selectStream("mail")) {
		require.NoError(t, err)
		if refusals = append(refusals, page.Refusal.GetCode()); len(refusals) == 1 {
			require.Empty(t, page.Results)
			setPaused(false)
		}
	}
	require.Equal(t, pb.CodeStreamPaused, refusals[0])
	c.requireOneExecution("mail", 2, 1, keys...)
}
