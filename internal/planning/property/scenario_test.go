package property

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const (
	scenarioRecordPath = "testdata/scenarios.csv"
	// A scenario's loss is the mean over scenarioSeedCount seeds.
	scenarioSeedCount = 3
)

// A scenario is one kind of shortage or fault, and what must hold under it.
type scenario struct {
	name string
	// source is a file or the name of a built-in workload.
	source    string
	replicas  int
	configure func(*sim.Config)
	criteria  []criterion
}

type criterion struct {
	name    string
	limit   float64
	measure func(*report.Report) float64
}

// limitMisses bounds the share of its offered requests that the worst of streams misses, from fromSecond on. No stream means all.
func limitMisses(name string, limit float64, fromSecond int, streams ...string) criterion {
	return criterion{name, limit, func(result *report.Report) (share float64) {
		for _, stream := range result.Streams {
			if len(streams) == 0 || slices.Contains(streams, stream.Name) {
				offered := sumCounts(stream.OfferedBySecond[fromSecond:])
				share = max(share, (offered-sumCounts(stream.OnTimeBySecond[fromSecond:]))/max(offered, 1))
			}
		}
		return share
	}}
}

var shortageCriteria = []criterion{
	limitMisses("missed", maxShortageLoss, 0),
	{"late", maxMissShare, func(result *report.Report) (share float64) {
		for _, stream := range result.Streams {
			share = max(share, computeLateShare(stream.Counts))
		}
		return share
	}},
}

func listScenarios() []scenario {
	return slices.Concat(listShortageScenarios(), listPlatformScenarios(), listJoinScenarios(), listDocumentScenarios())
}

// The demo workload needs 25 replicas, and the event loops of 40 carry it up to about 55 µs per item.
func listShortageScenarios() []scenario {
	return []scenario{
		{name: "small-fleet-20", source: "demo", replicas: 20, criteria: shortageCriteria},
		{name: "small-fleet-22", source: "demo", replicas: 22, criteria: shortageCriteria},
		{name: "small-fleet-noisy", source: "noisy", replicas: 176, criteria: shortageCriteria, configure: func(config *sim.Config) {
			config.Workload.WarmupSeconds, config.Workload.DurationSeconds = 5, 8
		}},
		{name: "platform-cpu", source: "demo", replicas: 40, criteria: shortageCriteria, configure: func(config *sim.Config) {
			cost := sim.Cost{ItemMicros: 70, LoopShare: 1}
			config.Platform.Costs = sim.Costs{Leader: cost, Dispatcher: cost}
		}},
	}
}

func listPlatformScenarios() []scenario {
	looseStreams := []string{"team-01", "team-05"}
	return []scenario{
		{name: "shared-hosts", source: "demo", replicas: 32, criteria: []criterion{limitMisses("missed", maxMissShare, 0)}, configure: func(config *sim.Config) {
			// The recorded loss belongs to these delays, so they do not follow sim.NewSharedPlatform.
			config.Platform = sim.NewLocalPlatform()
			config.Platform.RoundTrip, config.Platform.Commit = 2100*time.Microsecond, 3500*time.Microsecond
			config.Platform.Jitter, config.Platform.HostSpread, config.Platform.SlowShare = 0.25, 0.3, 0.12
		}},
		{
			name: "slow-network", source: "demo", replicas: 32,
			criteria: []criterion{limitMisses("loose-missed", maxMissShare, 0, looseStreams...), limitMisses("missed-2s-later", maxMissShare, 12)},
			configure: func(config *sim.Config) {
				config.Workload.DurationSeconds = 20
				config.SlowNetwork = sim.SlowNetwork{Window: workload.Window{ForSeconds: 10}, Factor: 15}
			},
		},
		{
			name: "resends", source: "demo", replicas: 28, criteria: []criterion{limitMisses("missed-later", maxMissShare, 4)},
			configure: func(config *sim.Config) {
				config.Workload.DurationSeconds = 10
				config.LostSubmissions = sim.LostSubmissions{Window: workload.Window{ForSeconds: 4}, Share: 0.5, Timeout: 4 * time.Second}
			},
		},
	}
}

// Three workers hold the workload by themselves.
func listJoinScenarios() (scenarios []scenario) {
	for _, count := range []int{1, 3, 6, 24} {
		for name, join := range map[string]sim.Join{
			"cold":   {Slowdown: 10, SlowBatchCount: 20},
			"slower": {Slowdown: 5, SlowBatchCount: math.MaxInt},
			"model":  {Slowdown: 150, SlowBatchCount: 1},
		} {
			join.Count = count
			scenarios = append(scenarios, scenario{
				name: fmt.Sprintf("join-%s-%d", name, count), source: "testdata/previews.json", replicas: 3,
				criteria:  []criterion{limitMisses("missed", maxMissShare, 0)},
				configure: func(config *sim.Config) { config.Joins = []sim.Join{join} },
			})
		}
	}
	// At this rate the three need help, and the workers that join add 60% to their capacity at first.
	for name, join := range map[string]sim.Join{
		"cold":   {Count: 18, Slowdown: 10, SlowBatchCount: 20},
		"slower": {Count: 4, Slowdown: 2.2, SlowBatchCount: math.MaxInt},
	} {
		scenarios = append(scenarios, scenario{
			name: "needed-" + name, source: "testdata/previews.json", replicas: 3, criteria: []criterion{limitMisses("missed", maxMissShare, 0)},
			configure: func(config *sim.Config) {
				config.Joins = []sim.Join{join}
				config.Workload.Streams[0].Rate = 260
			},
		})
	}
	// As in a rolling restart, one worker after another starts cold. Its first batch cannot be hedged.
	return append(scenarios, scenario{
		name: "cold-at-most-once", source: "testdata/previews.json", replicas: 3, criteria: []criterion{limitMisses("missed", maxMissShare, 0)},
		configure: func(config *sim.Config) {
			config.Workload.Stages[0].Effect, config.Workload.DurationSeconds = "at_most_once", 8
			for index := range 8 {
				config.Joins = append(config.Joins, sim.Join{AtSeconds: float64(index), Count: 1, Slowdown: 10, SlowBatchCount: 1})
			}
		},
	})
}

func listDocumentScenarios() []scenario {
	// addScans adds an unreserved stream whose documents take cost times as long as their size suggests.
	addScans := func(count int, gap, deadline time.Duration, cost float64) func(*sim.Config) {
		return func(config *sim.Config) {
			w := config.Workload
			w.Streams[0].Rate, w.Stages[0].TimeoutMs = 20, 300_000
			w.Stages[0].Cost.TypeFactor = map[string]float64{"scan": cost}
			scans := w.Streams[0]
			scans.Name, scans.DeadlineMs, scans.Types = "archive", float64(deadline.Milliseconds()), map[string]float64{"scan": 1}
			for index := range count {
				scans.Recorded = append(scans.Recorded, workload.RecordedRequest{At: w.Warmup() + time.Duration(index)*gap, SizeBytes: 100 << 10, Type: "scan"})
			}
			w.Streams, config.UnreservedStreams = append(w.Streams, scans), []string{scans.Name}
		}
	}
	bothOnTime := []criterion{limitMisses("previews-missed", maxMissShare, 0, "previews"), limitMisses("archive-missed", maxMissShare, 0, "archive")}
	return []scenario{
		{name: "long-scans", source: "testdata/previews.json", replicas: 4, criteria: bothOnTime, configure: addScans(4, 500*time.Millisecond, time.Hour, 2600)},
		{name: "long-scans-at-once", source: "testdata/previews.json", replicas: 4, criteria: bothOnTime, configure: addScans(8, 0, time.Hour, 2600)},
		{name: "unknown-pages", source: "testdata/previews.json", replicas: 4, criteria: bothOnTime, configure: addScans(16, 0, 15*time.Second, 170)},
		{
			name: "hanging-documents", source: "../sim/testdata/hanging-documents.json", replicas: 16,
			criteria: []criterion{limitMisses("web-missed", maxMissShare, 0, "web"), limitMisses("own-missed", 0.5, 0, "bad")},
		},
	}
}

func (s scenario) simulate(t *testing.T, seed uint64) *report.Report {
	w, err := workload.Load(s.source)
	require.NoError(t, err)
	w.Seed = seed
	fleet, err := plan.Split(w, defaultPolicy, s.replicas, 1)
	require.NoError(t, err)
	config := sim.Config{Workload: w, Policy: defaultPolicy, Fleet: fleet, Platform: sim.NewLocalPlatform()}
	if s.configure != nil {
		s.configure(&config)
	}
	result, err := sim.Run(t.Context(), config)
	require.NoError(t, err)
	return result
}

// A criterion whose recorded loss exceeds its limit is a known violation, which must not grow.
func TestRecordedScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 2 minutes of CPU")
	}
	t.Parallel()
	recorded, rows := readRecord(t, scenarioRecordPath), map[string][]string{}
	for _, row := range recorded[1:] {
		rows[row[0]] = row
	}
	var mutex sync.Mutex
	t.Cleanup(func() {
		if *isUpdate {
			append(recorded[:1], slices.SortedFunc(maps.Values(rows), slices.Compare)...).write(t, scenarioRecordPath)
		}
	})
	for _, s := range listScenarios() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			losses := make([]float64, len(s.criteria))
			for seed := range uint64(scenarioSeedCount) {
				result := s.simulate(t, seed+1)
				for index, c := range s.criteria {
					losses[index] += c.measure(result) / scenarioSeedCount
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, c := range s.criteria {
				name := s.name + "/" + c.name
				t.Logf("%s has a loss of %.4f, and a limit of %g", name, losses[index], c.limit)
				if *isUpdate {
					rows[name] = []string{name, fmt.Sprint(c.limit), formatLoss(losses[index])}
				}
				require.Contains(t, rows, name, "record it with -property.update")
				if expected := parseNumber(t, rows[name][2]); hasDeclined(expected, losses[index], c.limit) {
					t.Errorf("%s has declined from %.4f", name, expected)
				}
			}
		})
	}
}
