package plan

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
)

const (
	// stopAtMissRatio ends a simulation that can no longer hold. It is above 1
	// because a stream may offer more requests than its mean rate predicts.
	stopAtMissRatio = 1.4
	// maxGrowth bounds a fleet's size, as a multiple of its estimate.
	maxGrowth = 8
	// startShare removes the room to spare from an estimate. It errs on the low
	// side, because a run that fails stops early.
	startShare = 0.74
	// firstStep is the first relative step away from the start; each further one doubles.
	firstStep, firstStepFromKnownSize = 0.08, 0.02
)

// ErrInfeasible means that no fleet of a plausible size holds the workload.
var ErrInfeasible = errors.New("no fleet holds the workload")

// Search describes a search for the fewest replicas that hold a workload when
// Split divides them.
type Search struct {
	// Config is simulated with each candidate fleet in place of its own.
	Config    sim.Config
	CellCount int
	// Seeds lists the runs that a fleet must all hold.
	Seeds []uint64
	// Tolerance is the share of the fleet by which the result may exceed the minimum.
	Tolerance float64
	// Start is the first fleet size to try; 0 selects an estimate.
	Start int
	// Floor is the smallest fleet size to try.
	Floor int
	// TunesBaseline lets a fleet hold with any of a baseline's parameter sets,
	// except those that the policy states; see ListParameterSets.
	TunesBaseline bool
	// OnTrial, if set, is called after each simulated fleet.
	OnTrial func(Trial)

	// firstPolicy, if set, is the parameter set that tuning starts with.
	firstPolicy string
}

// FindMinimum returns the runs of the smallest fleet that holds on every seed.
func (s Search) FindMinimum(ctx context.Context) (Trial, error) {
	initial, err := s.newBracket()
	if err != nil {
		return nil, err
	}
	s.Config.StopAtMissRatio = stopAtMissRatio
	var best Trial
	sizes := initial
	for _, s.Config.Policy = range s.listPolicies() {
		trial, err := s.bisect(ctx, sizes)
		if err != nil {
			return nil, err
		}
		if best == nil || trial.Holds() {
			best = trial
		}
		// A further parameter set costs one trial, unless it holds with fewer replicas.
		if sizes = initial; !best.Holds() {
			sizes.current = sizes.limit
		} else if sizes.startBelow(best[0].Replicas, s.Tolerance) {
			break
		}
	}
	if !best.Holds() {
		return nil, describeInfeasible(best)
	}
	return best, nil
}

func (s Search) newBracket() (bracket, error) {
	estimate, err := EstimateReplicas(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return bracket{}, err
	}
	minimum, err := countMinimumReplicas(s.Config.Workload, s.Config.Policy, s.CellCount)
	minimum = max(minimum, s.Floor)
	sizes := bracket{failing: minimum - 1, current: max(int(startShare*float64(estimate)), minimum), step: firstStep}
	if s.Start > 0 {
		sizes.current, sizes.step = max(s.Start, minimum), firstStepFromKnownSize
	}
	sizes.limit = max(min(maxGrowth*estimate, maxReplicas), sizes.current)
	return sizes, err
}

// listPolicies returns the parameter sets to try.
func (s Search) listPolicies() []string {
	if !s.TunesBaseline {
		return []string{s.Config.Policy}
	}
	policies := ListParameterSets(s.Config.Policy)
	first := max(slices.Index(policies, s.firstPolicy), 0)
	policies[0], policies[first] = policies[first], policies[0]
	return policies
}

// bisect returns the smallest trial that holds, or the last one if none does.
func (s Search) bisect(ctx context.Context, sizes bracket) (best Trial, err error) {
	for {
		trial, err := s.runSize(ctx, sizes.current)
		if err != nil {
			return nil, err
		}
		if s.OnTrial != nil {
			s.OnTrial(trial)
		}
		if trial.Holds() || best == nil || !best.Holds() {
			best = trial
		}
		if sizes.advance(trial.Holds(), s.Tolerance) {
			return best, nil
		}
	}
}

func (s Search) runSize(ctx context.Context, replicas int) (trial Trial, err error) {
	if s.Config.Fleet, err = Split(s.Config.Workload, s.Config.Policy, replicas, s.CellCount); err != nil {
		return nil, err
	}
	return RunTrial(ctx, s.Config, s.Seeds)
}

func describeInfeasible(trial Trial) error {
	run := trial.FindWorst()
	stream := run.FindWorstStream()
	return fmt.Errorf("%w under policy %s: at %d replicas, stream %q has %s on time "+
		"(%d late, %d refused, %d failed; deadline %g ms, p99 latency %.0f ms) and the largest documents %s",
		ErrInfeasible, run.Policy, run.Replicas, stream.Name, report.FormatShare(stream.OnTimeShare()), stream.Late, stream.Refused, stream.Failed, stream.DeadlineMs,
		stream.LatencyMs.P99, report.FormatShare(run.OnTimeLargestPercent))
}

// bracket is the state of a bisection that starts without bounds.
type bracket struct {
	// failing is the largest size known to fail, and holding the smallest that held, or 0.
	failing, holding int
	current, limit   int
	step             float64
}

// advance records the result at the current size and chooses the next. It
// reports whether the bracket is closed.
func (b *bracket) advance(holds bool, tolerance float64) bool {
	if holds {
		b.holding = b.current
	} else {
		b.failing = b.current
	}
	distance := max(int(b.step*float64(b.current)), 1)
	b.step *= 2
	switch {
	case b.holding == 0 && b.current >= b.limit:
		return true
	case b.holding == 0:
		b.current = min(b.current+distance, b.limit)
	case b.holding-b.failing <= computeResolution(b.holding, tolerance):
		return true
	default:
		b.current = max(b.holding-distance, (b.failing+b.holding)/2)
	}
	return false
}

// startBelow continues from a size that is known to hold. It reports whether the bracket is closed.
func (b *bracket) startBelow(holding int, tolerance float64) bool {
	b.holding, b.current, b.step = holding, holding-computeResolution(holding, tolerance), firstStepFromKnownSize
	return b.current <= b.failing
}

// computeResolution returns the smallest difference from replicas that a search resolves.
func computeResolution(replicas int, tolerance float64) int {
	return max(int(tolerance*float64(replicas)), 1)
}
