package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/replica"
)

func (w *world) splitByRole() (leader *machine, followers []*machine) {
	leader = w.listLeaders()[0].machine
	return leader, slices.DeleteFunc(w.listMachines(), func(m *machine) bool { return m == leader })
}

func (m *machine) cutPower() {
	m.stop()
	m.disk, m.witnessed = cloneDisk(m.disk, 0), replica.WriteID{}
}

func forEach(machines []*machine, actions ...func(*machine)) {
	for _, action := range actions {
		for _, m := range machines {
			action(m)
		}
	}
}

// expectCommit fails unless a new proposal commits within timeout.
func (w *world) expectCommit(timeout time.Duration) {
	start := w.now
	if w.runUntil(start + timeout); w.history.getProposalTime(w.history.getCommitIndex()) <= start {
		w.fail("no proposal committed within %v", timeout)
	}
}

func (w *world) expectWaitReason(m *machine, expected string) {
	if reason := m.process.replica.GetStatus().WaitReason; !strings.Contains(reason, expected) {
		w.fail("%s waits because of %q, expected %q", m.Name, reason, expected)
	}
}

func TestBareMajorityRestartsOnRunningMachines(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		runScenario(t, memberCount, func(w *world) {
			lost, remaining := w.machines[:memberCount/2], w.machines[memberCount/2:]
			forEach(lost, (*machine).cutPower)
			w.expectCommit(time.Second)
			forEach(remaining[:1], (*machine).stop, (*machine).start)
			w.expectCommit(2 * time.Second)
			forEach(remaining, (*machine).stop, (*machine).start)
			w.expectCommit(2 * time.Second)
			forEach(lost, (*machine).start)
			w.converge()
		})
	}
}

func TestFourOfFiveRestartAfterAPowerLoss(t *testing.T) {
	runScenario(t, 5, func(w *world) {
		leader, followers := w.splitByRole()
		forEach(w.machines, (*machine).cutPower)
		forEach(followers, (*machine).start)
		w.expectCommit(4 * time.Second)
		// The absent member still counts toward the size of a quorum.
		forEach(followers[:2], (*machine).stop)
		w.runUntil(w.now + 100*time.Millisecond)
		w.expectNoCommit(5 * time.Second)
		forEach(append(followers[:2:2], leader), (*machine).start)
		w.converge()
	})
}

func TestBareMajorityRestartsAfterAPowerLossOnlyIfConfirmed(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		runScenario(t, memberCount, func(w *world) {
			lost, remaining := w.machines[:memberCount/2], w.machines[memberCount/2:]
			forEach(w.machines[:memberCount-1], (*machine).cutPower)
			forEach(remaining, (*machine).start)
			w.runUntil(w.now + 100*time.Millisecond)
			w.expectNoCommit(10 * time.Second)
			for _, m := range remaining {
				w.expectNoCommit(time.Second)
				w.expectWaitReason(m, "Absent: log-0")
				w.expectWaitReason(m, "vireo member resume")
				m.process.replica.ConfirmDisk()
			}
			w.expectCommit(time.Second)
			forEach(lost, (*machine).start)
			w.converge()
		})
	}
}

// Entries commit on a bare majority. All of it but the leader is rolled back, on
// machines that keep running, and the leader stops.
func TestWitnessedOldDisksCannotRestartWithoutTheLastCopy(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		runScenario(t, memberCount, func(w *world) {
			leader, followers := w.splitByRole()
			behind, rolledBack := followers[:memberCount/2], followers[memberCount/2:]
			forEach(rolledBack, w.takeBackup)
			forEach(behind, (*machine).stop)
			w.expectCommit(time.Second)
			forEach(w.machines, (*machine).stop)
			forEach(rolledBack, func(m *machine) { m.disk, m.promisedTerm = m.backups[1].disk, 0 })
			// The second start shows that the finding is stored.
			for range 2 {
				forEach(followers, (*machine).stop, (*machine).start, func(m *machine) { m.process.replica.ConfirmDisk() })
				w.expectNoCommit(5 * time.Second)
				w.expectWaitReason(behind[0], "too few members")
			}
			leader.start()
			w.converge()
		})
	}
}

func TestMajorityKeepsItsIDsWhileAnotherMemberRecovers(t *testing.T) {
	for seed := range getSeedCount() {
		require.NoError(t, newRealisticWorld(seed, 5).run(func(w *world) {
			w.runUntil(time.Second)
			victim, others := w.splitByRole()
			for _, sender := range others {
				for _, receiver := range others {
					w.cutLink(sender, receiver, 4*time.Second)
				}
			}
			victim.cutPower()
			victim.start()
			w.runUntil(w.now + 3800*time.Millisecond)
			victim.stop()
			w.expectCommit(2 * time.Second)
			require.Equal(t, 6, w.counters["recovering"], "the first starts and the victim's second")
		}))
	}
}

// These are the two documented ways to defeat the protocol. They show that an old
// disk can lose an entry here, and that the checker notices.
func TestCheckersCatchAnOldDiskThatIsVouchedFor(t *testing.T) {
	for name, restoresMemory := range map[string]bool{"by a restored witness": true, "by an operator": false} {
		err := newRealisticWorld(1, 3).run(func(w *world) {
			w.runUntil(time.Second)
			leader, followers := w.splitByRole()
			behind, rolledBack := followers[0], followers[1]
			w.takeBackup(rolledBack)
			behind.stop()
			w.expectCommit(time.Second)
			forEach([]*machine{leader, rolledBack}, (*machine).cutPower)
			w.runUntil(w.now + 100*time.Millisecond) // a heartbeat still in flight would expose the old disk
			if rolledBack.disk = rolledBack.backups[1].disk; restoresMemory {
				rolledBack.witnessed = rolledBack.backups[1].witnessed
			}
			if forEach(followers, (*machine).start); !restoresMemory {
				w.confirmDisks(nil)
			}
			w.runUntil(w.now + 5*time.Second)
		})
		require.ErrorContains(t, err, "disagreement", name)
	}
}

func TestReturningMemberFollowsALeaderThatJoinedMeanwhile(t *testing.T) {
	runScenario(t, 5, func(w *world) {
		leader, followers := w.splitByRole()
		away, rejoined := followers[0], followers[1]
		away.stop()
		forEach(followers[1:2], (*machine).cutPower, (*machine).start)
		w.runUntil(w.now + 3*time.Second)
		requireTransferTo(t, leader.process, rejoined)
		away.start()
		w.converge()
	})
}
