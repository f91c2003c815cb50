package profile

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"time"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

const (
	// With two runs, a batch that stalls in both is common enough to bend the curve.
	runCount = 3
	// The fit has at most about 15 parameters; more batches only slow it.
	minBatchCount = 16
	maxBatchCount = 600
	// initialMaxCount limits the batches of a slow stage. It is enough to tell setup from item time.
	initialMaxCount = 4
	// maxBatchBytes is the scheduler's limit.
	maxBatchBytes     = 16 << 20
	progressInterval  = 5 * time.Second
	maxListedFailures = 5
)

// document is a sample as it reaches one stage.
type document struct {
	*Sample
	input []byte
	// routes holds the remaining stages of each route on which it arrives.
	routes []route.Set
	// firstTime is its time alone in the first pass.
	firstTime time.Duration
}

// observation is one batch and its runs.
type observation struct {
	documents []*document
	times     []time.Duration
}

// stageRunner runs batches on one stage.
type stageRunner struct {
	stage      config.Stage
	handler    stage.Handler
	logger     *slog.Logger
	reportedAt time.Time
}

// measureStage takes the documents of the stage with index stageIndex from router, and gives it their results.
func measureStage(ctx context.Context, options Options, stageIndex int, router *router) (observations []observation, err error) {
	description := options.Stages[stageIndex]
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	handler, stop, err := startTarget(ctx, options, description, cancel)
	if err == nil {
		defer stop()
		runner := &stageRunner{stage: description, handler: handler, logger: options.Logger, reportedAt: time.Now()}
		var documents []*document
		documents, err = runner.runFirstPass(ctx, stageIndex, router)
		if err == nil {
			observations, err = runner.runTimedBatches(ctx, documents, options.Duration)
		}
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return observations, err
}

// reportProgress logs at most once per progressInterval.
func (r *stageRunner) reportProgress(pass string, attributes ...any) {
	if time.Since(r.reportedAt) >= progressInterval {
		r.reportedAt = time.Now()
		r.logger.With("stage", r.stage.Name).Info(pass, attributes...)
	}
}

// runFirstPass runs each document alone, which also warms the stage up. It returns those that succeeded.
func (r *stageRunner) runFirstPass(ctx context.Context, stageIndex int, router *router) (succeeded []*document, err error) {
	var lastFailure error
	documents := router.queues[stageIndex]
	for index, d := range documents {
		r.reportProgress("first pass", "done", index, "total", len(documents))
		results, elapsed, err := r.runBatch(ctx, []*document{d})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
		if results[0].Err != nil {
			lastFailure = results[0].Err
			if index-len(succeeded) < maxListedFailures {
				r.logger.Warn("a sample failed and is left out", "stage", r.stage.Name, "sample", d.Name, "error", lastFailure)
			}
			continue
		}
		d.firstTime, succeeded = elapsed, append(succeeded, d)
		if err := router.forwardResult(stageIndex, d, results[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
	}
	if len(succeeded) == 0 {
		return nil, fmt.Errorf("every sample failed, the last with: %w", lastFailure)
	}
	if failedCount := len(documents) - len(succeeded); failedCount > maxListedFailures {
		r.logger.Warn("more samples failed and are left out", "stage", r.stage.Name, "failed", failedCount, "total", len(documents))
	}
	return succeeded, nil
}

// runTimedBatches draws batches for a share of duration, and then repeats them. A document
// for which that leaves no time counts with its time in the first pass.
func (r *stageRunner) runTimedBatches(ctx context.Context, documents []*document, duration time.Duration) ([]observation, error) {
	var observations []observation
	end := time.Now().Add(duration / runCount)
	maxCount, requiredCount := initialMaxCount, max(minBatchCount-len(documents), minBatchCount/2)
	for count := 0; count < requiredCount || (count < maxBatchCount && time.Now().Before(end)); count++ {
		r.reportProgress("timed batches", "run", 1, "runs", runCount, "done", count)
		// Single documents show the effect of size and type, and batches that of setup.
		batch := []*document{documents[count/2%len(documents)]}
		if count%2 == 1 {
			batch = r.drawBatch(documents, maxCount)
		}
		observations = append(observations, observation{documents: batch})
		if err := r.timeBatch(ctx, &observations[count]); err != nil {
			return nil, err
		}
		// Batches grow while minBatchCount of them would fit into duration.
		if count%2 == 1 {
			fittingCount := float64(len(batch)) * float64(duration/minBatchCount) / float64(observations[count].times[0])
			maxCount = max(maxCount, int(min(fittingCount, float64(r.stage.MaxBatch))))
		}
	}
	for run := 2; run <= runCount; run++ {
		for index := range observations {
			r.reportProgress("timed batches", "run", run, "runs", runCount, "done", index, "total", len(observations))
			if err := r.timeBatch(ctx, &observations[index]); err != nil {
				return nil, err
			}
		}
	}
	for _, d := range documents[min((len(observations)+1)/2, len(documents)):] {
		observations = append(observations, observation{documents: []*document{d}, times: []time.Duration{d.firstTime}})
	}
	return observations, nil
}

// drawBatch returns a batch of a log-uniform size, cut to maxCount, that stays well inside the
// stage's timeout even if batching gains nothing.
func (r *stageRunner) drawBatch(documents []*document, maxCount int) (batch []*document) {
	size := int(math.Ceil(math.Pow(float64(r.stage.MaxBatch), mathrand.Float64())))
	order := mathrand.Perm(len(documents))
	var totalTime time.Duration
	var totalBytes int
	for index := range min(size, maxCount) {
		d := documents[order[index%len(order)]]
		totalTime, totalBytes = totalTime+d.firstTime, totalBytes+len(d.Payload)+len(d.input)
		if index > 0 && (totalTime > r.stage.Timeout/4 || totalBytes > maxBatchBytes) {
			break
		}
		batch = append(batch, d)
	}
	return batch
}

func (r *stageRunner) timeBatch(ctx context.Context, o *observation) error {
	results, elapsed, err := r.runBatch(ctx, o.documents)
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("%s succeeded alone, and then failed in a batch of %d: %w", o.documents[index].Name, len(results), result.Err)
		}
	}
	o.times = append(o.times, elapsed)
	return err
}

func (r *stageRunner) runBatch(ctx context.Context, documents []*document) ([]stage.Result, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, r.stage.Timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	items := make([]stage.Item, len(documents))
	for index, d := range documents {
		// A key that recurred would let an idempotent stage skip its work.
		id := rand.Text()
		items[index] = stage.Item{
			RequestID: id, IdempotencyKey: "profile:" + id + ":" + r.stage.Name, Stream: "profile", Key: id,
			Payload: d.Payload, Input: d.input, SizeBytes: d.SizeBytes, Type: d.Type, Deadline: deadline, Attempt: 1,
		}
	}
	startTime := time.Now()
	results, err := r.handler.HandleBatch(ctx, items)
	if ctx.Err() != nil {
		return nil, 0, fmt.Errorf("a batch of %d exceeded the timeout of %s", len(items), r.stage.Timeout)
	}
	return results, time.Since(startTime), err
}
