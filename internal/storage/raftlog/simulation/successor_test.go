package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

// runWithEachFollower runs steps once for each follower as first.
func runWithEachFollower(t *testing.T, steps func(w *world, leader *process, first, second *machine)) {
	for index := range 2 {
		runScenario(t, 3, func(w *world) {
			leader := w.listLeaders()[0]
			followers := slices.DeleteFunc(w.listMachines(), func(m *machine) bool { return m == leader.machine })
			// Reordered messages would cause probes, which TCP never does.
			w.maxNetworkDelay, w.maxDiskDelay = 100*time.Microsecond, time.Millisecond
			steps(w, leader, followers[index], followers[1-index])
		})
	}
}

// runUnderLoad starts a load, under which the followers' stored indexes differ by chance.
func runUnderLoad(leader *process) {
	w := leader.world
	w.startSteadyLoad(leader)
	w.runUntil(w.now + 300*time.Millisecond)
}

func requireTransferTo(t *testing.T, leader *process, expected *machine) {
	t.Helper()
	require.NoError(t, leader.replica.TransferLeadership())
	leader.world.runUntil(leader.world.now + 100*time.Millisecond)
	require.NotZero(t, expected.process.leadingTerm)
}

func restartUntilVoter(w *world, m *machine) {
	m.stop()
	m.start()
	for m.process.replica.GetStatus().State != replica.StateFollower {
		w.runUntil(w.now + 10*time.Millisecond)
	}
}

func TestVoterThatHasJustRestartedIsNoSuccessor(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, restarted, other *machine) {
		restartUntilVoter(w, restarted)
		w.runUntil(w.now + time.Second)
		runUnderLoad(leader)
		requireTransferTo(t, leader, other)
	})
}

func TestRestartedVoterIsTheSuccessorOnceItHasWarmedUp(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, restarted, _ *machine) {
		restartUntilVoter(w, restarted)
		w.runUntil(w.now + 2*time.Second)
		runUnderLoad(leader)
		requireTransferTo(t, leader, restarted)
	})
}

func TestVoterWhoseStoreIsBehindIsNoSuccessor(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, behind, other *machine) {
		restartUntilVoter(w, behind)
		w.runUntil(w.now + 2*time.Second)
		runUnderLoad(leader)
		behind.process.stuckStoredIndex = behind.process.StoredIndex()
		w.runUntil(w.now + 80*time.Millisecond)
		requireTransferTo(t, leader, other)
	})
}

func TestVoterWithClosedLinksIsNoSuccessor(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, stopped, other *machine) {
		w.closeLinks(stopped)
		stopped.stop()
		w.runUntil(w.now + time.Millisecond)
		require.ErrorContains(t, leader.replica.CheckSafeToStop(other.Name), stopped.Name)
		requireTransferTo(t, leader, other)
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

func TestConstantTransfersAmidRandomFaults(t *testing.T) {
	for seed := range getSeedCount() / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, newWorld(seed, defects{}).run(func(w *world) {
				for at := time.Duration(0); at < faultDuration; at += w.drawDelay(200 * time.Millisecond) {
					w.schedule(at, func() {
						for _, leader := range w.listLeaders() {
							w.transferLeadership(leader.machine)
						}
					})
				}
				injectFaultsAndConverge(w)
			}))
		})
	}
}

func TestSuccessorBeginsWithoutAskingForVotesOrCommitting(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, successor, other *machine) {
		w.closeLinks(other)
		other.stop()
		runUnderLoad(leader)
		term := leader.leadingTerm
		w.defects.tamper = func(envelope *logpb.Envelope) bool {
			return envelope.Raft.GetTerm() <= term || raftpb.MessageType(envelope.Raft.Type) == raftpb.MsgVoteResp
		}
		requireTransferTo(t, leader, successor)
	})
}
