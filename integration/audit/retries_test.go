package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/answerjson"
)

const (
	groupName = "shared"
	// repeatPrefix begins the keys that are retried with repeat_at_most_once.
	repeatPrefix = "repeat/"
	// maxRetriedGeneration is the last generation that the operators retry.
	maxRetriedGeneration = 3
	operatorPause        = 50 * time.Millisecond
)

func listRetriedStreams() []string { return []string{streamBulk, streamUrgent} }

// generationEntry is an element of a list of failures or of an outcome feed.
type generationEntry struct {
	keyName
	generation           int
	requestID, errorCode string
}

// retryResult is what one call has reported for one failure. It has either a retryID or a skipCode.
type retryResult struct {
	generationEntry
	resumeStage, retryID, skipCode string
	sentAt, receivedAt             time.Duration
}

func TestPromisesHoldThroughRetries(t *testing.T) {
	runForEachSeed(t, func(t *testing.T, random *rand.Rand) { auditRetries(t, random, (*harness).injectFaults) })
}

// auditRetries is auditCluster for traffic that often fails, and that operators retry meanwhile.
func auditRetries(t *testing.T, random *rand.Rand, injectRound func(*harness, *rand.Rand)) {
	group, others := []string{modeTransactional, modeNone}, []string{modeTransactional, modeIdempotent, modeAtMostOnce, modeNone}
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	modes := slices.Concat(group, others)
	t.Logf("chain: %v", modes)
	h := startHarness(t, setup{
		modes: modes, cellCount: *cellCount, replicasPerCell: 2, stageTimeout: 3 * time.Second, dispatcherCount: *dispatcherCount,
		hasAborts: true, keepsFailures: true, groupSize: len(group),
	})
	recorded := h.recordRetries(random, injectRound)
	result := auditGenerations(recorded, modes)
	h.reportMessages(result)
	checkRetryCoverage(t, result)
	if !t.Failed() {
		checkGenerationRulesCanFail(t, recorded, modes)
	}
}

func (h *harness) recordRetries(random *rand.Rand, injectRound func(*harness, *rand.Rand)) record {
	sdk, admin := h.dialSDK(h.cluster.Token), h.dialSDK(h.cluster.AdminToken)
	ctx, cancel := context.WithCancel(h.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	for _, run := range []func(*rand.Rand){
		func(random *rand.Rand) { h.runFailingTraffic(ctx, sdk, random) },
		func(random *rand.Rand) { runOperator(ctx, random, h.retryHTTP) },
		func(random *rand.Rand) {
			runOperator(ctx, random, func(request *pb.RetryFailuresRequest) { h.retrySDK(ctx, sdk, request) })
		},
		func(random *rand.Rand) { h.holdStages(ctx, admin, random) },
	} {
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		load.Go(func() { run(own) })
	}
	for range *roundCount {
		injectRound(h, random)
	}
	cancel()
	load.Wait()
	// checkGenerationRulesCanFail needs such a failure, and a slow machine admits too little of the traffic to be sure of one.
	lastFailure := document{Behaviour: behaviourPermanent, Stage: chainLength - 1, FailureCount: 1}
	h.submitUntilAccepted(keyName{streamBulk, "last-stage"}, lastFailure.encode(), "")
	for _, retriedStreams := range [][]string{nil, listRetriedStreams()} {
		for _, stream := range retriedStreams {
			h.retryEveryFailure(sdk, stream)
		}
		for cell := range admin.CountCells() {
			h.waitUntilIdle(cell)
		}
	}
	h.readEveryGeneration()
	h.checkExits()
	for cell := range admin.CountCells() {
		h.readFinalFeed(admin, cell)
	}
	for _, stream := range listRetriedStreams() {
		h.readFailuresAndOutcomes(admin, stream)
	}
	return h.getRecord()
}

func (h *harness) runFailingTraffic(ctx context.Context, sdk *client.Client, random *rand.Rand) {
	var sessions errgroup.Group
	sessions.SetLimit(maxSessions)
	ticker := time.NewTicker(time.Second / time.Duration(*sessionRate))
	defer ticker.Stop()
	for index := 0; ctx.Err() == nil; index++ {
		s := session{harness: h, random: rand.New(rand.NewPCG(random.Uint64(), 0)), document: drawDocument(random, chainLength)}
		s.name = keyName{drawElement(random, streamBulk, streamBulk, streamUrgent), fmt.Sprint(drawElement(random, "", repeatPrefix), index)}
		if s.document.FailureCount = 1 + random.IntN(2); s.document.Behaviour == behaviourNormal && random.IntN(2) == 0 {
			s.document.Behaviour = behaviourPermanent
		}
		if s.document.Behaviour == behaviourFinal {
			s.document.FailureCount = 0
		}
		sessions.TryGo(func() error {
			s.followGenerations(ctx, sdk)
			return nil
		})
		<-ticker.C
	}
	_ = sessions.Wait() // no session returns an error
}

// followGenerations submits a key, and then resends, reads and cancels it while the operators retry it.
func (s session) followGenerations(ctx context.Context, sdk *client.Client) {
	payload, other := s.document.encode(), s.document
	other.Nonce++
	if s.random.IntN(4) == 0 {
		s.submitSDK(sdk, s.name, payload)
	} else {
		s.submitHTTP(ctx, s.name, payload, "")
	}
	for count := s.random.IntN(8); count > 0 && ctx.Err() == nil; count-- {
		time.Sleep(time.Duration(s.random.Int64N(int64(8 * operatorPause))))
		if s.random.IntN(4) == 0 {
			s.submitHTTP(ctx, s.name, drawElement(s.random, payload, payload, other.encode()), "")
			continue
		}
		read := attempt{keyName: s.name, isGet: true, generation: 1 + s.random.IntN(maxRetriedGeneration), isCancel: s.random.IntN(4) == 0}
		query := fmt.Sprint("generation=", read.generation)
		if !read.isCancel {
			read.isMarked, read.elapsed = s.random.IntN(2) == 0, time.Duration(s.random.Int64N(int64(2*getDeadline(s.name.stream))))
			query += drawElement(s.random, "", "&wait=outcome")
		}
		s.sendHTTP(read, query)
	}
}

func runOperator(ctx context.Context, random *rand.Rand, retry func(*pb.RetryFailuresRequest)) {
	for ; ctx.Err() == nil; time.Sleep(operatorPause) {
		filter := &pb.FailureFilter{Stream: drawElement(random, listRetriedStreams()...), KeyPrefix: drawElement(random, "", repeatPrefix)}
		filter.Generation = uint32(drawElement(random, 1, 1, 2, maxRetriedGeneration))
		retry(&pb.RetryFailuresRequest{Filter: filter, RepeatAtMostOnce: filter.KeyPrefix == repeatPrefix})
	}
}

// holdStages ends with every stage released.
func (h *harness) holdStages(ctx context.Context, admin *client.Client, random *rand.Rand) {
	names := formatStageNames(listIndexes(chainLength))
	for ; ctx.Err() == nil; time.Sleep(2 * minFaultTime) {
		name := drawElement(random, names...)
		err := admin.HoldStage(h.newTimeoutContext(), name)
		time.Sleep(2 * urgentDeadline)
		if releaseError := admin.ReleaseStage(h.newTimeoutContext(), name); err != nil || releaseError != nil {
			h.t.Errorf("hold and release %s: %v, %v", name, err, releaseError)
		}
	}
}

// retryEveryFailure fails if no page has a result for progressTimeout. The whole call has no timeout:
// on a slow machine the faults last longer and leave more failures, which admission then accepts more slowly.
func (h *harness) retryEveryFailure(sdk *client.Client, stream string) {
	ctx, cancel := context.WithCancel(h.t.Context())
	defer cancel()
	timeout := time.AfterFunc(progressTimeout, cancel)
	defer timeout.Stop()
	var refusal *pb.Error
	sentAt := h.getTime()
	for page, err := range sdk.RetryFailures(ctx, &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: stream}}) {
		require.NoError(h.t, err, "the last refusal in stream %s is %v", stream, refusal)
		if len(page.Results) > 0 {
			timeout.Reset(progressTimeout)
		}
		h.recordRetryPage(answerjson.NewRetryPage(page), sentAt)
		sentAt, refusal = h.getTime(), page.Refusal
	}
}

// retrySDK ignores errors, as it gets one when ctx ends.
func (h *harness) retrySDK(ctx context.Context, sdk *client.Client, request *pb.RetryFailuresRequest) {
	sentAt := h.getTime()
	for page, err := range sdk.RetryFailures(ctx, request) {
		if err != nil {
			return
		}
		h.recordRetryPage(answerjson.NewRetryPage(page), sentAt)
		sentAt = h.getTime()
	}
}

// retryHTTP asks for the first page only, and records nothing if its gateway or a leader is unavailable.
func (h *harness) retryHTTP(options *pb.RetryFailuresRequest) {
	gateways, filter := h.cluster.ListGatewayURLs(), options.Filter
	address := fmt.Sprintf("%s/v1/streams/%s/retries?generation=%d", gateways[rand.N(len(gateways))], filter.Stream, filter.Generation)
	if options.RepeatAtMostOnce {
		address += "&repeat_at_most_once=true&key_prefix=" + filter.KeyPrefix
	}
	request, err := http.NewRequest(http.MethodPost, address, nil)
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+h.cluster.Token)
	sentAt := h.getTime()
	received, err := h.httpClient.Do(request)
	if err != nil {
		return
	}
	defer received.Body.Close()
	var page answerjson.RetryPage
	if received.StatusCode == http.StatusOK && json.NewDecoder(received.Body).Decode(&page) == nil {
		h.recordRetryPage(page, sentAt)
	} else if received.StatusCode != http.StatusOK && received.StatusCode != http.StatusServiceUnavailable {
		h.t.Errorf("POST %s has the status %d", address, received.StatusCode)
	}
}

func convertFailure(failure answerjson.Failure) generationEntry {
	return generationEntry{keyName{failure.Stream, failure.Key}, int(failure.Generation), failure.RequestID, failure.Error.Code}
}

func (h *harness) recordRetryPage(page answerjson.RetryPage, sentAt time.Duration) {
	for _, reported := range page.Results {
		result := retryResult{
			generationEntry: convertFailure(reported.Failure), resumeStage: reported.Failure.ResumeStage, retryID: reported.RequestID,
			sentAt: sentAt, receivedAt: h.getTime(),
		}
		if reported.SkipReason != nil {
			result.skipCode = reported.SkipReason.Code
		}
		h.update(func(r *record) { r.retryResults = append(r.retryResults, result) })
	}
}

// readEveryGeneration reads each key up to its first absent generation.
func (h *harness) readEveryGeneration() {
	var readers errgroup.Group
	readers.SetLimit(32)
	for name := range newAuditor(h.getRecord(), h.setup.modes).attemptsByKey {
		readers.Go(func() error {
			generation := 1
			h.waitUntil(name.key+" has been read", func() bool {
				for ; ; generation++ {
					last := h.sendHTTP(attempt{keyName: name, isGet: true, generation: generation}, fmt.Sprint("wait=outcome&generation=", generation))
					if !last.isOutcome() {
						return last.httpCode == http.StatusNotFound
					}
				}
			})
			return nil
		})
	}
	_ = readers.Wait() // no reader returns an error
}

func (h *harness) readFailuresAndOutcomes(admin *client.Client, stream string) {
	ctx := h.newTimeoutContext()
	for failure, err := range admin.ListFailures(ctx, &pb.FailureFilter{Stream: stream}) {
		require.NoError(h.t, err)
		h.update(func(r *record) {
			r.finalFailures = append(r.finalFailures, convertFailure(answerjson.NewFailure(failure)))
		})
	}
	for cell := range admin.CountCells() {
		feed := admin.OutcomeFeed(cell, stream)
		status, err := feed.GetStatus(ctx)
		require.NoError(h.t, err)
		for read, err := range feed.ReadRange(ctx, 0, status.EndOffset) {
			require.NoError(h.t, err)
			entry := generationEntry{keyName{stream, read.Key}, int(max(read.Completion.Generation, 1)), read.RequestId.Format(), read.Completion.Outcome.Error.GetCode()}
			h.update(func(r *record) { r.finalOutcomes = append(r.finalOutcomes, entry) })
		}
	}
}

// checkRetryCoverage fails a run that had too few retries to prove anything.
func checkRetryCoverage(t *testing.T, result *auditor) {
	counts := map[string]int{}
	for _, entry := range result.finalOutcomes {
		counts[strings.TrimSpace(fmt.Sprintf("generation %d %s", entry.generation, entry.errorCode))]++
	}
	for _, reported := range result.retryResults {
		counts[strings.TrimSpace("retry "+reported.skipCode)]++
	}
	t.Logf("%d attempts, %d keys, %d executions, %d effects: %v", len(result.attempts), len(result.attemptsByKey), len(result.executions), len(result.finalEffects), counts)
	for _, name := range []string{"generation 1", "generation 2", "generation 2 stage_error", "generation 1 deadline_exceeded", "retry", "retry at_most_once_started"} {
		if counts[name] == 0 {
			t.Errorf("the record has no %q", name)
		}
	}
}
