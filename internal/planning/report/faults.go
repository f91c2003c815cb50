package report

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/vireo/internal/planning/workload"
)

const stepsPerSecond = int(time.Second / TimelineStep)

// Fault is an injected fault and the recovery from it.
type Fault struct {
	// Seconds counts from the end of warm-up.
	Seconds float64 `json:"t_s"`
	// ForSeconds is 0 for a fault that is never undone.
	ForSeconds float64            `json:"for_s,omitempty"`
	Kind       workload.FaultKind `json:"kind"`
	Target     string             `json:"target"`
	// Parameters has the fault's count, factor, delay_ms and flap, as far as they are set.
	Parameters string `json:"parameters,omitempty"`
	// OnTimeAgainMs is the time from which on 99% of the newly sent requests were on time; see
	// findRecoveryMs. It is null if no whole second with 99% followed.
	OnTimeAgainMs *float64 `json:"on_time_again_ms"`
	Impact
	// SharedMisses of the Misses also count for other faults, whose numbers, from 1, are in SharedWith.
	SharedMisses int64 `json:"shared_misses"`
	SharedWith   []int `json:"shared_with,omitempty"`
	// EventMisses of the Misses were sent during one of the workload's events.
	EventMisses int64 `json:"event_misses,omitempty"`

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

// NewFault returns the record of fault, which began at seconds.
func NewFault(fault *workload.Fault, seconds float64) Fault {
	var parameters []string
	if fault.Count > 1 {
		parameters = append(parameters, fmt.Sprint("count ", fault.Count))
	}
	if fault.Factor > 0 {
		parameters = append(parameters, fmt.Sprint("factor ", fault.Factor))
	}
	if fault.DelayMs > 0 {
		parameters = append(parameters, fmt.Sprint("delay_ms ", fault.DelayMs))
	}
	if fault.Flap != nil {
		parameters = append(parameters, fmt.Sprintf("on %g s, off %g s", fault.Flap.OnSeconds, fault.Flap.OffSeconds))
	}
	return Fault{Seconds: seconds, ForSeconds: fault.ForSeconds, Kind: fault.Kind, Target: fault.Target, Parameters: strings.Join(parameters, ", ")}
}

// Impact describes some of a run's requests that were not on time.
type Impact struct {
	Misses int64 `json:"misses"`
	// WorstSecond counts every other request as on time.
	WorstSecond Window `json:"worst_second"`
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
// and as part of a second. Requests that were in flight at the fault count as its first step. The result is nil
// unless the last second with requests has 99%.
func findRecoveryMs(timeline []TimelineEntry, faultSeconds float64) *float64 {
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
				return new(1000 * max(step.Seconds+TimelineStep.Seconds()-faultSeconds, TimelineStep.Seconds()))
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
	rows := [][]string{{"fault", "parameters", "at", "undone after", "99% on time again", "worst second", "misses", "shared", "during events", "accepts resume", "rejoined", "nodes"}}
	for index, fault := range r.Faults {
		undo, recovery, events, resume, rejoin, nodes := "never", "never", "", "", "", ""
		if fault.EventMisses > 0 {
			events = fmt.Sprint(fault.EventMisses)
		}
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
			r.describeFault(index), fault.Parameters, fmt.Sprintf("%.1f s", fault.Seconds), undo, recovery,
			FormatShare(fault.WorstSecond.OnTime), fmt.Sprint(fault.Misses), fault.describeSharedMisses(), events, resume, rejoin, nodes,
		})
	}
	if other := r.WithoutFault; other != nil && other.Misses > 0 {
		rows = append(rows, []string{"no fault", "", "", "", "", FormatShare(other.WorstSecond.OnTime), fmt.Sprint(other.Misses), "", "", "", "", ""})
	}
	return removeEmptyColumns(rows)
}

func (f *Fault) describeSharedMisses() string {
	if f.SharedMisses == 0 {
		return ""
	}
	var numbers []string
	for _, number := range f.SharedWith {
		numbers = append(numbers, "#"+strconv.Itoa(number))
	}
	return fmt.Sprintf("%d with %s", f.SharedMisses, strings.Join(numbers, " "))
}

// explainFaultColumns returns a sentence for each of headings that needs one.
func explainFaultColumns(headings []string) (sentences []string) {
	meanings := map[string]string{
		"99% on time again": "the time from the fault until 99% of newly sent requests were on time",
		"worst second":      "the lowest on-time share of the requests sent in one second, counting only the row's misses",
		"misses":            "the number of requests that were not on time, and were in flight at the fault or sent before its recovery",
		"shared":            "the part of the misses that other faults can have caused too, and that counts in their rows as well",
		"during events":     "the part of the misses that were sent during one of the workload's events, which can have caused them too",
		"accepts resume":    "the time from the fault until each cell that lost its leader had accepted a new request",
		"rejoined":          "the time from the undo until the log node had caught up, so that its cell could lose another",
	}
	for _, heading := range headings {
		if meaning, exists := meanings[heading]; exists {
			sentences = append(sentences, fmt.Sprintf("%q is %s.", heading, meaning))
		}
	}
	return sentences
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
