package parts

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
)

func TestRetryRunsOnlyTheFailedPartsFromTheirStage(t *testing.T) {
	t.Parallel()
	for name, stages := range map[string][]string{
		"single stages": listAllModes(joinStage),
		"a group":       {splitStage, "scan, effect: transactional, group: read", "ocr, effect: none, group: read", "send, effect: at_most_once", joinStage},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localStore, stages...)
			c.failParts("ocr", []int{1, 3})
			answer := c.submitMail("scan", "5 100000")
			c.requireFailure(answer, pb.CodeStageError, `2 of 5 parts failed; part 1 ("page 1"): bad page`)
			require.EqualValues(t, 2, answer.Parts.Failed)

			c.failParts("ocr", []int{3})
			request := selectStream("mail")
			request.Filter.Stage = "ocr"
			require.Empty(t, c.retry(request))
			c.requireFailure(c.readOutcome("mail", "scan", 2), pb.CodeStageError, `1 of 5 parts failed; part 3 ("page 3"): bad page`)

			c.setIntercept(nil)
			c.restartLeader(0)
			request.Filter.Generation = 2
			require.Empty(t, c.retry(request))
			require.Equal(t, 5*100_000, c.requireSuccess("scan", 5, c.readOutcome("mail", "scan", 3)).PaddingBytes)
			for stage, count := range map[string]int{"split": 1, "scan": 5, "ocr": 5, "send": 5} {
				require.Len(t, c.listVisits(stage, "scan"), count, stage)
			}
		})
	}
}

func TestRetryOfAPartInDoubtNeedsConsent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", listAllModes(joinStage)...)
	c.failParts("send", []int{2}, "in_doubt")
	c.requireFailure(c.submitMail("scan", "3"), pb.CodeEffectUnknown, "part 2")
	c.setIntercept(nil)
	request := selectStream("mail")
	require.NotEmpty(t, c.retry(request))
	request.RepeatAtMostOnce = true
	require.Empty(t, c.retry(request))
	c.requireSuccess("scan", 3, c.readOutcome("mail", "scan", 2))
}

func TestRetryOfTheJoinRunsNoPart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", listAllModes(joinStage)...)
	c.setIntercept(func(_ context.Context, stage string, _ stageItem) map[string]any {
		if stage == "join" {
			return map[string]any{"message": "bad deploy"}
		}
		return nil
	})
	c.requireFailure(c.submitMail("scan", "3"), pb.CodeStageError, "bad deploy")
	c.setIntercept(nil)
	require.Empty(t, c.retry(selectStream("mail")))
	c.requireSuccess("scan", 3, c.readOutcome("mail", "scan", 2))
	require.Len(t, c.listExecutions("ocr", "scan"), 3)
}

func TestFailLateEndsThePartsAndTheirRetryContinues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", listAllModes(continuingStage)...)
	c.requireSuccess("warm", 1, c.submitMail("warm", "1"))
	require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
	answer := c.submit(client.Request{Stream: "strict", Key: "scan", Payload: []byte("4")})
	c.requireFailure(answer, pb.CodeDeadlineExceeded, "fail_late")
	require.True(t, answer.Late)
	require.Empty(t, c.listExecutions("join", "scan"))

	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "ocr"))
	request := selectStream("strict")
	request.DeadlineUs = time.Minute.Microseconds()
	require.Empty(t, c.retry(request))
	c.requireSuccess("scan", 4, c.readOutcome("strict", "scan", 2))
}

func TestFinishedPartsSurviveARestartOfEveryLogNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localStore, splitStage, "scan, effect: transactional, max_batch: 1, replicas: 6", joinStage)
	release := c.blockParts("scan", 4)
	c.acceptMail("scan", "6 300000")
	c.waitForProgress("scan", 4, 6)
	c.acceptMail("barrier", "0") // its commit follows those of the four parts
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Kill())
	}
	earlierCount := len(c.listExecutions("scan", "scan")) // over 4 if a stalled host has caused a resend
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Start())
	}
	c.waitForProgress("scan", 4, 6)
	release()
	require.Equal(t, 6*300_000, c.requireSuccess("scan", 6, c.readOutcome("mail", "scan", 1)).PaddingBytes)
	for _, run := range c.listExecutions("scan", "scan")[earlierCount:] {
		require.GreaterOrEqual(t, run.Part.Index, 4, "a finished part has run after the restart")
	}
}

func TestRestoreContinuesThePartsOfABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localStore, splitStage, "ocr, effect: none, max_batch: 1, replicas: 4", joinStage)
	release := c.blockParts("ocr", 2)
	c.acceptMail("scan", "4 300000")
	c.waitForProgress("scan", 2, 4)
	c.restoreFromBackup(release)
	require.Equal(t, 4*300_000, c.requireSuccess("scan", 4, c.readOutcome("mail", "scan", 1)).PaddingBytes)
}

func TestSplitRequestOutlivesTheRemovalOfItsSplit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "ocr, effect: none", joinStage)
	release := c.blockParts("ocr", 0)
	c.acceptMail("before", "3")
	c.waitForProgress("before", 0, 3)
	changed := c.parseFile("", "split, effect: transactional", "ocr, effect: none", "join, effect: none")
	_, err := control.UpdateChain(c.newContext(), c.Admin, false, control.ApplyFile(changed.Chain()))
	require.NoError(t, err)
	release()
	c.requireSuccess("before", 3, c.readOutcome("mail", "before", 1))
	c.requireFailure(c.submitMail("after", "3"), pb.CodeStageError, "has no split in the cluster file")
}

func TestRestoredClusterRetriesLargePartsOfEarlierGenerations(t *testing.T) {
	t.Parallel()
	c, request := startCluster(t, localStore, listAllModes(joinStage)...), selectStream("mail")
	c.failParts("ocr", []int{1, 3})
	c.requireFailure(c.submitMail("scan", "4 300000"), pb.CodeStageError, "2 of 4 parts failed")
	c.failParts("write", []int{3})
	require.Empty(t, c.retry(request))
	c.requireFailure(c.readOutcome("mail", "scan", 2), pb.CodeStageError, "1 of 4 parts failed")
	c.restoreFromBackup(func() {})

	c.setIntercept(nil)
	request.Filter.Generation = 2
	require.Empty(t, c.retry(request))
	require.Equal(t, 4*300_000, c.requireSuccess("scan", 4, c.readOutcome("mail", "scan", 3)).PaddingBytes)
}

// restoreFromBackup replaces the cluster by a restored one. It calls afterKill once no log node runs.
func (c *testCluster) restoreFromBackup(afterKill func()) {
	t, directory := c.t, c.t.TempDir()
	require.NoError(t, backup.Take(t.Context(), pb.NewBackupsClient(c.admin.Conn()), backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, Objects: pb.NewObjectsClient(c.admin.Conn()), OnCell: func(int, backup.CellCopy) {},
	}))
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Kill())
	}
	afterKill()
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
}
