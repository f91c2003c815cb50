package report

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// This file assigns each miss to every fault that can have caused it: the fault began before the
// request missed, and the request was sent before the cluster had recovered from the fault.

// settledSteps on time after a fault and its undo separate later misses from that fault.
const settledSteps = 5 * stepsPerSecond

// missGroup identifies the misses that no fault can tell apart.
type missGroup struct {
	// sentStep is an index in the timeline.
	sentStep int
	// begunFaultCount faults had begun when the requests missed.
	begunFaultCount int
}

// missLog counts the requests that were not on time.
type missLog struct {
	// faults is in order of time.
	faults []Fault
	counts map[missGroup]int64
}

// faultScope describes the misses that one fault can have caused.
type faultScope struct {
	index int
	// endStep follows the last step whose requests the fault can have affected.
	endStep int
	// The fault had been undone, and requests were on time again at recoveredStep, before the fault
	// at successorIndex began. Without such a fault, successorIndex is the number of faults.
	successorIndex, recoveredStep int
}

func (s faultScope) contains(group missGroup) bool {
	return group.begunFaultCount > s.index && group.sentStep < s.endStep &&
		(group.begunFaultCount <= s.successorIndex || group.sentStep < s.recoveredStep)
}

// listPlannedFaults returns the faults that begin before the traffic ends.
func listPlannedFaults(w *workload.Workload) (faults []Fault) {
	for _, fault := range w.Faults {
		if fault.AtSeconds < w.DurationSeconds {
			faults = append(faults, NewFault(&fault, fault.AtSeconds))
		}
	}
	return faults
}

// SetFaults replaces the workload's faults with those that a real run injected. It must precede
// Record. It sorts faults, and keeps the slice until BuildReport.
func (c *Collector) SetFaults(faults []Fault) {
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Seconds, b.Seconds) })
	c.misses = missLog{faults: faults, counts: map[missGroup]int64{}}
}

// recordMiss dates a miss by its answer or its deadline, whichever came first.
func (c *Collector) recordMiss(result Result) {
	faults := c.misses.faults
	if len(faults) == 0 {
		return
	}
	delay := time.Duration(c.workload.Streams[result.Stream].DeadlineMs * float64(time.Millisecond))
	if hasAnswer := result.Verdict == Refused || result.Verdict != Unknown && result.Latency > 0; hasAnswer {
		delay = min(delay, result.Latency)
	}
	sentAt := result.At - c.warmup
	begunFaultCount := sort.Search(len(faults), func(index int) bool { return faults[index].Seconds > (sentAt + delay).Seconds() })
	c.misses.counts[missGroup{int(sentAt / TimelineStep), begunFaultCount}]++
}

// attributeMisses sets r.Faults and r.WithoutFault from r.Timeline.
func (m missLog) attributeMisses(r *Report, events []workload.Event) {
	if len(m.faults) == 0 {
		return
	}
	r.Faults = slices.Clone(m.faults)
	scopes := make([]faultScope, len(m.faults))
	for index := range scopes {
		scopes[index] = m.findScope(r, index)
	}
	for index, scope := range scopes {
		fault, timeline := &r.Faults[index], m.selectMisses(r.Timeline[:scope.endStep], scope.contains)
		faultStep := r.findStep(fault.Seconds)
		fault.Impact = measureImpact(timeline)
		if fault.Misses == 0 {
			fault.WorstSecond = computeWindow(timeline[faultStep:])
		}
		if sumCounts(timeline[faultStep:]).Offered > 0 && scope.endStep-faultStep >= stepsPerSecond {
			fault.OnTimeAgainMs = findRecoveryMs(timeline, fault.Seconds)
		}
		fault.EventMisses = countEventMisses(r, timeline, events)
		fault.SharedMisses, fault.SharedWith = m.countSharedMisses(scopes, index)
	}
	r.WithoutFault = new(measureImpact(m.selectMisses(r.Timeline, func(group missGroup) bool {
		return !slices.ContainsFunc(scopes, func(scope faultScope) bool { return scope.contains(group) })
	})))
}

func (m missLog) findScope(r *Report, index int) faultScope {
	fault := m.faults[index]
	undoStep := r.findStep(fault.Seconds + fault.ForSeconds + fault.RejoinMs/1000)
	scope := faultScope{index: index, endStep: r.findSettledStep(undoStep), successorIndex: len(m.faults)}
	if fault.ForSeconds == 0 {
		if role, _, _ := strings.Cut(fault.Target, ":"); role == workload.TargetWorker || role == workload.TargetZone {
			scope.endStep = len(r.Timeline) // any later burst can need those workers
		}
		return scope // its harm can follow a timeout, so one second on time proves no recovery
	}
	for later := index + 1; later < len(m.faults); later++ {
		laterStep := r.findStep(m.faults[later].Seconds)
		if laterStep >= scope.endStep {
			break
		}
		recoveredStep, exists := findLastSecondOnTime(r.Timeline, undoStep, laterStep)
		if !exists {
			continue
		}
		earlier := m.selectMisses(r.Timeline[:laterStep+1], func(group missGroup) bool { return group.begunFaultCount <= later })
		if FindWorstSecond(earlier[recoveredStep-stepsPerSecond:]).OnTime >= RequiredOnTime {
			scope.successorIndex, scope.recoveredStep = later, recoveredStep
			break
		}
	}
	return scope
}

// findLastSecondOnTime returns the end of the last second in timeline[start:limit] that has requests, 99% of them on time.
func findLastSecondOnTime(timeline []TimelineEntry, start, limit int) (end int, exists bool) {
	for end = limit; end-stepsPerSecond >= start; end-- {
		if counts := sumCounts(timeline[end-stepsPerSecond : end]); counts.Offered > 0 && counts.OnTimeShare() >= RequiredOnTime {
			return end, true
		}
	}
	return 0, false
}

// selectMisses returns a timeline in which every request is on time, except the selected misses.
func (m missLog) selectMisses(timeline []TimelineEntry, isSelected func(missGroup) bool) []TimelineEntry {
	selected := make([]TimelineEntry, len(timeline))
	for step, entry := range timeline {
		selected[step] = TimelineEntry{Seconds: entry.Seconds, Counts: Counts{Offered: entry.Offered, OnTime: entry.Offered}}
	}
	for group, count := range m.counts {
		if group.sentStep < len(selected) && isSelected(group) {
			selected[group.sentStep].OnTime -= count
		}
	}
	return selected
}

// countEventMisses returns the misses of timeline that were sent during one of events.
func countEventMisses(r *Report, timeline []TimelineEntry, events []workload.Event) (count int64) {
	for step, entry := range timeline {
		if slices.ContainsFunc(events, func(event workload.Event) bool {
			return step >= r.findStep(event.AtSeconds) && (event.ForSeconds == 0 || step <= r.findStep(event.AtSeconds+event.ForSeconds))
		}) {
			count += entry.countMisses()
		}
	}
	return count
}

// countSharedMisses returns how many misses of scopes[index] are in another scope too, and the numbers of those faults.
func (m missLog) countSharedMisses(scopes []faultScope, index int) (sharedCount int64, faultNumbers []int) {
	isSharing := map[int]bool{}
	for group, count := range m.counts {
		if !scopes[index].contains(group) {
			continue
		}
		isShared := false
		for _, other := range scopes {
			if other.index != index && other.contains(group) {
				isSharing[other.index+1], isShared = true, true
			}
		}
		if isShared {
			sharedCount += count
		}
	}
	return sharedCount, slices.Sorted(maps.Keys(isSharing))
}

func measureImpact(timeline []TimelineEntry) Impact {
	return Impact{Misses: sumCounts(timeline).countMisses(), WorstSecond: FindWorstSecond(timeline)}
}
