package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testxfail"
)

func TestStageWithUnreadyWorkersAndUnfinishedRequestsKeepsItsWorkers(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}, {name: send, effect: none}")
	r.stages = []*pb.StageStatus{{Name: "send", Workers: 0, UnfinishedRequests: 10}}
	err := r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none}", mailStream)})
	require.ErrorContains(t, err, "still need")
}

func TestStoppedClusterKeepsTheWorkersOfAStageInUse(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}, {name: send, effect: none}")
	r.stages = []*pb.StageStatus{{Name: "send", UnfinishedRequests: 10}}
	r.setLogPods()
	err := r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none}", mailStream)})
	testxfail.ExpectFailure(t, "NVH2", func(t assert.TestingT) { assert.Error(t, err) })
}

func TestStoppedClusterOfAnEarlierReleaseKeepsIgnoresPayload(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none, ignores_payload: true}")
	r.setLogPods()
	prepareWithoutRecord := func(stage string, workers ...string) error {
		delete(r.server.objects["secrets/docs-log"].Data, stagesFileName)
		return r.prepareRevision(t, Revision{Chain: parseChain(t, stage, mailStream), Workers: workers})
	}
	require.ErrorContains(t, prepareWithoutRecord("{name: index, effect: none}", "index=v2"), "change ignores_payload")
	require.NoError(t, prepareWithoutRecord("{name: index, effect: none}", "decode=v1"))
	require.NoError(t, prepareWithoutRecord("{name: index, effect: none, ignores_payload: true, batch_by: [a]}", "index=v1"))
}

func TestStoppedClusterOfAnEarlierReleaseKeepsIgnoresPayloadOfALaterUpgrade(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}")
	r.chain.Stages[1].IgnoresPayload = true
	delete(r.server.objects["secrets/docs-log"].Data, stagesFileName)
	r.setLogPods()
	err := r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none}", mailStream), Workers: []string{"index=v2"}})
	testxfail.ExpectFailure(t, "NVH3", func(t assert.TestingT) { assert.Error(t, err) })
}

// The job "apply" removes a canary's limit only if this wait succeeds.
func TestWorkerRolloutFailsForTheDeploymentOfAFailedRevision(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}")
	r.workloads["deployments"] = func() string {
		return `{"items": [{"metadata": {"name": "docs-worker-canary"}, "status": {"replicas": 1, "updatedReplicas": 1}}]}`
	}
	require.ErrorContains(t, r.WaitForWorkerRollouts(t.Context(), "docs", []string{"docs-worker-index"}), "kubectl delete deployment docs-worker-canary")
	require.NoError(t, r.WaitForWorkerRollouts(t.Context(), "docs", []string{"docs-worker-canary", "docs-worker-index"}))
}
