package kubernetes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testxfail"
)

func TestStageWithUnreadyWorkersAndUnfinishedRequestsKeepsItsWorkers(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}, {name: send, effect: none}")
	r.stages = []*pb.StageStatus{{Name: "send", Workers: 0, UnfinishedRequests: 10}}
	err := r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none}", mailStream)})
	testxfail.ExpectFailure(t, "NVH2", func(t assert.TestingT) { assert.ErrorContains(t, err, "still need") })
}

func TestStoppedClusterOfAnEarlierReleaseKeepsIgnoresPayload(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none, ignores_payload: true}")
	delete(r.server.objects["secrets/docs-log"].Data, stagesFileName)
	r.setLogPods()
	err := r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none}", mailStream)})
	testxfail.ExpectFailure(t, "NVH3", func(t assert.TestingT) { assert.ErrorContains(t, err, "change ignores_payload") })
}

// The job "apply" removes the canary's limit once this wait has ended.
func TestWorkerRolloutWaitsForTheDeploymentOfAFailedRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := createRelease(t, "{name: index, effect: none, canary: {version: v2, share: 0.01}}")
		r.workloads["deployments"] = func() string {
			return `{"items": [{"metadata": {"name": "docs-worker-canary"}, "status": {"replicas": 1, "updatedReplicas": 1}}]}`
		}
		r.workloads["deployments/docs-worker-canary"] = nil
		r.stages = []*pb.StageStatus{{Name: "index", Workers: 2}}
		err := r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none}", mailStream), Workers: []string{"index=v1"}})
		if err == nil && r.changes == nil {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err = r.WaitForWorkerRollouts(ctx, "docs")
		}
		testxfail.ExpectFailure(t, "NVH5", func(t assert.TestingT) {
			assert.True(t, err != nil || r.changes != nil, "docs-worker-canary is not in the revision, and was neither refused, deleted nor awaited")
		})
	})
}
