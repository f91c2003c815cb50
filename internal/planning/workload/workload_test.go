package workload

import (
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/workloads"
)

const minimalWorkload = `{"name": "w", "seed": 7, "duration_s": 20,
"stages": [{"name": "a", "effect": "none", "max_batch": 8,
  "cost": {"setup_ms": 4, "item_ms": 1, "size_ms": 2, "size_exponent": 1, "padding": 0.5, "type_factor": {"scan": 3}}}],
"streams": [{"name": "s", "rate": 2000, "deadline_ms": 100, "size_kib": {"median": 100, "sigma": 1, "max": 400}, "types": {"pdf": 0.75, "scan": 0.25}}]}`

func parseMinimal(t *testing.T) *Workload {
	t.Helper()
	w, err := Parse([]byte(minimalWorkload))
	require.NoError(t, err)
	return w
}

func collectArrivals(w *Workload, shardIndex, shardCount int) []Arrival {
	var all []Arrival
	arrivals := w.NewArrivals(shardIndex, shardCount)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		all = append(all, arrival)
	}
	return all
}

func assertClose(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s = %g, expected %g within %g%%", name, actual, expected, 100*tolerance)
	}
}

func TestBuiltinWorkloadsAreValid(t *testing.T) {
	names, _ := fs.Glob(workloads.Files, "*.json")
	for _, name := range names {
		if _, err := Load(strings.TrimSuffix(name, ".json")); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestReferenceLowerBound(t *testing.T) {
	w, err := LoadBuiltin("reference")
	require.NoError(t, err)
	if bound := w.ComputeLowerBound(); bound != 490 {
		t.Errorf("ComputeLowerBound() = %d, expected 490", bound)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"rate"`, `"rates"`, `unknown key "rates"`},
		{`2000`, `"2000"`, `line 4: key "streams.rate"`},
		{`2000`, `-1`, `streams[0] ("s"): rate must be above 0`},
		{`"setup_ms": 4`, `"setup_ms": null`, `line 3: stages[0].cost.setup_ms is null`},
		{`"scan": 3`, `"burst": null`, `stages[0].cost.type_factor.burst is null`},
		{`"rate": 2000`, `"rate": 2000, "rate_series": {"step_s": 1, "factors": [1, null]}`, `factors[1] is null`},
		{`"rate": 2000`, `"rate": 2000, "Rate": 20`, `line 4: streams[0].Rate is given twice`},
		{`"scan": 3`, "\"sc\xe4n\": 3", `line 3: the text is not valid UTF-8`},
		{`"none"`, `"never"`, `effect must be`},
		{`0.75`, `0.5`, `must sum to 1, got 0.75`},
		{`"max_batch": 8,`, `"max_batch": 8,,`, `line 2: invalid JSON`},
		{`0.25}}]}`, `0.25}}]} x`, `unexpected text after`},
		{`0.25}}]}`, `0.25}}]`, `truncated`},
		{`"seed": 7`, `"events": [{"kind": "cost", "target": "s", "factor": 2}]`, `target "s" is not a stage`},
		{`"seed": 7`, `"faults": [{"kind": "slow", "target": "leader", "factor": 2}]`, `only to workers`},
	} {
		_, err := Parse([]byte(strings.Replace(minimalWorkload, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %s: error %v, expected it to contain %q", test.replacement, err, test.expected)
		}
	}
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	if _, err := Parse([]byte("\ufeff" + strings.ReplaceAll(minimalWorkload, "\n", "\r\n"))); err != nil {
		t.Error(err)
	}
}

func TestParseAcceptsNullSectionsAndTypesThatDifferInCase(t *testing.T) {
	text := strings.NewReplacer(`"seed": 7`, `"events": null`, `"pdf": 0.75`, `"pdf": 0.5, "PDF": 0.25`).Replace(minimalWorkload)
	_, err := Parse([]byte(text))
	require.NoError(t, err)
}

func TestShardsPartitionTheArrivals(t *testing.T) {
	w := parseMinimal(t)
	merged := slices.Concat(collectArrivals(w, 0, 3), collectArrivals(w, 1, 3), collectArrivals(w, 2, 3))
	slices.SortFunc(merged, func(a, b Arrival) int { return int(a.ID) - int(b.ID) })
	if !slices.Equal(merged, collectArrivals(w, 0, 1)) {
		t.Error("the union of three shards differs from the unsharded arrivals")
	}
}

func TestBurstPreservesTheMeanRate(t *testing.T) {
	w := parseMinimal(t)
	w.Streams[0].Burst = &Burst{Factor: 4, OnSeconds: 2, OffSeconds: 8}
	arrivals := collectArrivals(w, 0, 1)
	counts := make([]float64, 20)
	for _, arrival := range arrivals {
		counts[arrival.At/time.Second]++
	}
	assertClose(t, "arrival count", float64(len(arrivals)), 40000, 0.02)
	assertClose(t, "peak rate", slices.Max(counts), 5000, 0.06)
	assertClose(t, "base rate", slices.Min(counts), 1250, 0.1)
}

func TestRateSeriesAndEventsMultiply(t *testing.T) {
	w := parseMinimal(t)
	w.WarmupSeconds, w.DurationSeconds = 5, 15
	w.Streams[0].RateSeries = &RateSeries{StepSeconds: 5, Factors: []float64{1, 0.5, 0}}
	w.Events = []Event{{Kind: EventRate, Target: AnyTarget, Window: Window{ForSeconds: 5}, Factor: 3}}
	counts := make([]float64, 4)
	for _, arrival := range collectArrivals(w, 0, 1) {
		counts[arrival.At/(5*time.Second)]++
	}
	for step, expected := range []float64{10000, 15000, 0, 10000} {
		assertClose(t, "arrivals in a step", counts[step], expected, 0.04)
	}
}

func TestBatchCostFollowsTheFormula(t *testing.T) {
	w := parseMinimal(t)
	w.Events = []Event{{Kind: EventCost, Target: "a", Window: Window{AtSeconds: 1}, Factor: 2}}
	documents := []Document{w.NewDocument(1, 100<<10, "scan"), w.NewDocument(2, 300<<10, "pdf")}
	replica := w.NewReplica(0, 0)
	expected := BatchCost{Setup: 4 * time.Millisecond, Items: 16 * time.Millisecond, Padding: 6 * time.Millisecond}
	if cost := replica.DrawBatchCost(0, documents); cost != expected {
		t.Errorf("cost = %+v, expected %+v", cost, expected)
	}
	if total := replica.DrawBatchCost(time.Second, documents).Total(); total != 2*expected.Total() {
		t.Errorf("total during the cost event = %v, expected %v", total, 2*expected.Total())
	}
}

func TestSampledCostMatchesItsExpectation(t *testing.T) {
	w := parseMinimal(t)
	w.Noise = Noise{RequestSigma: 0.4, BatchSigma: 0.1}
	w.Stages[0].Cost.ItemSigma = 0.3
	replica, arrivals := w.NewReplica(0, 0), collectArrivals(w, 0, 1)
	var total time.Duration
	for _, arrival := range arrivals {
		total += replica.DrawBatchCost(0, []Document{w.NewDocument(arrival.ID, arrival.SizeBytes, arrival.Type)}).Items
	}
	assertClose(t, "mean item ms", 1000*total.Seconds()/float64(len(arrivals)), w.ComputeStageLoads(&w.Streams[0])[0].ItemMs, 0.02)
}

func TestPoisonHasItsProbability(t *testing.T) {
	w := parseMinimal(t)
	w.Streams[0].Poison = &Poison{Probability: 0.1, Stage: "a", Mode: PoisonHang}
	poisonCount := 0.0
	for id := range uint64(50000) {
		if stage, mode := w.FindPoisonStage(id); stage == 0 && mode == PoisonHang {
			poisonCount++
		}
	}
	assertClose(t, "poison count", poisonCount, 5000, 0.05)
}

func TestGeneratedWorkloadsAreValid(t *testing.T) {
	for seed := range uint64(200) {
		for _, w := range []*Workload{Generate(seed), GenerateVaried(seed)} {
			if err := w.Validate(); err != nil {
				t.Errorf("%s: %v", w.Name, err)
			}
		}
	}
}
