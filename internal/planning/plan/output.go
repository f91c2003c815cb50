package plan

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"example.com/vireo/internal/planning/report"
)

// lowestPlottedShare keeps fleets that are far too small from flattening the curves.
const lowestPlottedShare = 0.9

// WriteText writes the plan for a terminal.
func (p *Plan) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "%s\n\n%s\n%s\n", p.formatTitle(), report.FormatTable(p.listRows()), strings.Join(p.listFindings(), "\n"))
	return err
}

// BuildPage returns the plan, followed by the worst simulated run of its fleet without spares.
func (p *Plan) BuildPage() report.Page {
	page := p.trial.FindWorst().BuildPage()
	page.Title, page.Findings = p.formatTitle(), p.listFindings()
	page.Charts = slices.Insert(page.Charts, 0, PlotCurves(p.listSizings()...))
	page.Tables = slices.Insert(page.Tables, 0, p.listRows())
	return page
}

// PlotCurves plots the on-time share against the fleet size, for each policy.
func PlotCurves(sizings ...Sizing) report.Chart {
	chart := report.Chart{Title: "On-time share against replicas", XLabel: "replicas", YLabel: "worst stream, % on time (clipped at 90)"}
	var sizes []float64
	for _, sizing := range sizings {
		series := report.Series{Name: sizing.Policy, HasLine: true, HasDots: true}
		for _, point := range sizing.Curve {
			series.Points = append(series.Points, report.Point{X: float64(point.Replicas), Y: 100 * max(point.WorstStreamOnTime, lowestPlottedShare)})
			sizes = append(sizes, float64(point.Replicas))
		}
		chart.Series = append(chart.Series, series)
	}
	if len(sizes) == 0 {
		return chart
	}
	target := []report.Point{{X: slices.Min(sizes), Y: 100 * report.RequiredOnTime}, {X: slices.Max(sizes), Y: 100 * report.RequiredOnTime}}
	chart.Series = append(chart.Series, report.Series{Name: "target", Points: target, IsReference: true})
	return chart
}

func (p *Plan) formatTitle() string {
	return fmt.Sprintf("Fewest replicas that hold workload %s, by simulation (lower bound %d)", p.Workload, p.LowerBound)
}

func (p *Plan) listRows() [][]string {
	rows := [][]string{append([]string{"policy", "replicas"}, p.StageNames...)}
	for _, sizing := range p.listSizings() {
		if sizing.Problem != "" {
			continue
		}
		row := []string{sizing.Policy, strconv.Itoa(sizing.Replicas)}
		for _, count := range sizing.ReplicasPerStage {
			row = append(row, strconv.Itoa(count))
		}
		rows = append(rows, row)
	}
	return rows
}

func (p *Plan) listFindings() []string {
	var lines []string
	for _, baseline := range p.Baselines {
		if baseline.Problem != "" {
			lines = append(lines, "Baseline: "+baseline.Problem+".")
			continue
		}
		lines = append(lines, fmt.Sprintf("%s needs %.0f%% of the replicas of %s.", p.Policy, 100*float64(p.Replicas)/float64(baseline.Replicas), baseline.Policy))
	}
	if p.Drift > 0 {
		lines = append(lines, fmt.Sprintf("The counts allow for stages that are %.4g%% slower.", 100*p.Drift))
	}
	if p.Spare > 0 {
		lines = append(lines, fmt.Sprintf("The counts include %.4g%% spare replicas.", 100*p.Spare))
	}
	return append(lines,
		fmt.Sprintf("Platform: about %.1f cores for log nodes and %.1f for gateways; %.1f GB of disk per log node for %g h of outcomes at this rate.",
			p.Resources.LogCores, p.Resources.GatewayCores, p.Resources.LogDiskBytes/float64(p.Cells)/1e9, p.Resources.RetentionHours),
		"Use this fleet with --replicas "+strings.Join(p.listRows()[1][2:], ","))
}
