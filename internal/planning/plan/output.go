package plan

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const singleStageLayout = "one stage per slot"

// policyDescriptions names each policy for a reader who does not know it.
var policyDescriptions = map[string]string{
	pb.DefaultPolicy: "one shared chain with Vireo's deadline scheduler",
	"slack":          "one shared chain with fixed time budgets per stage",
	"fifo":           "one shared chain in arrival order",
	"priority":       "one shared chain that serves the shortest deadlines first",
	"tiers":          "a separate chain for each class of deadline",
	"silo":           "a separate chain for each stream",
}

func describePolicy(policy string) string {
	name, _, _ := strings.Cut(policy, ":")
	return fmt.Sprintf("%s (%s)", cmp.Or(policyDescriptions[name], "the policy"), policy)
}

// WriteText writes the plan for a terminal.
func (p *Plan) WriteText(output io.Writer) error {
	table := report.FormatTable(p.listPolicyRows())
	if p.MachineCores > 0 {
		table = p.formatHeadline() + "\n\n" + report.FormatTable(p.listTotalRows())
	}
	lines := slices.Concat(p.listSavings(), p.listConditions(), report.FormatWarnings(p.Warnings), p.Resources.listLines(),
		[]string{"", report.FormatTable(p.Resources.listMachineRows())}, p.listUsages())
	_, err := fmt.Fprintf(output, "Fewest replicas that hold workload %s, by simulation (lower bound %d)\n\n%s\n%s\n",
		p.Workload, p.LowerBound, table, strings.Join(lines, "\n"))
	return err
}

// listTotalRows is for a plan with MachineCores.
func (p *Plan) listTotalRows() [][]string {
	rows := [][]string{{"policy", "layout", "replicas", "worker machines", "platform machines", "platform cores", "total cores"}}
	for _, sizing := range slices.Insert(p.listSizings(), 1, *p.SingleStage) {
		layout, platformMachineCount := singleStageLayout, 0
		if sizing.Layout.HostsAllStages {
			layout = "all stages per machine"
		}
		for _, machines := range sizing.Resources.Machines {
			platformMachineCount += machines.Count
		}
		if sizing.Problem == "" {
			counts := []int{sizing.Replicas, sizing.Machines, platformMachineCount, sizing.Resources.Cores, sizing.TotalCores}
			rows = append(rows, append([]string{sizing.Policy, layout}, formatCounts(counts)...))
		}
	}
	return rows
}

func (p *Plan) listPolicyRows() [][]string {
	rows := [][]string{append([]string{"policy", "replicas"}, p.StageNames...)}
	for _, sizing := range p.listSizings() {
		if sizing.Problem == "" {
			rows = append(rows, append([]string{sizing.Policy, strconv.Itoa(sizing.Replicas)}, formatCounts(sizing.ReplicasPerStage)...))
		}
	}
	return rows
}

func formatCounts(counts []int) (texts []string) {
	for _, count := range counts {
		texts = append(texts, strconv.Itoa(count))
	}
	return texts
}

// listSavings compares the fleet with that of each baseline.
func (p *Plan) listSavings() (lines []string) {
	for _, baseline := range p.Baselines {
		other := describePolicy(baseline.Policy)
		switch {
		case baseline.Problem != "":
			lines = append(lines, fmt.Sprintf("There is no comparison with %s: %s.", other, baseline.Problem))
		case p.MachineCores > 0:
			lines = append(lines, fmt.Sprintf("%d cores are %s for %s, and %s of its workers alone.", p.TotalCores,
				formatDifference(p.TotalCores, baseline.TotalCores), other, formatDifference(p.TotalCores, baseline.Machines*p.MachineCores)))
		default:
			lines = append(lines, fmt.Sprintf("%d replicas are %s for %s.", p.Replicas, formatDifference(p.Replicas, baseline.Replicas), other))
		}
	}
	return lines
}

// formatDifference returns text such as "25% fewer than the 8".
func formatDifference(count, baselineCount int) string {
	percent := 100 * math.Abs(float64(count-baselineCount)) / float64(baselineCount)
	switch {
	case count < baselineCount:
		return fmt.Sprintf("%.0f%% fewer than the %d", percent, baselineCount)
	case count > baselineCount:
		return fmt.Sprintf("%.0f%% more than the %d", percent, baselineCount)
	}
	return fmt.Sprintf("as many as the %d", baselineCount)
}

// listConditions states what the counts include, and how they were found.
func (p *Plan) listConditions() (lines []string) {
	if p.Drift > 0 {
		lines = append(lines, fmt.Sprintf("The counts allow for stages that are %.4g%% slower.", 100*p.Drift))
	}
	if p.MinGroupRequests > 0 {
		lines = append(lines, fmt.Sprintf("Streams with under %d requests in a run were evaluated in groups of one deadline and route.", p.MinGroupRequests))
	}
	if p.Spare > 0 {
		lines = append(lines, fmt.Sprintf("The counts include %.4g%% spare replicas.", 100*p.Spare))
	}
	if p.SurvivableZones > 0 {
		lines = append(lines, fmt.Sprintf("The counts hold the workload without any one of %d zones, which leaves %d replicas or more. Spread each role evenly, in every partition.",
			p.SurvivableZones, p.SurvivingReplicas))
	}
	if len(p.Baselines) > 0 && !p.IsTuned {
		lines = append(lines, "The other policies were not tuned, and may need fewer replicas.")
	}
	for _, sizing := range p.listSizings() {
		if sizing.EstimatedPools > 0 {
			lines = append(lines, fmt.Sprintf("The count for %s is an estimate: %d of its chains were simulated, and %d scaled from those.",
				sizing.Policy, len(sizing.PoolPolicies), sizing.EstimatedPools))
		}
	}
	if p.SearchedTraceSeconds > 0 {
		lines = append(lines, fmt.Sprintf("The counts are for the %.0f s around the trace's highest load. The fleet of %s also holds the whole trace.",
			p.SearchedTraceSeconds, p.Policy))
	}
	return lines
}

// formatFlags takes the value of --fuse, and the workload.
func (s *Sizing) formatFlags(fuse string, w *workload.Workload) string {
	flags := "--replicas " + strings.Join(formatCounts(s.ReplicasPerStage), ",")
	switch {
	case s.Layout.HostsAllStages:
		flags = fmt.Sprintf("--replicas %d --machine-cores %d", s.Replicas, s.Layout.SlotCount)
	case s.Layout.SlotCount > 1:
		flags += fmt.Sprintf(" --slots %d", s.Layout.SlotCount)
	}
	if s.Layout.Groups == nil && !s.Layout.HostsAllStages && len(w.ListGroups()) < len(w.Stages) {
		fuse = "none"
	}
	if fuse != "" {
		flags += " --fuse " + fuse
	}
	if s.Resources.Cells > 1 {
		flags += fmt.Sprintf(" --cells %d --partitions %d", s.Resources.Cells, s.Resources.Partitions)
	}
	if tuned := slices.Compact(slices.Clone(s.PoolPolicies)); len(tuned) == 1 && tuned[0] != pb.DefaultPolicy {
		flags += " --policy " + tuned[0]
	} else if len(tuned) > 1 {
		flags += " --policy " + s.Policy
	}
	return flags
}

func (p *Plan) listUsages() []string {
	lines := []string{"Use this fleet with " + p.Flags}
	if len(slices.Compact(slices.Clone(p.PoolPolicies))) > 1 {
		lines[0] += fmt.Sprintf(", for chains with the policies %q", p.PoolPolicies)
	}
	if other := p.SingleStage; other != nil && other.Problem != "" {
		lines = append(lines, fmt.Sprintf("There is no fleet with %s: %s.", singleStageLayout, other.Problem))
	} else if other != nil {
		lines = append(lines, fmt.Sprintf("With %s, the platform has %s. Use %s", singleStageLayout, other.Resources.formatCounts(), other.Flags))
	}
	return lines
}
