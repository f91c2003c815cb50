package simulation

import (
	"flag"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const defaultSeedCount = 300

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seedCount   = flag.Uint64("seeds", defaultSeedCount, "the number of seeds")
	traceEvents = flag.Bool("trace-events", false, "log the faults, the messages and the commits")
	stopAtRule  = flag.String("stop-at-rule", "", "start no further seed once this rule is violated")
)

// rarePaths must each be reached by the default seeds.
var rarePaths = []string{
	"attempts resent in a later term", "batches of a replaced dispatcher", "crashes by a poison document", "denied intents",
	"failures by a lost worker", "forwarded items", "intents lost with their dispatcher", "move: isolation", "move: it is stopping",
	"move: it stopped answering", "move: its link closed", "move: slow host", "nodes lost for good", "outcome: attempts_exhausted", "records lost with their term",
	"records that survived their leader", "repeated executions", "reports with an old base", "resent requests", "revocations",
}

func TestRandomFaults(t *testing.T) {
	runCount := *seedCount
	if testing.Short() {
		runCount = 10
	}
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	totals := map[string]int{}
	var recoveryTimes []time.Duration
	for seed := *firstSeed; seed < *firstSeed+runCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			w := newWorld(seed)
			if *traceEvents {
				w.traceOutput = t.Output()
			}
			err := w.run()
			if err != nil {
				t.Errorf("seed %d violates %v", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals["runs with "+w.level.String()]++
			for name, count := range w.counters {
				totals[name] += count
			}
			recoveryTimes = append(recoveryTimes, w.recoveryTime)
			if err != nil && strings.HasPrefix(err.Error(), *stopAtRule+":") {
				return err
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[name], name)
	}
	slices.Sort(recoveryTimes)
	t.Logf("from the last fault's end to the last outcome: p99 %v, at most %v", recoveryTimes[len(recoveryTimes)*99/100], slices.Max(recoveryTimes))
	for _, path := range rarePaths {
		if totals[path] == 0 && runCount >= defaultSeedCount {
			t.Errorf("no run reached %q", path)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		first, second := newWorld(seed), newWorld(seed)
		require.NoError(t, first.run())
		require.NoError(t, second.run())
		require.Equal(t, first.eventCount, second.eventCount, "seed %d", seed)
		require.Equal(t, first.counters, second.counters, "seed %d", seed)
	}
}
