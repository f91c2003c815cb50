package property

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const (
	// recoverySeconds after an episode, a stream's on-time share is at most maxRecoveryLoss below that of a run without the episode.
	recoverySeconds, maxRecoveryLoss = 10, 0.02
	// checkedSeconds is the length of that comparison.
	checkedSeconds = 30
)

// An episode is a disturbance that has ended, with its backlog, at endSecond after the warm-up.
type episode struct {
	name      string
	fleet     []int
	endSecond int
	// configure changes testdata/previews.json for both runs, and disturb adds the episode. Only the first stream is compared.
	configure, disturb func(*sim.Config)
}

// addBursts gives stream count requests of documentType every interval, in the seconds from first to end after the warm-up.
func addBursts(w *workload.Workload, stream, count int, documentType string, first, end, interval float64) {
	for second := first; second < end; second += interval {
		for range count {
			at := w.Warmup() + time.Duration(second*float64(time.Second))
			w.Streams[stream].Recorded = append(w.Streams[stream].Recorded, workload.RecordedRequest{At: at, SizeBytes: 100 << 10, Type: documentType})
		}
	}
}

// addSilentStream adds an unreserved stream without requests.
func addSilentStream(config *sim.Config, deadlineMs float64) {
	stream := config.Workload.Streams[0]
	stream.Name, stream.DeadlineMs, stream.Recorded = "imports", deadlineMs, []workload.RecordedRequest{}
	stream.Types = map[string]float64{"pdf": 0.99, "scan": 0.01}
	config.Workload.Streams, config.UnreservedStreams = append(config.Workload.Streams, stream), append(config.UnreservedStreams, stream.Name)
}

// configureBursts lets six workers serve bursts that need about 1.2 s of their 3 s.
func configureBursts(config *sim.Config) {
	w := config.Workload
	w.Stages[0].MaxBatch, w.Stages[0].TimeoutMs = 1, 60_000
	w.Stages[0].Cost = workload.Cost{SetupMs: 20, ItemMs: 100, TypeFactor: map[string]float64{"scan": 250}}
	w.Streams[0].Rate, w.Streams[0].DeadlineMs = 25, 3000
	addBursts(w, 0, 1, "pdf", -w.WarmupSeconds, 0, 0.1)
	addBursts(w, 0, 60, "pdf", 0, w.DurationSeconds, 5)
}

// addStall delays the running batches of all workers by about 24 s.
func addStall(config *sim.Config) {
	stall := workload.Window{AtSeconds: 20, ForSeconds: 0.1}
	config.Workload.Events = []workload.Event{{Kind: workload.EventCost, Target: "extract", Window: stall, Factor: 200}}
}

func listEpisodes() []episode {
	return []episode{
		{
			name: "backlog-of-a-loose-stream", fleet: []int{2, 2}, endSecond: 15,
			configure: func(config *sim.Config) {
				w := config.Workload
				w.Stages = []workload.Stage{
					{Name: "scan", Effect: "none", MaxBatch: 64, Cost: workload.Cost{SetupMs: 1, ItemMs: 0.05}},
					{Name: "classify", Effect: "none", MaxBatch: 64, Cost: workload.Cost{SetupMs: 15, ItemMs: 2}},
				}
				w.Streams[0].DeadlineMs, config.UnreservedStreams = 250, []string{"previews"}
				addSilentStream(config, 5000)
				addBursts(w, 1, 1, "pdf", -w.WarmupSeconds, 0, 0.2)
				addBursts(w, 0, 4, "pdf", 20, w.DurationSeconds, 0.01)
			},
			disturb: func(config *sim.Config) { addBursts(config.Workload, 1, 1000, "pdf", 0, 8, 0.1) },
		},
		{name: "stall-of-a-service", fleet: []int{6}, endSecond: 48, configure: configureBursts, disturb: addStall},
		{
			name: "stall-and-failover", fleet: []int{6}, endSecond: 53, configure: configureBursts,
			disturb: func(config *sim.Config) {
				addStall(config)
				failover := workload.Window{AtSeconds: 52, ForSeconds: 1}
				config.Workload.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: "dispatcher:extract", Window: failover}}
			},
		},
		{
			name: "slow-network", fleet: []int{3}, endSecond: 42, configure: func(*sim.Config) {},
			disturb: func(config *sim.Config) {
				config.SlowNetwork = sim.SlowNetwork{Window: workload.Window{ForSeconds: 40}, Factor: 100}
			},
		},
		{
			name: "long-documents-of-another-stream", fleet: []int{6}, endSecond: 45,
			configure: func(config *sim.Config) {
				configureBursts(config)
				addSilentStream(config, 60_000)
			},
			disturb: func(config *sim.Config) { addBursts(config.Workload, 1, 3, "scan", 12, 13, 1) },
		},
		{
			name: "loss-of-workers", fleet: []int{4}, endSecond: 40,
			configure: func(config *sim.Config) {
				w := config.Workload
				w.Stages[0].MaxBatch, w.Stages[0].Cost = 1, workload.Cost{SetupMs: 1, ItemMs: 99}
				w.Streams[0].Rate, w.Streams[0].DeadlineMs = 35, 10_000
				addBursts(w, 0, 1, "pdf", -w.WarmupSeconds, -1, 0.05)
				for second := 0.0; second < w.DurationSeconds; second += 15 {
					addBursts(w, 0, 10, "pdf", second, second+0.98, 0.03)
				}
			},
			disturb: func(config *sim.Config) {
				loss := workload.Window{AtSeconds: 16.5, ForSeconds: 15}
				config.Workload.Faults = []workload.Fault{{Kind: workload.FaultKill, Target: "worker:extract", Count: 3, Window: loss}}
			},
		},
	}
}

func (e episode) measureMisses(t *testing.T, seed uint64, isDisturbed bool) float64 {
	w, err := workload.Load("testdata/previews.json")
	require.NoError(t, err)
	w.Seed, w.DurationSeconds = seed, float64(e.endSecond+recoverySeconds+checkedSeconds)
	config := sim.Config{Workload: w, Policy: defaultPolicy, Fleet: workload.Fleet{{e.fleet}}, Platform: sim.NewLocalPlatform()}
	e.configure(&config)
	if isDisturbed {
		e.disturb(&config)
	}
	result, err := sim.Run(t.Context(), config)
	require.NoError(t, err)
	return limitMisses("", 0, e.endSecond+recoverySeconds, w.Streams[0].Name).measure(result)
}

func TestClusterRecoversFromAnEpisode(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 30 s of CPU")
	}
	t.Parallel()
	for _, e := range listEpisodes() {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= scenarioSeedCount; seed++ {
				expected, actual := e.measureMisses(t, seed, false), e.measureMisses(t, seed, true)
				t.Logf("seed %d: the missed share is %.3f, and %.3f without the episode", seed, actual, expected)
				if expected > maxRecoveryLoss || actual > expected+maxRecoveryLoss {
					t.Errorf("seed %d: expected a missed share of at most %g without the episode, and that much more with it", seed, maxRecoveryLoss)
				}
			}
		})
	}
}
