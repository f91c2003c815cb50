// Package profile measures real stages on sample documents, and fits the cost
// curves and noise of the workload format, from which a fleet can be planned.
//
// The stages are measured one after another, in chain order, and each receives
// the samples that reach it on any route, with their real inputs.
// Every batch is run three times, far apart: the difference between its runs is the
// batch noise, and the difference between their mean and the curve is the documents'
// hidden difficulty.
package profile

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/workload"
)

// assumedReplicaSigma stands in for the spread between replicas, which a single
// replica cannot show.
const assumedReplicaSigma = 0.05

// assumedDrift stands in for what a replica loses to its neighbours on a machine, and to
// transfers of large documents; see journal/trace-planning.md.
const assumedDrift = 0.2

// Profile is a measured workload.Profile, and has the same JSON form.
type Profile struct {
	workload.Profile
	// Summaries has one entry per stage.
	Summaries []Summary `json:"-"`
}

// Summary tells how far a stage's curve can be trusted.
type Summary struct {
	SampleCount, BatchCount, LargestBatch int
	// MedianError is the median of |measured / predicted - 1| over the batches.
	MedianError float64
}

// Options describes a measurement.
type Options struct {
	// File has the stages, the streams with their routes, and the directory in which the commands run.
	config.File
	Samples []Sample
	// Duration limits the timed batches of each stage.
	Duration time.Duration
	// AllowEffects permits stages that write to outside systems.
	AllowEffects   bool
	AllowPlaintext bool
	// TokenPath is as in httpstage.Options, for a service that is already running.
	TokenPath string
	// Output receives the output of the stages' commands.
	Output io.Writer
	Logger *slog.Logger
}

// Measure runs the stages and returns their profile.
func Measure(ctx context.Context, options Options) (*Profile, error) {
	for _, stage := range options.Stages {
		if config.ParseEffect(stage.Effect).IsExternal() && !options.AllowEffects {
			return nil, fmt.Errorf("stage %q is %s, so profiling would write every sample to its outside system many times; "+
				"point it at a test system and pass --allow-effects", stage.Name, stage.Effect)
		}
	}
	if err := checkSampleSizes(options); err != nil {
		return nil, err
	}
	ctx = worker.WithLargeOutputCheck(ctx, func() bool { return options.ObjectStore != nil })
	router := newRouter(options.Chain(), options.Samples)
	observations := make([][]observation, len(options.Stages))
	for index, stage := range options.Stages {
		if len(router.queues[index]) == 0 {
			continue
		}
		options.Logger.Info("measuring", "stage", stage.Name, "samples", len(router.queues[index]))
		var err error
		observations[index], err = measureStage(ctx, options, index, router)
		if err != nil {
			return nil, fmt.Errorf("stage %q: %w", stage.Name, err)
		}
	}
	profile, err := fitProfile(options.Stages, observations)
	if err != nil {
		return nil, err
	}
	for index := range profile.Stages {
		profile.Stages[index].Skips = router.listSkips(index)
	}
	profile.Drift = assumedDrift
	return profile, profile.ApplyFile(&options.File)
}
