package property

import (
	"fmt"
	"math"
	"slices"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

var smallerFleets = []float64{0.45, 0.7, 0.9}

// findAdmittedMinimum returns the fewest replicas, from the subject's minimum up to limit, that hold with admission, or 0.
func (s *subject) findAdmittedMinimum(limit int) int {
	for replicas := s.minimum; replicas <= limit; replicas += max(s.minimum/100, 1) {
		if s.isHeld(s.getReport(replicas)) {
			return replicas
		}
	}
	return 0
}

func checkAdmissionIsFree(s *subject) string {
	limit := s.minimum + computeTolerance(s.minimum)
	if s.findAdmittedMinimum(limit) > 0 || s.isHeld(s.getReport(limit)) {
		return ""
	}
	result := s.getReport(limit)
	return fmt.Sprintf("%d replicas refuse %d of %d, and the worst group has %.2f%% on time",
		limit, result.Refused, result.Offered, 100*slices.Min(s.listGroupShares(result)))
}

func checkAcceptedAreOnTime(s *subject) string {
	for _, replicas := range s.listFleets(smallerFleets...) {
		result := s.getReport(replicas)
		if lateShare := float64(result.Late) / float64(max(result.Accepted, 1)); lateShare > 1-report.RequiredOnTime {
			return fmt.Sprintf("%d replicas make %.2f%% of the accepted requests late, and refuse %d of %d", replicas, 100*lateShare, result.Refused, result.Offered)
		}
	}
	return ""
}

// checkGoodput takes a fleet's capacity to be the offered requests, scaled by the
// least ratio of a stage's replicas to those that it has in the minimum fleet.
func checkGoodput(s *subject) string {
	full := s.getReport(s.minimum).ReplicasPerStage
	for _, replicas := range s.listFleets(smallerFleets...) {
		result, capacityShare := s.getReport(replicas), 1.0
		for stage, count := range result.ReplicasPerStage {
			capacityShare = min(capacityShare, float64(count)/float64(full[stage]))
		}
		if ratio := result.OnTimeShare() / capacityShare; ratio < 0.9 {
			return fmt.Sprintf("%d replicas reach %.0f%% of their capacity", replicas, 100*ratio)
		}
	}
	return ""
}

const maxMonotonicLoss = 0.005

func checkMonotonicity(s *subject) string {
	sizes := slices.Concat(s.listFleets(smallerFleets...), []int{s.minimum}, s.listFleets(1.25))
	for index, replicas := range sizes[1:] {
		before, after := s.listGroupShares(s.getReport(sizes[index])), s.listGroupShares(s.getReport(replicas))
		for group := range before {
			if loss := before[group] - after[group]; loss > maxMonotonicLoss {
				return fmt.Sprintf("%d replicas instead of %d cost group %d %.1f points", replicas, sizes[index], group, 100*loss)
			}
		}
	}
	replicas, group := sizes[min(1, len(sizes)-1)], int(s.workload.Seed)%len(s.groups)
	variant := s.workload.Clone()
	for _, index := range s.groups[group] {
		doubleReservation(&variant.Streams[index], variant)
	}
	loss := s.listGroupShares(s.getReport(replicas))[group] - s.listGroupShares(s.simulate(variant, replicas))[group]
	if loss > maxMonotonicLoss {
		return fmt.Sprintf("twice the reservation costs group %d %.1f points on %d replicas", group, 100*loss, replicas)
	}
	return ""
}

// doubleReservation leaves the stream's arrivals as they are.
func doubleReservation(stream *workload.Stream, w *workload.Workload) {
	series := workload.RateSeries{StepSeconds: w.End().Seconds(), Factors: []float64{1}}
	if stream.RateSeries != nil {
		series = workload.RateSeries{StepSeconds: stream.RateSeries.StepSeconds, Factors: slices.Clone(stream.RateSeries.Factors)}
	}
	for index := range series.Factors {
		series.Factors[index] /= 2
	}
	stream.Rate, stream.RateSeries = 2*stream.Rate, &series
}

// checkBaselines gives each baseline, without admission, the largest fleet that would beat the default policy.
func checkBaselines(s *subject) string {
	needed := s.findAdmittedMinimum(s.minimum + computeTolerance(s.minimum))
	if needed == 0 {
		needed = s.minimum + computeTolerance(s.minimum) + 1
	}
	replicas := needed - computeTolerance(needed) - 1
	for _, baseline := range []string{"slack", "tiers", "priority", "fifo"} {
		for _, policy := range plan.ListParameterSets(baseline) {
			if s.isHeldWithoutAdmission(policy, replicas) {
				return fmt.Sprintf("%s holds with %d replicas instead of %d", policy, replicas, needed)
			}
		}
	}
	return ""
}

// checkIsolation lets one stream misbehave on a fleet with a quarter to spare.
func checkIsolation(s *subject) string {
	w := s.workload
	var candidates []int
	for index := range min(len(w.Streams), 8) {
		if w.Streams[index].ComputeMeanRate() > 0 {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) < 2 {
		return ""
	}
	replicas, offender := s.scaleFleet(1.25), candidates[int(w.Seed)%len(candidates)]
	stream := &w.Streams[offender]
	window := workload.Window{AtSeconds: w.DurationSeconds / 3, ForSeconds: w.DurationSeconds / 2}
	flood, giant, failing := w.Clone(), w.Clone(), w.Clone()
	flood.Events = []workload.Event{{Kind: workload.EventRate, Target: stream.Name, Window: window, Factor: 1 + 3*w.ComputeTotalRate()/stream.Rate}}
	giant.Events = []workload.Event{{Kind: workload.EventSize, Target: stream.Name, Window: window, Factor: 30}}
	failing.Streams[offender].Poison = &workload.Poison{Probability: 0.5, Stage: w.Stages[0].Name, Mode: workload.PoisonError}
	normalLosses := listReservedLosses(w, s.getReport(replicas), offender)
	for index, variant := range []*workload.Workload{flood, giant, failing} {
		for interval, loss := range listReservedLosses(w, s.simulate(variant, replicas), offender) {
			if excess := loss - normalLosses[interval]; excess >= 0.01 {
				return fmt.Sprintf("the %s of %s cost the others %.1f%% in interval %d of %d on %d replicas",
					[]string{"flood", "giant documents", "failing documents"}[index], stream.Name, 100*excess, interval, len(normalLosses), replicas)
			}
		}
	}
	return ""
}

// listReservedLosses returns the share of the other streams' reserved traffic that was not on time,
// for each second or, if a second holds too few requests, for each run of seconds with 1,000.
func listReservedLosses(w *workload.Workload, result *report.Report, offender int) (losses []float64) {
	const minIntervalRequests = 1000
	secondCount := len(result.Streams[0].OfferedBySecond)
	otherRate := w.ComputeTotalRate() - w.Streams[offender].ComputeMeanRate()
	length := min(int(math.Ceil(minIntervalRequests/otherRate)), secondCount)
	for start := 0; start+length <= secondCount; start += length {
		var reservedSum, lostSum float64
		for index, stream := range result.Streams {
			if index != offender {
				reserved := min(sumCounts(stream.OfferedBySecond[start:start+length]), w.Streams[index].Rate*float64(length))
				reservedSum += reserved
				lostSum += max(reserved-sumCounts(stream.OnTimeBySecond[start:start+length]), 0)
			}
		}
		losses = append(losses, lostSum/max(reservedSum, minIntervalRequests/2))
	}
	return losses
}

func sumCounts(counts []int64) (sum float64) {
	for _, count := range counts {
		sum += float64(count)
	}
	return sum
}
