package property

import (
	"math"
	"slices"

	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// A property holds while its loss, a share of requests, is at most limit.
type property struct {
	name    string
	limit   float64
	measure func(*subject) float64
}

const (
	maxMissShare = 1 - report.RequiredOnTime
	// maxShortageLoss is what a reserved stream may lose if the fleet or the platform has shortageShare of the capacity that it needs.
	maxShortageLoss, shortageShare = 0.3, 0.8
)

// recordedProperties are measured on every recorded workload.
var recordedProperties = []property{
	{"free", maxMissShare, measureAdmissionCost},
	{"on-time", maxMissShare, measureLateShare},
	{"isolated", maxMissShare, measureIsolationLoss},
	{"proportional", maxShortageLoss, measureShortageLoss},
	{"ample", maxMissShare, func(s *subject) float64 { return s.computeMissShare(s.getReport(s.scaleFleet(1.25))) }},
}

// allProperties adds those that take too long for that.
var allProperties = slices.Concat(recordedProperties, []property{
	{"goodput", 0.1, measureGoodputLoss},
	{"monotonic", 0.005, measureMonotonicityLoss},
	{"unbeaten", 0, measureBaselineGain},
})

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

// measureAdmissionCost returns the miss share of the best fleet within the tolerance. It stops at the first that holds.
func measureAdmissionCost(s *subject) float64 {
	limit := s.minimum + computeTolerance(s.minimum)
	loss := s.computeMissShare(s.getReport(limit))
	for replicas := s.minimum; replicas < limit && loss > maxMissShare; replicas += max(s.minimum/100, 1) {
		loss = min(loss, s.computeMissShare(s.getReport(replicas)))
	}
	return loss
}

func measureLateShare(s *subject) (share float64) {
	for _, replicas := range s.listFleets(smallerFleets...) {
		share = max(share, computeLateShare(s.getReport(replicas).Counts))
	}
	return share
}

func computeLateShare(counts report.Counts) float64 {
	return float64(counts.Late) / float64(max(counts.Accepted, 1))
}

// measureShortageLoss raises all rates and reservations, since a small fleet cannot shrink by a given share.
// It returns the largest share of its reserved traffic that a group does not get on time.
func measureShortageLoss(s *subject) (loss float64) {
	variant := s.workload.Clone()
	for index := range variant.Streams {
		variant.Streams[index].Rate /= shortageShare
	}
	result := s.simulate(variant, s.minimum)
	for _, group := range s.groups {
		var reservedSum, lostSum float64
		for _, index := range group {
			reserved := min(float64(result.Streams[index].Offered), variant.Streams[index].Rate*variant.DurationSeconds)
			reservedSum += reserved
			lostSum += max(reserved-float64(result.Streams[index].OnTime), 0)
		}
		loss = max(loss, lostSum/max(reservedSum, 1))
	}
	return loss
}

// measureGoodputLoss takes a fleet's capacity to be the offered requests, scaled by the
// least ratio of a stage's replicas to those that it has in the minimum fleet.
func measureGoodputLoss(s *subject) (loss float64) {
	full := s.getReport(s.minimum).ReplicasPerStage
	for _, replicas := range s.listFleets(smallerFleets...) {
		result, capacityShare := s.getReport(replicas), 1.0
		for stage, count := range result.ReplicasPerStage {
			capacityShare = min(capacityShare, float64(count)/float64(full[stage]))
		}
		loss = max(loss, 1-result.OnTimeShare()/capacityShare)
	}
	return loss
}

// measureMonotonicityLoss returns the most that a group loses by more replicas, or by twice its reservation.
func measureMonotonicityLoss(s *subject) (loss float64) {
	sizes := slices.Concat(s.listFleets(smallerFleets...), []int{s.minimum}, s.listFleets(1.25))
	for index, replicas := range sizes[1:] {
		before, after := s.listGroupShares(s.getReport(sizes[index])), s.listGroupShares(s.getReport(replicas))
		for group := range before {
			loss = max(loss, before[group]-after[group])
		}
	}
	replicas, group := sizes[min(1, len(sizes)-1)], int(s.workload.Seed)%len(s.groups)
	variant := s.workload.Clone()
	for _, index := range s.groups[group] {
		doubleReservation(&variant.Streams[index], variant)
	}
	return max(loss, s.listGroupShares(s.getReport(replicas))[group]-s.listGroupShares(s.simulate(variant, replicas))[group])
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

// measureBaselineGain gives each baseline, without admission, the largest fleet that would beat the default policy.
// If one holds there, it returns the share of the replicas that it saves.
func measureBaselineGain(s *subject) float64 {
	needed := s.findAdmittedMinimum(s.minimum + computeTolerance(s.minimum))
	if needed == 0 {
		needed = s.minimum + computeTolerance(s.minimum) + 1
	}
	replicas := needed - computeTolerance(needed) - 1
	for _, baseline := range []string{"slack", "tiers", "priority", "fifo"} {
		for _, policy := range plan.ListParameterSets(baseline) {
			if s.isHeldWithoutAdmission(policy, replicas) {
				return 1 - float64(replicas)/float64(needed)
			}
		}
	}
	return 0
}

// measureIsolationLoss lets one stream misbehave on a fleet with a quarter to spare, and returns the others' largest loss in an interval.
func measureIsolationLoss(s *subject) (worstLoss float64) {
	w := s.workload
	var candidates []int
	for index := range min(len(w.Streams), 8) {
		if w.Streams[index].ComputeMeanRate() > 0 {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) < 2 {
		return 0
	}
	replicas, offender := s.scaleFleet(1.25), candidates[int(w.Seed)%len(candidates)]
	stream := &w.Streams[offender]
	window := workload.Window{AtSeconds: w.DurationSeconds / 3, ForSeconds: w.DurationSeconds / 2}
	flood, giant, failing := w.Clone(), w.Clone(), w.Clone()
	flood.Events = []workload.Event{{Kind: workload.EventRate, Target: stream.Name, Window: window, Factor: 1 + 3*w.ComputeTotalRate()/stream.Rate}}
	giant.Events = []workload.Event{{Kind: workload.EventSize, Target: stream.Name, Window: window, Factor: 30}}
	failing.Streams[offender].Poison = &workload.Poison{Probability: 0.5, Stage: w.Stages[0].Name, Mode: workload.PoisonError}
	normalLosses := listReservedLosses(w, s.getReport(replicas), offender)
	for _, variant := range []*workload.Workload{flood, giant, failing} {
		for interval, loss := range listReservedLosses(w, s.simulate(variant, replicas), offender) {
			worstLoss = max(worstLoss, loss-normalLosses[interval])
		}
	}
	return worstLoss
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
