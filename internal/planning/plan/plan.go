package plan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

// The smallest fleet that holds a few runs would fail on any run with slightly slower
// replicas or commits. So stages are taken to be slower than Options.Drift states, by
// samplingErrors standard errors of their replicas' mean speed, or by minSamplingDrift.
const samplingErrors, minSamplingDrift = 2, 0.01

// One miss fails a stream of under 100 requests, and among thousands of such streams some always has one. So in
// a workload of more than maxUngroupedStreams, the small ones are evaluated in groups of minGroupRequests.
const maxUngroupedStreams, minGroupRequests = 100, 1000

// Options configures Build.
type Options struct {
	// Policies lists the policy to plan for, and then those to compare it with.
	Policies []string
	// CellCount, and the dispatchers and gateways of Platform, are minima.
	CellCount int
	Platform  sim.Platform
	// Layout is that of the first policy. The others have one worker per replica.
	Layout workload.Layout
	// Fuse is the value of --fuse that Layout follows, or "".
	Fuse string
	// MachineBytesPerSecond is what one machine of the platform can send.
	MachineBytesPerSecond float64
	// AdmitAll is as in sim.Config.
	AdmitAll bool
	// RunCount is the number of seeds that a fleet must hold.
	RunCount int
	// RequestsPerRun bounds the length of each simulation; see chooseRunSeconds.
	RequestsPerRun float64
	Tolerance      float64
	// Drift is the share by which every stage is taken to be slower than its cost curve.
	Drift float64
	// Spare is the share of replicas added to each stage after the search.
	Spare float64
	// TunesBaseline is as in Search, and applies to each pool by itself.
	TunesBaseline bool
	// MeasuresCurves fills Sizing.Curve.
	MeasuresCurves bool
	// OnProgress gets a line for each simulated fleet of the first policy, and periodic summaries of the
	// other searches. Calls may overlap.
	OnProgress func(line string)
}

// NewOptions returns the default options.
func NewOptions() Options {
	return Options{
		Policies: []string{"deadline", "tiers", "silo"}, CellCount: 1, Platform: sim.NewLocalPlatform(), MachineBytesPerSecond: defaultMachineBytesPerSecond,
		RunCount: 3, RequestsPerRun: 1e6, Tolerance: 0.01, TunesBaseline: true,
	}
}

// Plan is the recommended fleet for a workload.
type Plan struct {
	Workload   string   `json:"workload"`
	StageNames []string `json:"stage_names"`
	Cells      int      `json:"cells"`
	// MachineCores is set if the workers are machines with that many slots, which host all stages.
	MachineCores int     `json:"machine_cores,omitempty"`
	Fuse         string  `json:"fuse,omitempty"`
	LowerBound   int     `json:"lower_bound"`
	Drift        float64 `json:"drift"`
	Spare        float64 `json:"spare"`
	Sizing
	Baselines []Sizing  `json:"baselines"`
	Resources Resources `json:"platform"`
	IsTuned   bool      `json:"tuned"`
	// SearchedTraceSeconds is the part of a trace that the fleets were sized for, or 0 for all of it.
	SearchedTraceSeconds float64 `json:"searched_trace_s,omitempty"`
	// MinGroupRequests is as in sim.Config.
	MinGroupRequests int `json:"min_group_requests,omitempty"`
	// Warnings is for the caller to fill.
	Warnings []string `json:"warnings,omitempty"`
}

// Compare builds a plan from one short run per fleet size. For a small workload
// it takes seconds.
func Compare(ctx context.Context, w *workload.Workload) (*Plan, error) {
	options := NewOptions()
	options.RunCount, options.RequestsPerRun, options.Tolerance = 1, 25_000, 0.03
	return Build(ctx, w, options)
}

// Build searches for the fewest replicas under each policy, in parallel. It
// ignores the workload's seed, events and faults.
func Build(ctx context.Context, w *workload.Workload, options Options) (*Plan, error) {
	if !(options.Drift >= 0 && options.Drift <= 10 && options.Spare >= 0 && options.Spare <= 10) {
		return nil, fmt.Errorf("drift %g and spare %g must each be a share between 0 and 10, such as 0.1 for 10%%", options.Drift, options.Spare)
	}
	if !(options.MachineBytesPerSecond >= 1e6 && options.MachineBytesPerSecond <= 1e12) {
		return nil, fmt.Errorf("machine bytes per second is %g, expected between 1e6 and 1e12", options.MachineBytesPerSecond)
	}
	samplingDrift, err := computeSamplingDrift(w, &options)
	if err != nil {
		return nil, err
	}
	planned := w.ScaleCosts(1 + options.Drift + samplingDrift)
	planned.Events, planned.Faults = nil, nil
	runSeconds := chooseRunSeconds(planned, options.RequestsPerRun)
	resources := estimateResources(w, &options)
	platform, cellCount := resources.buildSimulatedPlatform(&options)
	seeds, err := selectSeeds(sim.Config{Workload: selectPeak(planned, runSeconds), Platform: platform}, cellCount, options.RunCount)
	if err != nil {
		return nil, err
	}
	search := Search{
		Config:    sim.Config{Workload: planned, AdmitAll: options.AdmitAll},
		CellCount: cellCount, Seeds: seeds, Tolerance: options.Tolerance, TunesBaseline: options.TunesBaseline,
	}
	if len(w.Streams) > maxUngroupedStreams {
		search.Config.MinGroupRequests = minGroupRequests
	}
	sizings := make([]Sizing, len(options.Policies))
	group, ctx := errgroup.WithContext(ctx)
	for i, policy := range options.Policies {
		policySizer := sizer{search: search, options: &options, runSeconds: runSeconds, isFirstPolicy: i == 0}
		policySizer.search.Config.Policy = policy
		if i == 0 {
			policySizer.search.Config.Layout = options.Layout
		}
		group.Go(func() (err error) {
			sizings[i], err = policySizer.sizeFleet(ctx)
			if i > 0 && errors.Is(err, ErrInfeasible) {
				sizings[i].Problem = err.Error()
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	plan := &Plan{
		Workload: w.Name, Cells: resources.Cells, LowerBound: w.ComputeLowerBound(), Drift: options.Drift, Spare: options.Spare, Fuse: options.Fuse,
		Sizing: sizings[0], Baselines: sizings[1:], IsTuned: options.TunesBaseline, Resources: resources,
		MinGroupRequests: search.Config.MinGroupRequests,
	}
	if options.Layout.HostsAllStages {
		plan.MachineCores = options.Layout.SlotCount
	}
	if w.IsRecorded() && runSeconds < w.DurationSeconds {
		plan.SearchedTraceSeconds = runSeconds
	}
	for _, stage := range w.Stages {
		plan.StageNames = append(plan.StageNames, stage.Name)
	}
	return plan, nil
}

func computeSamplingDrift(w *workload.Workload, options *Options) (float64, error) {
	replicas, err := EstimateReplicas(w, options.Policies[0], options.CellCount)
	standardError := w.Noise.ReplicaSigma / math.Sqrt(float64(replicas)/float64(len(w.Stages)))
	return max(samplingErrors*standardError, minSamplingDrift), err
}

func (p *Plan) listSizings() []Sizing { return slices.Concat([]Sizing{p.Sizing}, p.Baselines) }
