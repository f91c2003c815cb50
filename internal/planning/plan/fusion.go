package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/planning/workload"
)

const (
	// minFusionSaving is the share of the fleet that fusing must save to be advised. Each
	// machine of a group must host all of its stages, and the searches have a tolerance.
	minFusionSaving = 0.03
	// hopRoundTrips is the time that a request loses at each stage or group, in median round
	// trips. It includes the margin for their tail.
	hopRoundTrips = 2
)

// Fusion is the fleet with the groups of fused stages that promise the fewest replicas.
type Fusion struct {
	// Groups is the value for --fuse.
	Groups           string    `json:"fuse"`
	StageNames       []string  `json:"stage_names"`
	Replicas         int       `json:"replicas"`
	ReplicasPerStage []int     `json:"replicas_per_stage"`
	Resources        Resources `json:"platform"`
	// IsAdvised is set if it saves enough over the plan's own fleet.
	IsAdvised bool `json:"advised"`
}

// buildWithFusion searches with and without more groups at the same time.
func buildWithFusion(ctx context.Context, w *workload.Workload, options Options) (*Plan, error) {
	options.AdvisesFusion = false
	var fused *Plan
	var search errgroup.Group
	search.Go(func() (err error) {
		fused, err = planFusion(ctx, w, options)
		return err
	})
	plan, err := Build(ctx, w, options)
	switch err = cmp.Or(err, search.Wait()); {
	case errors.Is(err, ErrInfeasible) && fused != nil:
		return nil, fmt.Errorf("%w; %d replicas hold with --fuse %s.\n%s", err, fused.Replicas, fused.Groups, fused.formatDeployment())
	case err != nil:
		return nil, err
	case fused != nil:
		plan.Fusion = &Fusion{
			Groups: fused.Groups, StageNames: fused.StageNames, Replicas: fused.Replicas, ReplicasPerStage: fused.ReplicasPerStage,
			Resources: fused.Resources, IsAdvised: float64(fused.Replicas) <= (1-minFusionSaving)*float64(plan.Replicas),
		}
	}
	return plan, nil
}

// planFusion sizes the first policy's fleet with the groups that chooseGroups selects. It
// returns nil if no stages can be fused, or if no fleet holds the workload with those groups.
func planFusion(ctx context.Context, w *workload.Workload, options Options) (*Plan, error) {
	groups, err := chooseGroups(w, &options)
	if err != nil || groups == "" {
		return nil, err
	}
	fused := w.Clone()
	if err := fused.Fuse(groups); err != nil {
		return nil, err
	}
	options.Policies, options.MeasuresCurves, options.isFusionSearch = options.Policies[:1], false, true
	plan, err := Build(ctx, fused, options)
	if errors.Is(err, ErrInfeasible) {
		return nil, nil
	}
	return plan, err
}

// chooseGroups returns the argument of Workload.Fuse with the lowest estimate, or "". It joins
// the two adjacent units that gain most until none are left, without simulating.
func chooseGroups(w *workload.Workload, options *Options) (best string, _ error) {
	candidate, bestReplicas := w.Clone(), math.Inf(1)
	for merges := candidate.ListMerges(); len(merges) > 0; merges = candidate.ListMerges() {
		step, stepReplicas := "", math.Inf(1)
		for _, groups := range merges {
			replicas, err := estimateFusedReplicas(candidate, groups, options)
			if err != nil {
				return "", err
			}
			if step == "" || replicas < stepReplicas {
				step, stepReplicas = groups, replicas
			}
		}
		if stepReplicas < bestReplicas {
			best, bestReplicas = step, stepReplicas
		}
		if err := candidate.Fuse(step); err != nil {
			return "", err
		}
	}
	return best, nil
}

// estimateFusedReplicas applies groups to w.
func estimateFusedReplicas(w *workload.Workload, groups string, options *Options) (replicas float64, _ error) {
	if err := w.Fuse(groups); err != nil {
		return 0, err
	}
	pools, err := newPoolModels(w, options.Policies[0], options.CellCount)
	for _, pool := range pools {
		pool.hopMs = hopRoundTrips * 1000 * options.Platform.RoundTrip.Seconds()
		replicas += pool.estimateReplicas()
	}
	return replicas, err
}

// listFusionAdvice returns no line if the plan has no Fusion.
func (p *Plan) listFusionAdvice() []string {
	fusion := p.Fusion
	switch {
	case fusion == nil:
		return nil
	case !fusion.IsAdvised:
		return []string{fmt.Sprintf("Fusing stages saves little or nothing: the most promising groups, %s, need %d replicas.", fusion.Groups, fusion.Replicas)}
	}
	return []string{fmt.Sprintf("Fusing stages saves %.0f%% if one machine can host each group: %s",
		100*(1-float64(fusion.Replicas)/float64(p.Replicas)), fusion.formatUsage())}
}

// formatUsage omits --replicas, so that a script finds only the plan's own fleet after it.
func (f *Fusion) formatUsage() string {
	return fmt.Sprintf("%d replicas hold with --fuse %s, split as %s, on %s.",
		f.Replicas, f.Groups, strings.Join(formatCounts(f.ReplicasPerStage), ","), f.Resources.formatCounts())
}
