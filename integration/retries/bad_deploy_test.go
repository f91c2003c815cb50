package retries

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/sys/testwait"
)

func listChainStages() []string {
	return []string{"decode, effect: none", "scan, effect: transactional", "classify, effect: none", "index, effect: idempotent"}
}

func TestOneCommandRetries500FailuresWhileLeadersAreKilled(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 2, listChainStages()...), listKeys(500)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.repairStage("classify")
	require.Equal(t, 1+500, strings.Count(c.runCommand(c.AdminToken, 0, "requests", "list", "--stream", "mail", "--stage", "classify"), "\n"))
	require.Contains(t, c.runCommand(c.Token, 0, "requests", "retry", "--stream", "mail", "--dry-run"), "would retry 500 and skip 0")
	scanCount := len(c.listItems("scan", keys[0]))

	var output bytes.Buffer
	command := c.newCommand(c.Token, "requests", "retry", "--stream", "mail", "--rate", "100")
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	// The cells are retried in turn, and each has about half of the keys.
	for cell, remainingCount := range []int{430, 170} {
		testwait.Until(t, "the retries have reached the cell", func() bool { return len(c.listFailures(&pb.FailureFilter{Stream: "mail"})) <= remainingCount })
		require.NoError(t, c.admin.HoldStage(c.newContext(), "classify"))
		testwait.Until(t, "the cell has unfinished retries", func() bool {
			status, _ := c.Admin.GetStatus(c.newContext(), &pb.GetStatusRequest{Cell: uint32(cell)})
			return status.GetUnfinishedRequests() > 0 || len(c.listFailures(&pb.FailureFilter{Stream: "mail"})) < remainingCount-100
		})
		c.restartLeader(cell)
		require.NoError(t, c.admin.ReleaseStage(c.newContext(), "classify"))
		c.restartLeader(cell) // while they run
	}
	require.NoError(t, command.Wait(), "%s", &output)

	c.requireOneExecution("mail", 2, 1, keys...)
	require.Len(t, c.readFeeds(""), 500)
	require.Len(t, c.listItems("scan", keys[0]), scanCount, "the retry resumes at classify")
	generationCounts := map[uint32]int{}
	for _, record := range c.readFeeds("mail") {
		generationCounts[record.Completion.Generation]++
		require.Equal(t, record.Completion.Generation == 0, record.Completion.Outcome.Error != nil)
	}
	require.Equal(t, map[uint32]int{0: 500, 2: 500}, generationCounts)
	require.Contains(t, c.runCommand(c.Token, 0, "requests", "retry", "--stream", "mail"), "Retried 0 and skipped 0")

	resent := c.submit(client.Request{Stream: "mail", Key: keys[0], Payload: []byte(keys[0])})
	require.Equal(t, client.StatusFailed, resent.Status, "the first outcome never changes")
	require.EqualValues(t, 2, resent.LatestGeneration)
	require.Equal(t, pb.CodeConflict, c.submit(client.Request{Stream: "mail", Key: keys[0], Payload: []byte("other")}).Error.Code)
	require.Equal(t, pb.CodeNotFound, c.readGeneration("mail", keys[0], 3).Error.Code)
	printed := c.runCommand(c.Token, 0, "get", "--stream", "mail", "--key", keys[0], "--generation", "2")
	var document answerjson.Document
	require.NoError(t, json.NewDecoder(strings.NewReader(printed)).Decode(&document))
	require.Equal(t, []any{"succeeded", uint32(2)}, []any{document.Status, document.Generation})
}

func TestInterruptedAndConcurrentCommandsRetryNothingTwice(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1, listChainStages()...), listKeys(300)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)

	// The stage stays broken, so each retry is soon a failure again.
	interrupted := c.newCommand(c.Token, "requests", "retry", "--stream", "mail", "--rate", "20")
	require.NoError(t, interrupted.Start())
	testwait.Until(t, "a retry has failed", func() bool { return len(c.listFailures(&pb.FailureFilter{Stream: "mail", Generation: 2})) > 0 })
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	results := make(chan error, 4)
	for range cap(results) {
		go func() { results <- c.newCommand(c.Token, "requests", "retry", "--stream", "mail").Run() }()
	}
	for range cap(results) {
		require.NoError(t, <-results)
	}
	for _, key := range keys {
		answer := c.readGeneration("mail", key, 2)
		require.Equal(t, []any{client.StatusFailed, uint32(2)}, []any{answer.Status, answer.LatestGeneration}, key)
	}
	require.Len(t, c.readFeeds("mail"), 600)
	require.Contains(t, c.runCommand(c.Token, 0, "requests", "retry", "--stream", "mail"), "300 other matching failures are not of generation 1")

	c.repairStage("classify")
	startedAt := time.Now()
	require.Contains(t, c.runCommand(c.Token, 0, "requests", "retry", "--stream", "mail", "--generation", "2", "--rate", "200"), "Retried 300 ")
	require.GreaterOrEqual(t, time.Since(startedAt), 1500*time.Millisecond)
	c.requireOneExecution("mail", 3, 1, keys...)
}
