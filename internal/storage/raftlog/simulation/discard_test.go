package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/wal"
)

// useSmallDisks keeps the log short, so that members often need a snapshot, and leaves no room for one.
func useSmallDisks(w *world) {
	w.lacksSnapshotRoom, w.persistBytes = true, 2<<10
	w.limits.SegmentBytes, w.limits.MinLogBytes, w.limits.MaxLogBytes = 8<<10, 1, 16<<10
}

func TestRandomFaultsOnSmallDisks(t *testing.T) {
	runRandomFaults(t, useSmallDisks, "discarded the state", "started without a state")
}

// runWithDiscardingMember calls steps as soon as a member that was down has begun to discard its state.
func runWithDiscardingMember(t *testing.T, steps func(w *world, stale, leader, other *machine)) {
	w := newRealisticWorld(1, 3)
	useSmallDisks(w)
	w.maxRoundDelay = time.Second
	require.NoError(t, w.run(func(w *world) {
		w.runUntil(5 * time.Second)
		leader := w.listLeaders()[0].machine
		followers := slices.DeleteFunc(w.listMachines(), func(m *machine) bool { return m == leader })
		// The member stops with entries that it has not acknowledged, and does not know to be committed.
		w.cutLink(followers[0], leader, 300*time.Millisecond)
		w.defects.tamper = func(envelope *logpb.Envelope) bool {
			if envelope.Raft != nil {
				envelope.Raft.Commit = 0
			}
			return true
		}
		w.runUntil(w.now + 300*time.Millisecond)
		followers[0].stop()
		w.defects.tamper = nil
		w.runUntil(w.now + 5*time.Second)
		followers[0].start()
		for deadline := w.now + 5*time.Second; w.counters["deleting the outdated ledger to make room for a snapshot"] == 0; w.runUntil(w.now + 100*time.Microsecond) {
			require.Less(t, w.now, deadline)
		}
		steps(w, followers[0], leader, followers[1])
	}))
}

func TestCellSurvivesTheLossOfAnyOtherMemberDuringADiscard(t *testing.T) {
	for _, losesLeader := range []bool{false, true} {
		runWithDiscardingMember(t, func(w *world, _, leader, lost *machine) {
			if losesLeader {
				lost = leader
			}
			w.runUntil(w.now + 300*time.Millisecond)
			lost.stop()
			lost.isLost = true
			lostAt := w.now
			w.waitUntil("the majority serves", func(p *process) bool { return w.history.getProposalTime(p.appliedIndex) > lostAt })
		})
	}
}

func TestDiscardFreesTheLog(t *testing.T) {
	runWithDiscardingMember(t, func(w *world, stale, _, _ *machine) {
		last := stale.process.replica.GetStatus().CommitIndex
		w.runUntil(w.now + 300*time.Millisecond)
		log, contents, err := wal.Open(cloneDisk(stale.disk, 0), logDirectory, w.limits.SegmentBytes)
		w.check(err)
		w.check(log.Close())
		require.NotEmpty(t, contents.Uncommitted)
		require.Equal(t, last, contents.Terms.GetBaseIndex())
	})
}

func TestMemberRejoinsAfterACrashAtAnyStepOfADiscard(t *testing.T) {
	for name, crash := range map[string]func(*machine){"kill": (*machine).stop, "power loss": (*machine).cutPower} {
		for _, delayMS := range []time.Duration{0, 3, 6, 9, 12, 20, 250} {
			t.Run(fmt.Sprintf("%s after %d ms", name, delayMS), func(t *testing.T) {
				t.Parallel()
				runWithDiscardingMember(t, func(w *world, stale, leader, _ *machine) {
					w.runUntil(w.now + delayMS*time.Millisecond)
					crash(stale)
					stale.start()
					w.wipe(leader)
					w.converge()
				})
			})
		}
	}
	t.Run("inside a file operation", func(t *testing.T) {
		t.Parallel()
		for operationCount, hasCrashed := 1, true; hasCrashed && (!testing.Short() || operationCount < 4); operationCount++ {
			runWithDiscardingMember(t, func(w *world, stale, _, _ *machine) {
				p := stale.process
				p.operationsUntilCrash = operationCount
				w.runUntil(w.now + 250*time.Millisecond)
				hasCrashed, p.operationsUntilCrash = stale.process != p, 0
				w.converge()
			})
		}
	})
}
