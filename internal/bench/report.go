package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/checker"
	"example.com/vireo/internal/planning/report"
)

const (
	// MaxLagMs is the generator lag, at the 99th percentile, beyond which it
	// would decide whether a refusal meets its 10 ms.
	MaxLagMs = 5
	// maxListedExits limits the exits that a report lists.
	maxListedExits = 5
)

// Report adds what only a real cluster has to the report that the simulator
// shares. Times in seconds count from the end of warm-up.
type Report struct {
	// RunID starts every key of the run: "RUN_ID-SHARD-DOCUMENT_ID".
	RunID string `json:"run_id"`
	// AcceptMs is the time from the scheduled send to the accept.
	AcceptMs report.Quantiles `json:"accept_ms"`
	// OverheadMs is the latency of a result less its time in queues and handlers.
	OverheadMs      report.Quantiles     `json:"overhead_ms"`
	WorstSecond     report.Window        `json:"worst_second"`
	RefusalCodes    map[string]int       `json:"refusal_codes"`
	FailureCodes    map[string]int       `json:"failure_codes"`
	Generator       Generator            `json:"generator"`
	Usage           map[string]RoleUsage `json:"usage,omitempty"`
	Elections       []Election           `json:"elections,omitempty"`
	UnexpectedExits []Exit               `json:"unexpected_exits,omitempty"`
	Checked         checker.Evidence     `json:"checked"`
	// TrafficPerRequest is by channel.
	TrafficPerRequest map[string]Traffic `json:"traffic_per_request,omitempty"`
	*report.Report
}

// Generator describes the load generators themselves.
type Generator struct {
	// LagMs is the time from the scheduled send to the actual one. It is part of
	// every latency in the report.
	LagMs report.Quantiles `json:"lag_ms"`
	Cores float64          `json:"cores"`
	// LaggedSteps has the longest lag of each timeline step with one above MaxLagMs, by the step's start.
	LaggedSteps map[time.Duration]time.Duration `json:"-"`
}

// Election is a new term, as status polling saw it.
type Election struct {
	Seconds float64 `json:"t_s"`
	Cell    uint32  `json:"cell"`
	Term    uint64  `json:"term"`
	Leader  string  `json:"leader"`
	// Failed counts the failed requests that may have been unfinished at the election.
	// It includes those of any earlier election that polling missed.
	Failed int64 `json:"failed"`
	// earliestAt is a time at which the previous term that polling saw had not ended.
	earliestAt time.Duration
}

// attributeFailure counts a failure at the last election that its request may have met.
func attributeFailure(elections []Election, id *pb.RequestID, answeredAt time.Duration) {
	for index, election := range slices.Backward(elections) {
		if id != nil && id.Cell == election.Cell && id.Term < election.Term && election.earliestAt <= answeredAt {
			elections[index].Failed++
			return
		}
	}
}

// Exit is a node's exit that no fault caused. Poison documents cause some.
type Exit struct {
	Seconds float64 `json:"t_s"`
	Node    string  `json:"node"`
	Status  string  `json:"status"`
	// Message is the cause that the node logged, if any.
	Message string `json:"message,omitempty"`
}

func (r *Report) addValidityWarnings() {
	if lag := r.Generator.LagMs.P99; lag > MaxLagMs {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The load generator ran %.1f ms behind at p99: its machine was overloaded, which inflates every latency.", lag))
	}
	if stages := r.Checked.UncheckedStages; len(stages) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The history holds no complete record of the effects of: %s.", strings.Join(stages, ", ")))
	}
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	text.WriteString("\n")
	if len(r.Usage) > 0 {
		text.WriteString(report.FormatTable(r.listUsageRows()) + "\n")
	}
	if len(r.TrafficPerRequest) > 0 {
		text.WriteString(report.FormatTable(r.listTrafficRows()) + "\n")
	}
	for _, line := range r.listFindings() {
		text.WriteString(line + "\n")
	}
	if _, err := io.WriteString(output, text.String()+"\n"); err != nil {
		return err
	}
	return r.Report.WriteText(output)
}

// BuildPage returns the shared page with a section on the cluster.
func (r *Report) BuildPage() report.Page {
	page, section := r.Report.BuildPage(), report.Section{Heading: "Cluster and checks", Paragraphs: r.listFindings()}
	if len(r.Usage) > 0 {
		section.Tables = []report.Table{{Caption: "Resources of each role.", Rows: r.listUsageRows()}}
	}
	page.Sections = slices.Insert(page.Sections, 1, section)
	return page
}

func (r *Report) listUsageRows() [][]string {
	rows := [][]string{{"role", "cores", "peak MiB", "MiB/min"}}
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		usage := r.Usage[role]
		rows = append(rows, []string{role, fmt.Sprintf("%.2f", usage.Cores), fmt.Sprintf("%.0f", usage.PeakResidentMiB), fmt.Sprintf("%+.0f", usage.TrendMiBPerMinute)})
	}
	return rows
}

func (r *Report) listFindings() []string {
	lag, checked := r.Generator.LagMs, r.Checked
	lines := []string{
		fmt.Sprintf("Load generator: %.2f cores; lag p50 %.2f ms, p99 %.2f ms, max %.1f ms.", r.Generator.Cores, lag.P50, lag.P99, lag.Max),
		fmt.Sprintf("Time outside queues and handlers: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms.", r.OverheadMs.P50, r.OverheadMs.P99, r.OverheadMs.P999),
		fmt.Sprintf("Accept latency: p50 %.1f ms, p99 %.1f ms. Elections: %d. Worst second: %s on time, at %.1f s.",
			r.AcceptMs.P50, r.AcceptMs.P99, len(r.Elections), report.FormatShare(r.WorstSecond.OnTime), r.WorstSecond.Seconds),
	}
	if len(r.RefusalCodes) > 0 {
		lines = append(lines, "Refusals: "+formatCodes(r.RefusalCodes))
	}
	if len(r.FailureCodes) > 0 {
		lines = append(lines, "Failures: "+formatCodes(r.FailureCodes))
	}
	if count := len(r.UnexpectedExits); count > 0 {
		lines = append(lines, fmt.Sprintf("Exits that no fault caused: %d.", count))
		for _, exit := range r.UnexpectedExits[:min(count, maxListedExits)] {
			lines = append(lines, fmt.Sprintf("  %s at %.1f s (%s): %s", exit.Node, exit.Seconds, exit.Status, exit.Message))
		}
	}
	lines = append(lines, fmt.Sprintf("Checked %d requests, %d reads, %d duplicates and %d effects: %d rules violated.",
		checked.Requests, checked.Reads, checked.Duplicates, checked.Effects, len(r.Violations)))
	return lines
}

func formatCodes(counts map[string]int) string {
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[code], code))
	}
	return strings.Join(parts, ", ") + "."
}
