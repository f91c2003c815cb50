package property

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

var (
	firstSeed = flag.Uint64("property.first", 1001, "seed of the first workload of TestPropertiesOnManyWorkloads")
	seedCount = flag.Uint64("property.count", 0, "number of workloads in TestPropertiesOnManyWorkloads; each takes about 45 s of CPU")
	selected  = flag.String("property.names", "", "comma-separated properties to check; empty selects all")
)

// requiredShare of the workloads must have each property.
const requiredShare = 0.98

// properties maps a name to a check, which describes the violation or returns "".
var properties = map[string]func(*subject) string{
	"free":      checkAdmissionIsFree,
	"on-time":   checkAcceptedAreOnTime,
	"goodput":   checkGoodput,
	"monotonic": checkMonotonicity,
	"unbeaten":  checkBaselines,
	"isolated":  checkIsolation,
}

// The seeds are among those used for tuning, and among the quickest to simulate.
func TestPropertiesOnThreeWorkloads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 30 s of CPU")
	}
	for seed, names := range map[uint64][]string{
		11: {"free", "on-time", "goodput", "isolated", "monotonic"},
		16: {"free", "on-time", "goodput", "isolated", "monotonic"},
		39: {"free", "on-time", "goodput", "isolated", "monotonic"},
	} {
		t.Run(fmt.Sprint("varied-", seed), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, listViolations(t, seed, names))
		})
	}
}

// The spikes of this workload need over 70% of their slack, so admission costs it two replicas, and "free" allows one.
// It also violates "monotonic": its fourth replica adds no capacity, and only changes which streams are refused.
func TestCostOfAdmissionIsBoundedForSpikesThatBarelyFit(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 20 s of CPU")
	}
	t.Parallel()
	s := newSubject(t, workload.GenerateVaried(55))
	s.findMinimum()
	require.Positive(t, s.findAdmittedMinimum(s.minimum+2))
	for _, name := range []string{"on-time", "goodput", "isolated"} {
		require.Empty(t, properties[name](s), name)
	}
	for _, name := range []string{"free", "monotonic"} {
		violation := properties[name](s)
		require.NotEmpty(t, violation, "%s holds: remove it from the expected failures and from the README's known issues", name)
		t.Logf("expected failure of %s: %s", name, violation)
	}
}

// Without a reserve in the backlog limits, 2% to 5% of the accepted requests of these workloads are late on a small fleet.
func TestSmallFleetsRefuseSpikesInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 20 s of CPU")
	}
	for seed, replicas := range map[uint64]int{5: 14, 9: 31, 15: 14} {
		t.Run(fmt.Sprint("varied-", seed), func(t *testing.T) {
			t.Parallel()
			result := newSubject(t, workload.GenerateVaried(seed)).getReport(replicas)
			require.LessOrEqual(t, result.Late, result.Accepted/100)
			require.Greater(t, result.OnTimeShare(), 0.85)
		})
	}
}

// These are the first two seeds that were not used for tuning and that some fleet holds.
func TestIsolationOnUntunedWorkloads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute of CPU")
	}
	for _, seed := range []uint64{1001, 1003} {
		t.Run(fmt.Sprint("varied-", seed), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, listViolations(t, seed, []string{"isolated"}))
		})
	}
}

// Without -property.count, this runs on two workloads that show the open bugs K11 and K12, and expects each property to fail.
func TestPropertiesOnManyWorkloads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes at least 30 s of CPU")
	}
	var seeds []uint64
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	names, isFailureExpected := slices.Sorted(maps.Keys(properties)), *seedCount == 0
	if isFailureExpected {
		seeds, names = []uint64{7024, 7046}, []string{"free", "goodput", "isolated", "on-time"}
	}
	if *selected != "" {
		names = strings.Split(*selected, ",")
	}
	var mutex sync.Mutex
	feasibleCount, violationCounts := 0, map[string]int{}
	t.Cleanup(func() {
		for _, name := range names {
			passedCount := feasibleCount - violationCounts[name]
			t.Logf("%s holds on %d of %d workloads", name, passedCount, feasibleCount)
			switch holds := float64(passedCount) >= requiredShare*float64(feasibleCount); {
			case holds && isFailureExpected:
				t.Errorf("%s holds on seeds %v: measure it with -property.count, and update these seeds or the README's known issues", name, seeds)
			case !holds && !isFailureExpected:
				t.Errorf("%s holds on fewer than %g%% of the workloads", name, 100*requiredShare)
			}
		}
	})
	for _, seed := range seeds {
		t.Run(fmt.Sprint("varied-", seed), func(t *testing.T) {
			t.Parallel()
			violations := listViolations(t, seed, names)
			mutex.Lock()
			defer mutex.Unlock()
			feasibleCount++
			for name, violation := range violations {
				violationCounts[name]++
				t.Logf("varied-%d violates %s: %s", seed, name, violation)
			}
		})
	}
}

// listViolations skips the test if no fleet holds the workload even without admission.
func listViolations(t *testing.T, seed uint64, names []string) map[string]string {
	s := newSubject(t, workload.GenerateVaried(seed))
	if s.findMinimum(); s.minimum == 0 {
		t.Skip("no fleet holds the workload without admission")
	}
	violations := map[string]string{}
	for _, name := range names {
		check, isKnown := properties[name]
		if !isKnown {
			t.Fatalf("unknown property %q", name)
		}
		if violation := check(s); violation != "" {
			violations[name] = fmt.Sprintf("%s (minimum %d)", violation, s.minimum)
		}
	}
	return violations
}
