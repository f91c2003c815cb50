package admission

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTraffic returns a stream whose requests each take 1 ms of work.
func newTraffic(deadline, reservedRate, rate, burstUsed float64) streamTraffic {
	return streamTraffic{
		deadline: deadline, slack: deadline, reservedRate: reservedRate, protectedRate: reservedRate, maxRate: math.Inf(1),
		rate: rate, work: 0.001, bytes: requestOverheadBytes, burstUsed: burstUsed,
	}
}

// runFluidModel offers streams to a fleet that serves 1,000 requests/s in
// deadline order. It returns the admitted rates of the last second, and the
// work that was served after its deadline.
func runFluidModel(streams []streamTraffic, byteCapacity float64) (rates []float64, lateWork float64) {
	const step, duration = 10 * time.Millisecond, 20 * time.Second
	var waiting backlog
	var queue []bucket
	rates = make([]float64, len(streams))
	for now := time.Duration(0); now < duration; now += step {
		horizons := listHorizons(streams)
		next := plan{streams: streams, capacity: 1, byteCapacity: byteCapacity, horizons: horizons, backlog: waiting.sumWorkDue(now, horizons)}
		allocations, _ := next.allocate()
		for index, allocated := range allocations {
			arrived := bucket{now + time.Duration(streams[index].slack*1e9), allocated.rate * step.Seconds() * streams[index].work}
			queue = append(queue, arrived)
			waiting.add(now, arrived.startBy, arrived.work)
			if now >= duration-time.Second {
				rates[index] += allocated.rate * step.Seconds()
			}
		}
		slices.SortStableFunc(queue, func(a, b bucket) int { return cmp.Compare(a.startBy, b.startBy) })
		budget, queuedWork := step.Seconds(), 0.0
		for index := range queue {
			served := min(budget, queue[index].work)
			if queue[index].startBy < now {
				lateWork += served
			}
			budget, queue[index].work = budget-served, queue[index].work-served
			queuedWork += queue[index].work
		}
		queue = slices.DeleteFunc(queue, func(b bucket) bool { return b.work == 0 })
		waiting.setTotal(now, queuedWork)
	}
	return rates, lateWork
}

func TestAllocationFillsTheFleetWithoutLateness(t *testing.T) {
	capped := newTraffic(1, 100, 500, 0)
	capped.maxRate = 200
	for name, test := range map[string]struct {
		streams      []streamTraffic
		byteCapacity float64
		expected     []float64
	}{
		"traffic that fits is not limited, even without a reservation": {
			[]streamTraffic{newTraffic(0.2, 300, 300, 0), newTraffic(2, 0, 600, 0)}, math.Inf(1), []float64{300, 600}},
		"a tight flood gets what the others and their margin leave": {
			[]streamTraffic{newTraffic(0.2, 100, 5000, 1), newTraffic(2, 600, 600, 0)}, math.Inf(1), []float64{295, 600}},
		"a burst goes before a flood": {
			[]streamTraffic{newTraffic(1, 100, 5000, 1), newTraffic(1, 200, 700, 0)}, math.Inf(1), []float64{180, 700}},
		"floods share in proportion to their reservations": {
			[]streamTraffic{newTraffic(1, 100, 5000, 1), newTraffic(1, 300, 5000, 1)}, math.Inf(1), []float64{235, 705}},
		"reservations beyond the fleet are cut in proportion": {
			[]streamTraffic{newTraffic(1, 1000, 1000, 0), newTraffic(1, 3000, 3000, 0)}, math.Inf(1), []float64{250, 750}},
		"max_rate holds in an idle fleet": {[]streamTraffic{capped}, math.Inf(1), []float64{200}},
		"the platform limits bytes": {
			[]streamTraffic{newTraffic(1, 100, 900, 0)}, 400 * requestOverheadBytes, []float64{400}},
	} {
		t.Run(name, func(t *testing.T) {
			rates, lateWork := runFluidModel(test.streams, test.byteCapacity)
			for index, expected := range test.expected {
				if math.Abs(rates[index]-expected) > 0.03*expected {
					t.Errorf("admitted rates = %.0f, expected %.0f", rates, test.expected)
				}
			}
			if lateWork > 0 {
				t.Errorf("%.3f s of work was late", lateWork)
			}
		})
	}
}

func TestCostlierDocumentsShrinkTheProtectedRate(t *testing.T) {
	stream := newTraffic(1, 100, 100, 0)
	stream.smoothed.requests, stream.itemWork = 1, 0.001
	stream.updateProtectedRate(300, 0.001)
	stream.itemWork = 0.01
	stream.updateProtectedRate(0.02, 0.01)
	if stream.protectedRate != 100 {
		t.Fatalf("protectedRate = %v after all streams drifted alike, expected 100", stream.protectedRate)
	}
	stream.updateProtectedRate(0.02, 0.001)
	if stream.protectedRate > 13 {
		t.Fatalf("protectedRate = %v after a tenfold cost, expected about 12.5", stream.protectedRate)
	}
}

func TestRestraintAppliesOnlyToTheTierThatIsRefused(t *testing.T) {
	feedback := newLatenessFeedback()
	observeLateSecond := func(isLimited [tierCount]bool) {
		for range 50 {
			feedback.observeOutcome(time.Millisecond)
			feedback.update(DemandInterval.Seconds(), isLimited)
		}
	}
	observeLateSecond([tierCount]bool{tierFlood: true})
	require.Equal(t, [tierCount]float64{minRestraint, minRestraint, maxRestraint}, feedback.restraints)
	for range 3 {
		observeLateSecond([tierCount]bool{})
	}
	require.Equal(t, newLatenessFeedback().restraints, feedback.restraints, "restraints after the flood")
}

// allocateOnce plans for a fleet that serves 1,000 requests/s and has no late outcome.
func allocateOnce(shedWork float64, streams ...streamTraffic) []allocation {
	horizons := listHorizons(streams)
	next := plan{
		streams: streams, capacity: 1, byteCapacity: math.Inf(1), restraints: newLatenessFeedback().restraints,
		horizons: horizons, backlog: make([]float64, len(horizons)), shedWork: shedWork,
	}
	allocations, _ := next.allocate()
	return allocations
}

func TestOptimismEndsWhenRequestsMustBeRefusedAnyway(t *testing.T) {
	marginal, hopeless := newTraffic(0.2, 800, 1400, 0), newTraffic(0.2, 800, 2400, 0)
	marginal.slack, hopeless.slack = 0.02, 0.02
	require.False(t, allocateOnce(0, marginal)[0].limited)
	require.Less(t, allocateOnce(0, hopeless)[0].rate, 1200.0)
}

func TestShedWorkDisplacesFloodsButNotBursts(t *testing.T) {
	burst, flood := newTraffic(1, 500, 700, 0), newTraffic(1, 50, 200, 1)
	require.False(t, allocateOnce(0, burst, flood)[1].limited)
	allocations := allocateOnce(2, burst, flood)
	require.False(t, allocations[0].limited)
	require.InDelta(t, flood.protectedRate, allocations[1].rate, 1)
}

func TestTenfoldRateIsAFloodFromItsFirstDemand(t *testing.T) {
	for rate, expected := range map[float64]bool{7000: true, 20000: false} {
		stream := newTraffic(1, 2000, 2000, 0)
		stream.pendingCount = rate * DemandInterval.Seconds()
		stream.updateRate(DemandInterval.Seconds())
		require.Equal(t, expected, stream.hasBurstAllowance(), "burst allowance at %v requests/s", rate)
	}
}

func TestStreamAtItsReservedRateRegainsItsBurstAllowance(t *testing.T) {
	stream := newTraffic(1, 1000, 1000, 1)
	for range 10 {
		stream.pendingCount = 1000
		stream.updateRate(1)
	}
	require.True(t, stream.hasBurstAllowance())
}
