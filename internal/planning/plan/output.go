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
)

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
	lines := slices.Concat(p.listSavings(), p.listConditions(), report.FormatWarnings(p.Warnings))
	lines = append(lines, p.formatDeployment())
	_, err := fmt.Fprintf(output, "Fewest replicas that hold workload %s, by simulation (lower bound %d)\n\n%s\n%s\n",
		p.Workload, p.LowerBound, report.FormatTable(p.listPolicyRows()), strings.Join(lines, "\n"))
	return err
}

func (p *Plan) formatDeployment() string {
	return fmt.Sprintf("%s\n\n%s\n%s", strings.Join(p.Resources.listLines(), "\n"), report.FormatTable(p.Resources.listMachineRows()), p.formatUsage())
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
		other, difference := describePolicy(baseline.Policy), baseline.Replicas-p.Replicas
		percent := 100 * math.Abs(float64(difference)) / float64(baseline.Replicas)
		switch {
		case baseline.Problem != "":
			lines = append(lines, fmt.Sprintf("There is no comparison with %s: %s.", other, baseline.Problem))
		case difference > 0:
			lines = append(lines, fmt.Sprintf("%d replicas are %.0f%% fewer than the %d for %s.", p.Replicas, percent, baseline.Replicas, other))
		case difference < 0:
			lines = append(lines, fmt.Sprintf("%d replicas are %.0f%% more than the %d for %s.", p.Replicas, percent, baseline.Replicas, other))
		default:
			lines = append(lines, fmt.Sprintf("%d replicas are as many as for %s.", p.Replicas, other))
		}
	}
	return lines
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

func (p *Plan) formatUsage() string {
	usage := "Use this fleet with --replicas " + strings.Join(formatCounts(p.ReplicasPerStage), ",")
	if p.MachineCores > 0 {
		usage = fmt.Sprintf("Use this fleet with --replicas %d --machine-cores %d", p.Replicas, p.MachineCores)
	}
	if p.Fuse != "" {
		usage += " --fuse " + p.Fuse
	}
	if p.Cells > 1 {
		usage += " --cells " + strconv.Itoa(p.Cells)
	}
	if tuned := slices.Compact(slices.Clone(p.PoolPolicies)); len(tuned) > 1 {
		usage += fmt.Sprintf(", for chains with the policies %q", p.PoolPolicies)
	} else if tuned[0] != p.Policy {
		usage += " --policy " + tuned[0]
	}
	return usage
}
