package sim

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

func newBackgroundStream(autoscale string, deadline time.Duration, computeRate func(float64) float64) workload.Stream {
	stream := newPatternStream("import", deadline, computeRate)
	stream.Class, stream.Autoscale = "background", autoscale
	return stream
}

func TestBacklogUsesTheIdleSlotsAndCostsOtherStreamsLittle(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, layout := range map[string]workload.Layout{"machines": {SlotCount: 10, HostsAllStages: true}, "stages": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := loadWorkload(t, "reference")
			scaleRates(w, 0.125)
			w.WarmupSeconds, w.DurationSeconds = 6, 8
			config := Config{Workload: w, Fleet: workload.Fleet{{{13, 19, 24, 20, 17, 17}}}, Layout: layout, Platform: NewLocalPlatform()}
			alone := runAndCheck(t, config)

			backlog := w.Streams[0]
			backlog.Name, backlog.Rate, backlog.Burst, backlog.DeadlineMs, backlog.Class, backlog.Autoscale = "import", 3000, nil, 3600e3, "background", "never"
			config.Workload = w.Clone()
			config.Workload.Streams = append(config.Workload.Streams, backlog)
			beside := runAndCheck(t, config)

			idleAlone, _ := alone.SumReplicaTime()
			idleBeside, _ := beside.SumReplicaTime()
			t.Logf("idle slots %.1f -> %.1f, items %.1f -> %.1f", idleAlone.Idle, idleBeside.Idle, idleAlone.Items, idleBeside.Items)
			// With a pool for each stage, the busiest one limits the backlog.
			require.Greater(t, slices.MaxFunc(beside.Stages, func(a, b report.Stage) int { return cmp.Compare(a.Utilization, b.Utilization) }).Utilization, 0.95)
			if layout.HostsAllStages {
				require.Greater(t, idleBeside.Items-idleAlone.Items, 0.9*idleAlone.Idle)
			}
			require.Zero(t, beside.Refused)
			require.Greater(t, sumTightest(beside).OnTimeShare(), sumTightest(alone).OnTimeShare()-0.002)
		})
	}
}

// sumTightest pools the streams of 150 ms, each of which has too few requests to show 0.2 points.
func sumTightest(result *report.Report) (counts report.Counts) {
	for _, stream := range result.Streams {
		if stream.DeadlineMs == 150 {
			counts.Add(stream.Counts)
		}
	}
	return counts
}

func TestLongBackgroundDocumentsLeaveWorkersToAnUnreservedStream(t *testing.T) {
	t.Parallel()
	previews, backlog := newPatternStream("previews", 500*time.Millisecond, newPulse(8, 60, 120)), newBackgroundStream("never", time.Hour, newPulse(4, 10, 20))
	backlog.Types = map[string]float64{"scan": 1}
	warmup := newPatternStream("warmup", 5*time.Second, newPulse(8, 0, 10))
	w := &workload.Workload{
		Name: "long", Seed: 1, DurationSeconds: 120, PayloadBytes: 64, Streams: []workload.Stream{previews, backlog, warmup},
		Stages: []workload.Stage{{
			Name: "extract", Effect: "none", MaxBatch: 64, TimeoutMs: 300e3,
			Cost: workload.Cost{SetupMs: 5, ItemMs: 30, SizeExponent: 1, TypeFactor: map[string]float64{"scan": 800}},
		}},
	}
	config := Config{Workload: w, Fleet: workload.Fleet{{{4}}}, Platform: NewLocalPlatform()}
	config.UnreservedStreams = []string{"previews"}
	result := runAndCheck(t, config)
	require.GreaterOrEqual(t, result.Streams[0].OnTimeShare(), 0.99)
	require.Greater(t, *result.Streams[1].ResultRate*w.DurationSeconds, 7.0, "at least two of the four workers run documents of 24 s")
}

// 4,000 requests are 2,900 s of work. Beside the interactive stream, the initial seven workers would need 10 minutes for them.
func TestBacklogRaisesTheFleetOnlyToMeetItsDeadline(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	interactive := newPatternStream("interactive", 8*time.Second, newPulse(3, 0, math.Inf(1)))
	run := func(cellCount int, faults []workload.Fault, streams ...workload.Stream) *report.Report {
		pattern := arrivalPattern{name: "background", durationSeconds: 420, cellCount: cellCount, faults: faults, streams: append(streams, interactive)}
		config := pattern.newConfig(sizePatternFleet(4))
		config.Autoscaler = workload.Autoscaler{Interval: 15 * time.Second, StartDelay: time.Minute, StabilizationWindow: time.Minute}
		result := runAndCheck(t, config)
		t.Logf("%.2f replica-hours; first stream %+v", result.ReplicaHours, result.Streams[0].Counts)
		require.Zero(t, result.Refused)
		require.GreaterOrEqual(t, result.FindWorstStream().OnTimeShare(), 0.99)
		return result
	}
	aloneHours, burst := run(1, nil).ReplicaHours, newPulse(400, 20, 30)
	const workHours = 2900.0 / 3600

	bestEffort := run(1, nil, newBackgroundStream("never", 6*time.Minute, burst))
	require.Less(t, bestEffort.ReplicaHours, aloneHours+workHours/4, "its batches correct the cost model, which can add a replica")
	require.Positive(t, bestEffort.Streams[0].Late)

	failover := []workload.Fault{{Kind: workload.FaultKill, Target: "leader", Window: workload.Window{AtSeconds: 150, ForSeconds: 5}}}
	for cellCount, faults := range map[int][]workload.Fault{1: nil, 2: failover} {
		promised := run(cellCount, faults, newBackgroundStream("to_meet_deadline", 6*time.Minute, burst))
		require.Zero(t, promised.Streams[0].Late)
		require.Less(t, promised.ReplicaHours, aloneHours+2*workHours)
	}
}
