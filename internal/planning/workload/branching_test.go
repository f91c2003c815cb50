package workload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/route"
)

const branchingWorkload = `{"name": "branching", "seed": 3, "duration_s": 20, "payload_bytes": 8,
"stages": [
 {"name": "sniff", "effect": "none", "max_batch": 1, "cost": {"setup_ms": 1, "item_ms": 1},
  "skips": [{"types": ["pdf"], "probability": 0.75, "skip_to": "index"}, {"streams": ["mail"], "probability": 0.2, "final": true}]},
 {"name": "deskew", "effect": "none", "max_batch": 1, "cost": {"item_ms": 2}, "skips": [{"probability": 0.5, "skip_to": "index"}]},
 {"name": "ocr", "effect": "none", "max_batch": 1,
  "cost": {"setup_ms": 4, "item_ms": 1, "type_factor": {"png": 3}, "modes": [{"types": ["png"], "probability": 0.3, "factor": 20}]}},
 {"name": "index", "effect": "none", "max_batch": 1, "cost": {"item_ms": 8}}],
"streams": [
 {"name": "mail", "rate": 2000, "deadline_ms": 900, "size_kib": {"median": 1, "max": 1}, "types": {"pdf": 0.6, "png": 0.4}},
 {"name": "web", "rate": 1000, "deadline_ms": 900, "size_kib": {"median": 1, "max": 1}, "types": {"pdf": 0.5, "png": 0.5},
  "route": ["sniff", "ocr"]}]}`

func TestLowerBoundsMatchTheDrawnSkipsAndModes(t *testing.T) {
	w, err := Parse([]byte(branchingWorkload))
	require.NoError(t, err)
	routes, recorded := route.ListStreamRoutes(w.Chain("")), w.Clone()
	for stage := range w.Stages {
		replica, arrivals, busyReplicas := w.NewReplica(stage, 0), w.NewArrivals(0, 1), 0.0
		for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
			if w.ApplySkips(routes[arrival.Stream], arrival.ID, arrival.Type).Contains(stage) {
				document := w.NewDocument(arrival.ID, arrival.SizeBytes, arrival.Type)
				busyReplicas += replica.DrawBatchCost(0, []Document{document}).Total().Seconds() / w.DurationSeconds
			}
			if stream := &recorded.Streams[arrival.Stream]; stage == 0 {
				stream.Recorded = append(stream.Recorded, RecordedRequest{arrival.At, arrival.SizeBytes, arrival.Type})
			}
		}
		require.InEpsilon(t, busyReplicas, w.ComputeStageLowerBound(stage), 0.03, "stage %d", stage)
		require.InEpsilon(t, busyReplicas, recorded.ComputeStageLowerBound(stage), 0.03, "stage %d of the trace", stage)
	}
	require.InDelta(t, (0.6*0.05+0.4*0.8)/2, w.ComputeStageLoads(&w.Streams[0])[2].VisitShare, 1e-9)
}

func TestInvalidBranchingNamesItsKey(t *testing.T) {
	for expected, edit := range map[string][2]string{
		`skips[0].skip_to is "sniff", expected a later stage`: {`"skip_to": "index"`, `"skip_to": "sniff"`},
		"skips[1] must have either skip_to or final":          {`"final": true`, `"final": false`},
		`skips sum to 1.1 for type "pdf" of stream "mail"`:    {"0.75", "0.9"},
		`skips[1].streams has "other"`:                        {`["mail"]`, `["other"]`},
		"cost.modes[0].probability must be above 0":           {`"probability": 0.3, `, ""},
		"cost.modes[0].factor must be above 0":                {`, "factor": 20`, ""},
	} {
		_, err := Parse([]byte(strings.Replace(branchingWorkload, edit[0], edit[1], 1)))
		require.ErrorContains(t, err, expected)
	}
}
