package report

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/workload"
)

var testFleet = workload.Fleet{{{2}}}

func newTestCollector() *Collector {
	return NewCollector(&workload.Workload{
		Name: "test", WarmupSeconds: 1, DurationSeconds: 2,
		Stages:  []workload.Stage{{Name: "stage", MaxBatch: 8}},
		Streams: []workload.Stream{{Name: "a"}, {Name: "b"}},
	})
}

// recordRanked records 1,000 requests of increasing size, with a verdict per rank.
func recordRanked(collector *Collector, stream int, chooseVerdict func(rank int) Verdict) {
	for rank := range 1000 {
		collector.Record(Result{
			At: time.Second + time.Duration(rank)*time.Millisecond, Stream: stream, SizeBytes: int64(1000 * math.Pow(1.02, float64(rank))),
			Verdict: chooseVerdict(rank), Latency: time.Duration(rank+1) * time.Millisecond,
		})
	}
}

func missBetween(low, high int, verdict Verdict) func(int) Verdict {
	return func(rank int) Verdict {
		if rank >= low && rank < high {
			return verdict
		}
		return OnTime
	}
}

func TestHolds(t *testing.T) {
	for _, test := range []struct {
		name          string
		chooseVerdict func(int) Verdict
		expected      bool
	}{
		{"exactly 1% late", missBetween(0, 10, Late), true},
		{"one stream above 1% late", missBetween(0, 11, Late), false},
		{"refusals count", missBetween(0, 11, Refused), false},
		{"failures count", missBetween(0, 11, Failed), false},
		{"largest documents starved", missBetween(995, 1000, Late), false},
	} {
		collector := newTestCollector()
		recordRanked(collector, 0, missBetween(0, 0, Late))
		recordRanked(collector, 1, test.chooseVerdict)
		if holds := collector.BuildReport("deadline", testFleet).Holds; holds != test.expected {
			t.Errorf("%s: holds = %v, expected %v", test.name, holds, test.expected)
		}
	}
}

func TestRunWithoutMeasuredRequestsDoesNotHold(t *testing.T) {
	collector := newTestCollector()
	collector.Record(Result{At: time.Second - 1})
	collector.Record(Result{At: 3 * time.Second})
	if report := collector.BuildReport("deadline", testFleet); report.Offered != 0 || report.Holds {
		t.Errorf("offered = %d, holds = %v, expected 0 and false", report.Offered, report.Holds)
	}
}

func TestDecilesAndRefusalQuantiles(t *testing.T) {
	collector := newTestCollector()
	recordRanked(collector, 0, missBetween(0, 150, Refused))
	report := collector.BuildReport("deadline", testFleet)
	for decile, expected := range []float64{0, 0.5, 1} {
		if share := report.OnTimeBySizeDecile[decile]; math.Abs(share-expected) > 1e-9 {
			t.Errorf("decile %d = %g, expected %g", decile, share, expected)
		}
	}
	if refusal := report.RefusalMs; refusal.P50 < 75 || refusal.P50 > 76.5 || refusal.Max != 150 {
		t.Errorf("refusal_ms = %+v, expected p50 75 and max 150", refusal)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "does NOT hold the workload: worst stream 85.00%") {
		t.Errorf("text = %q, error %v", text.String(), err)
	}
}

func TestStatusCountersSurviveFailover(t *testing.T) {
	collector := newTestCollector()
	collector.RecordStatus(900*time.Millisecond, []*pb.StageStatus{{Batches: 100, Items: 100, BusyUs: 5e6}})
	collector.RecordStatus(1500*time.Millisecond, []*pb.StageStatus{{Batches: 110, Items: 140, BusyUs: 6e6, Queued: 7}})
	collector.RecordStatus(2500*time.Millisecond, []*pb.StageStatus{{Batches: 10, Items: 60, BusyUs: 1e6, Workers: 2}})
	report := collector.BuildReport("p", nil)
	if stage := report.Stages[0]; stage.MeanBatch != 5 || stage.Utilization != 0.5 || report.Timeline[5].Queued[0] != 7 {
		t.Errorf("stage = %+v, queued = %v, expected mean batch 5, utilization 0.5 and 7 queued", stage, report.Timeline[5].Queued)
	}
}

func TestMeanQueueFollowsFromTheWaits(t *testing.T) {
	collector := newTestCollector()
	for at, queueMicros := range []int64{9e6, 9.2e6, 9.5e6} {
		collector.RecordStatus(time.Duration(980+30*at)*time.Millisecond, []*pb.StageStatus{{QueueUs: queueMicros}})
	}
	require.Equal(t, []float64{5}, collector.BuildReport("p", testFleet).Timeline[0].MeanQueued)
}

func TestStreamIsCountedBySecond(t *testing.T) {
	collector := newTestCollector()
	recordRanked(collector, 1, missBetween(0, 10, Late))
	stream := collector.BuildReport("p", testFleet).Streams[1]
	require.Equal(t, []int64{1000, 0}, stream.OfferedBySecond)
	require.Equal(t, []int64{990, 0}, stream.OnTimeBySecond)
}

func TestPageKeepsNamesAsText(t *testing.T) {
	collector := newTestCollector()
	collector.workload.Name, collector.workload.Stages[0].Name, collector.workload.Streams[0].Name = "<script>", `"><script>`, "<script>"
	recordRanked(collector, 0, missBetween(0, 150, Late))
	path := filepath.Join(t.TempDir(), "report.html")
	require.NoError(t, collector.BuildReport("p", testFleet).BuildPage().WriteFile(path))
	page, _ := os.ReadFile(path)
	if text := string(page); strings.Contains(text, "<script") || strings.Contains(text, "NaN") || !strings.Contains(text, "&lt;script&gt;") {
		t.Errorf("the page has unescaped names or invalid coordinates:\n%s", text)
	}
}
