package audit

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/localcluster"
)

// linkLossTime exceeds the silence after which both ends close a link.
const linkLossTime = 7 * time.Second

var intentFaultCount = flag.Int("intent-faults", 0, "the number of faults in TestDispatcherFaultsLeaveNoEffectInDoubt, which needs -dispatchers 3 or more")

// A stall of the machine can break the link to a worker too, so this test runs only on demand.
func TestDispatcherFaultsLeaveNoEffectInDoubt(t *testing.T) {
	if *intentFaultCount == 0 {
		t.Skip("set -intent-faults")
	}
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) {
		modes := []string{modeAtMostOnce, modeTransactional, modeAtMostOnce}
		h := startHarness(t, setup{
			modes: modes, cellCount: *cellCount, dispatcherCount: *dispatcherCount, slotCount: 8, replicasPerCell: 16, stageTimeout: time.Minute, hasAborts: true,
			intercept: func(stage int, current item) {
				if nonce := decodeDocument(current.Payload).Nonce; modes[stage] == modeAtMostOnce && nonce%200 == 0 {
					time.Sleep(time.Duration(nonce>>16) % (2 * linkLossTime))
				}
			},
		})
		recorded := h.recordRun(random, len(modes), func(h *harness, random *rand.Rand) {
			for range *intentFaultCount {
				h.disturbDispatcher(random, drawElement(random, 0, 2))
			}
		})
		result, needlessCount := h.reportViolations(recorded, modes), 0
		for _, r := range result.requests {
			hasCause := func(stage int) bool {
				return r.countFailedRuns(stage) > 0 || result.poisonedVisits[stageVisit{r.id, stage}]
			}
			if r.outcome != nil && r.outcome.Error.Code == pb.CodeEffectUnknown && !slices.ContainsFunc(r.route, hasCause) {
				needlessCount++
				t.Errorf("%s failed at %v although its handlers did not: %s", r.id, r.outcome.receivedAt, r.outcome.Error.Message)
			}
		}
		t.Logf("%d requests, %d executions, %d outcomes of effect_unknown without a cause", len(result.requests), len(result.executions), needlessCount)
	})
}

// disturbDispatcher applies one fault to the dedicated dispatcher of stage, if it has one.
func (h *harness) disturbDispatcher(random *rand.Rand, stage int) {
	var status *pb.CellStatus
	h.waitUntil("cell 0 has a leader", func() bool {
		status, _ = h.cluster.Admin.GetStatus(h.newTimeoutContext(), &pb.GetStatusRequest{}) // nil after an error
		return status != nil
	})
	require.NotNil(h.t, status)
	f, duration := drawElement(random, listProcessFaults()...), drawElement(random, minFaultTime, linkLossTime)
	for _, node := range h.cluster.ListNodes(localcluster.RoleDispatcher) {
		if node.Name == status.Stages[stage].Dispatcher {
			h.t.Logf("%v: %s %s for %v", h.getTime().Round(time.Millisecond), f.name, node.Name, duration)
			require.NoError(h.t, f.inject(h, node, func() { time.Sleep(duration) }))
		}
	}
	time.Sleep(2 * minFaultTime)
}
