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
	firstStep = 0.08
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
	// TunesBaseline lets a fleet hold with any of a baseline's parameter sets,
	// unless the policy states parameters.
	TunesBaseline bool
	// OnTrial, if set, is called after each simulated fleet.
	OnTrial func(Trial)
}

// FindMinimum returns the runs of the smallest fleet that holds on every seed.
func (s Search) FindMinimum(ctx context.Context) (Trial, error) {
	estimate, err := EstimateReplicas(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return nil, err
	}
	minimum, err := countMinimumReplicas(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return nil, err
	}
	sizes := bracket{failing: minimum - 1, current: max(int(startShare*float64(estimate)), minimum), limit: min(maxGrowth*estimate, maxReplicas), step: firstStep}
	if s.Start > 0 {
		sizes.current, sizes.limit, sizes.step = max(s.Start, minimum), max(s.Start, sizes.limit), firstStep/2
	}
	policies := []string{s.Config.Policy}
	if s.TunesBaseline {
		policies = ListParameterSets(s.Config.Policy)
	}
	s.Config.StopAtMissRatio = stopAtMissRatio
	var best Trial
	for {
		trial, err := s.tryPolicies(ctx, policies, sizes.current)
		switch {
		case err != nil:
			return nil, err
		case trial.Holds():
			best = trial
		case sizes.current >= sizes.limit:
			return nil, describeInfeasible(trial)
		}
		if sizes.advance(trial.Holds(), s.Tolerance) {
			return best, nil
		}
	}
}

// tryPolicies returns the first trial that holds, and moves its policy to the
// front for the next size. If none holds, it returns the last.
func (s Search) tryPolicies(ctx context.Context, policies []string, replicas int) (trial Trial, err error) {
	for index, policy := range policies {
		s.Config.Policy = policy
		if trial, err = s.runSize(ctx, replicas); err != nil {
			return nil, err
		}
		if s.OnTrial != nil {
			s.OnTrial(trial)
		}
		if trial.Holds() {
			policies[0], policies[index] = policy, policies[0]
			break
		}
	}
	return trial, nil
}

func (s Search) runSize(ctx context.Context, replicas int) (trial Trial, err error) {
	if s.Config.Fleet, err = Split(s.Config.Workload, s.Config.Policy, replicas, s.CellCount); err != nil {
		return nil, err
	}
	return RunTrial(ctx, s.Config, s.Seeds)
}

// ListParameterSets returns a policy with its defaults, and with the
// neighbouring values that were best on some workload.
func ListParameterSets(policy string) []string {
	var parameterSets []string
	switch {
	case policy == "slack":
		parameterSets = []string{"margin=0.1,floor=1.35", "margin=0.2,floor=1.75", "margin=0.15,floor=2.2", "margin=0.03,floor=1.1", "margin=0.1,floor=3"}
	case slices.Contains([]string{"tiers", "silo", "priority", "fifo"}, policy):
		parameterSets = []string{"share=0.68", "share=0.84", "share=0.58", "share=0.92"}
	}
	policies := []string{policy}
	for _, parameters := range parameterSets {
		policies = append(policies, policy+":"+parameters)
	}
	return policies
}

func describeInfeasible(trial Trial) error {
	run := trial.FindWorst()
	stream := run.FindWorstStream()
	return fmt.Errorf("%w under policy %s: at %d replicas, stream %q has %s on time (deadline %g ms, p99 latency %.0f ms) and the largest documents %s",
		ErrInfeasible, run.Policy, run.Replicas, stream.Name, report.FormatShare(stream.OnTimeShare()), stream.DeadlineMs,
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
	case b.holding == 0:
		b.current = min(b.current+distance, b.limit)
	case b.holding-b.failing <= max(int(tolerance*float64(b.holding)), 1):
		return true
	default:
		b.current = max(b.holding-distance, (b.failing+b.holding)/2)
	}
	return false
}
