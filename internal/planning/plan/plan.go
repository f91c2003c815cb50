package plan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/core/scheduler"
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
	// MachineCores is the size of the workers' machines, or 0 if it is unknown. If it is set, the first policy is
	// sized on machines that host all stages, and with one stage per slot. Otherwise it has the workload's groups.
	MachineCores int
	// Fuse is the value of --fuse that gave the workload its groups, or "".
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
	// SurvivesZone adds the workers, dispatchers and gateways with which the fleet holds without any one of Platform.ZoneCount zones.
	SurvivesZone bool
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
	platform := sim.NewLocalPlatform()
	platform.Costs = sim.NewMeasuredCosts()
	return Options{
		Policies: []string{"deadline", "tiers", "silo"}, CellCount: 1, Platform: platform, MachineBytesPerSecond: defaultMachineBytesPerSecond,
		RunCount: 3, RequestsPerRun: 1e6, Tolerance: 0.01, TunesBaseline: true,
	}
}

// Plan is the recommended fleet for a workload.
type Plan struct {
	Workload   string   `json:"workload"`
	StageNames []string `json:"stage_names"`
	Cells      int      `json:"cells"`
	// MachineCores is as in Options.
	MachineCores int     `json:"machine_cores,omitempty"`
	Fuse         string  `json:"fuse,omitempty"`
	LowerBound   int     `json:"lower_bound"`
	Drift        float64 `json:"drift"`
	Spare        float64 `json:"spare"`
	// SurvivableZones is the number of zones of which the fleet can lose any one, or 0.
	SurvivableZones int `json:"survivable_zones,omitempty"`
	Sizing
	// SingleStage is the same policy with one stage per slot. It is nil without MachineCores.
	SingleStage *Sizing  `json:"single_stage,omitempty"`
	Baselines   []Sizing `json:"baselines"`
	IsTuned     bool     `json:"tuned"`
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
// ignores the workload's seed, events and faults, and its streams without a promised time.
//
// If the trips between stages leave no fleet that holds, it plans for one-core machines that host all stages.
func Build(ctx context.Context, w *workload.Workload, options Options) (*Plan, error) {
	w = w.OmitBestEffort()
	plan, err := buildPlan(ctx, w, options)
	if !errors.Is(err, ErrInfeasible) || options.MachineCores > 0 || options.Fuse != "" || len(w.ListGroups()) == 1 || !scheduler.IsDeadlinePolicy(options.Policies[0]) {
		return plan, err
	}
	options.MachineCores = 1
	plan, machinesErr := buildPlan(ctx, w, options)
	if errors.Is(machinesErr, ErrInfeasible) {
		return nil, err
	}
	return plan, machinesErr
}

func buildPlan(ctx context.Context, w *workload.Workload, options Options) (*Plan, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	// The search is for what is left after the loss.
	loss, platform := options.getZoneLoss(), &options.Platform
	platform.DispatcherCount, platform.GatewayCount = loss.countSurvivors(platform.DispatcherCount), max(loss.countSurvivors(platform.GatewayCount), 1)
	samplingDrift, err := computeSamplingDrift(w, &options)
	if err != nil {
		return nil, err
	}
	planned := w.ScaleCosts(1 + options.Drift + samplingDrift)
	planned.Events, planned.Faults = nil, nil
	sizers, err := listSizers(ctx, planned, &options)
	if err != nil {
		return nil, err
	}
	sizings := make([]Sizing, len(sizers))
	group, ctx := errgroup.WithContext(ctx)
	for i, fleetSizer := range sizers {
		group.Go(func() (err error) {
			sizings[i], err = fleetSizer.sizeFleet(ctx)
			if i > 0 && errors.Is(err, ErrInfeasible) {
				sizings[i].Problem = err.Error()
				return nil
			} else if err == nil {
				fleetSizer.addMachines(&sizings[i], w)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	plan := &Plan{
		Workload: w.Name, Cells: sizings[0].Resources.Cells, LowerBound: w.ComputeLowerBound(), Drift: options.Drift, Spare: options.Spare,
		MachineCores: options.MachineCores, Fuse: options.Fuse, Sizing: sizings[0], Baselines: sizings[1:], IsTuned: options.TunesBaseline,
		MinGroupRequests: sizers[0].search.Config.MinGroupRequests, SurvivableZones: int(loss),
	}
	if options.MachineCores > 0 {
		plan.SingleStage, plan.Baselines = &sizings[1], sizings[2:]
	}
	if runSeconds := sizers[0].runSeconds; w.IsRecorded() && runSeconds < w.DurationSeconds {
		plan.SearchedTraceSeconds = runSeconds
	}
	for _, stage := range w.Stages {
		plan.StageNames = append(plan.StageNames, stage.Name)
	}
	return plan, nil
}

func (o *Options) validate() error {
	if !(o.Drift >= 0 && o.Drift <= 10 && o.Spare >= 0 && o.Spare <= 10) {
		return fmt.Errorf("drift %g and spare %g must each be a share between 0 and 10, such as 0.1 for 10%%", o.Drift, o.Spare)
	}
	if !(o.MachineBytesPerSecond >= 1e6 && o.MachineBytesPerSecond <= 1e12) {
		return fmt.Errorf("machine bytes per second is %g, expected between 1e6 and 1e12", o.MachineBytesPerSecond)
	}
	return errors.Join(o.Platform.Validate(), validateRunCount(o.RunCount), o.validateZones())
}

// listSizers returns one sizer for each layout of the first policy, and then one for each baseline.
func listSizers(ctx context.Context, w *workload.Workload, options *Options) ([]sizer, error) {
	// The baselines get workers of one stage, and the platform that those need under the default policy.
	stageLayout := workload.Layout{SlotCount: options.MachineCores}
	layouts := []workload.Layout{{SlotCount: options.MachineCores, HostsAllStages: true}, stageLayout}
	if options.MachineCores == 0 {
		layouts[0] = workload.Layout{Groups: w.ListGroups()}
	}
	if len(layouts[0].ListSharedSets(len(w.Stages))) == 0 {
		layouts = layouts[1:]
	}
	probes := make([]*probe, len(layouts))
	group, groupContext := errgroup.WithContext(ctx)
	for i, layout := range layouts {
		group.Go(func() (err error) {
			probes[i], err = sizePlatform(groupContext, w, layout, options)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	first, err := newFirstSizer(w, options, layouts[0], probes[0])
	if err != nil {
		return nil, err
	}
	sizers, other := []sizer{first}, first
	other.search.Config.Layout, other.platform = stageLayout, probes[len(probes)-1]
	if options.MachineCores > 0 {
		sizers = append(sizers, other)
	}
	other.isFirstPolicy = false
	for _, other.search.Config.Policy = range options.Policies[1:] {
		sizers = append(sizers, other)
	}
	return sizers, nil
}

// newFirstSizer chooses the seeds and the length of the runs, which all sizers share.
func newFirstSizer(w *workload.Workload, options *Options, layout workload.Layout, platform *probe) (first sizer, err error) {
	share := w.DivideRates(platform.partitions)
	first = sizer{options: options, platform: platform, runSeconds: chooseRunSeconds(share, options.RequestsPerRun), isFirstPolicy: true}
	first.search = Search{
		Config:    sim.Config{Workload: w, Policy: options.Policies[0], Layout: layout, AdmitAll: options.AdmitAll},
		Tolerance: options.Tolerance, TunesBaseline: options.TunesBaseline,
	}
	if len(w.Streams) > maxUngroupedStreams {
		first.search.Config.MinGroupRequests = minGroupRequests
	}
	peak := sim.Config{Workload: selectPeak(share, first.runSeconds)}
	first.search.CellCount = platform.applyTo(&peak, options)
	first.search.Seeds, err = selectSeeds(peak, first.search.CellCount, options.RunCount)
	return first, err
}

func computeSamplingDrift(w *workload.Workload, options *Options) (float64, error) {
	replicas, err := EstimateReplicas(w, options.Policies[0], options.CellCount)
	standardError := w.Noise.ReplicaSigma / math.Sqrt(float64(replicas)/float64(len(w.Stages)))
	return max(samplingErrors*standardError, minSamplingDrift), err
}

func (p *Plan) listSizings() []Sizing { return slices.Concat([]Sizing{p.Sizing}, p.Baselines) }
