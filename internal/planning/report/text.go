package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

const (
	// maxListedStreams bounds the streams that the text report lists, worst first.
	maxListedStreams = 6
	// maxListedExamples bounds the requests that are listed for one violation.
	maxListedExamples = 5
)

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	text.WriteString(r.formatTitle() + "\n\n")
	text.WriteString(FormatTable(r.listStageRows()) + "\n")
	text.WriteString(FormatTable(r.listStreamRows(maxListedStreams)) + "\n")
	if len(r.Faults) > 0 {
		rows := r.listFaultRows()
		text.WriteString(FormatTable(rows) + "\n" + strings.Join(explainFaultColumns(rows[0]), "\n") + "\n\n")
	}
	lines := r.listMeasurements()
	for _, violation := range r.Violations {
		lines = append(lines, fmt.Sprintf("VIOLATION of %s (%d requests): %s", violation.Promise, violation.Count, violation.Description))
		for _, example := range violation.listExamples() {
			lines = append(lines, "  "+example)
		}
	}
	lines = append(lines, FormatWarnings(r.Warnings)...)
	text.WriteString(strings.Join(append(lines, r.formatVerdict()+": "+r.formatShares()), "\n") + "\n")
	_, err := io.WriteString(output, text.String())
	return err
}

// FormatWarnings returns one line for each warning.
func FormatWarnings(warnings []string) (lines []string) {
	for _, warning := range warnings {
		lines = append(lines, "WARNING: "+warning)
	}
	return lines
}

func (v Violation) listExamples() []string {
	return v.Requests[:min(len(v.Requests), maxListedExamples)]
}

func (r *Report) formatTitle() string {
	if r.Replicas == 0 { // the cluster's status was not readable
		return fmt.Sprintf("Workload %s, seed %d, on an unknown fleet (lower bound %d) for %g s", r.Workload, r.Seed, r.LowerBound, r.DurationSeconds)
	}
	if r.ReplicaHours > 0 {
		return fmt.Sprintf("Workload %s, seed %d, policy %s: %.2f replica-hours under an autoscaler (a mean of %.1f replicas, lower bound %d) for %g s",
			r.Workload, r.Seed, r.Policy, r.ReplicaHours, r.ReplicaHours*3600/r.DurationSeconds, r.LowerBound, r.DurationSeconds)
	}
	fleet := fmt.Sprintf("%d replicas", r.Replicas)
	if r.Machines > 0 {
		fleet += fmt.Sprintf(" on %d machines", r.Machines)
	}
	return fmt.Sprintf("Workload %s, seed %d, policy %s: %s (lower bound %d) for %g s",
		r.Workload, r.Seed, r.Policy, fleet, r.LowerBound, r.DurationSeconds)
}

// FormatTable aligns rows of cells in columns, to the right.
func FormatTable(rows [][]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row, "\t")+"\t")
	}
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

// FormatShare formats a share as a percentage. It rounds down, so that a miss
// never reads as a pass.
func FormatShare(share float64) string {
	return fmt.Sprintf("%.2f%%", math.Floor(share*1e4+1e-9)/100)
}

func formatRow(name, format string, values ...any) []string {
	return append([]string{name}, strings.Split(fmt.Sprintf(format, values...), "|")...)
}

// formatKnownCount takes 0 to mean unknown.
func formatKnownCount(count int) string {
	if count == 0 {
		return "?"
	}
	return strconv.Itoa(count)
}

// formatError formats a quantile of a histogram whose last bucket starts at 100% and has no upper limit.
func formatError(share float64) string {
	if share > 1 {
		return ">100%"
	}
	return fmt.Sprintf("%.0f%%", 100*share)
}

func (r *Report) listStageRows() [][]string {
	rows := [][]string{{"stage", "replicas", "utilization", "mean batch", "queue ms", "run ms", "error p50", "error p99"}}
	for i, stage := range r.Stages {
		if !stage.isMeasured() {
			rows = append(rows, formatRow(stage.Name, "%s|?|?|?|?|?|?", formatKnownCount(r.ReplicasPerStage[i])))
			continue
		}
		rows = append(rows, formatRow(stage.Name, "%d|%.1f%%|%.1f|%.1f|%.1f|%s|%s", r.ReplicasPerStage[i], 100*stage.Utilization,
			stage.MeanBatch, stage.MeanQueueMs, stage.MeanRunMs, formatError(stage.PredictionError.P50), formatError(stage.PredictionError.P99)))
	}
	return rows
}

func (r *Report) listStreamRows(limit int) [][]string {
	formatCounts := func(name string, counts Counts) []string {
		return formatRow(name, "%d|%s|%d|%d|%d|%d", counts.Offered, FormatShare(counts.OnTimeShare()), counts.Late, counts.Failed, counts.Refused, counts.Unknown)
	}
	rows := [][]string{{"worst streams", "offered", "on time", "late", "failed", "refused", "unknown", "deadline ms", "p50 ms", "p99 ms"}}
	streams := slices.SortedStableFunc(slices.Values(r.Streams), compareStreams)
	for _, stream := range streams[:min(len(streams), limit)] {
		rows = append(rows, append(formatCounts(stream.Name, stream.Counts),
			formatRow(strconv.FormatFloat(stream.DeadlineMs, 'f', -1, 64), "%.0f|%.0f", stream.LatencyMs.P50, stream.LatencyMs.P99)...))
	}
	return append(rows, formatCounts(fmt.Sprintf("all %d", len(streams)), r.Counts))
}

// listMeasurements returns one sentence for each optional figure that the run has.
func (r *Report) listMeasurements() []string {
	var lines []string
	if total, ok := r.SumReplicaTime(); ok {
		lines = append(lines, fmt.Sprintf("Replica time, in replicas: %.1f items, %.1f setup, %.1f padding, %.1f stalls, %.1f idle.",
			total.Items, total.Setup, total.Padding, total.Stall, total.Idle))
	}
	for _, stream := range r.Streams {
		if stream.ResultRate != nil {
			lines = append(lines, fmt.Sprintf("Background stream %s: %.0f results/s beside the traffic, of %.0f offered.",
				stream.Name, *stream.ResultRate, float64(stream.Offered)/r.DurationSeconds))
		}
	}
	if r.Refused > 0 {
		lines = append(lines, fmt.Sprintf("Refusal latency: p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms.",
			r.RefusalMs.P50, r.RefusalMs.P99, r.RefusalMs.P999, r.RefusalMs.Max))
	}
	if cpu := r.CPUMicrosPerRequest; cpu != nil {
		lines = append(lines, fmt.Sprintf("CPU per request: log nodes %.1f µs, gateways %.1f µs, workers %.1f µs.", cpu.Log, cpu.Gateway, cpu.Worker))
	}
	if r.ServiceTimeRatio != nil {
		lines = append(lines, fmt.Sprintf("Measured over modelled service time: %.3f.", *r.ServiceTimeRatio))
	}
	return lines
}

// formatVerdict never says "holds" of a run that is invalid or has violations.
func (r *Report) formatVerdict() string {
	switch {
	case len(r.Violations) > 0:
		return fmt.Sprintf("The run VIOLATED safety promise %s", r.Violations[0].Promise)
	case !r.IsValid():
		return "The run is INVALID, because the simulated stages were faster than their model"
	case r.Offered == 0:
		return "The run measured no request"
	case !r.Holds:
		return "The fleet does NOT hold the workload"
	}
	return "The fleet holds the workload"
}

func (r *Report) formatShares() string {
	return fmt.Sprintf("worst stream %s on time (%.0f%% required), largest documents %s (%.0f%% required).",
		FormatShare(r.FindWorstStream().OnTimeShare()), 100*RequiredOnTime, FormatShare(r.OnTimeLargestPercent), 100*RequiredOnTimeLargest)
}

// SumReplicaTime returns the replica time of all stages, or false if the run was not simulated.
func (r *Report) SumReplicaTime() (total ReplicaTime, ok bool) {
	for _, stage := range r.Stages {
		if spent := stage.ReplicaTime; spent != nil {
			total = ReplicaTime{total.Items + spent.Items, total.Setup + spent.Setup, total.Padding + spent.Padding, total.Stall + spent.Stall, total.Idle + spent.Idle}
			ok = true
		}
	}
	return total, ok
}
