package plan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/vireo/internal/report"
	"example.com/vireo/internal/sim"
	"example.com/vireo/internal/workload"
)

const (
	// stopAtMissRatio ends a simulation that can no longer hold.
	stopAtMissRatio = 1.5
	// maxGrowth bounds a pool's size, as a multiple of its estimate.
	maxGrowth = 6
	// initialStep is the first relative step away from the estimate; each further one doubles.
	initialStep = 0.12
)

// ErrInfeasible means that no fleet of a plausible size holds the workload.
var ErrInfeasible = errors.New("no fleet holds the workload")

// Search describes a search for the fewest replicas.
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
	// CompletesRuns simulates to the end even a fleet that has already failed,
	// so that its point on the curve is exact.
	CompletesRuns bool
	// OnTrial, if set, is called after each simulated fleet.
	OnTrial func(Trial)
}

// Minimum is the result of a search.
type Minimum struct {
	Fleet workload.Fleet
	// Trial holds the runs of Fleet. After ErrInfeasible it holds the last runs.
	Trial Trial
	// Curve holds the worst stream's on-time share at each size tried, by size.
	Curve []CurvePoint
}

// CurvePoint is the worst result of one fleet size.
type CurvePoint struct {
	Replicas          int     `json:"replicas"`
	WorstStreamOnTime float64 `json:"worst_stream_on_time"`
}

func (m *Minimum) addCurvePoint(trial Trial) {
	point := CurvePoint{trial[0].Replicas, 1}
	for _, run := range trial {
		point.WorstStreamOnTime = min(point.WorstStreamOnTime, run.FindWorstStream().OnTimeShare())
	}
	m.Curve = append(m.Curve, point)
	slices.SortStableFunc(m.Curve, func(a, b CurvePoint) int { return a.Replicas - b.Replicas })
}

// bracket is the state of the bisection of one pool.
type bracket struct {
	// failing is the largest size that failed, and holding the smallest that held, or 0.
	failing, holding int
	hasFailed        bool
	current, limit   int
	step             float64
}

// FindMinimum returns the smallest fleet that holds on every seed. Pools share
// no workers, so one simulation advances the bisection of all of them.
func (s Search) FindMinimum(ctx context.Context) (Minimum, error) {
	pools, err := newPoolModels(s.Config.Workload, s.Config.Policy, s.CellCount)
	if err != nil {
		return Minimum{}, err
	}
	if len(pools) > 1 {
		// Admission looks at the whole cell, so one short pool would fail the others.
		s.Config.AdmitAll = true
	} else if !s.CompletesRuns {
		s.Config.StopAtMissRatio = stopAtMissRatio
	}
	brackets := s.newBrackets(pools)
	var best Minimum
	for {
		sizes := make([]int, len(pools))
		for i := range brackets {
			sizes[i] = brackets[i].current
		}
		s.Config.Fleet = splitPools(pools, sizes, s.CellCount)
		trial, err := RunTrial(ctx, s.Config, s.Seeds)
		if err != nil {
			return Minimum{}, err
		}
		if s.OnTrial != nil {
			s.OnTrial(trial)
		}
		best.addCurvePoint(trial)
		isDone, holds := true, true
		for i, pool := range pools {
			poolHolds := trial.Holds() || (len(pools) > 1 && pool.holdsIn(trial))
			if !poolHolds && brackets[i].current >= brackets[i].limit {
				return Minimum{s.Config.Fleet, trial, best.Curve}, describeInfeasible(trial)
			}
			holds = holds && poolHolds
			isDone = brackets[i].advance(poolHolds, s.Tolerance) && isDone
		}
		if holds && (best.Fleet == nil || trial[0].Replicas < best.Trial[0].Replicas) {
			best.Fleet, best.Trial = s.Config.Fleet, trial
		}
		if isDone && best.Fleet != nil && (holds || len(pools) == 1) {
			return best, nil
		}
	}
}

func describeInfeasible(trial Trial) error {
	run := trial.FindWorst()
	stream := run.FindWorstStream()
	return fmt.Errorf("%w under policy %s: at %d replicas, stream %q has %s on time (deadline %g ms, p99 latency %.0f ms) and the largest documents %s",
		ErrInfeasible, run.Policy, run.Replicas, stream.Name, report.FormatShare(stream.OnTimeShare()), stream.DeadlineMs,
		stream.LatencyMs.P99, report.FormatShare(run.OnTimeLargestPercent))
}

func (s Search) newBrackets(pools []*poolModel) []bracket {
	minimum := s.CellCount * len(s.Config.Workload.Stages)
	estimateSum := 0.0
	for _, pool := range pools {
		estimateSum += pool.estimateReplicas()
	}
	brackets := make([]bracket, len(pools))
	for i, pool := range pools {
		estimate := pool.estimateReplicas()
		brackets[i] = bracket{failing: minimum - 1, limit: min(maxGrowth*max(int(estimate), minimum), maxReplicas), step: initialStep}
		if s.Start > 0 {
			estimate *= float64(s.Start) / estimateSum
			brackets[i].step /= 4
		}
		brackets[i].current = min(max(int(math.Round(estimate)), minimum), brackets[i].limit)
	}
	return brackets
}

// advance records the result at the current size and chooses the next. It
// reports whether the bracket is closed; current is then the size that held.
func (b *bracket) advance(holds bool, tolerance float64) bool {
	if holds {
		b.holding = b.current
	} else {
		b.failing, b.hasFailed = b.current, true
		if b.holding == b.current {
			// With other random delays, a size that held before can fail.
			b.holding, b.step = 0, tolerance
		}
	}
	distance := max(int(b.step*float64(b.current)), 1)
	switch {
	case b.holding == 0:
		b.current = min(b.current+distance, b.limit)
	case b.holding-b.failing <= max(int(tolerance*float64(b.holding)), 1):
		b.current = b.holding
		return true
	case !b.hasFailed:
		b.current = max(b.current-distance, (b.failing+b.holding)/2)
	default:
		b.current = (b.failing + b.holding) / 2
	}
	b.step *= 2
	return false
}

// holdsIn applies the criteria of a whole workload to the pool's streams.
func (p *poolModel) holdsIn(trial Trial) bool {
	for _, run := range trial {
		var offered, onTimeLargest float64
		for _, stream := range p.streams {
			result := &run.Streams[p.workload.StreamIndex(stream.Name)]
			if result.OnTimeShare() < report.RequiredOnTime {
				return false
			}
			offered += float64(result.Offered)
			onTimeLargest += float64(result.Offered) * result.OnTimeLargestPercent
		}
		if onTimeLargest < report.RequiredOnTimeLargest*offered {
			return false
		}
	}
	return true
}
