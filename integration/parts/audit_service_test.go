package parts

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
)

// twoSplitStages is a chain whose first join splits again.
var twoSplitStages = []string{
	splitStage, "scan, effect: transactional", "ocr, effect: none", "send, effect: at_most_once",
	"resplit, effect: transactional, join: {from: split}, split: {}", "index, effect: transactional", "write, effect: idempotent",
	"notify, effect: at_most_once", "join, effect: transactional, join: {from: resplit}",
}

type stageRun struct {
	stage, idempotencyKey, input, output string
	partIndex                            int
	endedAt                              time.Time
}

// recordingService runs twoSplitStages. Each output names the executions that led to it, and is also the effect.
// Of every four parts, "scan" lets one skip to "send", one skip past the join, and one end with a final output.
type recordingService struct {
	mutex     sync.Mutex
	runsByKey map[string][]stageRun
}

func newTwoSplitCluster(t *testing.T, cellCount int) (*testCluster, *recordingService) {
	recorder := &recordingService{runsByKey: map[string][]stageRun{}}
	server := httptest.NewServer(recorder)
	t.Cleanup(server.Close)
	c := &testCluster{t: t, serviceURL: server.URL}
	var stages []string
	for _, stage := range twoSplitStages {
		// No handler may time out, even during a stall of the machine.
		stages = append(stages, stage+", replicas: 4, slots: 4, timeout: 1m, max_attempts: 10")
	}
	var err error
	c.options, err = localcluster.NewFileOptions(c.parseFile(localStore, stages...), cellCount)
	require.NoError(t, err)
	c.options.DataDirectory = t.TempDir()
	return c, recorder
}

func (s *recordingService) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	clustertest.ServeBatch(response, request, func(item stageItem) map[string]any { return s.runItem(request.URL.Path[1:], item) })
}

func (s *recordingService) runItem(stage string, item stageItem) map[string]any {
	if (stage == "ocr" || stage == "index" || stage == "join") && mathrand.IntN(40) == 0 {
		return map[string]any{"error": map[string]any{"message": "bad page"}}
	}
	run := stageRun{stage: stage, idempotencyKey: item.IdempotencyKey, input: strings.TrimRight(string(item.Input), " "), partIndex: -1}
	result := map[string]any{}
	var padding []byte
	if item.Part != nil {
		run.partIndex, run.output, padding = item.Part.Index, run.input+"/"+stage+":"+rand.Text()[:8], item.Input[len(run.input):]
	} else {
		run.output = rand.Text()[:8]
		for _, part := range item.Parts {
			run.input += " " + strings.TrimRight(string(part.Output), " ")
		}
	}
	switch {
	case stage == "split" || stage == "resplit":
		result["parts"] = buildParts(run.output, string(item.Payload))
	case stage == "scan" && run.partIndex%4 == 1:
		result["skip_to"] = "send"
	case stage == "scan" && run.partIndex%4 == 2:
		result["skip_to"] = "write"
	case stage == "scan" && run.partIndex%4 == 3:
		result["final"] = true
	}
	result["output"] = append([]byte(run.output), padding...)
	if stage != "ocr" && stage != "write" && stage != "send" && stage != "notify" {
		result["effect"] = []byte(run.output)
	}
	run.endedAt = time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runsByKey[item.Key] = append(s.runsByKey[item.Key], run)
	return result
}

func (s *recordingService) listRuns(key string) []stageRun {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runsByKey[key]
}

// requireSingleEffects checks all generations of a key together. result is nil unless one has succeeded.
func requireSingleEffects(t *testing.T, key string, partCount int, runs []stageRun, effects []*pb.Effect, result []byte) {
	committed, firstRuns, runsByOutput := map[string]string{}, map[string]stageRun{}, map[string]stageRun{}
	for _, effect := range effects {
		name := effect.Stage + "-1"
		if effect.PartIndex != nil {
			name = fmt.Sprint(effect.Stage, *effect.PartIndex)
		}
		require.NotContains(t, committed, name, "%s has an effect twice", key)
		committed[name] = string(effect.Data)
	}
	for _, run := range runs {
		name := fmt.Sprint(run.stage, run.partIndex)
		first, isRepeated := firstRuns[name]
		require.False(t, isRepeated && (run.stage == "send" || run.stage == "notify"), "%s runs %s twice", key, name)
		require.False(t, isRepeated && run.stage == "write" && (first.input != run.input || first.idempotencyKey != run.idempotencyKey), "%s: %+v, %+v", key, first, run)
		require.False(t, run.stage == "ocr" && run.partIndex%4 > 0 || run.stage == "send" && run.partIndex%4 > 1, "%s runs the skipped %s", key, name)
		firstRuns[name], runsByOutput[run.output] = run, run
		if run.partIndex >= 0 {
			nonce := committed["resplit-1"]
			if run.stage == "scan" || run.stage == "ocr" || run.stage == "send" {
				nonce = committed["split-1"]
			}
			require.True(t, strings.HasPrefix(run.input+"/", fmt.Sprintf("%s.%d/", nonce, run.partIndex)), "%s runs %+v, but the logged split is %q", key, run, nonce)
		}
	}
	if result == nil {
		return
	}
	require.Len(t, committed, 3+2*partCount, key)
	require.Equal(t, committed["join-1"], string(result), key)
	for _, names := range [][3]string{{"split-1", "scan", "resplit-1"}, {"resplit-1", "index", "join-1"}} {
		inputs := strings.Fields(runsByOutput[committed[names[2]]].input)
		require.Len(t, inputs, 1+partCount, key)
		require.Equal(t, committed[names[0]], inputs[0], key)
		for index, input := range inputs[1:] {
			require.True(t, strings.HasPrefix(input, committed[fmt.Sprint(names[1], index)]), "%s joins %q, but the effects are %v", key, input, committed)
			require.Equal(t, names[1] == "scan" && index%4 < 2, strings.Contains(input, "/send:"), key)
			require.Equal(t, names[1] == "index", strings.Contains(input, "/notify:"), key)
		}
	}
}
