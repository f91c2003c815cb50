package parts

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"example.com/vireo/internal/bench/clustertest"
)

// stageItem is an item of the batch protocol.
type stageItem struct {
	RequestID      string            `json:"request_id"`
	IdempotencyKey string            `json:"idempotency_key"`
	Key            string            `json:"key"`
	Payload        []byte            `json:"payload"`
	Input          []byte            `json:"input"`
	Type           string            `json:"type"`
	Options        map[string]string `json:"options"`
	Part           *struct {
		Index int    `json:"index"`
		Count int    `json:"count"`
		Name  string `json:"name"`
	} `json:"part"`
	Parts []partResult `json:"parts"`
}

type partResult struct {
	Name   string `json:"name"`
	Output []byte `json:"output"`
	Error  *struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	} `json:"error"`
}

// joinedResult is the output of the stage "join". The outputs in it have no padding.
type joinedResult struct {
	Input        string
	Parts        []partResult
	PaddingBytes int
}

// execution is a call of a stage for one item. input and output have no padding.
type execution struct {
	stageItem
	input, output string
}

// service runs stages that are not deterministic, so that each output names the executions that led to it.
//
//   - "split" takes the payload "PARTS PADDING", and returns that many parts "NONCE.INDEX" with that many spaces after each. Its output and effect are NONCE.
//   - "pages" returns two parts.
//   - "join" returns a joinedResult.
//   - Any other appends "/NAME:RANDOM" to its input. "scan" also returns that as its effect, and "write" keeps the first output of each idempotency key.
type service struct {
	// usesJSON is set before the cluster starts. The default is MessagePack.
	usesJSON bool
	// renderedBytes is set before the cluster starts. The stage "render" appends that many random bytes, which the store cannot compress.
	renderedBytes int

	mutex sync.Mutex
	// intercept may block, and returns nil or the error object for an item.
	intercept func(ctx context.Context, stage string, item stageItem) map[string]any
	// executions is indexed by "STAGE/KEY", and written by idempotency key.
	executions map[string][]execution
	written    map[string]string
}

func (s *service) setIntercept(intercept func(ctx context.Context, stage string, item stageItem) map[string]any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

// failParts makes stage answer the parts at indexes with an error that has flags, such as "in_doubt".
func (s *service) failParts(stage string, indexes []int, flags ...string) {
	cause := map[string]any{"message": "bad page"}
	for _, flag := range flags {
		cause[flag] = true
	}
	s.setIntercept(func(_ context.Context, name string, item stageItem) map[string]any {
		if name == stage && item.Part != nil && slices.Contains(indexes, item.Part.Index) {
			return cause
		}
		return nil
	})
}

func (s *service) listExecutions(stage, key string) []execution {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.executions[stage+"/"+key])
}

// listVisits returns each part of each generation once, however often a stalled host has made stage run it.
func (s *service) listVisits(stage, key string) (visits []string) {
	for _, run := range s.listExecutions(stage, key) {
		visits = append(visits, fmt.Sprint(run.RequestID, run.Part))
	}
	slices.Sort(visits)
	return slices.Compact(visits)
}

func (s *service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	handleItem := func(item stageItem) map[string]any {
		return s.handleItem(request.Context(), request.URL.Path[1:], item)
	}
	if !s.usesJSON {
		clustertest.ServeBatch(response, request, handleItem)
		return
	}
	var batch struct{ Items []stageItem }
	_ = json.NewDecoder(request.Body).Decode(&batch) // a readiness probe has no body
	var results []map[string]any
	for _, item := range batch.Items {
		results = append(results, handleItem(item))
	}
	_ = json.NewEncoder(response).Encode(map[string]any{"results": results})
}

func (s *service) handleItem(ctx context.Context, stage string, item stageItem) map[string]any {
	s.mutex.Lock()
	intercept := s.intercept
	s.mutex.Unlock()
	if intercept != nil {
		if cause := intercept(ctx, stage, item); cause != nil {
			return map[string]any{"error": cause}
		}
	}
	return s.runItem(stage, item)
}

func (s *service) runItem(stage string, item stageItem) map[string]any {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	input, result := strings.TrimRight(string(item.Input), " "), map[string]any{}
	output, padding := input+"/"+stage+":"+rand.Text()[:8], item.Input[len(input):]
	switch stage {
	case "split":
		output = rand.Text()[:8]
		result["parts"], result["effect"] = buildParts(output, string(item.Payload)), []byte(output)
	case "pages":
		result["parts"] = buildParts(output, "2")
	case "join":
		output = joinParts(item)
	case "render":
		padding = make([]byte, s.renderedBytes)
		_, _ = rand.Read(padding) // it never fails
	case "scan":
		result["effect"] = []byte(output)
	case "write":
		if first, isWritten := s.written[item.IdempotencyKey]; isWritten {
			output = first
		}
		s.written[item.IdempotencyKey] = output
	}
	result["output"] = append([]byte(output), padding...)
	s.executions[stage+"/"+item.Key] = append(s.executions[stage+"/"+item.Key], execution{item, input, output})
	return result
}

func buildParts(nonce, payload string) (parts []map[string]any) {
	var count, paddingBytes int
	_, _ = fmt.Sscan(payload, &count, &paddingBytes) // the padding is optional
	for index := range count {
		parts = append(parts, map[string]any{"name": fmt.Sprint("page ", index), "payload": fmt.Appendf(nil, "%s.%d%s", nonce, index, strings.Repeat(" ", paddingBytes))})
	}
	return parts
}

func joinParts(item stageItem) string {
	joined := joinedResult{Input: string(item.Input)}
	for _, part := range item.Parts {
		trimmed := bytes.TrimRight(part.Output, " ")
		joined.PaddingBytes += len(part.Output) - len(trimmed)
		joined.Parts = append(joined.Parts, partResult{part.Name, trimmed, part.Error})
	}
	encoded, _ := json.Marshal(joined)
	return string(encoded)
}
