package plan

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

// Trial is one fleet's reports, one per seed.
type Trial []*report.Report

// errRunFailed cancels the other runs of a trial.
var errRunFailed = errors.New("a run did not hold")

// RunTrial simulates config once for each seed, in parallel. If
// config.StopsAtFailure is set, the first run that fails ends the trial, which
// then lacks the unfinished runs.
func RunTrial(ctx context.Context, config sim.Config, seeds []uint64) (Trial, error) {
	trial := make(Trial, len(seeds))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, seed := range seeds {
		seeded := config
		seeded.Workload = config.Workload.Clone()
		seeded.Workload.Seed = seed
		group.Go(func() (err error) {
			if trial[i], err = sim.Run(ctx, seeded); err == nil && !trial[i].Holds && config.StopsAtFailure {
				return errRunFailed
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && !errors.Is(err, errRunFailed) {
		return nil, err
	}
	return slices.DeleteFunc(trial, func(r *report.Report) bool { return r == nil }), nil
}

// trialRunner saves simulations in a series of trials of one workload.
type trialRunner struct {
	// hardestSeed is the one that failed last, or nil.
	hardestSeed *uint64
	// held has the runs of the last trial that held.
	held      Trial
	heldFleet workload.Fleet
}

// runTrial is RunTrial for a config that stops at a failure. It runs one seed ahead of the others: the one that
// is likeliest to fail, or whose result it has.
func (r *trialRunner) runTrial(ctx context.Context, config sim.Config, seeds []uint64) (trial Trial, err error) {
	switch {
	case r.held != nil && r.held[0].Policy == config.Policy && reflect.DeepEqual(r.heldFleet, config.Fleet):
		trial = r.held
	case r.hardestSeed != nil:
		trial, err = RunTrial(ctx, config, []uint64{*r.hardestSeed})
	}
	if err == nil && trial.Holds() {
		var others Trial
		others, err = RunTrial(ctx, config, slices.DeleteFunc(slices.Clone(seeds), trial.hasSeed))
		trial = slices.Concat(trial, others)
	}
	return trial, err
}

func (r *trialRunner) record(trial Trial, fleet workload.Fleet) {
	if trial.Holds() {
		r.held, r.heldFleet = trial, fleet
	} else {
		r.hardestSeed = new(trial.FindWorst().Seed)
	}
}

func (t Trial) hasSeed(seed uint64) bool {
	return slices.ContainsFunc(t, func(r *report.Report) bool { return r.Seed == seed })
}

// Holds reports whether the fleet held the workload on every seed.
func (t Trial) Holds() bool {
	return !slices.ContainsFunc(t, func(r *report.Report) bool { return !r.Holds })
}

// FindWorst returns the report that is furthest from holding.
func (t Trial) FindWorst() *report.Report {
	worst := t[0]
	for _, candidate := range t {
		if candidate.ComputeMissRatio() > worst.ComputeMissRatio() {
			worst = candidate
		}
	}
	return worst
}

// String summarizes the trial in one line.
func (t Trial) String() string {
	var worstStreams, largest []string
	for _, run := range t {
		worstStreams = append(worstStreams, report.FormatShare(run.FindWorstStream().OnTimeShare()))
		largest = append(largest, report.FormatShare(run.OnTimeLargestPercent))
	}
	verdict := "fails"
	if t.Holds() {
		verdict = "holds"
	}
	return fmt.Sprintf("%s at %d replicas %v %s: worst stream %s; largest documents %s", t[0].Policy, t[0].Replicas,
		t[0].ReplicasPerStage, verdict, strings.Join(worstStreams, " "), strings.Join(largest, " "))
}

func validateRunCount(count int) error {
	const maxRuns = 1000
	if count < 1 || count > maxRuns {
		return fmt.Errorf("the number of runs must be between 1 and %d, got %d", maxRuns, count)
	}
	return nil
}

// ListSeeds returns count consecutive seeds.
func ListSeeds(first uint64, count int) ([]uint64, error) {
	if err := validateRunCount(count); err != nil {
		return nil, err
	}
	seeds := make([]uint64, count)
	for i := range seeds {
		seeds[i] = first + uint64(i)
	}
	return seeds, nil
}
