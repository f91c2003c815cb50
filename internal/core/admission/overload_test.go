package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// The backlog is half of its limit, and the overload is complete.
func TestMarginAppliesToABurstOnlyAtASaturatedStage(t *testing.T) {
	for _, test := range []struct {
		tier            quota.Tier
		saturatedStages uint32
		isAdmitted      bool
	}{{quota.TierBurst, 0, true}, {quota.TierBurst, 1, false}, {quota.TierSurplus, 0, false}} {
		tables := &wire.AccountGrant{Backlogs: []float32{0.5}, BacklogLimits: []float32{1}, Workers: []float32{1}, Overloads: []float32{1}}
		var backlogs backlogTable
		backlogs.reset(&wire.Grant{
			ClassDeadlinesUs: []int64{2e6}, SetupWork: []float32{0}, Accounts: []*wire.AccountGrant{tables, tables, tables}, SaturatedStages: test.saturatedStages,
		}, 0)
		cost := prediction{route: 1}
		cost.visits[0], cost.work[0] = 1, testWork.Seconds()
		_, isAdmitted := backlogs.tryAdd(0, &cost, claim{tier: test.tier, correction: 1, amount: 1})
		require.Equal(t, test.isAdmitted, isAdmitted, "%+v", test)
	}
}

func TestClosedLoopThatFitsStopsBeingRefusedAfterABurst(t *testing.T) {
	const clientCount = 1000 // a second of work
	chain := newTestChain(0)
	chain.Streams[0].DeadlineUs = 2e6
	c := newTestCell(chain, testWorkers)
	runClients := func(duration time.Duration) {
		for range duration / DemandInterval {
			for client := range max(clientCount-len(c.queue)-len(c.transit), 0) {
				c.submit(client%len(c.gates), Request{})
			}
			c.run(DemandInterval, nil)
		}
	}
	runClients(2 * time.Second)
	require.Zero(t, c.refusedCounts[0])
	c.submitBurst(5000, Request{})
	runClients(30 * time.Second)
	c.resetCounts()
	runClients(5 * time.Second)
	require.Zero(t, c.refusedCounts[0])
}

func TestIdleStageAdmitsAFittingBurstAfterAnOverload(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.run(time.Second, []float64{20 * testCapacity})
	c.run(12*time.Second, []float64{10})
	c.resetCounts()
	c.run(250*time.Millisecond, []float64{12 * testCapacity})
	require.Zero(t, c.refusedCounts[0])
}

func TestIdleStageAdmitsABurstThatNeedsMostOfItsDeadline(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	c.run(250*time.Millisecond, []float64{17 * testCapacity}) // 85% of the deadline
	c.run(5*time.Second, nil)
	require.Equal(t, 4250, c.onTimeCounts[0])
}
