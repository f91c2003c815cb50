package profile

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const branchingCluster = `
stages:
  - {name: sniff, effect: none, handler_url: URL/sniff}
  - {name: ocr, effect: none, handler_url: URL/ocr}
  - {name: unused, effect: none, handler_url: URL/unused}
  - {name: redact, effect: none, group: finish, handler_url: URL/redact}
  - {name: index, effect: none, group: finish, handler_url: URL/index}
streams:
  - {name: mail, deadline: 9s, route: [sniff, ocr, redact, index]}
  - {name: web, deadline: 1s, route: [sniff, redact, index]}`

// measureBranchingCluster runs stages that append their path to the input. Stage sniff skips to the payload.
func measureBranchingCluster(t *testing.T, samples ...Sample) (*Profile, error) {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var batch struct {
			Items []struct{ Payload, Input []byte }
		}
		_ = json.NewDecoder(request.Body).Decode(&batch)
		var results []map[string]any
		for _, item := range batch.Items {
			result := map[string]any{"output": append(item.Input, request.URL.Path...)}
			if request.URL.Path == "/sniff" {
				result["skip_to"] = string(item.Payload)
			}
			results = append(results, result)
		}
		_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
	}))
	defer server.Close()
	file, err := config.Parse([]byte(strings.ReplaceAll(branchingCluster, "URL", server.URL)))
	require.NoError(t, err)
	return Measure(t.Context(), Options{File: *file, Samples: samples, Output: io.Discard, Logger: slog.New(slog.DiscardHandler)})
}

func TestSamplesFollowRoutesAndSkips(t *testing.T) {
	text := Sample{Type: "pdf", Payload: []byte("redact")}
	measured, err := measureBranchingCluster(t, text, text, text, Sample{Type: "pdf"}, Sample{Type: "png"})
	require.NoError(t, err)
	var sampleCounts []int
	for _, summary := range measured.Summaries {
		sampleCounts = append(sampleCounts, summary.SampleCount)
	}
	require.Equal(t, []int{5, 2, 0, 5, 5}, sampleCounts)
	var output strings.Builder
	require.NoError(t, measured.WriteText(&output))
	require.Contains(t, output.String(), `no sample reaches stage "unused"`)

	path := filepath.Join(t.TempDir(), "profile.json")
	require.NoError(t, report.WriteJSON(path, measured))
	loaded, err := workload.LoadProfile(path)
	require.NoError(t, err)
	expected := workload.Skip{Selector: workload.Selector{Types: []string{"pdf"}, Probability: 0.75}, SkipTo: "redact"}
	require.Equal(t, []workload.Skip{expected}, loaded.Stages[0].Skips)
	require.InDelta(t, assumedDrift, loaded.Drift, 0)
	require.Equal(t, workload.ProfileStream{Name: "web", DeadlineMs: 1000, Route: []string{"sniff", "redact", "index"}}, loaded.Streams[1])
}

func TestInvalidSkipTargetNamesItsSample(t *testing.T) {
	_, err := measureBranchingCluster(t, Sample{Name: "a.pdf", Payload: []byte("finish")})
	require.ErrorContains(t, err, `stage "sniff": a.pdf: skip_to is "finish"`)
}
