package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// newTwoStageCost returns a request whose first stage has a work of 100.
func newTwoStageCost(secondWork float64) *prediction {
	cost := &prediction{route: 0b11}
	cost.ownWork[0], cost.ownWork[1] = 100, secondWork
	return cost
}

func TestHeavyTailIsUsual(t *testing.T) {
	var work usualWork
	for index := range 10_000 {
		cost := newTwoStageCost(1)
		if index%50 == 20 {
			cost = newTwoStageCost(51)
		}
		work.add(cost, 100)
		require.False(t, work.isUnusual(), "request %d", index)
	}
	require.InEpsilon(t, 2, work.usual[1], 0.05)
}

func TestLargerDocumentsCountAtTheirStageAndGetNoBurstTier(t *testing.T) {
	var account streamAccount
	settings, large := streamTerms{Terms: quota.Terms{ReservedRate: 10, GuaranteedRate: 10, Deadline: 1}}, newTwoStageCost(30)
	for range 1000 {
		account.usualWork.add(newTwoStageCost(1), settings.ReservedRate)
	}
	require.InEpsilon(t, 130.0/101, account.usualWork.computeAmount(large), 0.01)
	require.Equal(t, wire.AdmissionKind_ADMISSION_KIND_BURST, account.selectKind(settings, 30))
	for range 10 {
		account.usualWork.add(large, settings.ReservedRate)
	}
	require.InEpsilon(t, 30, account.usualWork.computeAmount(large), 0.01)
	require.Equal(t, wire.AdmissionKind_ADMISSION_KIND_SURPLUS, account.selectKind(settings, 30))
}

// trainModelWithCostlyStream is trainModel after the second stream has shown items of ten times testItemCost.
func trainModelWithCostlyStream() predictor.Snapshot {
	model := predictor.NewModel()
	model.Restore(trainModel().Stage(0), 2)
	for index := range 600 {
		stream, itemCost := 0, testItemCost
		if index > 100 && index%2 == 0 {
			stream, itemCost = 1, 10*testItemCost
		}
		documents := slices.Repeat([]predictor.Document{model.DescribeDocument(stream, 1000, "")}, 1+index/2%8)
		model.Primary().Observe(documents, &predictor.Replica{}, testSetup+time.Duration(len(documents))*itemCost)
	}
	return predictor.NewSnapshot(model.TakeSnapshot())
}

func TestNewStreamsUsualWorkIsItsMeasuredCost(t *testing.T) {
	c := newTestCell(newTestChain(0, 20), testWorkers)
	require.Equal(t, 100, c.submitBurst(100, Request{Stream: 1}))
	c.state.Model = trainModelWithCostlyStream()
	require.InEpsilon(t, 10*testItemCost, c.state.Model.ItemCost(0, 1, 1000, ""), 0.2)
	c.run(10*time.Second, []float64{0, 15})
	account := c.gates[0].pool.accounts[1]
	surplus := account.Surplus
	c.run(20*time.Second, []float64{0, 15})
	require.False(t, account.usualWork.isUnusual())
	require.LessOrEqual(t, account.Surplus, surplus/2, "further requests were surplus")
	require.InEpsilon(t, (10 * testItemCost).Seconds(), account.usualWork.usual[0], 0.25)
}
