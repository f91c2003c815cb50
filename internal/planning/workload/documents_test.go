package workload

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const documentWorkload = `{"duration_s": 10,
	"stages": [{"name": "a", "effect": "none", "max_batch": 1, "cost": {"setup_ms": 4}}, {"name": "b", "effect": "none", "max_batch": 1}],
	"streams": [{"name": "s", "rate": 1000, "deadline_ms": 100, "size_kib": {"max": 2}, "types": {"html": 0.5, "pdf": 0.5}}],
	"documents": [
		{"name": "page", "type": "html", "size_bytes": 500, "stage_ms": [2, 0]},
		{"name": "slow", "type": "pdf", "size_bytes": 1000, "stage_ms": [30, 7]},
		{"name": "fast", "type": "pdf", "size_bytes": 2048, "stage_ms": [2, 1]},
		{"name": "too large", "type": "pdf", "size_bytes": 2049, "stage_ms": [900, 900]}]}`

func TestRecordedDocumentsSetSizesAndCosts(t *testing.T) {
	w, err := Parse([]byte(documentWorkload))
	require.NoError(t, err)
	counts := map[int64]float64{}
	for _, arrival := range collectArrivals(w, 0, 1) {
		counts[arrival.SizeBytes]++
	}
	require.InDeltaMapValues(t, map[int64]float64{500: 5000, 1000: 2500, 2048: 2500}, counts, 200)

	drawBatchCost := func(w *Workload, unit int) BatchCost {
		return w.NewReplica(unit, 0).DrawBatchCost(0, []Document{w.NewDocument(1, 1000, "pdf"), w.NewDocument(2, 500, "html")})
	}
	require.Equal(t, BatchCost{Setup: 8 * time.Millisecond, Items: 64 * time.Millisecond}, drawBatchCost(w.ScaleCosts(2), 0))
	require.Equal(t, BatchCost{Setup: 4 * time.Millisecond, Items: 32 * time.Millisecond}, drawBatchCost(w, 0))
	require.Equal(t, BatchCost{Items: 7 * time.Millisecond}, drawBatchCost(w, 1))
	require.InDelta(t, 9, w.ComputeStageLoads(&w.Streams[0])[0].ItemMs, 1e-9)
	require.Equal(t, 4+9+2, w.ComputeLowerBound())
}

func TestInvalidDocumentsNameTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`2049`, `2048`, `documents[3] ("too large"): documents must be in order`},
		{`[2, 0]`, `[2]`, `stage_ms has 1 values`},
		{`[2, 0]`, `[2, -1]`, `stage_ms[1] must be between 0 and`},
		{`"max": 2`, `"max": 0.5`, `stream "s" needs one of type "pdf" and at most 0.5 KiB`},
		{`"max": 2`, `"max": 2, "median": 1`, `must have only max`},
		{`"setup_ms": 4`, `"item_ms": 4`, `the cost of stage "a" must have no item_ms`},
	} {
		_, err := Parse([]byte(strings.Replace(documentWorkload, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}
