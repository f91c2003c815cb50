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

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seedCount   = flag.Uint64("seeds", 300, "the number of seeds")
	traceEvents = flag.Bool("trace-events", false, "log the faults, the messages and the commits")
	maxSlots    = flag.Int("max-slots", 1, "the most slots of a worker, in the tests that do not set that")
	stopAtRule  = flag.String("stop-at-rule", "", "start no further seed once this rule is violated")
)

// rarePaths holds the number of seeds that must reach each path. That is over ten times
// as many as do on average, since any change of the protocol changes every run.
var rarePaths = map[string]uint64{
	"attempts resent in a later term": 2000, "crashes by a poison document": 300, "denied intents": 300,
	"failures by a lost worker": 300, "forwarded items": 300, "intents lost with their dispatcher": 3000,
	"changes of the active shards": 300, "claims with exemptions": 300, "claims without exemptions": 300, "redirected workers": 300,
	"forged reports": 300, "lasting partitions": 300, "reports from workers": 300,
	"nodes lost for good": 300, "outcome: attempts_exhausted": 300, "records lost with their term": 300, "records that survived their leader": 300,
	"skips": 300, "outcome: cancelled": 300, "outcome: deadline_exceeded": 300,
	"repeated executions": 300, "reports with an old base": 300, "requests on a partial route": 300, "resent requests": 300, "revocations": 300,
}

func TestRandomFaults(t *testing.T) { runSeeds(t, *seedCount, (*world).run, rarePaths) }

func TestFullByteBudgetUnderFaults(t *testing.T) {
	runSeeds(t, max(*seedCount/10, 1), func(w *world) error {
		w.hasPoolPolicies = true
		w.memoryBytes, w.outputPadding = 256<<10, strings.Repeat(" ", 2<<10)
		w.level, w.backlogTime = levelAll, time.Minute // the budget holds about five outputs
		return w.runScenario(func() { w.scheduleFaults(loadTime) })
	}, map[string]uint64{"dropped outputs": 30})
}

func TestPoolPoliciesUnderFaults(t *testing.T) {
	runSeeds(t, *seedCount, func(w *world) error {
		w.hasPoolPolicies = true
		return w.run()
	}, map[string]uint64{"fault: policy change": 300})
}

func runSeeds(t *testing.T, runCount uint64, run func(*world) error, requiredPaths map[string]uint64) {
	t.Helper()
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
			w.addSlots(*maxSlots)
			if *traceEvents {
				w.traceOutput = t.Output()
			}
			err := run(w)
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
	for path, minRunCount := range requiredPaths {
		if totals[path] == 0 && runCount >= minRunCount {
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
