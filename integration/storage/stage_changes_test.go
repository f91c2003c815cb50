package storage

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/sys/testwait"
)

var (
	changedRoute      = []string{"decode", "translate", "notify", "store", "index"}
	randomWordPattern = regexp.MustCompile(`:\w+`)
)

// writeChangedClusterFile returns the path of a cluster file of two cells with the stages of changedRoute.
func writeChangedClusterFile(t *testing.T) string {
	path := writeClusterFile(t, reserveAddresses(t, 6))
	path = editClusterFile(t, path, "notify, effect: at_most_once", "store, effect: idempotent")
	path = editClusterFile(t, path, "store, effect: idempotent", "notify, effect: at_most_once")
	return editClusterFile(t, path, "audit, effect: transactional", "translate, effect: idempotent")
}

// requireRoute checks both the result and the timings of each key.
func (c *cluster) requireRoute(keys, expected []string) {
	c.t.Helper()
	for _, key := range keys {
		result := c.submit(key, true).Result
		require.Equal(c.t, "/"+filepath.Join(expected...), randomWordPattern.ReplaceAllString(result, ""), key)
		var answer client.Answer
		testwait.Until(c.t, "the outcome of "+key+" is read", func() bool {
			answer, _ = c.Get(c.newContext(), client.Request{Stream: streamName, Key: key})
			return answer.Status == client.StatusSucceeded
		})
		var entered []string
		for _, id := range pb.ListEnteredStages(answer.Stages, answer.StageOrder) {
			entered = append(entered, c.ListStageNames()[id])
		}
		require.Equal(c.t, expected, entered, key)
	}
}

func (c *cluster) addAdminFlags(arguments ...string) []string {
	return append(arguments, "--url", c.url, "--token", c.adminToken)
}

func TestAcceptedRequestsKeepTheirRouteThroughAStageChange(t *testing.T) {
	t.Parallel()
	binary, stages := clustertest.BuildBinary(t), startStageService(t)
	backupDirectory, layout, restored := t.TempDir(), provision.Layout(t.TempDir()), provision.Layout(t.TempDir())
	runCommand(t, binary, "init", "--config", writeClusterFile(t, reserveAddresses(t, 6)), "--output-dir", string(layout))
	c := startCluster(t, binary, layout, stages)
	finishedKeys, unfinishedKeys, newKeys := listKeys("finished", 1, 2), listKeys("unfinished", 1, 2), listKeys("new", 1, 2)
	c.submitAll(finishedKeys)

	changedFile := writeChangedClusterFile(t)
	apply := c.addAdminFlags("config", "apply", changedFile)
	require.Contains(t, runCommand(t, binary, c.addAdminFlags("config", "apply", changedFile, "--dry-run")...), `- stage "audit"`)
	expectFailure(t, `stage "translate" has no workers`, binary, apply...)
	c.requireRoute(listKeys("unchanged", 1, 2), stageNames)

	stages.setBlocked("audit", true)
	for _, key := range unfinishedKeys {
		c.submit(key, false)
	}
	c.startWorker("translate", 1)
	testwait.Until(t, "the file is applied", func() bool { return exec.CommandContext(t.Context(), binary, apply...).Run() == nil })
	c.requireRoute(newKeys, changedRoute)
	require.Contains(t, runCommand(t, binary, c.addAdminFlags("status")...), "audit (draining 2)")
	expectFailure(t, `still need the removed stage "audit"`, binary, c.addAdminFlags("config", "apply", changedFile, "--wait", "1ms")...)

	runCommand(t, binary, c.addAdminFlags("backup", "--output-dir", backupDirectory)...)
	runCommand(t, binary, "restore", "--backup", backupDirectory, "--config", changedFile, "--output-dir", string(restored), "--rerun-unfinished")
	c.kill()
	stages.setBlocked("audit", false)
	for _, source := range []provision.Layout{layout, restored} {
		c = startCluster(t, binary, source, stages)
		c.startWorker("translate", 0)
		c.requireRoute(slices.Concat(finishedKeys, unfinishedKeys), stageNames)
		feed := slices.Concat(c.readFeed(c.admin.Feed(0)), c.readFeed(c.admin.Feed(1)))
		for _, key := range unfinishedKeys {
			require.Len(t, slices.DeleteFunc(slices.Clone(feed), func(e effect) bool { return e.Key != key || e.Stage != "audit" }), 1, key)
		}
		require.Contains(t, runCommand(t, binary, c.addAdminFlags("config", "apply", changedFile, "--wait", "1m")...), "No change")
		c.stop("audit")
		c.requireRoute(slices.Concat(newKeys, listKeys("later", 1, 2)), changedRoute)
		c.kill()
	}
}
