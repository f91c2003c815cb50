package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

// newRealisticWorld has round trips of up to 13 ms, syncs of up to 5 ms and no
// random faults.
func newRealisticWorld(seed uint64, memberCount int) *world {
	w := newWorld(seed, defects{})
	w.isHealed, w.maxNetworkDelay, w.maxDiskDelay, w.persistBytes = true, 6500*time.Microsecond, 5*time.Millisecond, 1<<20
	w.memberCount, w.maxRoundDelay, w.lacksWitnesses = memberCount, 300*time.Millisecond, false
	return w
}

// runScenario runs steps in a realistic world that has elected a leader.
func runScenario(t *testing.T, memberCount int, steps func(*world)) {
	t.Helper()
	err := newRealisticWorld(1, memberCount).run(func(w *world) {
		w.runUntil(time.Second)
		steps(w)
	})
	require.NoError(t, err)
}

func TestShortPausesCauseNoElection(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		for ; w.now < time.Minute; w.runUntil(w.now + 200*time.Millisecond) {
			w.pauseFor(pickOne(w.random, w.machines...), 100*time.Millisecond)
		}
		if electionCount := w.counters["elected leader"]; electionCount != 1 {
			w.fail("%d elections, expected only the first", electionCount)
		}
	})
}

func TestFailoverTakesUnder500ms(t *testing.T) {
	for name, inject := range map[string]func(*world, *machine){
		"kill":      func(w *world, m *machine) { w.closeLinks(m); m.stop() },
		"pause":     func(w *world, m *machine) { w.pauseFor(m, time.Minute) },
		"isolation": func(w *world, m *machine) { w.isolateFor(m, time.Minute) },
		"transfer":  (*world).transferLeadership,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var durations []time.Duration
			for seed := range getSeedCount() {
				err := newRealisticWorld(seed, 3+2*int(seed%2)).run(func(w *world) {
					w.runUntil(time.Second + w.drawDelay(100*time.Millisecond))
					faultTime := w.now
					inject(w, w.listLeaders()[0].machine)
					for ; len(w.history.leaderNames) < 2; w.runUntil(w.now + time.Millisecond) {
						if w.now-faultTime >= 500*time.Millisecond {
							w.fail("no new leader after %v", w.now-faultTime)
						}
					}
					durations = append(durations, w.now-faultTime)
				})
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			slices.Sort(durations)
			t.Logf("virtual time until BeginLeading: p50 %v, p99 %v, max %v",
				durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
		})
	}
}

// expectNoCommit fails if anything commits within duration.
func (w *world) expectNoCommit(duration time.Duration) {
	index := w.history.getCommitIndex()
	if w.runUntil(w.now + duration); w.history.getCommitIndex() != index {
		w.fail("the commit index moved from %d to %d", index, w.history.getCommitIndex())
	}
}

func TestRestartNeedsEveryAcceptance(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		for _, m := range w.machines {
			m.cutPower()
			m.start()
		}
		// This node reports, but cannot make its acceptance durable.
		w.runUntil(w.now + 20*time.Millisecond)
		w.machines[2].process.diskBusyUntil = w.now + 11*time.Second
		w.expectNoCommit(10 * time.Second)
		w.converge()
	})
}

// A membership change at the end of a log may have committed, and then entries
// may exist only on its new voter.
func TestRestartWaitsForVoterOfUncommittedMembership(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		leader := w.listLeaders()[0].machine
		w.replace(w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m != leader })])
		next := w.replacement.next
		// The changes add the name, add the learner, and promote it. The last one
		// reaches every log, but the leader never learns that.
		w.defects.tamper = func(envelope *logpb.Envelope) bool {
			return len(w.history.memberships) < 3 || raftpb.MessageType(envelope.Raft.GetType()) != raftpb.MsgAppResp
		}
		w.waitUntil("the promotion is sent", func(*process) bool { return len(w.history.memberships) == 3 })
		w.runUntil(w.now + 100*time.Millisecond)
		for _, m := range w.machines {
			if m.cutPower(); m != next {
				m.start()
			}
		}
		w.defects.tamper = nil
		w.expectNoCommit(10 * time.Second)
		next.start()
		w.converge()
	})
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		var replies []*logpb.Envelope
		stale := w.listLeaders()[0]
		w.defects.tamper = func(envelope *logpb.Envelope) bool {
			if raftpb.MessageType(envelope.Raft.GetType()) == raftpb.MsgHeartbeatResp && !stale.isPaused {
				replies = append(replies, envelope)
			}
			return true
		}
		w.runUntil(2 * time.Second)
		w.isolateFor(stale.machine, 3*time.Second)
		w.pauseFor(stale.machine, 2*time.Second)
		w.runUntil(4 * time.Second)
		if len(w.listLeaders()) != 2 || len(replies) == 0 {
			w.fail("%d leaders and %d old replies, expected a stale leader and replies", len(w.listLeaders()), len(replies))
		}
		stale.requestBarrier()
		for _, reply := range replies {
			stale.replica.Receive(reply)
		}
		w.converge()
	})
}

// Raft confirms a read only on a heartbeat's response, and a sole member gets none.
func TestBarrierPassesWhenTheLeaderBecomesTheSoleMember(t *testing.T) {
	runScenario(t, 1, func(w *world) {
		old, next := w.listLeaders()[0], w.addMachine()
		w.check(old.replica.ReplaceMember(old.machine.Name, next.Member))
		next.start()
		// The term's first entry is then applied before the joint configuration ends.
		w.maxDiskDelay = 10 * time.Microsecond
		runFinelyUntil := func(condition func() bool) {
			for deadline := w.now + 5*time.Second; !condition(); w.runUntil(w.now + 10*time.Microsecond) {
				require.Less(t, w.now, deadline)
			}
		}
		// The new member is elected in the joint configuration, and then leaves it.
		runFinelyUntil(func() bool { return old.replica.GetStatus().NeedsTransfer })
		w.check(old.replica.TransferLeadership())
		runFinelyUntil(func() bool { return next.process.leadingTerm != 0 })
		w.defects.tamper = func(envelope *logpb.Envelope) bool {
			return raftpb.MessageType(envelope.Raft.GetType()) != raftpb.MsgHeartbeatResp
		}
		require.Len(t, next.process.replica.GetStatus().Members, 2)
		var results []error
		next.process.replica.RequestBarrier(next.process.leadingTerm, func(err error) { results = append(results, err) })
		w.runUntil(w.now + time.Second)
		require.Len(t, next.process.replica.GetStatus().Members, 1)
		require.Equal(t, []error{nil}, results)
	})
}

func TestReturningNodeDoesNotDisturbTheLeader(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		follower := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.process.leadingTerm == 0 })]
		for _, inject := range []func(){
			func() { w.isolateFor(follower, 5*time.Second) },
			func() { w.pauseFor(follower, 5*time.Second) },
			func() { follower.process.replica.ReportClosedLink(w.listLeaders()[0].machine.Name) },
			func() { w.wipe(follower) },
		} {
			inject()
			w.runUntil(w.now + 8*time.Second)
		}
		if state := follower.process.replica.GetStatus().State; w.counters["elected leader"] != 1 || state != replica.StateFollower {
			w.fail("%d elections and state %s, expected 1 and follower", w.counters["elected leader"], state)
		}
	})
}

func TestSnapshotCausesNoElection(t *testing.T) {
	w := newRealisticWorld(1, 3)
	w.persistBytes, w.limits.SegmentBytes, w.limits.MinLogBytes = 2<<10, 8<<10, 1
	err := w.run(func(w *world) {
		w.runUntil(10 * time.Second)
		w.wipe(w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.process.leadingTerm == 0 })])
		w.runUntil(w.now + 10*time.Second)
		if w.counters["restored a snapshot"] == 0 || w.counters["elected leader"] != 1 {
			w.fail("%d snapshots and %d elections, expected a snapshot and only the first election", w.counters["restored a snapshot"], w.counters["elected leader"])
		}
	})
	require.NoError(t, err)
}

func TestSnapshotThatOutlastsTheLogIsInstalledOnce(t *testing.T) {
	w := newRealisticWorld(1, 3)
	// The client fills MaxLogBytes in about 3 s.
	w.persistBytes, w.maxRoundDelay = 2<<10, 16*time.Second
	w.limits.SegmentBytes, w.limits.MinLogBytes, w.limits.MaxLogBytes = 8<<10, 1, 256<<10
	require.NoError(t, w.run(func(w *world) {
		w.runUntil(10 * time.Second)
		w.wipe(w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.process.leadingTerm == 0 })])
		w.converge()
	}))
	require.Equal(t, 1, w.counters["restored a snapshot"])
	require.Positive(t, w.counters["kept a file of an earlier round"])
}

// startSteadyLoad makes leader propose an entry every millisecond.
func (w *world) startSteadyLoad(leader *process) {
	leader.schedule(time.Millisecond, func() {
		leader.proposeRequest()
		w.startSteadyLoad(leader)
	})
}

func TestRestartedFollowerCatchesUpUnderSteadyLoad(t *testing.T) {
	w := newRealisticWorld(1, 3)
	// Memory holds about 0.4 s of entries, and drops some during every read.
	w.limits = replica.Limits{
		TailBytes: 100 << 10, ReadBytes: 1 << 20, SegmentBytes: 1 << 20, MinLogBytes: 1 << 30, MaxLogBytes: 1 << 30, ExpiryPeriod: time.Hour,
	}
	require.NoError(t, w.run(func(w *world) {
		w.runUntil(time.Second)
		follower := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.process.leadingTerm == 0 })]
		w.startSteadyLoad(w.listLeaders()[0])
		follower.stop()
		w.runUntil(w.now + time.Second)
		follower.start()
		w.runUntil(w.now + time.Second)
		require.Equal(t, replica.StateFollower, follower.process.replica.GetStatus().State)
	}))
}

func TestCommitsUnderLoadAreNotAnnouncedSeparately(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		emptyCount, firstIndex := 0, w.history.getCommitIndex()
		// Reordered messages would cause probes, which TCP never does.
		w.maxNetworkDelay, w.history.isClientStopped = 100*time.Microsecond, true
		w.defects.tamper = func(envelope *logpb.Envelope) bool {
			if raftpb.MessageType(envelope.Raft.GetType()) == raftpb.MsgApp && len(envelope.Raft.Entries) == 0 {
				emptyCount++
			}
			return true
		}
		w.startSteadyLoad(w.listLeaders()[0])
		w.runUntil(w.now + time.Second)
		require.Greater(t, w.history.getCommitIndex()-firstIndex, uint64(900))
		// Each of two followers may get one for each of 50 heartbeats.
		require.LessOrEqual(t, emptyCount, 2*(50+1))
	})
}

func TestNodeWithStorageBacklogPassesLeadershipOn(t *testing.T) {
	for followerIndex := range 2 {
		runScenario(t, 3, func(w *world) {
			leader := w.listLeaders()[0].machine
			behind := slices.DeleteFunc(w.listMachines(), func(m *machine) bool { return m == leader })[followerIndex].process
			behind.stuckStoredIndex = behind.StoredIndex()
			w.runUntil(w.now + time.Second)
			w.isolateFor(leader, time.Minute)
			w.runUntil(w.now + 500*time.Millisecond)
			if len(w.history.leaderNames) != 2 || behind.leadingTerm != 0 {
				w.fail("the terms were led by %v, expected one new leader other than %s", w.history.leaderNames, behind.machine.Name)
			}
		})
	}
}
