package plan

import (
	"fmt"
	"slices"
	"strconv"

	"example.com/vireo/internal/planning/report"
)

// lowestPlottedShare keeps fleets that are far too small from flattening the curves.
const lowestPlottedShare = 0.9

// BuildPage returns the plan, followed by the worst simulated run of its fleet without spares.
func (p *Plan) BuildPage() report.Page {
	fleet := report.Section{
		Heading: "The fleet",
		Paragraphs: slices.Concat([]string{fmt.Sprintf(
			"A replica runs one batch at a time, on one core. With this fleet and %s, at least %.0f%% of each stream's requests met their deadline in simulation.",
			describePolicy(p.Policy), 100*report.RequiredOnTime)}, p.listConditions(), p.Resources.listLines(), p.listUsages()),
		Tables: []report.Table{
			{Caption: "Replicas to run, by stage.", Rows: p.listStageRows()},
			{Caption: "The platform's machines.", Rows: p.Resources.listMachineRows()},
		},
	}
	if p.MachineCores > 0 {
		fleet.Tables[0] = report.Table{Caption: fmt.Sprintf("Machines and cores. A worker machine has %d cores.", p.MachineCores), Rows: p.listTotalRows()}
	}
	comparison := report.Section{
		Heading:    "Other fleets",
		Paragraphs: []string{fmt.Sprintf("The lower bound for any scheduler, with full batches and an even load, is %d.", p.LowerBound)},
		Charts:     []report.Chart{PlotCurves(p.listSizings()...)},
	}
	if len(p.Baselines) > 0 && p.MachineCores == 0 {
		comparison.Tables = []report.Table{{Caption: "Replicas to run under each policy" + p.describeSpares(", spares included") + ".", Rows: p.listPolicyRows()}}
	}
	run := p.worstRun.BuildPage()
	subject := fmt.Sprintf("the %d replicas", p.worstRun.Replicas)
	if len(p.PoolPolicies) > 1 {
		subject += " of the first chain"
	} else if p.Resources.Partitions > 1 {
		subject += " of one partition"
	}
	introduction := report.Section{
		Heading:    "Simulation of " + subject + p.describeSpares(" without spares"),
		Paragraphs: append([]string{"The rest of this page shows the worst simulated run."}, run.Summary...),
	}
	if coreCount := p.Machines * p.MachineCores; coreCount > p.Replicas {
		introduction.Paragraphs = slices.Insert(introduction.Paragraphs, 1, fmt.Sprintf("Whole machines round the %d replicas up to %d cores.", p.Replicas, coreCount))
	}
	for _, section := range run.Sections {
		for index := range section.Tables {
			section.Tables[index].Caption += p.describeSpares(" Spare replicas were not simulated.")
		}
	}
	return report.Page{
		Title: "Fleet plan for " + p.Workload, Headline: p.formatHeadline(), Summary: p.listSavings(), Warnings: p.Warnings,
		Sections: append([]report.Section{fleet, comparison, introduction}, run.Sections...),
	}
}

// describeSpares returns text only if the plan has spare replicas.
func (p *Plan) describeSpares(text string) string {
	if p.Spare == 0 {
		return ""
	}
	return text
}

func (p *Plan) countSpares() (spareCount int) {
	for _, count := range p.SparePerStage {
		spareCount += count
	}
	return spareCount
}

func (p *Plan) formatHeadline() string {
	if p.MachineCores > 0 {
		return fmt.Sprintf("Run %d worker machines (%d cores). With the platform, that is %d cores.", p.Machines, p.Machines*p.MachineCores, p.TotalCores)
	}
	return fmt.Sprintf("Run %d replicas%s.", p.Replicas, p.describeSpares(fmt.Sprintf(": %d needed and %d spare", p.Replicas-p.countSpares(), p.countSpares())))
}

func (p *Plan) listStageRows() [][]string {
	formatRow := func(name string, count, spareCount int) []string {
		if p.Spare == 0 {
			return []string{name, strconv.Itoa(count)}
		}
		return append([]string{name}, formatCounts([]int{count, count - spareCount, spareCount})...)
	}
	rows := [][]string{{"stage", "replicas"}}
	if p.Spare > 0 {
		rows[0] = append(rows[0], "needed", "spare")
	}
	for stage, name := range p.StageNames {
		rows = append(rows, formatRow(name, p.ReplicasPerStage[stage], p.SparePerStage[stage]))
	}
	return append(rows, formatRow("total", p.Replicas, p.countSpares()))
}

// PlotCurves plots the on-time share against the fleet size, for each policy.
func PlotCurves(sizings ...Sizing) report.Chart {
	chart := report.Chart{Title: "On-time share against replicas", XLabel: "replicas, without spares", YLabel: "worst stream, % on time (clipped at 90)"}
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
