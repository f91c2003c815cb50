package audit

import (
	"encoding/json"
	"fmt"
	"sync"
	"time"
)

// The statuses of an attempt that has no status in its response.
const (
	statusError      = "error"
	statusNoResponse = "no response"
)

type keyName struct{ stream, key string }

// attempt is one HTTP exchange or one SDK call.
type attempt struct {
	keyName
	isGet, isSDK bool
	// isCancel marks a read that is sent as DELETE.
	isCancel bool
	payload  string
	// generation is the one that a read or a cancel names, or 0.
	generation int
	// waitMs is the header Vireo-Wait-Ms.
	waitMs string
	// traceparent differs for each attempt, is not part of a request's content
	// and reaches the stages, so it tells which attempt an execution came from.
	traceparent string
	// isMarked means that the attempt stated elapsed, the time since the first one.
	isMarked bool
	elapsed  time.Duration
	// firstSentAt is the header Vireo-First-Sent, unless it is 0. The elapsed of a marked submission counts from it.
	firstSentAt time.Duration
	// followsAnswer marks a resend that the client sent although it was not in doubt.
	followsAnswer bool
	// expectedCode is set for bad input.
	expectedCode string

	sentAt, receivedAt time.Duration
	// writtenAt and roundTrip are those of timedConnection.getRoundTrip, for HTTP.
	writtenAt, roundTrip time.Duration
	httpCode             int
	hasRetryAfter        bool
	response
}

// response is the JSON body of docs/api.md.
type response struct {
	RequestID     string       `json:"request_id"`
	Status        string       `json:"status"`
	Reason        string       `json:"reason"`
	Result        []byte       `json:"result"`
	CompletedLate bool         `json:"completed_late"`
	Late          bool         `json:"late"`
	Stages        []stageEntry `json:"stages"`
	Error         struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	} `json:"error"`
	LatestGeneration int `json:"latest_generation"`
}

type stageEntry struct {
	Name      string `json:"name"`
	BatchSize int    `json:"batch_size"`
}

func (r *response) isOutcome() bool { return r.Status == "succeeded" || r.Status == "failed" }

func (r *response) isInDoubt() bool { return r.Status == "unknown" || r.Status == statusNoResponse }

// item is an element of the batch protocol of docs/stages.md.
type item struct {
	RequestID      string `json:"request_id"`
	IdempotencyKey string `json:"idempotency_key"`
	Stream         string `json:"stream"`
	Key            string `json:"key"`
	Payload        []byte `json:"payload"`
	Input          []byte `json:"input"`
	Traceparent    string `json:"traceparent"`
	Attempt        int    `json:"attempt"`
}

// execution is one run of one stage's handler on one item.
type execution struct {
	item
	stage    int
	isCanary bool
	// output is "" if the handler returned an error.
	output             string
	startedAt, endedAt time.Duration
}

// formatRejection returns the message of the outcome that a permanent error of e causes.
func (e *execution) formatRejection() string {
	if e.isCanary {
		return fmt.Sprintf("%s/rejected (worker version %q)", e.Input, canaryVersion)
	}
	return string(e.Input) + "/rejected"
}

// effect is an element of a cell's feed.
type effect struct {
	cell                   int
	offset                 uint64
	requestID, stage, data string
}

// record is everything that crossed the cluster's boundary.
type record struct {
	// hasAborts means that sessions cancel requests, that documents skip stages, and that hasFailLate applies.
	hasAborts bool
	// hasOlderBuild means that nodes ran an earlier release, which breaks the rules that it turns off.
	hasOlderBuild bool
	stageTimeout  time.Duration
	// chains has the cluster's first chain, and each later one.
	chains           []chainVersion
	attempts         []attempt
	executions       []execution
	retentionChanges []retentionChange
	losses           []nodeLoss
	// poisonedItems has the items of each batch that a poison document has left in doubt.
	poisonedItems []stageVisit
	// followedEffects were read during the faults, and finalEffects afterwards.
	followedEffects, finalEffects []effect
	retryResults                  []retryResult
	// finalFailures and finalOutcomes are the lists of failures and the outcome feeds, read after the last retry.
	finalFailures, finalOutcomes []generationEntry
}

// recorder is safe for concurrent use.
type recorder struct {
	startedAt time.Time
	mutex     sync.Mutex
	record    record
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startedAt) }

func (r *recorder) update(change func(*record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.record)
}

// getRecord returns a record that later updates do not change, since they only append.
func (r *recorder) getRecord() (current record) {
	r.update(func(r *record) { current = *r })
	return current
}

// The behaviours that a document can have at one stage.
const (
	behaviourNormal    = "normal"
	behaviourSlow      = "slow"
	behaviourFinal     = "final"
	behaviourPermanent = "permanent error"
	behaviourRetryable = "retryable error"
	// behaviourSkip continues at the stage whose index is higher by skipDistance.
	behaviourSkip = "skip"
	// behaviourPoison breaks the connection, which leaves its whole batch in doubt.
	behaviourPoison = "poison"
)

// document is a payload.
type document struct {
	Nonce     uint64
	Behaviour string
	Stage     int
	// FailureCount, unless it is 0, limits the behaviour to that many request IDs of the key.
	FailureCount int `json:",omitempty"`
}

func (d document) encode() string {
	encoded, _ := json.Marshal(d) // numbers and a string always encode
	return string(encoded)
}

// decodeDocument returns the zero document for bad input, which a rule reports.
func decodeDocument(payload []byte) (d document) {
	_ = json.Unmarshal(payload, &d)
	return d
}
