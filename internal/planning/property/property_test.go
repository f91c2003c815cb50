package property

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

var (
	recordPath = flag.String("property.record", "testdata/tuning.csv", "workloads and expected losses of TestRecordedWorkloads")
	isUpdate   = flag.Bool("property.update", false, "replace the recorded losses by the measured ones")
	firstSeed  = flag.Uint64("property.first", 1001, "seed of the first workload of TestPropertiesOnManyWorkloads")
	seedCount  = flag.Uint64("property.count", 0, "number of workloads in TestPropertiesOnManyWorkloads; each takes about 45 s of CPU")
	selected   = flag.String("property.names", "", "comma-separated properties for TestPropertiesOnManyWorkloads; empty selects all")
)

// requiredShare of the workloads must have each property.
const requiredShare = 0.98

// The columns of a record of workloads. Those of recordedProperties follow.
const (
	seedColumn = iota
	minimumColumn
	firstLossColumn
)

// The fleets are the recorded ones, so a scheduler that needs more replicas is a decline too.
func TestRecordedWorkloads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 10 minutes of CPU")
	}
	t.Parallel()
	expected, measured := readRecord(t, *recordPath), readRecord(t, *recordPath)
	t.Cleanup(func() {
		compareHeldCounts(t, expected[1:], measured[1:])
		if *isUpdate {
			measured.write(t, *recordPath)
		}
	})
	for _, row := range measured[1:] {
		t.Run("varied-"+row[seedColumn], func(t *testing.T) {
			t.Parallel()
			s := newSubject(t, workload.GenerateVaried(uint64(parseNumber(t, row[seedColumn]))))
			s.minimum = int(parseNumber(t, row[minimumColumn]))
			for index, p := range recordedProperties {
				recorded, loss := parseNumber(t, row[firstLossColumn+index]), p.measure(s)
				row[firstLossColumn+index] = formatLoss(loss)
				if !*isUpdate && hasDeclined(recorded, loss, p.limit) {
					t.Errorf("the loss of %s is %.4f, expected about %.4f or at most %g", p.name, loss, recorded, p.limit)
				}
			}
		})
	}
}

func compareHeldCounts(t *testing.T, expected, measured record) {
	for index, p := range recordedProperties {
		countHeld := func(rows record) (count int) {
			for _, row := range rows {
				if parseNumber(t, row[firstLossColumn+index]) <= p.limit {
					count++
				}
			}
			return count
		}
		expectedCount, heldCount := countHeld(expected), countHeld(measured)
		t.Logf("%s holds on %d of %d workloads, and held on %d", p.name, heldCount, len(measured), expectedCount)
		if !*isUpdate && float64(expectedCount-heldCount) > toleratedFlipShare*float64(len(measured)) {
			t.Errorf("%s has declined", p.name)
		}
	}
}

// The seeds are among those used for tuning, and among the quickest to simulate.
func TestPropertiesOnThreeWorkloads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 30 s of CPU")
	}
	t.Parallel()
	for _, seed := range []uint64{11, 16, 39} {
		t.Run(fmt.Sprint("varied-", seed), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, listViolations(t, seed, []string{"free", "on-time", "goodput", "isolated", "monotonic"}))
		})
	}
}

// The spikes of this workload need over 70% of their slack, so admission costs it two replicas, and "free" allows one.
// It violates "monotonic" too. Neither loss may grow.
func TestCostOfAdmissionIsBoundedForSpikesThatBarelyFit(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 20 s of CPU")
	}
	t.Parallel()
	s := newSubject(t, workload.GenerateVaried(55))
	s.findMinimum()
	require.Positive(t, s.findAdmittedMinimum(s.minimum+2))
	for _, name := range []string{"on-time", "goodput", "isolated"} {
		p := findProperty(t, name)
		assert.LessOrEqual(t, p.measure(s), p.limit, name)
	}
	for name, recorded := range map[string]float64{"free": 0.105, "monotonic": 0.033} {
		p := findProperty(t, name)
		loss := p.measure(s)
		assert.False(t, hasDeclined(recorded, loss, p.limit), "the loss of %s is %.4f, expected about %.4f or less", name, loss, recorded)
	}
}

// Without a reserve in the backlog limits, 2% to 5% of the accepted requests of these workloads are late on a small fleet.
func TestSmallFleetsRefuseSpikesInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 20 s of CPU")
	}
	t.Parallel()
	for _, test := range []struct {
		seed           uint64
		replicaCount   int
		minOnTimeShare float64
	}{{5, 14, 0.85}, {9, 31, 0.85}, {15, 15, 0.85}, {15, 14, 0.78}} {
		t.Run(fmt.Sprintf("varied-%d-on-%d", test.seed, test.replicaCount), func(t *testing.T) {
			t.Parallel()
			result := newSubject(t, workload.GenerateVaried(test.seed)).getReport(test.replicaCount)
			require.LessOrEqual(t, result.Late, result.Accepted/100)
			require.Greater(t, result.OnTimeShare(), test.minOnTimeShare)
		})
	}
}

// These are the first two seeds that were not used for tuning and that some fleet holds.
func TestIsolationOnUntunedWorkloads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute of CPU")
	}
	t.Parallel()
	for _, seed := range []uint64{1001, 1003} {
		t.Run(fmt.Sprint("varied-", seed), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, listViolations(t, seed, []string{"isolated"}))
		})
	}
}

// This searches each workload's minimum fleet, and logs it for new rows of a record.
func TestPropertiesOnManyWorkloads(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -property.count")
	}
	var allNames []string
	for _, p := range allProperties {
		allNames = append(allNames, p.name)
	}
	names := strings.Split(cmp.Or(*selected, strings.Join(allNames, ",")), ",")
	var mutex sync.Mutex
	feasibleCount, violationCounts := 0, map[string]int{}
	t.Cleanup(func() {
		for _, name := range names {
			heldCount := feasibleCount - violationCounts[name]
			t.Logf("%s holds on %d of %d workloads", name, heldCount, feasibleCount)
			assert.GreaterOrEqual(t, float64(heldCount), requiredShare*float64(feasibleCount), "workloads on which %s holds", name)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run("varied-"+strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			violations := listViolations(t, seed, names)
			mutex.Lock()
			defer mutex.Unlock()
			feasibleCount++
			for name, loss := range violations {
				violationCounts[name]++
				t.Logf("varied-%d violates %s with a loss of %.4f", seed, name, loss)
			}
		})
	}
}

func findProperty(t *testing.T, name string) property {
	index := slices.IndexFunc(allProperties, func(p property) bool { return p.name == name })
	require.GreaterOrEqual(t, index, 0, "unknown property %q", name)
	return allProperties[index]
}

// listViolations returns the loss of each property that does not hold. It skips the test if no fleet holds the workload even without admission.
func listViolations(t *testing.T, seed uint64, names []string) map[string]float64 {
	s := newSubject(t, workload.GenerateVaried(seed))
	s.findMinimum()
	if s.minimum == 0 {
		t.Skip("no fleet holds the workload without admission")
	}
	t.Logf("the minimum fleet is %d", s.minimum)
	violations := map[string]float64{}
	for _, name := range names {
		p := findProperty(t, name)
		if loss := p.measure(s); loss > p.limit {
			violations[name] = loss
		}
	}
	return violations
}
