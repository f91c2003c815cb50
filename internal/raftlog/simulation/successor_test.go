package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/raftlog/replica"
)

// runWithEachFollower runs steps under load, once for each follower as first.
func runWithEachFollower(t *testing.T, steps func(w *world, leader *process, first, second *machine)) {
	for index := range 2 {
		runScenario(t, 3, func(w *world) {
			leader := w.listLeaders()[0]
			followers := slices.DeleteFunc(w.listMachines(), func(m *machine) bool { return m == leader.machine })
			// Reordered messages would cause probes, which TCP never does.
			w.maxNetworkDelay, w.maxDiskDelay = 100*time.Microsecond, time.Millisecond
			w.startSteadyLoad(leader)
			w.runUntil(w.now + 300*time.Millisecond)
			steps(w, leader, followers[index], followers[1-index])
		})
	}
}

// requireSuccessor checks the choice at every phase of the followers' ticks.
func requireSuccessor(t *testing.T, leader *process, expected *machine) {
	t.Helper()
	for range 50 {
		successor, err := leader.replica.FindSuccessor()
		require.NoError(t, err)
		require.Equal(t, expected.Member, successor)
		leader.world.runUntil(leader.world.now + time.Millisecond)
	}
}

func restartUntilVoter(w *world, m *machine) {
	m.stop()
	m.start()
	for m.process.replica.GetStatus().State != replica.StateFollower {
		w.runUntil(w.now + 10*time.Millisecond)
	}
}

func TestSuccessorIsTheLastRestartedVoterOnceItHasWarmedUp(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, restarted, other *machine) {
		restartUntilVoter(w, restarted)
		requireSuccessor(t, leader, other)
		w.runUntil(w.now + 2*time.Second)
		requireSuccessor(t, leader, restarted)

		restarted.process.stuckStoredIndex = restarted.process.StoredIndex()
		w.runUntil(w.now + 80*time.Millisecond)
		requireSuccessor(t, leader, other)
	})
}

func TestVoterWithClosedLinksIsNoSuccessor(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, stopped, other *machine) {
		w.closeLinks(stopped)
		stopped.stop()
		w.runUntil(w.now + time.Millisecond)
		require.ErrorContains(t, leader.replica.CheckSafeToStop(other.Name), stopped.Name)
		require.NoError(t, leader.replica.TransferLeadership(stopped.Name))
		w.runUntil(w.now + 100*time.Millisecond)
		require.NotZero(t, other.process.leadingTerm)
	})
}

func TestLeadershipGoesToThePreferredVoter(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, preferred, _ *machine) {
		require.NoError(t, leader.replica.TransferLeadership(preferred.Name))
		w.runUntil(w.now + 100*time.Millisecond)
		require.NotZero(t, preferred.process.leadingTerm)
	})
}

func TestReplacedLeaderLeadsUntilItsReplacementHasCaughtUp(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		leader, next := w.listLeaders()[0], w.addMachine()
		require.NoError(t, leader.replica.ReplaceMember(leader.machine.Name, next.Member))
		w.runUntil(w.now + time.Second)
		require.False(t, leader.replica.GetStatus().NeedsTransfer)
		next.start()
		w.runUntil(w.now + 2*time.Second)
		require.True(t, leader.replica.GetStatus().NeedsTransfer)
		require.Equal(t, replica.StateLearner, next.process.replica.GetStatus().State)
	})
}
