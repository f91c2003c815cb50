package plan

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/report"
	"example.com/vireo/internal/sim"
)

// Trial is one fleet's reports, one per seed.
type Trial []*report.Report

// RunTrial simulates config once for each seed, in parallel.
func RunTrial(ctx context.Context, config sim.Config, seeds []uint64) (Trial, error) {
	trial := make(Trial, len(seeds))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, seed := range seeds {
		seeded := config
		seeded.Workload = config.Workload.Clone()
		seeded.Workload.Seed = seed
		group.Go(func() (err error) {
			trial[i], err = sim.Run(ctx, seeded)
			return err
		})
	}
	return trial, group.Wait()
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

// ListSeeds returns count consecutive seeds.
func ListSeeds(first uint64, count int) ([]uint64, error) {
	const maxRuns = 1000
	if count < 1 || count > maxRuns {
		return nil, fmt.Errorf("the number of runs must be between 1 and %d, got %d", maxRuns, count)
	}
	seeds := make([]uint64, count)
	for i := range seeds {
		seeds[i] = first + uint64(i)
	}
	return seeds, nil
}
