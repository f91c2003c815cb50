package plan

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// Sizing is the fleet that one policy needs.
type Sizing struct {
	Policy string `json:"policy"`
	// Replicas includes the spare ones. It is 0 if the search ended with Problem.
	Replicas         int   `json:"replicas"`
	ReplicasPerStage []int `json:"replicas_per_stage"`
	// SurvivingReplicas is the least that the loss of a zone leaves. It is 0 without Options.SurvivesZone.
	SurvivingReplicas int `json:"surviving_replicas,omitempty"`
	// SparePerStage is the part of ReplicasPerStage that Options.Spare added.
	SparePerStage []int `json:"spare_per_stage"`
	// EstimatedPools counts the pools that were not simulated; see stratifyPools.
	EstimatedPools int `json:"estimated_pools,omitempty"`
	// PoolPolicies holds each simulated pool's policy with the parameters that the search chose.
	PoolPolicies []string     `json:"pool_policies,omitempty"`
	Problem      string       `json:"problem,omitempty"`
	Curve        []CurvePoint `json:"curve,omitempty"`
	// Layout is that of the workers. Machines counts theirs, and is 0 without Options.MachineCores.
	Layout   workload.Layout `json:"layout"`
	Machines int             `json:"machines,omitempty"`
	// Resources is one platform for all pools.
	Resources Resources `json:"platform"`
	// TotalCores has those of the workers' machines, or else one per replica, and those of the platform's machines.
	TotalCores int `json:"total_cores"`
	// Flags selects this fleet in sim, bench, bench init and up.
	Flags string `json:"flags,omitempty"`

	// worstRun is that of the first pool, without spares.
	worstRun *report.Report
}

// sizer finds the fleet of one policy.
type sizer struct {
	// search holds the uncut workload.
	search  Search
	options *Options
	// platform is that of the whole workload with the search's layout.
	platform *probe
	// runSeconds is the measured time to which the search cuts the workload.
	runSeconds float64
	// isFirstPolicy marks a fleet that the plan recommends, which must hold all of a trace that was cut.
	isFirstPolicy bool
}

// sizeFleet returns the smallest fleet of the policy under any of its poolings.
func (s sizer) sizeFleet(ctx context.Context) (best Sizing, err error) {
	policy := s.search.Config.Policy
	poolings := []string{policy}
	if s.search.TunesBaseline {
		if poolings, err = listPoolings(s.search.Config.Workload, policy); err != nil {
			return best, err
		}
	}
	for _, s.search.Config.Policy = range poolings {
		var sizing Sizing
		if sizing, err = s.sizePools(ctx); err != nil && !errors.Is(err, ErrInfeasible) {
			return best, err
		} else if err == nil && (best.Replicas == 0 || sizing.Replicas < best.Replicas) {
			best = sizing
		}
	}
	if best.Policy = policy; best.Replicas == 0 {
		return best, err
	}
	return best, nil
}

// sizePools sizes each of the policy's pools as a deployment of its own, since pools share no workers.
func (s sizer) sizePools(ctx context.Context) (Sizing, error) {
	sizing := Sizing{Policy: s.search.Config.Policy}
	pools, err := newPoolModels(s.search.Config.Workload, sizing.Policy, s.search.CellCount)
	if err != nil {
		return sizing, err
	}
	strata := stratifyPools(pools, maxSimulatedPools)
	sizing.EstimatedPools = len(pools) - len(strata)
	progress := s.newProgress(len(strata))
	s.search.OnTrial = progress.addTrial
	poolSizings := make([]Sizing, len(strata))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, stratum := range strata {
		group.Go(func() error {
			measured, err := s.sizePool(ctx, getRepresentative(stratum).extractWorkload(), len(pools) == 1)
			if err != nil {
				return err
			}
			if i > 0 {
				measured.worstRun = nil // a report of a long trace is large
			}
			poolSizings[i] = extrapolateSizing(measured, stratum)
			progress.addSizedPool()
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return sizing, err
	}
	sizing.worstRun, sizing.ReplicasPerStage = poolSizings[0].worstRun, make([]int, len(poolSizings[0].ReplicasPerStage))
	var curves [][]CurvePoint
	for _, pool := range poolSizings {
		sizing.PoolPolicies, curves = append(sizing.PoolPolicies, pool.Policy), append(curves, pool.Curve)
		for stage, count := range pool.ReplicasPerStage {
			sizing.ReplicasPerStage[stage] += count
		}
	}
	sizing.Curve = combineCurves(curves)
	for stage, count := range sizing.ReplicasPerStage {
		spareCount := int(math.Ceil(s.options.Spare*float64(count) - 1e-9))
		sizing.SparePerStage = append(sizing.SparePerStage, spareCount)
		sizing.ReplicasPerStage[stage] += spareCount
		sizing.Replicas += count + spareCount
	}
	return sizing, nil
}

// addMachines completes a sizing of w. Where any slot runs any stage, it fills every partition's last machine.
func (s sizer) addMachines(sizing *Sizing, w *workload.Workload) {
	sizing.Layout, sizing.Resources = s.search.Config.Layout, s.platform.buildResources(w)
	coreCount := max(s.options.MachineCores, 1)
	s.options.getZoneLoss().addSpareReplicas(sizing, coreCount, s.platform.partitions)
	machineCount := divideUp(sizing.Replicas, coreCount)
	if sizing.Layout.HostsAllStages {
		machineCount = divideUp(machineCount, s.platform.partitions) * s.platform.partitions
		sizing.Replicas = machineCount * coreCount
		sizing.ReplicasPerStage = resizeCounts(sizing.ReplicasPerStage, sizing.Replicas)
	}
	if s.options.MachineCores > 0 {
		sizing.Machines = machineCount
	}
	sizing.TotalCores = machineCount*coreCount + sizing.Resources.Cores
	sizing.Flags = sizing.formatFlags(s.options.Fuse, w)
}

// resizeCounts returns counts in the same proportions whose sum is total.
func resizeCounts(counts []int, total int) []int {
	if sumCounts(counts) == total {
		return slices.Clone(counts)
	}
	weights := make([]float64, len(counts))
	for index, count := range counts {
		weights[index] = float64(count)
	}
	return apportion(total, make([]int, len(counts)), weights)
}

func (s sizer) newProgress(poolCount int) *progress {
	p := &progress{subject: s.search.Config.Policy, report: s.options.OnProgress, poolCount: poolCount, reportedAt: time.Now()}
	p.listsTrials = s.isFirstPolicy && s.search.Config.Layout.HostsAllStages == (s.options.MachineCores > 0)
	if s.isFirstPolicy && !p.listsTrials {
		p.subject += ", " + singleStageLayout
	}
	return p
}

// sizePool sizes one partition of pool, since keys spread each stream evenly over all of them.
func (s sizer) sizePool(ctx context.Context, pool *workload.Workload, isOnlyPool bool) (sizing Sizing, err error) {
	platform := s.platform
	if !isOnlyPool {
		if platform, err = sizePlatform(ctx, pool, s.search.Config.Layout, s.options); err != nil {
			return sizing, err
		}
	}
	s.search.CellCount = platform.applyTo(&s.search.Config, s.options)
	if sizing, err = s.sizeWorkers(ctx, pool.DivideRates(platform.partitions)); err != nil {
		return sizing, err
	}
	for stage := range sizing.ReplicasPerStage {
		sizing.ReplicasPerStage[stage] *= platform.partitions
	}
	for index := range sizing.Curve {
		sizing.Curve[index].Replicas *= platform.partitions
	}
	return sizing, nil
}

// sizeWorkers searches with the first seed on the peak of pool, and then adds
// replicas until the fleet holds on every seed and, if required, the whole trace.
func (s sizer) sizeWorkers(ctx context.Context, pool *workload.Workload) (Sizing, error) {
	screening := s.search
	screening.Config.Workload, screening.Seeds = selectPeak(pool, s.runSeconds), s.search.Seeds[:1]
	// A run that is short beside its deadlines can hold with less than the mean load needs.
	screening.Floor = max(pool.ComputeLowerBound(), screening.Config.Workload.ComputeLowerBound())
	final := screening
	final.Seeds = s.search.Seeds
	if s.isFirstPolicy && pool.IsRecorded() {
		final.Config.Workload = pool
	}
	isCut := final.Config.Workload != screening.Config.Workload
	if !isCut {
		screening.trials = new(trialRunner)
		final.trials = screening.trials
	}
	trial, err := screening.FindMinimum(ctx)
	switch {
	case isCut && errors.Is(err, ErrInfeasible): // the whole trace allows more misses than its peak
		trial, err = final.FindMinimum(ctx)
	case err == nil && (isCut || len(final.Seeds) > 1):
		confirming := final
		confirming.screened = trial
		trial, err = confirming.FindMinimum(ctx)
		if errors.Is(err, ErrInfeasible) && len(final.listPolicies()) > 1 { // other parameters may hold
			trial, err = final.FindMinimum(ctx)
		}
	}
	if err != nil {
		return Sizing{}, err
	}
	sizing := Sizing{Policy: trial[0].Policy, ReplicasPerStage: resizeCounts(trial[0].ReplicasPerStage, trial[0].Replicas), worstRun: trial.FindWorst()}
	if s.options.MeasuresCurves {
		sizing.Curve, err = screening.MeasureCurve(ctx, trial)
	}
	return sizing, err
}
