package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newConstantHostPlatform has only the parameters that FitPlatform sets, with the values of journal/simulator.md.
func newConstantHostPlatform() Platform {
	platform := NewLocalPlatform()
	platform.RoundTrip, platform.Commit = 2100*time.Microsecond, 3500*time.Microsecond
	platform.Jitter, platform.HostSpread, platform.SlowShare = 0.25, 0.3, 0.12
	return platform
}

func newContendedCluster(t *testing.T) *cluster {
	config := newDemoConfig(t)
	config.Platform = NewSharedPlatform()
	return newCluster(&config)
}

func TestContentionReproducesTheRecordedTrips(t *testing.T) {
	config := newDemoConfig(t)
	config.Platform = newConstantHostPlatform()
	c := newCluster(&config)
	var tripsMs []float64
	for index := range 300 {
		toWorker, _ := c.newLinks(c.config.newContention(roleDispatcher, index), c.config.newContention(roleWorker, index))
		for c.now = 0; c.now < 20*time.Second; c.now += 50 * time.Millisecond {
			tripsMs = append(tripsMs, 1000*toWorker.addContention(toWorker.draw()).Seconds())
		}
	}
	slices.Sort(tripsMs)
	for quantile, recordedMs := range map[float64]float64{0.01: 0.56, 0.1: 0.77, 0.5: 1.16, 0.9: 2.29, 0.99: 5.74, 0.999: 12.84} {
		require.InEpsilon(t, recordedMs, tripsMs[int(quantile*float64(len(tripsMs)))], 0.12, "quantile %g", quantile)
	}
}

func TestSlowPeriodsAreCorrelatedInTimeButNotBetweenMachines(t *testing.T) {
	c := newContendedCluster(t)
	isSlow := func(index int) bool {
		machine := c.nodes[index].contention
		return machine.scaleDelay(c.now, time.Millisecond) > time.Duration(machine.baseFactor*float64(time.Millisecond))
	}
	var sampleCount, slowCount, stillSlowCount, bothSlowCount float64
	for ; c.now < 10*time.Minute; sampleCount++ {
		wasSlow, wasOtherSlow := isSlow(0), isSlow(1)
		c.now += 20 * time.Millisecond
		if !wasSlow {
			continue
		}
		slowCount++
		if isSlow(0) {
			stillSlowCount++
		}
		if wasOtherSlow {
			bothSlowCount++
		}
	}
	require.InEpsilon(t, c.config.Platform.SlowShare, slowCount/sampleCount, 0.16)
	require.InEpsilon(t, c.config.Platform.SlowShare, bothSlowCount/slowCount, 0.41)
	require.Greater(t, stillSlowCount/slowCount, 0.85)
}

func TestTheRunningMemberOnTheLeastBusyHostLeads(t *testing.T) {
	c := newContendedCluster(t)
	owner := c.cells[0]
	owner.term = 1
	for index, factor := range []float64{2, 1.5, 1} {
		owner.members[index].contention.baseFactor = factor
	}
	require.Same(t, owner.members[2], owner.selectCandidate())
	owner.members[2].stoppedUntil = c.now + time.Second
	require.Same(t, owner.members[1], owner.selectCandidate())
}
