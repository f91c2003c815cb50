package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	modeNone          = "none"
	modeTransactional = "transactional"
	modeIdempotent    = "idempotent"
	modeAtMostOnce    = "at_most_once"

	batchTime = 2 * time.Millisecond
	slowTime  = 2 * urgentDeadline

	skipDistance = 2
)

func formatStageName(stage int) string { return fmt.Sprintf("stage-%d", stage) }

func formatStageNames(stages []int) (names []string) {
	for _, stage := range stages {
		names = append(names, formatStageName(stage))
	}
	return names
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// stageService is the handler of every replica of one stage. It is not
// deterministic: each output is the input plus the number of the execution, so an
// output names all the executions that led to it.
type stageService struct {
	index    int
	mode     string
	recorder *recorder
	// intercept, if set, runs before each item and may block.
	intercept func(stage int, current item)

	executionCount atomic.Uint64
	// firstOutputs is the outside system of an idempotent stage, by idempotency key.
	firstOutputs sync.Map
	mutex        sync.Mutex
	// requestIDs has the IDs under which each key with a FailureCount has arrived.
	requestIDs map[string][]string
}

type itemResult struct {
	Output []byte     `json:"output,omitempty"`
	Effect []byte     `json:"effect,omitempty"`
	Final  bool       `json:"final,omitempty"`
	SkipTo string     `json:"skip_to,omitempty"`
	Error  *itemError `json:"error,omitempty"`
}

type itemError struct {
	Message   string `json:"message"`
	Retryable bool   `json:"retryable,omitempty"`
}

func (s *stageService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var batch struct {
		Items []item `json:"items"`
	}
	if request.Method != http.MethodPost || json.NewDecoder(request.Body).Decode(&batch) != nil {
		return // a readiness check, or a worker that was killed
	}
	s.recordPoisonedItems(batch.Items)
	time.Sleep(batchTime)
	results := make([]itemResult, len(batch.Items))
	for index, current := range batch.Items {
		results[index] = s.executeItem(current, request.Header.Get(versionHeader) == canaryVersion)
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(map[string]any{"results": results}) // the worker may be gone
}

func (s *stageService) recordPoisonedItems(items []item) {
	if slices.ContainsFunc(items, func(current item) bool {
		d := decodeDocument(current.Payload)
		return d.Stage == s.index && d.Behaviour == behaviourPoison
	}) {
		for _, current := range items {
			s.recorder.update(func(r *record) { r.poisonedItems = append(r.poisonedItems, stageVisit{current.RequestID, s.index}) })
		}
	}
}

// isRepaired reports whether failureCount other requests of the key of current have arrived before it.
func (s *stageService) isRepaired(current item, failureCount int) bool {
	if failureCount == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.requestIDs[current.Key], current.RequestID) {
		s.requestIDs[current.Key] = append(s.requestIDs[current.Key], current.RequestID)
	}
	return slices.Index(s.requestIDs[current.Key], current.RequestID) >= failureCount
}

func (s *stageService) executeItem(current item, isCanary bool) (result itemResult) {
	run := execution{item: current, stage: s.index, isCanary: isCanary, startedAt: s.recorder.getTime()}
	defer func() {
		run.output, run.endedAt = string(result.Output), s.recorder.getTime()
		s.recorder.update(func(r *record) { r.executions = append(r.executions, run) })
	}()
	if s.intercept != nil {
		s.intercept(s.index, current)
	}
	if d := decodeDocument(current.Payload); d.Stage == s.index && !s.isRepaired(current, d.FailureCount) {
		switch d.Behaviour {
		case behaviourSlow:
			time.Sleep(slowTime)
		case behaviourFinal:
			result.Final = true
		case behaviourSkip:
			result.SkipTo = formatStageName(s.index + skipDistance)
		case behaviourPermanent:
			return itemResult{Error: &itemError{Message: string(current.Input) + "/rejected"}}
		case behaviourRetryable:
			return itemResult{Error: &itemError{Message: "try again", Retryable: true}}
		case behaviourPoison:
			panic(http.ErrAbortHandler)
		}
	}
	result.Output = fmt.Appendf(nil, "%s/%d:%d;", current.Input, s.index, s.executionCount.Add(1))
	switch s.mode {
	case modeTransactional:
		result.Effect = result.Output
	case modeIdempotent:
		first, _ := s.firstOutputs.LoadOrStore(current.IdempotencyKey, result.Output)
		result.Output = first.([]byte)
	}
	return result
}
