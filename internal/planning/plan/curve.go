package plan

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
)

// CurvePoint is the worst result of one fleet size.
type CurvePoint struct {
	Replicas          int     `json:"replicas"`
	WorstStreamOnTime float64 `json:"worst_stream_on_time"`
}

// MeasureCurve simulates fleets around the one that minimum describes, on the
// seed that was worst for it. It always returns the same number of points.
func (s Search) MeasureCurve(ctx context.Context, minimum Trial) ([]CurvePoint, error) {
	worst := minimum.FindWorst()
	s.Config.Policy, s.Seeds = worst.Policy, []uint64{worst.Seed}
	pools, err := newPoolModels(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return nil, err
	}
	factors := []float64{0.9, 0.94, 0.97, 1, 1.05, 1.15}
	curve := make([]CurvePoint, len(factors))
	group, ctx := errgroup.WithContext(ctx)
	for i, factor := range factors {
		group.Go(func() error {
			config, counts := s.Config, make([]int, len(worst.ReplicasPerStage))
			for stage, count := range worst.ReplicasPerStage {
				counts[stage] = max(int(math.Round(factor*float64(count))), min(count, len(pools)))
			}
			var err error
			config.Fleet, err = SplitStages(config.Workload, config.Policy, counts, s.CellCount)
			if err != nil {
				return err
			}
			trial, err := RunTrial(ctx, config, s.Seeds)
			if err == nil {
				curve[i] = CurvePoint{trial[0].Replicas, trial[0].FindWorstStream().OnTimeShare()}
			}
			return err
		})
	}
	return curve, group.Wait()
}

// combineCurves returns the curve of pools that are scaled together.
func combineCurves(curves [][]CurvePoint) []CurvePoint {
	combined := slices.Clone(curves[0])
	for _, curve := range curves[1:] {
		for i, point := range curve {
			combined[i] = CurvePoint{combined[i].Replicas + point.Replicas, min(combined[i].WorstStreamOnTime, point.WorstStreamOnTime)}
		}
	}
	return combined
}
