package simulation

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seedCount   = flag.Uint64("seeds", 20, "the number of seeds")
	traceEvents = flag.Bool("trace-events", false, "log the faults and the nodes' events")
)

func getSeedCount() uint64 {
	if testing.Short() {
		return 2
	}
	return *seedCount
}

func TestRandomFaults(t *testing.T) {
	runRandomFaults(t, func(*world) {},
		"restored a snapshot", "kept a file of an earlier round", "read from disk", "crash inside a task", "rejoining as a learner",
		"restarting the cell", "resuming the previous Raft ID", "the data directory is an old copy", "fault: wipe", "fault: rollback", "fault: decommission",
		"began a term before its first entry")
}

// runRandomFaults requires that the runs together reach expectedPaths, which are keys of world.counters.
func runRandomFaults(t *testing.T, configure func(*world), expectedPaths ...string) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+getSeedCount(); seed++ {
		group.Go(func() error {
			w := newWorld(seed, defects{})
			configure(w)
			if *traceEvents {
				w.logHandler = slog.NewTextHandler(t.Output(), nil)
			}
			if err := w.run(injectFaultsAndConverge); err != nil {
				t.Errorf("seed %d, %+v: %v", seed, w.settings, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals[fmt.Sprintf("runs with %d members", w.memberCount)]++
			totals["committed entries"] += len(w.history.entries)
			for name, count := range w.counters {
				totals[name] += count
			}
			return nil
		})
	}
	_ = group.Wait() // every goroutine returns nil
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[name], name)
	}
	for _, path := range expectedPaths {
		if totals[path] == 0 && getSeedCount() >= 20 {
			t.Errorf("no run reached %q", path)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	first, second := newWorld(3, defects{}), newWorld(3, defects{})
	for _, w := range []*world{first, second} {
		require.NoError(t, w.run(injectFaultsAndConverge))
	}
	if first.eventCount != second.eventCount || !maps.Equal(first.counters, second.counters) {
		t.Fatalf("two runs had %d and %d events", first.eventCount, second.eventCount)
	}
}

// inflateCandidateLog also withholds the commit index from the followers. One that
// knows it refuses to replace committed entries, which hides most wrong elections.
func inflateCandidateLog(envelope *logpb.Envelope) bool {
	if envelope.Raft != nil {
		envelope.Raft.Commit = 0
	}
	if kind := raftpb.MessageType(envelope.Raft.GetType()); kind == raftpb.MsgVote || kind == raftpb.MsgPreVote {
		envelope.Raft.LogTerm = envelope.Raft.Term
	}
	return true
}

// Random faults take about 200 seeds to elect a stale follower with that effect.
func TestCheckersCatchVotingForAnyLog(t *testing.T) {
	w := newRealisticWorld(1, 3)
	w.defects.tamper = inflateCandidateLog
	require.ErrorContains(t, w.run(func(w *world) {
		w.runUntil(time.Second)
		leader := w.listLeaders()[0].machine
		w.isolateFor(w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m != leader })], time.Second)
		w.runUntil(w.now + time.Second)
		w.isolateFor(leader, time.Second)
		w.converge()
	}), "disagreement")
}

func TestCheckersCatchATermThatBeginsBeforeTheEndOfThePreviousOne(t *testing.T) {
	require.ErrorContains(t, newRealisticWorld(1, 3).run(func(w *world) {
		w.converge()
		leader := w.listLeaders()[0]
		follower := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m != leader.machine })].process
		term := leader.leadingTerm + 1
		follower.PrepareLeading(term)
		follower.BeginLeading(term)
		follower.EndLeading(term)
		leader.proposeRequest()
		w.runUntil(w.now + time.Second)
	}), "missed entry")
}

func hideReportedLog(envelope *logpb.Envelope) bool {
	if envelope.Report != nil {
		envelope.Report.HasVote = envelope.Report.Name == "log-0"
		envelope.Report.Last = &logpb.Position{Term: 1 << 40}
	}
	return true
}

func dropPlans(envelope *logpb.Envelope) bool { return envelope.Report.GetPlan() == nil }

func TestCheckersCatchBrokenProtocols(t *testing.T) {
	if testing.Short() {
		t.Skip("searches many seeds")
	}
	const maxSeedCount = 300
	for name, test := range map[string]struct {
		defects
		expected string
	}{
		"acknowledging before the sync":    {defects{acknowledgesBeforeSync: true}, "disagreement"},
		"restarting from a fixed member":   {defects{tamper: hideReportedLog}, "disagreement"},
		"rolling back a majority":          {defects{damagesMajority: true}, "disagreement"},
		"reading without a quorum":         {defects{skipsBarrierQuorum: true}, "stale read"},
		"dropping a proposal":              {defects{dropsProposals: true}, "gap"},
		"skipping an entry after restarts": {defects{dropsEffectsAfterReplay: true}, "divergence"},
		"never agreeing on a restart":      {defects{tamper: dropPlans}, "no progress"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if err := newWorld(seed, test.defects).run(injectFaultsAndConverge); err != nil && strings.Contains(err.Error(), test.expected) {
					t.Logf("seed %d: %.150s", seed, err)
					return
				}
			}
			t.Fatalf("none of %d seeds reported %q", maxSeedCount, test.expected)
		})
	}
}
