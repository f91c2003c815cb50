package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

func TestRequestIsChargedTheWorkOfItsParts(t *testing.T) {
	var parts predictor.PartTable
	for _, count := range []float32{5, 15} {
		parts.Observe(0, predictor.PartClass{Type: "scan", Stages: 1, Count: count, PartBytes: 1000})
	}
	parts.Observe(0, predictor.PartClass{Type: "pdf", Stages: 1, Count: 1, PartBytes: 1000})
	for _, test := range []struct {
		request       Request
		expectedCount float64
	}{
		{Request{Type: "pdf"}, 100}, {Request{Type: "scan"}, 10}, {Request{Type: "scan", PartCount: 4}, 25},
	} {
		gate, model := newTestGate(), trainModel()
		model.Parts = parts
		encoded, err := model.MarshalBinary()
		require.NoError(t, err)
		require.NoError(t, gate.pool.model.UnmarshalBinary(encoded))
		installGrant(gate, 0, nil)
		// As one item, a document of this size would take half of the backlog of 1 s. A part takes 10 ms.
		test.request.SizeBytes, test.request.Remaining = 10e6, time.Second
		require.InEpsilon(t, test.expectedCount, countAdmitted(gate, 0, test.request), 0.25, "%+v", test.request)
	}
}

// newSplitGate has four slots, on which 64 parts take two batches of 120 ms each. backlog is in seconds.
func newSplitGate(backlog float32) *Gate {
	gate := newTestGate()
	for range 2 {
		gate.pool.model.Parts.Observe(0, predictor.PartClass{Type: "book", Stages: 1, Count: 400, PartBytes: 1000})
	}
	installGrant(gate, 0, func(grant *wire.Grant) {
		grant.StageSlots, grant.Accounts[quota.TierSurplus].Backlogs[0] = []uint32{4}, backlog
	})
	return gate
}

func TestSplitRequestIsRefusedIfItsPartsWouldEndLate(t *testing.T) {
	for name, test := range map[string]struct {
		partCount uint32
		backlog   float32
		expected  string
	}{
		"parts that fit":                  {192, 0, ""},
		"too many parts":                  {400, 0, pb.CodeDeadlineInfeasible},
		"no hint after large documents":   {0, 0, ""},
		"no hint behind a short backlog":  {0, 0.1, ""},
		"parts that fit only at once":     {192, 0.5, pb.CodeOverloaded},
		"fewer parts behind that backlog": {64, 0.5, ""},
	} {
		t.Run(name, func(t *testing.T) {
			expectVerdict(t, newSplitGate(test.backlog), 0, Request{Type: "book", PartCount: test.partCount, Remaining: time.Second}, test.expected)
		})
	}
}

func TestGrantCountsSharedSlotsInFullForParts(t *testing.T) {
	chain := newTestChain(0)
	chain.Stages[0].Split = &pb.Split{}
	state := State{Load: scheduler.Load{Stages: []scheduler.StageLoad{{Workers: 1.5, Slots: 12}}}}
	require.Equal(t, []uint32{12}, NewController(chain, 1).Grant(0, 0, &wire.Demand{NeedsTables: true}, state).StageSlots)
}

func TestPartsThatNeedMoreSlotsCountAsDemandForReplicas(t *testing.T) {
	gate := newSplitGate(0)
	expectVerdict(t, gate, 0, Request{Type: "book", PartCount: 400, Remaining: time.Second}, pb.CodeDeadlineInfeasible)
	require.Equal(t, []float32{400}, gate.NextDemand(DemandInterval).Classes[0].RefusedVisits)
}
