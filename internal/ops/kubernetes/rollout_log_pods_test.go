package kubernetes

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testxfail"

	"example.com/vireo/internal/ops/config"
)

func (r *mockRelease) newRevisionWithAddedCell() Revision {
	added := config.Cell{Members: []config.Member{{Name: "new-1", Address: "a:1"}, {Name: "new-2", Address: "b:1"}, {Name: "new-3", Address: "c:1"}}}
	return Revision{Cells: append(slices.Clone(r.cells), added)}
}

// The job's Role names only the StatefulSets and pods of the revision's cells.
func TestInitJobDeletesNothingOfAnAbandonedCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := createRelease(t, "{name: index, effect: none}")
		require.NoError(t, r.prepareRevision(t, r.newRevisionWithAddedCell()))
		r.workloads["pods"] = func() string {
			return `{"items": [{"metadata": {"name": "docs-log-1-0", "labels": {"` + templateHashLabel + `": "unschedulable"}}}]}`
		}
		r.workloads["statefulsets/docs-log-1"], r.workloads["pods/docs-log-1-0"] = nil, nil
		require.NoError(t, r.prepareRevision(t, Revision{IsRollback: true}))
		assert.Empty(t, r.changes)
	})
}

// An upgrade does not delete the objects of a failed revision, and only a starting pod deletes its permit.
func TestRunningMemberOfAnAbandonedCellGetsNoSecondPermit(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}")
	require.NoError(t, r.prepareRevision(t, r.newRevisionWithAddedCell()))
	delete(r.server.objects, "configmaps/new-1-bootstrap")
	delete(r.server.objects["secrets/docs-log"].Data, formatChainFileName(1))
	pods := strings.ReplaceAll(r.workloads["pods"](), "docs-log-0-0", "new-1")
	r.workloads["pods"], r.workloads["pods/new-1"] = func() string { return pods }, nil
	require.NoError(t, r.prepareRevision(t, Revision{}))
	require.NoError(t, r.prepareRevision(t, r.newRevisionWithAddedCell()))
	_, hasPermit := r.server.objects["configmaps/new-1-bootstrap"]
	assert.False(t, hasPermit && !slices.Contains(r.changes, "DELETE /pods/new-1"), "the running pod new-1 has a permit")
}

// The rolling update stops docs-log-0-2 next, so two of three members would have the untested template.
func TestStartingMemberOfAServingCellKeepsItsTemplate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := createRelease(t, "{name: index, effect: none}")
		r.setLogPods(`"state": {"waiting": {"reason": "PodInitializing"}}`, readyState, readyState)
		r.workloads["statefulsets/docs-log-0"], r.workloads["pods/docs-log-0-0"] = nil, nil
		require.NoError(t, r.prepareRevision(t, Revision{LogTemplateHash: "new"}))
		assert.Empty(t, r.changes)
	})
}

func TestUnscheduledMemberIsReplacedOnlyIfNoReadyMemberHasItsTemplate(t *testing.T) {
	for templateHash, expectedChangeCount := range map[string]int{"old": 0, "unschedulable": 2} {
		synctest.Test(t, func(t *testing.T) {
			r := createRelease(t, "{name: index, effect: none}")
			r.setLogPods(readyState, readyState)
			pending := `{"metadata": {"name": "docs-log-0-2", "labels": {"` + templateHashLabel + `": "` + templateHash + `"}}},`
			pods := strings.Replace(r.workloads["pods"](), "[", "["+pending, 1)
			r.workloads["pods"] = func() string { return pods }
			r.workloads["statefulsets/docs-log-0"], r.workloads["pods/docs-log-0-2"] = nil, nil
			require.NoError(t, r.prepareRevision(t, Revision{LogTemplateHash: "new"}))
			assert.Len(t, r.changes, expectedChangeCount, templateHash)
		})
	}
}

func TestAbandonedCellWithoutClaimsCanBeAddedAgain(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none}")
	require.NoError(t, r.prepareRevision(t, r.newRevisionWithAddedCell()))
	for _, name := range []string{"new-1", "new-2", "new-3"} {
		delete(r.server.objects, "configmaps/"+formatPermitName(name))
	}
	require.NoError(t, r.prepareRevision(t, Revision{IsRollback: true}))
	r.workloads["persistentvolumeclaims"] = func() string { return `{"items": []}` }
	require.NoError(t, r.prepareRevision(t, r.newRevisionWithAddedCell()))
	testxfail.ExpectFailure(t, "NOT1", func(t assert.TestingT) { assert.Contains(t, r.server.objects, "configmaps/"+formatPermitName("new-1")) })
}
