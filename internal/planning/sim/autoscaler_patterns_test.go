package sim

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

var (
	runsAllPatterns    = flag.Bool("all-patterns", false, "run the long arrival patterns too, and each pattern also without admission")
	searchesFixedFleet = flag.Bool("fixed-fleet", false, "also log the smallest fixed fleet that holds each arrival pattern")
)

// patternStep is the length of one step of a pattern's rate series.
const patternStep = 10

// arrivalPattern runs on three stages that cost 100, 400 and 200 ms for each request.
type arrivalPattern struct {
	name            string
	durationSeconds float64
	streams         []workload.Stream
	// initialReplicas is in multiples of 1, 4 and 2 workers. 0 means one worker for each stage.
	initialReplicas int
	cellCount       int
	// maxReplicaHours is set for the patterns that run by default. Those must also have no refusal.
	maxReplicaHours float64
	faults          []workload.Fault
}

// newPatternStream sends computeRate(seconds) requests per second.
func newPatternStream(name string, deadline time.Duration, computeRate func(seconds float64) float64) workload.Stream {
	series := &workload.RateSeries{StepSeconds: patternStep}
	for step := range 1000 {
		series.Factors = append(series.Factors, computeRate(float64(step*patternStep)))
	}
	return workload.Stream{
		Name: name, Rate: 1, DeadlineMs: float64(deadline.Milliseconds()), RateSeries: series,
		SizeKiB: workload.SizeDistribution{Median: 100, Sigma: 0.5, Max: 1000}, Types: map[string]float64{"pdf": 1},
	}
}

// newPulse returns a rate that is 0 outside of the seconds from start to end.
func newPulse(rate, start, end float64) func(float64) float64 {
	return func(seconds float64) float64 {
		if seconds < start || seconds >= end {
			return 0
		}
		return rate
	}
}

func listArrivalPatterns() []arrivalPattern {
	interactive := newPatternStream("interactive", 8*time.Second, newPulse(3, 0, math.Inf(1)))
	backlog := newPatternStream("backlog", 20*time.Minute, newPulse(300, 60, 80))
	day := func(peak float64) func(float64) float64 {
		return func(seconds float64) float64 { return peak * (0.55 - 0.45*math.Cos(2*math.Pi*seconds/3600)) }
	}
	// About 2,000 requests are 1,400 s of work, for which one, three and two workers suffice. Admission sees the initial fleet.
	accepted := []workload.Stream{newPatternStream("steady", time.Minute, func(seconds float64) float64 { return 0.5 + newPulse(10, 0, 20)(seconds) }), newPatternStream("backlog", 8*time.Minute, newPulse(200, 20, 30))}
	return []arrivalPattern{
		{name: "accepted", durationSeconds: 480, initialReplicas: 3, maxReplicaHours: 1, streams: accepted},
		{name: "accepted-failover", durationSeconds: 480, initialReplicas: 3, cellCount: 2, maxReplicaHours: 1, streams: accepted, faults: []workload.Fault{
			{Kind: workload.FaultKill, Target: "leader", Window: workload.Window{AtSeconds: 150, ForSeconds: 5}},
		}},
		{name: "backlog", durationSeconds: 1300, initialReplicas: 2, streams: []workload.Stream{interactive, backlog}},
		{name: "backlog-two-cells", durationSeconds: 1300, initialReplicas: 2, cellCount: 2, streams: []workload.Stream{interactive, backlog}},
		{name: "backlog-failover", durationSeconds: 1300, initialReplicas: 2, streams: []workload.Stream{interactive, backlog}, faults: []workload.Fault{
			{Kind: workload.FaultKill, Target: "leader", Window: workload.Window{AtSeconds: 300, ForSeconds: 5}},
		}},
		{name: "backlog-cold", durationSeconds: 1300, streams: []workload.Stream{newPatternStream("backlog", 20*time.Minute, newPulse(50, 0, 120))}},
		{name: "three-backlogs", durationSeconds: 2500, initialReplicas: 2, streams: []workload.Stream{
			interactive, newPatternStream("loose", 40*time.Minute, newPulse(300, 30, 60)),
			newPatternStream("medium", 15*time.Minute, newPulse(100, 400, 420)), newPatternStream("tight", 5*time.Minute, newPulse(40, 900, 920)),
		}},
		{name: "step", durationSeconds: 1500, initialReplicas: 1, streams: []workload.Stream{
			interactive, newPatternStream("step", 10*time.Minute, newPulse(25, 100, 1000)),
		}},
		{name: "bursts", durationSeconds: 1500, initialReplicas: 2, streams: []workload.Stream{
			interactive, newPatternStream("bursts", 4*time.Minute, func(seconds float64) float64 { return newPulse(50, 30, 50)(math.Mod(seconds, 300)) }),
		}},
		{name: "steady-minute", durationSeconds: 900, initialReplicas: 3, streams: []workload.Stream{newPatternStream("steady", time.Minute, newPulse(20, 0, math.Inf(1)))}},
		{name: "day", durationSeconds: 3600, initialReplicas: 1, streams: []workload.Stream{
			newPatternStream("interactive", 8*time.Second, day(15)), newPatternStream("minutes", 2*time.Minute, day(10)),
			newPatternStream("import", 20*time.Minute, newPulse(200, 100, 120)),
		}},
	}
}

func (p *arrivalPattern) newConfig(replicas []int) Config {
	w := &workload.Workload{
		Name: p.name, Seed: 1, WarmupSeconds: 20, DurationSeconds: p.durationSeconds, PayloadBytes: 64,
		Noise: workload.Noise{RequestSigma: 0.2, BatchSigma: 0.04, ReplicaSigma: 0.05}, Streams: p.streams, Faults: p.faults,
	}
	for index, itemMs := range []float64{100, 400, 200} {
		w.Stages = append(w.Stages, workload.Stage{
			Name: string(rune('a' + index)), Effect: "none", MaxBatch: 8, Cost: workload.Cost{SetupMs: 40, ItemMs: itemMs, SizeExponent: 1, ItemSigma: 0.2},
		})
	}
	fleet := workload.Fleet{{replicas}}
	for len(fleet) < p.cellCount {
		fleet = append(fleet, [][]int{make([]int, len(replicas))})
	}
	return Config{Workload: w, Fleet: fleet, Platform: NewLocalPlatform()}
}

// sizePatternFleet divides workers between the stages by their costs.
func sizePatternFleet(costliestCount int) []int {
	return []int{max((costliestCount+3)/4, 1), max(costliestCount, 1), max((costliestCount+1)/2, 1)}
}

// The autoscaler has the settings of the Helm chart, and its workers take a minute to start.
func TestFleetThatFollowsDesiredReplicasMeetsLooseDeadlines(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, pattern := range listArrivalPatterns() {
		for mode, admitsAll := range map[string]bool{"admission": false, "admit-all": true} {
			if *runsAllPatterns || pattern.maxReplicaHours > 0 && !admitsAll {
				t.Run(pattern.name+"/"+mode, func(t *testing.T) {
					t.Parallel()
					checkPattern(t, &pattern, admitsAll)
				})
			}
		}
	}
}

// checkPattern allows refusals, because admission counts only the workers that have started and simulated clients do not retry.
func checkPattern(t *testing.T, pattern *arrivalPattern, admitsAll bool) {
	t.Helper()
	config := pattern.newConfig(sizePatternFleet(4 * pattern.initialReplicas))
	config.AdmitAll, config.Autoscaler = admitsAll, workload.Autoscaler{Interval: 15 * time.Second, StartDelay: time.Minute, StabilizationWindow: time.Minute}
	simulated := newCluster(&config)
	peakCount := 0
	simulated.repeat(time.Second, func() {
		peakCount = max(peakCount, len(simulated.workers))
	})
	require.NoError(t, simulated.run(t.Context()))
	result := simulated.collector.BuildReport(config.Policy, config.Fleet)
	worstShare := 1.0
	for _, stream := range result.Streams {
		worstShare = min(worstShare, float64(stream.OnTime)/float64(max(stream.Accepted, 1)))
	}
	t.Logf("%s: worst stream has %.2f%% of accepted on time; %d of %d refused; %.2f replica-hours; peak %d",
		t.Name(), 100*worstShare, result.Refused, result.Offered, workload.SumReplicaHours(simulated.scaledStages), peakCount)
	if *searchesFixedFleet && !admitsAll {
		logSmallestFixedFleet(t, pattern)
	}
	require.GreaterOrEqual(t, worstShare, report.RequiredOnTime)
	if pattern.maxReplicaHours > 0 {
		require.Zero(t, result.Refused)
		require.LessOrEqual(t, workload.SumReplicaHours(simulated.scaledStages), pattern.maxReplicaHours)
	}
}

func logSmallestFixedFleet(t *testing.T, pattern *arrivalPattern) {
	t.Helper()
	counts := []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 16, 20, 24}
	index, _ := slices.BinarySearchFunc(counts, 0, func(count, _ int) int {
		if runAndCheck(t, pattern.newConfig(sizePatternFleet(count))).FindWorstStream().OnTimeShare() < report.RequiredOnTime {
			return -1
		}
		return 1
	})
	replicas := sizePatternFleet(counts[index])
	t.Logf("%s: fixed fleet %v has %.2f replica-hours", t.Name(), replicas, float64(replicas[0]+replicas[1]+replicas[2])*pattern.durationSeconds/3600)
}
