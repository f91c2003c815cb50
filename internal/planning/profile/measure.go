package profile

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"time"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

const (
	// With two runs, a batch that stalls in both is common enough to bend the curve.
	runCount = 3
	// The fit has at most about 15 parameters; more batches only slow it.
	minBatchCount = 16
	maxBatchCount = 600
	// maxBatchBytes is the scheduler's limit.
	maxBatchBytes = 16 << 20
)

// document is a sample as it reaches one stage.
type document struct {
	*Sample
	input []byte
	// firstTime is its time alone in the first pass.
	firstTime time.Duration
}

// observation is one batch and its runs.
type observation struct {
	documents []*document
	times     [runCount]time.Duration
}

func newDocuments(samples []Sample) []*document {
	documents := make([]*document, len(samples))
	for index := range samples {
		documents[index] = &document{Sample: &samples[index]}
	}
	return documents
}

// stageRunner runs batches on one stage.
type stageRunner struct {
	stage   config.Stage
	handler stage.Handler
	logger  *slog.Logger
}

// measureStage also returns the documents that go on to the next stage.
func measureStage(ctx context.Context, options Options, description config.Stage, documents []*document) (observations []observation, next []*document, err error) {
	if len(documents) == 0 {
		return nil, nil, errors.New("no sample reaches this stage")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	handler, stop, err := startTarget(ctx, options, description, cancel)
	if err == nil {
		defer stop()
		runner := &stageRunner{stage: description, handler: handler, logger: options.Logger}
		if documents, next, err = runner.runFirstPass(ctx, documents); err == nil {
			observations, err = runner.runTimedBatches(ctx, documents, options.Duration)
		}
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return observations, next, err
}

// runFirstPass runs each document alone, which also warms the stage up. It
// returns those that succeeded, and those that did not end the chain.
func (r *stageRunner) runFirstPass(ctx context.Context, documents []*document) (succeeded, next []*document, err error) {
	var lastFailure error
	for _, d := range documents {
		results, elapsed, err := r.runBatch(ctx, []*document{d})
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", d.Name, err)
		}
		if results[0].Err != nil {
			lastFailure = results[0].Err
			r.logger.Warn("a sample failed and is left out", "stage", r.stage.Name, "sample", d.Name, "error", lastFailure)
			continue
		}
		d.firstTime, succeeded = elapsed, append(succeeded, d)
		if !results[0].Final && results[0].SkipTo == "" {
			next = append(next, &document{Sample: d.Sample, input: results[0].Output})
		}
	}
	if len(succeeded) == 0 {
		return nil, nil, fmt.Errorf("every sample failed, the last with: %w", lastFailure)
	}
	return succeeded, next, nil
}

// runTimedBatches draws batches for a share of duration, and then repeats them.
func (r *stageRunner) runTimedBatches(ctx context.Context, documents []*document, duration time.Duration) ([]observation, error) {
	var observations []observation
	end := time.Now().Add(duration / runCount)
	for count := 0; count < minBatchCount || (count < maxBatchCount && time.Now().Before(end)); count++ {
		// Single documents show the effect of size and type, and batches that of setup.
		batch := []*document{documents[count/2%len(documents)]}
		if count%2 == 1 {
			batch = r.drawBatch(documents)
		}
		observations = append(observations, observation{documents: batch})
		if err := r.timeBatch(ctx, &observations[count], 0); err != nil {
			return nil, err
		}
	}
	for run := 1; run < runCount; run++ {
		for index := range observations {
			if err := r.timeBatch(ctx, &observations[index], run); err != nil {
				return nil, err
			}
		}
	}
	return observations, nil
}

// drawBatch returns a batch of a log-uniform size that stays well inside the
// stage's timeout even if batching gains nothing.
func (r *stageRunner) drawBatch(documents []*document) (batch []*document) {
	size := int(math.Ceil(math.Pow(float64(r.stage.MaxBatch), mathrand.Float64())))
	order := mathrand.Perm(len(documents))
	var totalTime time.Duration
	var totalBytes int
	for index := range size {
		d := documents[order[index%len(order)]]
		totalTime, totalBytes = totalTime+d.firstTime, totalBytes+len(d.Payload)+len(d.input)
		if index > 0 && (totalTime > r.stage.Timeout/2 || totalBytes > maxBatchBytes) {
			break
		}
		batch = append(batch, d)
	}
	return batch
}

func (r *stageRunner) timeBatch(ctx context.Context, o *observation, run int) error {
	results, elapsed, err := r.runBatch(ctx, o.documents)
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("%s succeeded alone, and then failed in a batch of %d: %w", o.documents[index].Name, len(results), result.Err)
		}
	}
	o.times[run] = elapsed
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
