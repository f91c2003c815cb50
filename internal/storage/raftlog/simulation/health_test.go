package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/replica"
)

// runWithHealth sets each node's health every 100 ms for duration, and transfers the
// leadership when it is asked to, as a cell does. It returns the number of transfers.
func (w *world) runWithHealth(duration time.Duration, getHealth func(*machine) replica.Health) int {
	termCount := len(w.history.leaderNames)
	for end := w.now + duration; w.now < end; w.runUntil(w.now + 100*time.Millisecond) {
		for _, m := range w.machines {
			if m.process == nil {
				continue
			}
			m.process.replica.SetHealth(getHealth(m))
			if m.process.replica.GetStatus().NeedsTransfer {
				w.transferLeadership(m)
			}
		}
	}
	return len(w.history.leaderNames) - termCount
}

func TestLeadershipMovesOnlyToAMeasurablyHealthierMember(t *testing.T) {
	type health = replica.Health
	for name, test := range map[string]struct {
		// other is the health of the follower that must not lead.
		leader, candidate, other health
		isTransferred            bool
	}{
		"unreachable":               {health{}, health{ClientCount: 2}, health{}, true},
		"reached by a minority":     {health{ClientCount: 1}, health{ClientCount: 3}, health{ClientCount: 2}, true},
		"reached by half":           {health{ClientCount: 1}, health{ClientCount: 2}, health{ClientCount: 2}, false},
		"full":                      {health{IsStorageFull: true}, health{}, health{IsStorageFull: true}, true},
		"slow":                      {health{StallRatio: 0.3}, health{StallRatio: 0.02}, health{StallRatio: 0.3}, true},
		"slow, and one is full":     {health{StallRatio: 0.3}, health{}, health{IsStorageFull: true}, true},
		"all slow":                  {health{StallRatio: 0.5}, health{StallRatio: 0.2}, health{StallRatio: 0.3}, false},
		"slightly slow":             {health{StallRatio: 0.05}, health{}, health{}, false},
		"steal":                     {health{StealRatio: 0.3}, health{StealRatio: 0.1}, health{StealRatio: 0.3}, true},
		"some steal elsewhere":      {health{StealRatio: 0.3}, health{StealRatio: 0.15}, health{StealRatio: 0.3}, false},
		"much more steal here":      {health{StealRatio: 0.5}, health{StealRatio: 0.25}, health{StealRatio: 0.5}, true},
		"stopped for a third":       {health{StallRatio: 0.07}, health{}, health{StallRatio: 0.07}, true},
		"steal, and two are better": {health{StealRatio: 0.4}, health{StealRatio: 0.05}, health{StealRatio: 0.1}, true},
		"steal, and one stalls":     {health{StealRatio: 0.4}, health{StealRatio: 0.1}, health{StallRatio: 0.3}, true},
		"steal everywhere":          {health{StealRatio: 0.4}, health{StealRatio: 0.25}, health{StealRatio: 0.3}, false},
		"little steal":              {health{StealRatio: 0.05}, health{}, health{}, false},
		"slow, but alone reachable": {health{ClientCount: 2, StallRatio: 0.5}, health{ClientCount: 1}, health{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachFollower(t, func(w *world, leader *process, candidate, other *machine) {
				w.runUntil(3 * time.Second)
				healths := map[*machine]health{leader.machine: test.leader, candidate: test.candidate, other: test.other}
				getHealth := func(m *machine) health { return healths[m] }
				w.runWithHealth(600*time.Millisecond, getHealth)
				require.Equal(t, test.isTransferred, candidate.process.leadingTerm != 0)
				require.Equal(t, test.isTransferred, leader.leadingTerm == 0)
				require.Zero(t, w.runWithHealth(3*time.Second, getHealth))
			})
		})
	}
}

func TestLoadThatSlowsEveryLeaderCausesFewTransfers(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		w.history.isClientStopped = true
		getHealth := func(m *machine) (health replica.Health) {
			if m.process.leadingTerm != 0 {
				health.StallRatio = 0.3
			}
			return health
		}
		require.Equal(t, 2, w.runWithHealth(time.Minute, getHealth), "each member is tried once")
		require.LessOrEqual(t, w.runWithHealth(6*time.Minute, getHealth), 6)
	})
}

// Every report of the followers is then older than the commits that it is compared with.
func TestLoadedLeaderWithVeryLongRoundTripsIsReplaced(t *testing.T) {
	const delay = 120 * time.Millisecond
	runWithEachFollower(t, func(w *world, leader *process, first, second *machine) {
		w.runUntil(3 * time.Second)
		w.linkDelays = map[*machine]time.Duration{leader.machine: delay}
		runUnderLoad(leader)
		w.runUntil(w.now + time.Second)
		getHealth := func(m *machine) replica.Health {
			roundTrips := map[string]time.Duration{}
			for _, other := range []*machine{leader.machine, first, second} {
				if other != m {
					roundTrips[other.Name] = time.Millisecond + 2*(w.linkDelays[m]+w.linkDelays[other])
				}
			}
			return replica.Health{RoundTrips: roundTrips}
		}
		require.Equal(t, 1, w.runWithHealth(2*time.Second, getHealth))
		require.Zero(t, leader.leadingTerm)
	})
}

func TestLeadershipMovesToAMemberThatReachesAQuorumSooner(t *testing.T) {
	const fast, slow = 3 * time.Millisecond, 300 * time.Millisecond
	for name, test := range map[string]struct {
		// A round trip of 0 is unknown.
		toFirst, toSecond, betweenFollowers time.Duration
		expectedTransferCount               int
	}{
		"both links of the leader are slow": {slow, slow, fast, 1},
		"one link of the leader is slow":    {slow, fast, fast, 0},
		"all links are slow":                {slow, slow, slow * 2 / 3, 0},
		"the followers are partitioned":     {slow, slow, 0, 0},
		"one follower has no measurement":   {slow, 0, 0, 0},
		"the difference is small":           {fast, fast, fast / 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachFollower(t, func(w *world, leader *process, first, second *machine) {
				roundTrips := map[*machine]map[string]time.Duration{leader.machine: {}, first: {}, second: {}}
				for pair, roundTrip := range map[[2]*machine]time.Duration{
					{leader.machine, first}: test.toFirst, {leader.machine, second}: test.toSecond, {first, second}: test.betweenFollowers,
				} {
					if roundTrip > 0 {
						roundTrips[pair[0]][pair[1].Name], roundTrips[pair[1]][pair[0].Name] = roundTrip, roundTrip
					}
				}
				getHealth := func(m *machine) replica.Health { return replica.Health{RoundTrips: roundTrips[m]} }
				require.Equal(t, test.expectedTransferCount, w.runWithHealth(5*time.Second, getHealth))
			})
		})
	}
}

func TestLeadershipKeepsFollowingTheHostWithoutSteal(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		for period := range 24 {
			fastest := w.machines[period%2]
			getHealth := func(m *machine) (health replica.Health) {
				if m != fastest {
					health.StealRatio = 0.3
				}
				return health
			}
			require.LessOrEqual(t, w.runWithHealth(time.Second, getHealth), 1)
			require.NotZero(t, fastest.process.leadingTerm, "period %d", period)
			// The shorter periods end before a peak of steal would expire.
			stableTime := []time.Duration{14 * time.Second, 4 * time.Second}[period/12]
			require.Zero(t, w.runWithHealth(stableTime, getHealth))
		}
	})
}

func TestStealMovesTheLeadershipOnlyUnderLoad(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		healths := map[*machine]replica.Health{w.listLeaders()[0].machine: {StealRatio: 0.4}}
		getHealth := func(m *machine) replica.Health { return healths[m] }
		w.history.isClientStopped = true
		w.runUntil(w.now + 2*time.Second)
		require.Zero(t, w.runWithHealth(5*time.Second, getHealth))
		w.history.isClientStopped = false
		require.Equal(t, 1, w.runWithHealth(3*time.Second, getHealth))
	})
}

func TestStealThatFollowsTheLeaderCausesEverFewerTransfers(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		getHealth := func(m *machine) (health replica.Health) {
			if m.process.leadingTerm != 0 {
				health.StealRatio = 0.25 + 0.1*w.random.Float64()
			}
			return health
		}
		require.LessOrEqual(t, w.runWithHealth(3*time.Minute, getHealth), 12)
		require.LessOrEqual(t, w.runWithHealth(3*time.Minute, getHealth), 3)
	})
}

func TestMetricsThatEachPreferAnotherMemberCauseNoCycle(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, first, second *machine) {
		healths := map[*machine]replica.Health{
			leader.machine: {StealRatio: 0.6}, first: {StallRatio: 0.09, StealRatio: 0.3}, second: {StallRatio: 0.4, StealRatio: 0.1},
		}
		require.Zero(t, w.runWithHealth(16*time.Second, func(m *machine) replica.Health { return healths[m] }))
	})
}

func TestEquallyStarvedMembersCauseFewTransfers(t *testing.T) {
	for seed := range uint64(5) {
		require.NoError(t, newRealisticWorld(seed, 3).run(func(w *world) {
			w.runUntil(time.Second)
			healths, redrawTimes := map[*machine]replica.Health{}, map[*machine]time.Duration{}
			getHealth := func(m *machine) replica.Health {
				if w.now >= redrawTimes[m] {
					redrawTimes[m] = w.now + 500*time.Millisecond + w.drawDelay(time.Second)
					roundTrips := map[string]time.Duration{}
					for _, other := range w.machines {
						roundTrips[other.Name] = time.Duration(w.random.ExpFloat64() * float64(15*time.Millisecond))
					}
					delete(roundTrips, m.Name)
					healths[m] = replica.Health{StallRatio: 0.3 * w.random.Float64(), StealRatio: 0.4 * w.random.Float64(), RoundTrips: roundTrips}
				}
				return healths[m]
			}
			require.LessOrEqual(t, w.runWithHealth(80*time.Second, getHealth), 1, "seed %d", seed)
		}))
	}
}

func TestCellIsFullOnlyWithoutAQuorumThatHasRoom(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, first, second *machine) {
		expectFull := func(expected bool) {
			t.Helper()
			w.runUntil(w.now + 400*time.Millisecond)
			require.Equal(t, expected, leader.replica.IsStorageFull())
		}
		leader.replica.SetHealth(replica.Health{IsStorageFull: true})
		expectFull(false)
		leader.replica.SetHealth(replica.Health{})
		first.process.replica.SetHealth(replica.Health{IsStorageFull: true})
		expectFull(false)
		second.process.replica.SetHealth(replica.Health{IsStorageFull: true})
		expectFull(true)
		second.process.replica.SetHealth(replica.Health{})
		expectFull(false)
		second.stop()
		expectFull(true)
	})
}

func TestFirstCandidateLeadsANewCell(t *testing.T) {
	for seed := range getSeedCount() {
		w := newRealisticWorld(seed, 3)
		w.firstCandidate = int(seed)
		require.NoError(t, w.run(func(w *world) {
			w.runUntil(time.Second)
			require.Equal(t, w.machines[seed%3].Name, w.listLeaders()[0].machine.Name)
		}))
	}
}
