package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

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
