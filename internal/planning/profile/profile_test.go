package profile

import (
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/workload"
)

// simulateObservations draws what measureStage would observe of a known model.
func simulateObservations(truth *workload.Workload, stageIndex int, samples []Sample, random *rand.Rand) []observation {
	replica := truth.NewReplica(stageIndex, 0)
	observations := make([]observation, 400)
	for count := range observations {
		indexes := []int{count / 2 % len(samples)}
		if count%2 == 1 {
			indexes = random.Perm(len(samples))[:int(math.Pow(64, random.Float64()))]
		}
		o := &observations[count]
		var batch []workload.Document
		for _, index := range indexes {
			o.documents = append(o.documents, &document{Sample: &samples[index]})
			batch = append(batch, truth.NewDocument(uint64(index), samples[index].SizeBytes, samples[index].Type))
		}
		for range runCount {
			o.times = append(o.times, replica.DrawBatchCost(0, batch).Total())
		}
	}
	return observations
}

func TestFitRecoversAKnownModel(t *testing.T) {
	truth := &workload.Workload{
		Seed:  1,
		Noise: workload.Noise{RequestSigma: 0.2, BatchSigma: 0.04, StallProbability: 0.02, StallMs: 500},
		Stages: []workload.Stage{
			{Cost: workload.Cost{SetupMs: 2, ItemMs: 0.5, SizeMs: 3, SizeExponent: 1.1, ItemSigma: 0.3, TypeFactor: map[string]float64{"scan": 2.5}}},
			{Cost: workload.Cost{SetupMs: 6, ItemMs: 1, SizeMs: 4, SizeExponent: 0.5, Padding: 0.6, ItemSigma: 0.1}},
		},
	}
	random := rand.New(rand.NewPCG(1, 2))
	samples := make([]Sample, maxSampleCount)
	for index := range samples {
		samples[index] = Sample{SizeBytes: int64(100e3 * math.Exp(random.NormFloat64())), Type: []string{"pdf", "pdf", "scan"}[index%3]}
	}
	profile, err := fitProfile(make([]config.Stage, 2), [][]observation{
		simulateObservations(truth, 0, samples, random), simulateObservations(truth, 1, samples, random),
	})
	require.NoError(t, err)
	first, second, noise := profile.Stages[0].Cost, profile.Stages[1].Cost, profile.Noise
	for name, c := range map[string]struct{ actual, expected, tolerance float64 }{
		"setup 0": {first.SetupMs, 2, 0.4}, "item and size 0": {first.ItemMs + first.SizeMs, 3.5, 0.4},
		"exponent 0": {first.SizeExponent, 1.1, 0.15}, "padding 0": {first.Padding, 0, 0},
		"type factor 0": {first.TypeFactor["scan"], 2.5, 0.4}, "item sigma 0": {first.ItemSigma, 0.3, 0.1},
		"setup 1": {second.SetupMs, 6, 0.8}, "padding 1": {second.Padding, 0.6, 0.15},
		"request sigma": {noise.RequestSigma, 0.2, 0.06}, "batch sigma": {noise.BatchSigma, 0.04, 0.03},
		"stall probability": {noise.StallProbability, 0.02, 0.01}, "stall time": {noise.StallMs, 500, 50},
	} {
		if math.Abs(c.actual-c.expected) > c.tolerance {
			t.Errorf("%s = %g, expected %g ± %g", name, c.actual, c.expected, c.tolerance)
		}
	}
}

func TestPredictableStageDoesNotInheritTheNoiseOfOthers(t *testing.T) {
	light := workload.Stage{Cost: workload.Cost{ItemMs: 5}}
	noisy := &workload.Workload{Noise: workload.Noise{RequestSigma: 0.8}, Stages: []workload.Stage{light, light}}
	predictable := &workload.Workload{Stages: []workload.Stage{{Cost: workload.Cost{ItemMs: 2000, ItemSigma: 0.1}}}}
	random, samples := rand.New(rand.NewPCG(1, 2)), make([]Sample, maxSampleCount)
	profile, err := fitProfile(make([]config.Stage, 3), [][]observation{
		simulateObservations(noisy, 0, samples, random), simulateObservations(predictable, 0, samples, random),
		simulateObservations(noisy, 1, samples, random),
	})
	require.NoError(t, err)
	require.InDelta(t, 0.1, math.Hypot(profile.Noise.RequestSigma, profile.Stages[1].Cost.ItemSigma), 0.03)
	require.InDelta(t, 0.8, math.Hypot(profile.Noise.RequestSigma, profile.Stages[0].Cost.ItemSigma), 0.2)
}

func TestFitIsFiniteForOneEmptySample(t *testing.T) {
	documents := []*document{{Sample: new(Sample)}}
	observed := observation{documents: documents, times: []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond}}
	profile, err := fitProfile(make([]config.Stage, 1), [][]observation{{observed, observed}})
	require.NoError(t, err)
	if _, err := json.Marshal(profile); err != nil || profile.Summaries[0].MedianError > 0.02 { // JSON has no NaN
		t.Errorf("profile = %+v, error = %v", profile, err)
	}
}

func TestLaterStageReceivesTheOutputsOfSurvivingSamples(t *testing.T) {
	var inputs sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var batch struct {
			Items []struct{ Payload, Input []byte }
		}
		_ = json.NewDecoder(request.Body).Decode(&batch)
		var results []map[string]any
		for _, item := range batch.Items {
			result := map[string]any{"output": append(item.Payload, '!'), "final": string(item.Payload) == "infected"}
			if string(item.Payload) == "corrupt" {
				result["error"] = map[string]string{"message": "corrupt"}
			}
			results = append(results, result)
			if request.URL.Path == "/second" {
				inputs.Store(string(item.Input), true)
			}
		}
		_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
	}))
	defer server.Close()
	options := Options{
		Samples: []Sample{{Payload: []byte("clean")}, {Payload: []byte("infected")}, {Payload: []byte("corrupt")}},
		Output:  io.Discard, Logger: slog.New(slog.DiscardHandler),
		File: config.File{Stages: []config.Stage{
			{Name: "first", Effect: "none", MaxBatch: 4, Timeout: time.Minute, Service: config.Service{HandlerURL: server.URL}},
			{Name: "second", Effect: "at_most_once", MaxBatch: 4, Timeout: time.Minute, Service: config.Service{HandlerURL: server.URL + "/second"}},
		}},
	}
	if _, err := Measure(t.Context(), options); err == nil || !strings.Contains(err.Error(), "--allow-effects") {
		t.Errorf("a stage with an external effect gave %v", err)
	}
	options.AllowEffects = true
	profile, err := Measure(t.Context(), options)
	if err != nil || profile.Summaries[0].SampleCount != 2 || profile.Summaries[1].SampleCount != 1 {
		t.Fatalf("profile = %+v, error = %v", profile, err)
	}
	for input := range inputs.Range {
		if input != "clean!" {
			t.Errorf("the second stage received %q", input)
		}
	}
}

func TestCommandThatExitsIsReported(t *testing.T) {
	for _, handlerURL := range []string{"", "http://127.0.0.1:$PORT"} {
		_, err := Measure(t.Context(), Options{
			File: config.File{Stages: []config.Stage{
				{Name: "s", Effect: "none", Service: config.Service{HandlerURL: handlerURL}, Command: []string{"sh", "-c", "exit 3"}},
			}},
			Samples: make([]Sample, 1), Output: io.Discard, Logger: slog.New(slog.DiscardHandler),
		})
		if err == nil || !strings.Contains(err.Error(), "exit status 3") {
			t.Errorf("handler_url %q: error = %v", handlerURL, err)
		}
	}
}

func TestLoadSamples(t *testing.T) {
	directory := t.TempDir()
	for name, sizeBytes := range map[string]int64{"large.PDF": 1<<30 + 1, ".hidden": 1} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		require.NoError(t, os.Truncate(filepath.Join(directory, name), sizeBytes))
	}
	if _, err := LoadSamples([]string{directory}, false); err == nil || !strings.Contains(err.Error(), "--by-reference") {
		t.Errorf("an oversize payload gave %v", err)
	}
	samples, err := LoadSamples([]string{directory}, true)
	if err != nil || len(samples) != 1 || samples[0].Type != "pdf" || samples[0].SizeBytes != 1<<30+1 ||
		string(samples[0].Payload) != filepath.Join(directory, "large.PDF") {
		t.Errorf("samples = %+v, error = %v", samples, err)
	}
}
