package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
)

const (
	// maxGrowth bounds a fleet's size, as a multiple of its estimate.
	maxGrowth = 8
	// startShare removes the room to spare from an estimate. It errs on the low
	// side, because a run that fails stops early.
	startShare = 0.74
	// firstStep is the first relative step away from the start; each further one doubles, up to maxStep.
	firstStep, firstStepFromKnownSize, maxStep = 0.08, 0.02, 0.32
	// maxFailedSplits is the number of other splits that are tried just below the smallest fleet that held.
	maxFailedSplits = 2
)

// ErrInfeasible means that no fleet of a plausible size holds the workload.
var ErrInfeasible = errors.New("no fleet holds the workload")

// Search describes a search for the fewest replicas that hold a workload. It starts with the
// proportions of Split, and shifts replicas to the stages at which a fleet fails.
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

	// screened, if set, is the result of a search of one pool on fewer seeds or a part of the workload. It gives
	// the parameter set, and the minimum of each stage.
	screened Trial
	// trials may be shared by the searches of one workload.
	trials *trialRunner
}

// searchState is a Search in progress.
type searchState struct {
	Search
	splitter    *splitter
	stepsAtOnce int
	// best is the smallest trial that held, with bestCounts, or else the first of the largest size.
	best       Trial
	bestCounts [][]int
}

// FindMinimum returns the runs of the smallest fleet that holds on every seed.
func (s Search) FindMinimum(ctx context.Context) (Trial, error) {
	splitter, err := newSplitter(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return nil, err
	}
	if s.screened != nil {
		s.Start = s.screened[0].Replicas
		s.Floor = max(s.Floor, s.Start)
	}
	if s.screened != nil && s.dependsOnSplit() {
		splitter.minima[0] = listFixedMinima(s.screened[0].ReplicasPerStage)
	}
	s.Config.StopsAtFailure = true
	s.Floor, s.trials = max(s.Floor, splitter.sumMinima(0)), cmp.Or(s.trials, new(trialRunner))
	state := &searchState{Search: s, splitter: splitter, stepsAtOnce: 1}
	if w := s.Config.Workload; w.ComputeTotalRate()*w.DurationSeconds >= minLookaheadRequests {
		state.stepsAtOnce = lookaheadDepth
	}
	for _, state.Config.Policy = range s.listPolicies() {
		if err := state.searchPolicy(ctx); err != nil {
			return nil, err
		}
	}
	if !state.best.Holds() {
		return nil, describeInfeasible(state.best)
	}
	if s.screened == nil && s.dependsOnSplit() {
		err = state.tryOtherSplits(ctx)
	}
	return state.best, err
}

// dependsOnSplit is false if any slot runs any stage.
func (s Search) dependsOnSplit() bool { return !s.Config.Layout.HostsAllStages }

// listPolicies returns the parameter sets to try.
func (s Search) listPolicies() []string {
	switch {
	case s.screened != nil:
		return []string{s.screened[0].Policy}
	case s.TunesBaseline:
		return ListParameterSets(s.Config.Policy)
	}
	return []string{s.Config.Policy}
}

// searchPolicy tries to improve on the best fleet. A further parameter set costs one trial, unless it holds with fewer replicas.
func (s *searchState) searchPolicy(ctx context.Context) error {
	previousSize := s.getBestSize()
	if previousSize == 0 {
		return s.searchFromEstimate(ctx)
	}
	previousMinima := s.splitter.minima
	s.splitter.adoptCounts(s.bestCounts)
	err := s.searchBelowBest(ctx)
	if s.getBestSize() == previousSize {
		s.splitter.minima = previousMinima
	}
	return err
}

// tryOtherSplits repeats the size below the best one, whose split changes with each failure.
func (s *searchState) tryOtherSplits(ctx context.Context) error {
	s.Config.Policy = s.best[0].Policy
	for failedCount := 0; failedCount < maxFailedSplits; {
		size := s.getBestSize()
		if err := s.searchBelowBest(ctx); err != nil {
			return err
		}
		failedCount++
		if s.getBestSize() < size {
			failedCount = 0
		}
	}
	return nil
}

// getBestSize returns 0 until a fleet has held.
func (s *searchState) getBestSize() int { return sumCounts(slices.Concat(s.bestCounts...)) }

func (s *searchState) searchFromEstimate(ctx context.Context) error {
	estimate, err := EstimateReplicas(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return err
	}
	sizes := bracket{failing: s.Floor - 1, current: max(int(startShare*float64(estimate)), s.Floor), step: firstStep}
	if s.Start > 0 {
		sizes.current, sizes.step = max(s.Start, s.Floor), firstStepFromKnownSize
	}
	sizes.limit = max(min(maxGrowth*estimate, maxReplicas), sizes.current)
	if s.best != nil { // another parameter set has failed at every size
		s.splitter.resetMinima()
		sizes.current = sizes.limit
	}
	return s.bisect(ctx, sizes)
}

func (s *searchState) searchBelowBest(ctx context.Context) error {
	sizes := bracket{failing: s.Floor - 1}
	if sizes.startBelow(s.getBestSize(), s.Tolerance) {
		return nil
	}
	return s.bisect(ctx, sizes)
}

func (s *searchState) bisect(ctx context.Context, sizes bracket) error {
	for {
		isClosed, err := s.runSteps(ctx, &sizes, s.stepsAtOnce)
		if isClosed {
			return err
		}
	}
}

// tryCandidate takes a size below the sum of the minima to fail.
func (s *searchState) tryCandidate(fleet candidate) (holds bool, _ error) {
	counts := fleet.counts
	if counts == nil {
		return false, nil
	}
	trial, err := fleet.getTrial()
	if err != nil {
		return false, err
	}
	s.trials.record(trial, spreadOverCells(counts, s.CellCount))
	if s.OnTrial != nil {
		s.OnTrial(trial)
	}
	if trial.Holds() {
		s.best, s.bestCounts = trial, counts
		return true, nil
	}
	if s.best == nil || (!s.best.Holds() && trial[0].Replicas > s.best[0].Replicas) {
		s.best = trial
	}
	if s.dependsOnSplit() {
		s.splitter.relieveBottleneck(trial.FindWorst(), counts)
	}
	return false, nil
}

func describeInfeasible(trial Trial) error {
	run := trial.FindWorst()
	stream := run.FindWorstStream()
	err := fmt.Errorf("%w under policy %s: at %d replicas, stream %q has %s on time "+
		"(%d late, %d refused, %d failed; deadline %g ms, p99 latency %.0f ms) and the largest documents %s",
		ErrInfeasible, run.Policy, run.Replicas, stream.Name, report.FormatShare(stream.OnTimeShare()), stream.Late, stream.Refused, stream.Failed, stream.DeadlineMs,
		stream.LatencyMs.P99, report.FormatShare(run.OnTimeLargestPercent))
	if stream.Offered-stream.OnTime == 1 {
		return fmt.Errorf("%w; one miss fails a stream with under 100 requests, so merge small streams or plan a longer period", err)
	}
	return err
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
	b.step = min(2*b.step, maxStep)
	switch {
	case b.holding == 0 && b.current >= b.limit:
		return true
	case b.holding == 0 && b.current >= b.limit/4: // replicas are probably not what is missing
		b.current = b.limit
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
