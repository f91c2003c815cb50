package plan

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A search whose runs have minLookaheadRequests simulates the fleets of its next lookaheadDepth steps at once.
const minLookaheadRequests, lookaheadDepth = 300_000, 3

// speculativeTrials limits the trials that no search needs yet, so that they take only idle cores.
var speculativeTrials = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0) / 2))

// candidate is one fleet that a bisection may reach.
type candidate struct {
	// counts is nil for a size below the sum of the minima.
	counts [][]int
	// getTrial simulates it once.
	getTrial func() (Trial, error)
	cancel   context.CancelFunc
}

// listReachable returns the sizes that the next depth steps can try, the nearest first.
func (b *bracket) listReachable(depth int, tolerance float64) (sizes []int) {
	for level := []bracket{*b}; depth > 0; depth-- {
		var next []bracket
		for _, state := range level {
			sizes = append(sizes, state.current)
			for _, holds := range []bool{false, true} {
				if advanced := state; !advanced.advance(holds, tolerance) {
					next = append(next, advanced)
				}
			}
		}
		level = next
	}
	return sizes
}

// runSteps advances sizes by up to depth steps, and reports whether it is closed. It splits all their
// fleets first, so the result does not depend on how many were simulated ahead.
func (s *searchState) runSteps(ctx context.Context, sizes *bracket, depth int) (isClosed bool, _ error) {
	var speculations sync.WaitGroup
	defer speculations.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	candidates := map[int]candidate{}
	for _, size := range sizes.listReachable(depth, s.Tolerance) {
		if _, exists := candidates[size]; exists {
			continue
		}
		added := s.newCandidate(ctx, size)
		candidates[size] = added
		if size != sizes.current && added.counts != nil && speculativeTrials.TryAcquire(1) {
			speculations.Go(func() {
				defer speculativeTrials.Release(1)
				_, _ = added.getTrial() // the step that needs it gets the error
			})
		}
	}
	for ; depth > 0; depth-- {
		holds, err := s.tryCandidate(candidates[sizes.current])
		if err != nil || sizes.advance(holds, s.Tolerance) {
			return true, err
		}
		reachable := sizes.listReachable(depth-1, s.Tolerance)
		for size, other := range candidates {
			if !slices.Contains(reachable, size) {
				other.cancel()
			}
		}
	}
	return false, nil
}

func (s *searchState) newCandidate(ctx context.Context, replicas int) (added candidate) {
	ctx, added.cancel = context.WithCancel(ctx)
	if replicas < s.splitter.sumMinima(replicas) {
		return added
	}
	config, runner := s.Config, *s.trials
	added.counts = s.splitter.divide(replicas)
	config.Fleet = spreadOverCells(added.counts, s.CellCount)
	added.getTrial = sync.OnceValues(func() (Trial, error) { return runner.runTrial(ctx, config, s.Seeds) })
	return added
}
