package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// The fleet holds the load without any one zone. The leader is in zone a, and the first stages' only active shard in b.
func TestDeadlinesHoldSoonAfterAZoneOrHostIsImpaired(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	flap := &workload.Flap{OnSeconds: 1, OffSeconds: 2}
	for name, test := range map[string]struct {
		fault         workload.Fault
		maxRecoveryMs float64
	}{
		"slow dispatcher":    {workload.Fault{Kind: workload.FaultDelay, Target: "dispatcher:decode", DelayMs: 25}, 1000},
		"slow workers":       {workload.Fault{Kind: workload.FaultDelay, Target: "worker:*", Count: 48, DelayMs: 25}, 1000},
		"slow gateway":       {workload.Fault{Kind: workload.FaultDelay, Target: "gateway", DelayMs: 25}, 1000},
		"leader's zone 25ms": {workload.Fault{Kind: workload.FaultDelay, Target: "zone:a", DelayMs: 25}, 2000},
		"other zone 100ms":   {workload.Fault{Kind: workload.FaultDelay, Target: "zone:b", DelayMs: 100}, 2000},
		"flapping zone":      {workload.Fault{Kind: workload.FaultPartition, Target: "zone:b", Flap: flap}, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := loadWorkload(t, "reference").DivideRates(10)
			test.fault.Window = workload.Window{AtSeconds: 1, ForSeconds: 5}
			w.WarmupSeconds, w.DurationSeconds, w.Faults = 4, 8, []workload.Fault{test.fault}
			config := Config{Workload: w, Fleet: workload.Fleet{{{24, 24, 24, 24, 24, 24}}}, Platform: NewLocalPlatform()}
			config.Layout, config.Platform.ZoneCount, config.Platform.GatewayCount = workload.Layout{SlotCount: 8, HostsAllStages: true}, 3, 3
			result := runAndCheck(t, config)
			require.Positive(t, result.Faults[0].Misses)
			recovered := result.Timeline[int(1000+test.maxRecoveryMs)/int(report.TimelineStep.Milliseconds()):]
			require.GreaterOrEqual(t, report.FindWorstSecond(recovered).OnTime, report.RequiredOnTime)
		})
	}
}

// The workers are idle, and the tight streams are infeasible on both routes, so only their probes still finish.
func TestSlowLinksDoNotRefuseALooseStreamWithALongerRoute(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, delayMs := range []float64{10, 25} {
		w, err := workload.Load("testdata/slow-links.json")
		require.NoError(t, err)
		for index := range w.Faults {
			w.Faults[index].DelayMs = delayMs
		}
		config := Config{Workload: w, Fleet: workload.Fleet{{{24, 24, 16, 16, 16}}}, Platform: NewLocalPlatform()}
		config.Layout, config.Platform.ZoneCount = workload.Layout{SlotCount: 8, HostsAllStages: true}, 3
		loose := runAndCheck(t, config).Streams[w.FindStream("loose")]
		var offeredCount, onTimeCount int64
		for second := 6; second < 14; second++ {
			offeredCount, onTimeCount = offeredCount+loose.OfferedBySecond[second], onTimeCount+loose.OnTimeBySecond[second]
		}
		require.GreaterOrEqual(t, float64(onTimeCount), report.RequiredOnTime*float64(offeredCount), "delay of %g ms", delayMs)
	}
}
