package parts

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
)

func (c *testCluster) applyStages(stages ...string) {
	_, err := control.UpdateChain(c.newContext(), c.Admin, false, control.ApplyFile(c.parseFile("", stages...).Chain()))
	require.NoError(c.t, err)
}

func TestRequestKeepsTheSplitOfItsAccept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "ocr, effect: none", joinStage)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "split"))
	c.acceptMail("scan", "3")
	c.applyStages("split, effect: transactional", "ocr, effect: none", "join, effect: none")
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "split"))
	c.requireSuccess("scan", 3, c.readOutcome("mail", "scan", 1))
	c.requireFailure(c.submitMail("after", "3"), pb.CodeStageError, "has no split in the cluster file")
	require.Empty(t, c.readEffects()["after"])
}

func TestPartCannotSplitAfterTheSplitHasMovedBetweenItsStages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "", splitStage, "pages, effect: none", "merge, effect: none", joinStage)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "pages"))
	c.acceptMail("scan", "2")
	c.waitForProgress("scan", 0, 2)
	c.applyStages("split, effect: transactional", "pages, effect: none, split: {}", "merge, effect: none, join: {from: pages}", "join, effect: none")
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "pages"))
	c.requireFailure(c.readOutcome("mail", "scan", 1), pb.CodeStageError, "cannot be nested")
}

func TestPartsContinueAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localStore, listAllModes(joinStage)...)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "write"))
	c.acceptMail("scan", "4 300000")
	c.waitForProgress("scan", 0, 4)
	c.acceptMail("barrier", "1")
	survivor, err := c.FindLeader(c.newContext(), 0)
	require.NoError(t, err)
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		if node == survivor {
			require.NoError(t, node.Kill())
		} else {
			require.NoError(t, fault.Wipe(node))
		}
	}
	output, err := exec.CommandContext(c.newContext(), c.GetBinary(), clustertest.ListRecoverArguments(t, c.Cluster, survivor)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, node := range c.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilServing(c.newContext()))
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "write"))
	answer := c.readOutcome("mail", "scan", 1)
	c.requireSuccess("scan", 4, answer)
	c.requireSuccess("after", 4, c.submitMail("after", "4 300000"))
}

func TestRestoreFailsASplitRequestWhosePartsHaveAnEffectAhead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localStore, splitStage, "ocr, effect: none", "send, effect: at_most_once", joinStage)
	require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
	c.acceptMail("scan", "3")
	c.waitForProgress("scan", 0, 3)
	c.restoreFromBackup(func() {})
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "ocr"))
	c.requireFailure(c.readOutcome("mail", "scan", 1), pb.CodeEffectUnknown, "restored from a backup")
	c.requireSuccess("after", 3, c.submitMail("after", "3"))
	require.Equal(t, "scan", c.readFailure().Key)
	request := selectStream("mail")
	request.RepeatAtMostOnce = true
	require.Equal(t, pb.CodeEffectCommitted, c.retry(request), "a retry would repeat the effects that the parts have committed")
	require.Empty(t, c.listExecutions("send", "scan"))
}

func TestRestoredSplitRequestIsRetriedIfItsPartsHaveNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localStore, splitStage, "ocr, effect: none", joinStage, "send, effect: at_most_once")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
	c.acceptMail("scan", "3")
	c.waitForProgress("scan", 0, 3)
	c.restoreFromBackup(func() {})
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "ocr"))
	request := selectStream("mail")
	require.Equal(t, pb.CodeAtMostOnceStarted, c.retry(request))
	request.RepeatAtMostOnce = true
	require.Empty(t, c.retry(request))
	require.EqualValues(t, 3, c.readOutcome("mail", "scan", 2).Parts.GetTotal())
	require.Len(t, c.listExecutions("send", "scan"), 1)
}
