package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"
)

func TestStealChangesAsSlowlyAsOnTheRecordedHosts(t *testing.T) {
	c := newContendedCluster(t)
	machine, ratios := c.nodes[0].contention, make([]float64, 100_000)
	for step := range ratios {
		machine.stepHost(&c.config.Platform)
		ratios[step] = machine.stealRatio
	}
	for lag, recorded := range map[int]float64{1: 0.94, 2: 0.88, 4: 0.78, 8: 0.58} {
		require.InDelta(t, recorded, stat.Correlation(ratios[lag:], ratios[:len(ratios)-lag], nil), 0.06, "after %d s", lag)
	}
}

func TestLeaderLeavesABusyHostOnlyForAMuchQuieterOne(t *testing.T) {
	for followerFactor, expected := range map[float64]float64{0.5: 0.5, 2: 3} {
		owner := newContendedCluster(t).cells[0]
		owner.electLeader()
		for _, member := range owner.members {
			member.contention.baseFactor = followerFactor
		}
		machine := owner.leader.node.contention
		machine.baseFactor = 3
		machine.stealRatio = computeStealRatio(stealPerSquare, machine)
		owner.leaveBusyHost()
		require.InDelta(t, expected, machine.baseFactor, 0)
	}
}

func TestHandlersLoseWorkerStealOnAverage(t *testing.T) {
	c := newContendedCluster(t)
	c.cells[0].electLeader()
	var slowdowns []float64
	for range 10_000 {
		c.changeHosts()
		for _, w := range c.workers {
			slowdowns = append(slowdowns, w.slots[0].replicas[0].Slowdown)
		}
	}
	require.InDelta(t, 1.05, stat.Mean(slowdowns, nil), 0.005)
}

func TestNoTripIsShorterThanItsFixedPart(t *testing.T) {
	c := newContendedCluster(t)
	quiet := &contention{baseFactor: 0.01, slowFrom: math.MaxInt64, slowUntil: math.MaxInt64}
	trip, _ := c.newLinks(quiet, quiet)
	for range 1000 {
		require.GreaterOrEqual(t, trip.addContention(trip.draw()), 500*time.Microsecond)
	}
}
