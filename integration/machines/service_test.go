package machines

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// stageItem is an item of the batch protocol.
type stageItem struct {
	Key            string            `json:"key"`
	IdempotencyKey string            `json:"idempotency_key"`
	Payload        []byte            `json:"payload"`
	Input          []byte            `json:"input"`
	Options        map[string]string `json:"options"`
}

type callKey struct{ stage, key string }

// call is one execution of one item.
type call struct {
	stageItem
	batch   []stageItem
	timeout time.Duration
}

// service serves each stage at /NAME. A stage appends "/NAME#NUMBER" to its input, where the number identifies the execution, and
// a transactional one returns that as its effect too. The words "NAME:COMMAND" of an item's option "do" or its payload change that.
type service struct {
	chain *pb.Chain
	// Each value sent to resumes ends one command "block".
	resumes chan struct{}

	mutex     sync.Mutex
	callCount int
	calls     map[callKey][]call
}

func (s *service) findStage(name string) *pb.Stage {
	return s.chain.Stages[slices.IndexFunc(s.chain.Stages, func(stage *pb.Stage) bool { return stage.Name == name })]
}

func (s *service) listCalls(stage, key string) []call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.calls[callKey{stage, key}])
}

// findCommand returns what the words of commands tell stage to do, or "".
func findCommand(commands, stage string) string {
	for word := range strings.FieldsSeq(commands) {
		if command, isFound := strings.CutPrefix(word, stage+":"); isFound {
			return command
		}
	}
	return ""
}

func (s *service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var batch struct {
		Items     []stageItem
		TimeoutMs float64 `json:"timeout_ms"`
	}
	_ = json.NewDecoder(request.Body).Decode(&batch) // a readiness check has no body
	stage, results := request.URL.Path[1:], []map[string]any{}
	for _, item := range batch.Items {
		s.mutex.Lock()
		s.callCount++
		key, output := callKey{stage, item.Key}, fmt.Sprintf("%s/%s#%d", item.Input, stage, s.callCount)
		s.calls[key] = append(s.calls[key], call{item, batch.Items, time.Duration(batch.TimeoutMs) * time.Millisecond})
		isFirstCall := len(s.calls[key]) == 1
		s.mutex.Unlock()
		results = append(results, s.runItem(request, stage, findCommand(item.Options["do"]+" "+string(item.Payload), stage), output, isFirstCall))
	}
	_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
}

func (s *service) runItem(request *http.Request, stage, command, output string, isFirstCall bool) map[string]any {
	result := map[string]any{"output": []byte(output)}
	if s.findStage(stage).Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL {
		result["effect"] = []byte(output)
	}
	command, isOnce := strings.CutSuffix(command, "-once")
	if isOnce && !isFirstCall {
		return result
	}
	switch command, argument, _ := strings.Cut(command, "="); command {
	case "slow":
		time.Sleep(20 * time.Millisecond)
	case "block":
		select {
		case <-s.resumes:
		case <-request.Context().Done():
		}
	case "final":
		result["final"] = true
	case "skip":
		result["skip_to"] = argument
	case "fail", "retryable", "in_doubt":
		return map[string]any{"error": map[string]any{"message": command, "retryable": command == "retryable", "in_doubt": command == "in_doubt"}}
	case "defer":
		delay, _ := time.ParseDuration(argument) // the tests pass valid ones
		return map[string]any{"error": map[string]any{"message": command, "retry_after_ms": delay.Milliseconds()}}
	}
	return result
}
