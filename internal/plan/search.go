package plan

import (
	"context"
	"errors"
	"math"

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
	// OnTrial, if set, is called after each simulated fleet.
	OnTrial func(Trial)
}

// Minimum is the result of a search.
type Minimum struct {
	Fleet workload.Fleet
	// Trial holds the runs of Fleet. After ErrInfeasible it holds the last runs.
	Trial Trial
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
	if len(pools) == 1 {
		s.Config.StopAtMissRatio = stopAtMissRatio
	} else {
		// Admission looks at the whole cell, so one short pool would fail the others.
		s.Config.AdmitAll = true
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
		isDone, holds := true, true
		for i, pool := range pools {
			poolHolds := trial.Holds() || (len(pools) > 1 && pool.holdsIn(trial))
			if !poolHolds && brackets[i].current >= brackets[i].limit {
				return Minimum{s.Config.Fleet, trial}, ErrInfeasible
			}
			holds = holds && poolHolds
			isDone = brackets[i].advance(poolHolds, s.Tolerance) && isDone
		}
		if holds {
			best = Minimum{s.Config.Fleet, trial}
		}
		if isDone && (holds || (len(pools) == 1 && best.Fleet != nil)) {
			return best, nil
		}
	}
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
