package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/vireo/internal/planning/workload"
)

const (
	stepsPerSecond = int(time.Second / TimelineStep)
	// settledSteps on time after a fault and its undo separate later misses from that fault.
	settledSteps = 5 * stepsPerSecond
)

// Fault is an injected fault and the recovery from it.
type Fault struct {
	// Seconds counts from the end of warm-up.
	Seconds float64 `json:"t_s"`
	// ForSeconds is 0 for a fault that is never undone.
	ForSeconds float64            `json:"for_s,omitempty"`
	Kind       workload.FaultKind `json:"kind"`
	Target     string             `json:"target"`
	// OnTimeAgainMs is the time until the end of the last second with under 99% on time; see
	// findRecoveryMs. It is null if no whole second with 99% followed.
	OnTimeAgainMs *float64 `json:"on_time_again_ms"`
	// WorstSecond is the worst until the next fault.
	WorstSecond Window `json:"worst_second"`

	// The remaining fields exist only for a real cluster.
	Nodes []string `json:"nodes,omitempty"`
	// LeaderCells lists the cells that lost their leader.
	LeaderCells []uint32 `json:"leader_cells,omitempty"`
	// AcceptsResumeMs holds, for each of LeaderCells, the time until a client saw
	// it accept a request that was sent after the fault.
	AcceptsResumeMs map[uint32]float64 `json:"accepts_resume_ms,omitempty"`
	// RejoinMs is the time from the undo of a log node's fault until its cell
	// confirmed that it could lose another member.
	RejoinMs float64 `json:"rejoin_ms,omitempty"`
}

// Window is the on-time share of the requests offered in one second.
type Window struct {
	Seconds float64 `json:"t_s"`
	OnTime  float64 `json:"on_time"`
}

// RecordAccept takes the times of one request that cell accepted.
func (f *Fault) RecordAccept(cell uint32, sentSeconds, acceptedSeconds float64) {
	if sentSeconds < f.Seconds || !slices.Contains(f.LeaderCells, cell) {
		return
	}
	if f.AcceptsResumeMs == nil {
		f.AcceptsResumeMs = map[uint32]float64{}
	}
	delayMs := 1000 * (acceptedSeconds - f.Seconds)
	if earliest, exists := f.AcceptsResumeMs[cell]; !exists || delayMs < earliest {
		f.AcceptsResumeMs[cell] = delayMs
	}
}

// SetFaults lists the run's faults in order of time, each with its recovery time.
func (r *Report) SetFaults(faults []Fault) {
	r.Faults = slices.SortedStableFunc(slices.Values(faults), func(a, b Fault) int { return cmp.Compare(a.Seconds, b.Seconds) })
	for index := range r.Faults {
		fault := &r.Faults[index]
		first := r.findStep(fault.Seconds)
		var ends []int
		for _, later := range r.Faults[index+1:] {
			if step := r.findStep(later.Seconds); step > first {
				ends = append(ends, step)
			}
		}
		ends = append(ends, len(r.Timeline))
		fault.WorstSecond = FindWorstSecond(r.Timeline[first:ends[0]])
		// A fault without a recovery before the next one shares the recovery from that one.
		settledEnd := r.findSettledStep(r.findStep(fault.Seconds + fault.ForSeconds))
		for _, end := range ends {
			end = min(end, settledEnd)
			fault.OnTimeAgainMs = findRecoveryMs(r.Timeline[first:end], fault.Seconds)
			if fault.OnTimeAgainMs != nil {
				break
			}
		}
	}
}

// findStep returns the index of the timeline entry that is nearest to a time.
func (r *Report) findStep(seconds float64) int {
	return min(max(int(seconds*float64(stepsPerSecond)), 0), len(r.Timeline)-1)
}

// findSettledStep returns the end of the first settledSteps from start in which every second has 99% on time, or else that of the timeline.
func (r *Report) findSettledStep(start int) int {
	for end := start + settledSteps; end < len(r.Timeline); end++ {
		if steps := r.Timeline[end-settledSteps : end]; sumCounts(steps).Offered > 0 && FindWorstSecond(steps).OnTime >= RequiredOnTime {
			return end
		}
	}
	return len(r.Timeline)
}

// computeWindow covers up to one second from the start of entries.
func computeWindow(entries []TimelineEntry) Window {
	return Window{entries[0].Seconds, sumCounts(entries[:min(len(entries), stepsPerSecond)]).OnTimeShare()}
}

func sumCounts(entries []TimelineEntry) (counts Counts) {
	for _, entry := range entries {
		counts.Add(entry.Counts)
	}
	return counts
}

// FindWorstSecond returns the second with the lowest on-time share.
func FindWorstSecond(timeline []TimelineEntry) Window {
	worst := computeWindow(timeline)
	for start := 1; start+stepsPerSecond <= len(timeline); start++ {
		if window := computeWindow(timeline[start:]); window.OnTime < worst.OnTime {
			worst = window
		}
	}
	return worst
}

// findRecoveryMs returns the time from a fault to the end of the last step that is under 99% on time, both by itself
// and as part of a second. timeline starts at the fault. The result is nil unless its last second with requests has 99%.
func findRecoveryMs(timeline []TimelineEntry, faultSeconds float64) *float64 {
	if len(timeline) < stepsPerSecond {
		return nil
	}
	hasRecovered := false
	for start := len(timeline) - stepsPerSecond; start >= 0; start-- {
		second := timeline[start : start+stepsPerSecond]
		counts := sumCounts(second)
		if counts.OnTimeShare() >= RequiredOnTime {
			hasRecovered = hasRecovered || counts.Offered > 0
			continue
		}
		if !hasRecovered {
			return nil
		}
		for _, step := range slices.Backward(second) {
			if step.OnTimeShare() < RequiredOnTime {
				return new(1000 * (step.Seconds + TimelineStep.Seconds() - faultSeconds))
			}
		}
	}
	if !hasRecovered {
		return nil
	}
	return new(0.0)
}

// listFaultRows numbers the faults as listFaultMarkers does, and omits the columns that no fault has.
func (r *Report) listFaultRows() [][]string {
	rows := [][]string{{"fault", "at", "undone after", "99% on time again", "worst second", "accepts resume", "rejoined", "nodes"}}
	for index, fault := range r.Faults {
		undo, recovery, resume, rejoin, nodes := "never", "never", "", "", ""
		if fault.ForSeconds > 0 {
			undo = fmt.Sprintf("%g s", fault.ForSeconds)
		}
		if fault.OnTimeAgainMs != nil {
			recovery = fmt.Sprintf("%.0f ms", *fault.OnTimeAgainMs)
		}
		if len(fault.AcceptsResumeMs) < len(fault.LeaderCells) {
			resume = "never"
		} else if len(fault.LeaderCells) > 0 {
			resume = fmt.Sprintf("%.0f ms", slices.Max(slices.Collect(maps.Values(fault.AcceptsResumeMs))))
		}
		if fault.RejoinMs > 0 {
			rejoin = fmt.Sprintf("%.0f ms", fault.RejoinMs)
		}
		if len(fault.Nodes) > 0 {
			nodes = strconv.Itoa(len(fault.Nodes))
		}
		rows = append(rows, []string{
			r.describeFault(index), fmt.Sprintf("%.1f s", fault.Seconds), undo, recovery,
			FormatShare(fault.WorstSecond.OnTime), resume, rejoin, nodes,
		})
	}
	return removeEmptyColumns(rows)
}

func (r *Report) describeFault(index int) string {
	return fmt.Sprintf("%d. %s %s", index+1, r.Faults[index].Kind, r.Faults[index].Target)
}

func removeEmptyColumns(rows [][]string) [][]string {
	for column := range slices.Backward(rows[0]) {
		if !slices.ContainsFunc(rows[1:], func(row []string) bool { return row[column] != "" }) {
			for index := range rows {
				rows[index] = slices.Delete(rows[index], column, column+1)
			}
		}
	}
	return rows
}

// listFaultMarkers spans each fault from its start to the recovery, or else to the end of the run.
func (r *Report) listFaultMarkers() (markers []Marker) {
	for index, fault := range r.Faults {
		marker := Marker{Label: strconv.Itoa(index + 1), Description: r.describeFault(index), From: fault.Seconds, To: r.DurationSeconds}
		if fault.OnTimeAgainMs != nil {
			marker.To = fault.Seconds + *fault.OnTimeAgainMs/1000
		}
		markers = append(markers, marker)
	}
	return markers
}
