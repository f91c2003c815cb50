package timeline

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

const (
	// ViewSeconds is the span of a View's series and events.
	ViewSeconds = 120
	// summarySeconds is the span of its streams and stages.
	summarySeconds = 10
	maxViewEvents  = 100
	// A stream is below its target if more than maxMissShare of its answers are misses.
	maxMissShare = 0.01
	// Its misses are an outage if they are at least minOutageMisses, and more than minOutageShare of its answers.
	minOutageMisses, minOutageShare = 10, 0.05
	// A cause with less than minCauseShare of a stream's misses is left to the explanation.
	minCauseShare = 0.1
)

// View is what the dashboard shows. What is not known is absent from it, never 0.
type View struct {
	// The series covers [FromUnixSecond, ToUnixSecond).
	FromUnixSecond int64 `json:"from_unix_s"`
	ToUnixSecond   int64 `json:"to_unix_s"`
	// Series omits the seconds without any record.
	Series         []ViewSecond `json:"series"`
	SummarySeconds int          `json:"summary_s"`
	Alerts         []Alert      `json:"alerts"`
	// Streams is ordered by CompareWorstFirst, and then as in the chain.
	Streams []StreamView `json:"streams"`
	// Overruns is empty unless a stream is below its target for a cause that depends on the load.
	Overruns []Overrun   `json:"overruns"`
	Stages   []StageView `json:"stages"`
	// Machines has a sentence for each set of stages that share workers.
	Machines []string `json:"machines,omitempty"`
	// Limits has the most refusals first.
	Limits   []LimitView   `json:"limits,omitempty"`
	Backlogs []BacklogView `json:"backlogs,omitempty"`
	Fleet
	// Moves and Events have the newest first.
	Moves  []Event `json:"moves"`
	Events []Event `json:"events"`
}

// ViewSecond is one second of a View.
type ViewSecond struct {
	UnixSecond int64 `json:"unix_s"`
	// IsComplete is false if Counts lacks the outcomes of some cell.
	IsComplete bool `json:"complete"`
	Counts
	// Queued is by stage.
	Queued []uint64 `json:"queued,omitempty"`
}

// StreamView is a stream's row.
type StreamView struct {
	StreamSettings
	// Recent is nil during an outage of any cell, since the others' counts would look healthy.
	Recent        *StreamFigures `json:"recent,omitempty"`
	IsBelowTarget bool           `json:"below_target"`
	HasOutage     bool           `json:"outage"`
	Causes        []Cause        `json:"causes,omitempty"`
}

// StreamSettings is a stream's configuration.
type StreamSettings struct {
	Name         string  `json:"name"`
	DeadlineMs   float64 `json:"deadline_ms"`
	IsPaused     bool    `json:"paused"`
	ReservedRate float64 `json:"reserved_rate"`
	// Route names the stages that a new request passes.
	Route []string `json:"route"`
}

// StreamFigures describes a stream's traffic over some seconds.
type StreamFigures struct {
	OfferedRate float64 `json:"offered_rate"`
	Counts
	// These are quantiles of latency over deadline.
	DeadlineUseP50 float64 `json:"deadline_use_p50"`
	DeadlineUseP99 float64 `json:"deadline_use_p99"`
}

// StreamSummary describes a stream over some seconds.
type StreamSummary struct {
	StreamSettings
	StreamFigures
}

// StageView is the row of a stage.
type StageView struct {
	Name   string `json:"name"`
	IsHeld bool   `json:"held,omitempty"`
	// Live is nil if no leader answers, and Recent if no coordinator has a recent record.
	Live   *StageState   `json:"live,omitempty"`
	Recent *StageSummary `json:"recent,omitempty"`
	// HasOutage is false for a stage that no visible stream uses.
	HasOutage bool `json:"outage"`
	// Changes says how a stage that causes misses differs from the minute before.
	Changes []string `json:"changes,omitempty"`
}

// StageState describes a stage at the time of the view.
type StageState struct {
	Dispatcher      string   `json:"dispatcher"`
	Shards          []string `json:"shards,omitempty"`
	Workers         uint32   `json:"workers"`
	WorkerShare     float64  `json:"worker_share"`
	DesiredReplicas uint32   `json:"desired_replicas"`
	Queued          uint32   `json:"queued"`
}

// NewHistory merges the readings of all cells.
func NewHistory(chain *pb.Chain, token *pb.Token, cells []CellReading) History {
	intervals := make([][]*pb.Interval, len(cells))
	unreadCells := map[int]string{}
	for index, cell := range cells {
		intervals[index] = cell.Intervals
		if cell.Status == nil && cell.IsServing {
			unreadCells[index] = fmt.Sprintf("Cell %d admits requests, but did not send its records in time.", index)
		} else if cell.Status == nil {
			unreadCells[index] = DescribeDownCell(index)
		}
	}
	return History{Chain: chain, Token: token, CellCount: len(cells), Intervals: mergeCells(intervals), UnreadCells: unreadCells}
}

// NewView summarizes the ViewSeconds before toSecond for the holder of token.
func NewView(chain *pb.Chain, token *pb.Token, cells []CellReading, toSecond int64) View {
	h := NewHistory(chain, token, cells)
	d, stages := h.newDiagnosis(toSecond-summarySeconds, toSecond), MergeStages(listStatuses(cells))
	view := View{FromUnixSecond: toSecond - ViewSeconds, ToUnixSecond: toSecond, SummarySeconds: summarySeconds, Overruns: []Overrun{}}
	intervals := selectRange(h.Intervals, view.FromUnixSecond, toSecond)
	view.Series = h.listSeconds(intervals, len(d.windowStages))

	var isCurrent bool
	stageAlerts, outageStages := h.listStageAlerts(d, stages)
	view.Alerts, isCurrent = listAlerts(chain, cells, stageAlerts, toSecond)
	view.Streams = h.listStreams(d, isCurrent && d.window.secondCount > 0)
	knownStatuses, isComplete := listKnownStatuses(cells), len(listStatuses(cells)) == len(cells)
	view.Fleet, view.Backlogs = newFleet(knownStatuses, isComplete), h.listBacklogs(knownStatuses, isComplete)
	view.Alerts = append(append(view.Alerts, listBacklogAlerts(view.Backlogs)...), view.listSlowAlerts()...)
	if isCurrent {
		view.Limits = h.listLimits(d, listStatuses(cells))
	}
	if slices.ContainsFunc(view.Streams, func(stream StreamView) bool { return slices.ContainsFunc(stream.Causes, Cause.dependsOnLoad) }) {
		view.Overruns = h.listOverruns(d.window)
	}
	view.Stages, view.Machines = d.listStages(stages, view.Streams), DescribeMachines(listStatuses(cells))
	for _, id := range outageStages {
		view.Stages[id].HasOutage = true
	}
	ids := listShownStages(chain, func(id int) bool { return id < len(stages) && !stages[id].IsUnused() })
	view.Stages = selectStages(view.Stages, ids)
	for index := range view.Series {
		view.Series[index].Queued = selectStages(view.Series[index].Queued, ids)
	}

	events := h.listEvents(intervals)
	view.Moves = selectNewestEvents(events, func(event Event) bool { return event.Kind == "move" })
	view.Events = selectNewestEvents(events, func(event Event) bool { return event.Kind != "move" })
	return view
}

// listStatuses omits the cells without a leader that answers.
func listStatuses(cells []CellReading) (statuses []*pb.CellStatus) {
	for _, cell := range cells {
		if cell.Status != nil {
			statuses = append(statuses, cell.Status)
		}
	}
	return statuses
}

// listStageAlerts omits, for a team's token, the stages outside its streams' routes.
func (h History) listStageAlerts(d diagnosis, stages []*pb.StageStatus) (alerts []Alert, outageStages []int) {
	isUsed := make([]bool, len(d.stalls))
	for stream := range h.Chain.Streams {
		for _, id := range listRoute(d.chain, stream) {
			isUsed[id] = isUsed[id] || h.IsVisible(stream)
		}
	}
	for id, stage := range stages[:min(len(stages), len(isUsed))] {
		alert := findStageAlert(stage, d.stalls[id].currentSeconds)
		if alert == nil || !isUsed[id] && !h.isEveryStreamVisible() {
			continue
		}
		alerts = append(alerts, *alert)
		if alert.Severity == "outage" {
			outageStages = append(outageStages, id)
		}
	}
	return alerts, outageStages
}

// DescribeShards returns the name and the state of each of the stage's shards.
func DescribeShards(stage *pb.StageStatus) (descriptions []string) {
	for _, shard := range stage.Shards {
		switch {
		case !shard.IsResponsive:
			descriptions = append(descriptions, shard.Name+" (silent)")
		case !shard.IsActive && shard.Workers == 0:
			descriptions = append(descriptions, shard.Name+" (standby)")
		default:
			descriptions = append(descriptions, fmt.Sprintf("%s (%d)", shard.Name, shard.Workers))
		}
	}
	return descriptions
}

func selectNewestEvents(events []Event, isIncluded func(Event) bool) []Event {
	selected := []Event{}
	for _, event := range slices.Backward(events) {
		if isIncluded(event) && len(selected) < maxViewEvents {
			selected = append(selected, event)
		}
	}
	return selected
}

func (h History) listSeconds(intervals []*pb.Interval, stageCount int) []ViewSecond {
	series := []ViewSecond{}
	for _, second := range groupBySecond(intervals) {
		entry := ViewSecond{UnixSecond: second[0].UnixS, IsComplete: isComplete(second, h.CellCount), Counts: countAnswers(second, h.IsVisible)}
		for _, stage := range readStages(second, stageCount) {
			entry.Queued = append(entry.Queued, stage.Queued)
		}
		series = append(series, entry)
	}
	return series
}

func (h History) listStreams(d diagnosis, isKnown bool) []StreamView {
	streams := []StreamView{}
	for index := range h.Chain.Streams {
		if !h.IsVisible(index) {
			continue
		}
		summary := d.window.summarizeStream(h.Chain, index)
		stream := StreamView{StreamSettings: summary.StreamSettings}
		if isKnown {
			stream.Recent, stream.IsBelowTarget = &summary.StreamFigures, summary.getMissShare() > maxMissShare
		}
		if stream.IsBelowTarget {
			stream.HasOutage = summary.countMisses() >= minOutageMisses && summary.getMissShare() > minOutageShare
			causes := d.listCauses(index)
			stream.Causes = slices.DeleteFunc(causes, func(cause Cause) bool {
				return cause != causes[0] && divide(cause.Count, summary.countMisses()) < minCauseShare
			})
		}
		streams = append(streams, stream)
	}
	if isKnown {
		slices.SortStableFunc(streams, func(a, b StreamView) int { return CompareWorstFirst(a.Recent.Counts, b.Recent.Counts) })
	}
	return streams
}

func (d diagnosis) listStages(statuses []*pb.StageStatus, streams []StreamView) (stages []StageView) {
	isCause := map[string]bool{}
	for _, stream := range streams {
		for _, cause := range stream.Causes {
			isCause[cause.Stage] = true
		}
	}
	for index, config := range d.chain.Stages {
		stage := StageView{Name: config.Name, IsHeld: config.Held}
		if index < len(statuses) {
			status := statuses[index]
			stage.Live = &StageState{status.Dispatcher, DescribeShards(status), status.Workers, status.WorkerShare, status.DesiredReplicas, status.Queued}
			if d.window.sampleCount > 0 {
				stage.Recent = &d.windowStages[index]
			}
		}
		if isCause[stage.Name] {
			stage.Changes = listStageChanges(d.windowStages[index], d.baselineStages[index])
		}
		stages = append(stages, stage)
	}
	return stages
}

func (t total) summarizeStream(chain *pb.Chain, index int) StreamSummary {
	stream := chain.Streams[index]
	summary := StreamSummary{
		StreamSettings{Name: stream.Name, DeadlineMs: float64(stream.DeadlineUs) / 1000, IsPaused: stream.IsPaused(), ReservedRate: stream.ReservedRate},
		StreamFigures{
			OfferedRate:    t.getOfferedRate(index),
			DeadlineUseP50: estimateDeadlineUse(t.streams[index], 0.5), DeadlineUseP99: estimateDeadlineUse(t.streams[index], 0.99),
		},
	}
	for _, id := range listRoute(chain, index) {
		summary.Route = append(summary.Route, chain.Stages[id].Name)
	}
	summary.add(t.streams[index])
	return summary
}
