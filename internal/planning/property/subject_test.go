package property

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const (
	defaultPolicy = "deadline"
	// minGroupRequests keeps a share of 1% from depending on a handful of requests.
	minGroupRequests = 2000
	// maxFleetGrowth bounds the search, as a multiple of the planner's estimate.
	maxFleetGrowth = 16
)

// subject is one workload under test.
type subject struct {
	t        *testing.T
	workload *workload.Workload
	// groups partitions the streams, in order of deadline, so that each part expects minGroupRequests.
	groups [][]int
	// requestCounts holds the measured requests of each stream.
	requestCounts []int
	// minimum is the fewest replicas that hold the workload without admission, and 0 if none do.
	minimum int
	// reports caches the runs with admission by fleet size.
	reports map[int]*report.Report
}

func newSubject(t *testing.T, w *workload.Workload) *subject {
	order := make([]int, len(w.Streams))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(w.Streams[a].DeadlineMs, w.Streams[b].DeadlineMs) })
	s := &subject{t: t, workload: w, groups: [][]int{nil}, requestCounts: w.CountMeasuredRequests(), reports: map[int]*report.Report{}}
	groupRequests, remainingRequests := 0.0, w.ComputeTotalRate()*w.DurationSeconds
	for _, index := range order {
		if groupRequests >= minGroupRequests && remainingRequests >= minGroupRequests {
			s.groups, groupRequests = append(s.groups, nil), 0
		}
		requests := w.Streams[index].ComputeMeanRate() * w.DurationSeconds
		groupRequests, remainingRequests = groupRequests+requests, remainingRequests-requests
		s.groups[len(s.groups)-1] = append(s.groups[len(s.groups)-1], index)
	}
	return s
}

// simulate runs variant, which may differ from the subject's workload, with admission on the subject's fleet of the given size.
func (s *subject) simulate(variant *workload.Workload, replicas int) *report.Report {
	return s.runConfig(s.t.Context(), sim.Config{Workload: variant, Policy: defaultPolicy}, replicas)
}

// runConfig returns nil if the policy needs more replicas for its pools, or if ctx is cancelled.
func (s *subject) runConfig(ctx context.Context, config sim.Config, replicas int) *report.Report {
	fleet, err := plan.Split(s.workload, config.Policy, replicas, 1)
	if err != nil {
		return nil
	}
	config.Fleet, config.Platform = fleet, sim.NewLocalPlatform()
	result, err := sim.Run(ctx, config)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	require.NoError(s.t, err)
	return result
}

// isHeldWithoutAdmission ends the run once a group has more misses than the whole run allows it.
func (s *subject) isHeldWithoutAdmission(policy string, replicas int) bool {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	allowedMisses := make([]*float64, len(s.requestCounts)) // by stream; a group shares one count
	for _, group := range s.groups {
		allowed := new(float64)
		for _, stream := range group {
			*allowed += (1 - report.RequiredOnTime) * float64(s.requestCounts[stream])
			allowedMisses[stream] = allowed
		}
	}
	observeMiss := func(miss report.Result) {
		*allowedMisses[miss.Stream]--
		if *allowedMisses[miss.Stream] < 0 {
			cancel()
		}
	}
	return s.isHeld(s.runConfig(ctx, sim.Config{Workload: s.workload, Policy: policy, AdmitAll: true, ObserveMiss: observeMiss}, replicas))
}

func (s *subject) getReport(replicas int) *report.Report {
	if s.reports[replicas] == nil {
		s.reports[replicas] = s.simulate(s.workload, replicas)
	}
	return s.reports[replicas]
}

func (s *subject) listGroupShares(result *report.Report) []float64 {
	shares := make([]float64, len(s.groups))
	for index, group := range s.groups {
		var counts report.Counts
		for _, stream := range group {
			counts.Add(result.Streams[stream].Counts)
		}
		shares[index] = counts.OnTimeShare()
	}
	return shares
}

// isHeld is Report.Holds with groups in place of streams.
func (s *subject) isHeld(result *report.Report) bool {
	return result != nil && s.computeMissShare(result) <= maxMissShare
}

// computeMissShare returns that of the worst group, or that of the largest documents, scaled to the same limit.
func (s *subject) computeMissShare(result *report.Report) float64 {
	return max(1-slices.Min(s.listGroupShares(result)), (1-result.OnTimeLargestPercent)*maxMissShare/(1-report.RequiredOnTimeLargest))
}

func (s *subject) findMinimum() {
	estimate, err := plan.EstimateReplicas(s.workload, defaultPolicy, 1)
	require.NoError(s.t, err)
	holds := func(replicas int) bool { return s.isHeldWithoutAdmission(defaultPolicy, replicas) }
	failing, holding := max(s.workload.ComputeLowerBound(), len(s.workload.Stages))-1, estimate
	for ; !holds(holding); failing, holding = holding, 2*holding {
		if holding >= maxFleetGrowth*estimate {
			return
		}
	}
	for holding-failing > max(holding/100, 1) {
		if middle := (failing + holding) / 2; holds(middle) {
			holding = middle
		} else {
			failing = middle
		}
	}
	s.minimum = holding
}

// scaleFleet returns the size nearest to factor times the minimum that differs from it, or 0 if there is none.
func (s *subject) scaleFleet(factor float64) int {
	replicas := int(math.Round(factor * float64(s.minimum)))
	if factor > 1 {
		return max(replicas, s.minimum+1)
	}
	if replicas = max(min(replicas, s.minimum-1), len(s.workload.Stages)); replicas < s.minimum {
		return replicas
	}
	return 0
}

// listFleets returns the distinct sizes for ascending factors.
func (s *subject) listFleets(factors ...float64) (sizes []int) {
	for _, factor := range factors {
		if replicas := s.scaleFleet(factor); replicas > 0 {
			sizes = append(sizes, replicas)
		}
	}
	return slices.Compact(sizes)
}

// computeTolerance returns 3% of a fleet, or one replica.
func computeTolerance(replicas int) int { return max(replicas*3/100, 1) }
