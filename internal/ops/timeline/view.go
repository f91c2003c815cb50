package timeline

import (
	"slices"
	"sort"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

const (
	// ViewSeconds is the span of a View's series and events.
	ViewSeconds = 120
	// summarySeconds is the span of its streams, stages and refusals.
	summarySeconds = 10
	maxViewEvents  = 100
)

// View is what the dashboard shows.
type View struct {
	// The series covers [FromUnixSecond, ToUnixSecond).
	FromUnixSecond int64 `json:"from_unix_s"`
	ToUnixSecond   int64 `json:"to_unix_s"`
	// Series omits the seconds that no leader recorded.
	Series         []ViewSecond      `json:"series"`
	SummarySeconds int               `json:"summary_s"`
	Streams        []StreamSummary   `json:"streams"`
	Stages         []StageSummary    `json:"stages"`
	Refusals       map[string]uint64 `json:"refusals"`
	// Events has the newest first.
	Events []Event `json:"events"`
	// Warning says which cells are missing from the view.
	Warning string `json:"warning,omitempty"`
}

// ViewSecond is one second of a View.
type ViewSecond struct {
	UnixSecond int64 `json:"unix_s"`
	Counts
	// Queued is by stage.
	Queued []uint64 `json:"queued"`
}

// StreamSummary describes a stream over some seconds.
type StreamSummary struct {
	Name         string  `json:"name"`
	DeadlineMs   float64 `json:"deadline_ms"`
	IsPaused     bool    `json:"paused"`
	ReservedRate float64 `json:"reserved_rate"`
	OfferedRate  float64 `json:"offered_rate"`
	Counts
	// These are quantiles of latency over deadline.
	DeadlineUseP50 float64 `json:"deadline_use_p50"`
	DeadlineUseP99 float64 `json:"deadline_use_p99"`
}

// NewView summarizes the ViewSeconds before toSecond for the holder of token. It
// omits the streams that token may not use, and the events that could name them.
func NewView(chain *pb.Chain, token *pb.Token, intervals []*pb.Interval, toSecond int64) View {
	seesEverything := token.Admin || slices.Contains(token.Streams, config.AllStreams)
	visibility := make([]bool, len(chain.Streams))
	for index, stream := range chain.Streams {
		visibility[index] = seesEverything || slices.Contains(token.Streams, stream.Name)
	}
	recent := sumIntervals(chain, selectRange(intervals, toSecond-summarySeconds, toSecond))
	view := View{
		FromUnixSecond: toSecond - ViewSeconds, ToUnixSecond: toSecond, Series: []ViewSecond{}, SummarySeconds: summarySeconds,
		Streams: []StreamSummary{}, Stages: recent.summarizeStages(chain), Refusals: map[string]uint64{},
	}
	intervals = selectRange(intervals, view.FromUnixSecond, toSecond)
	for _, second := range groupBySecond(intervals) {
		view.Series = append(view.Series, ViewSecond{
			UnixSecond: second[0].UnixS, Queued: sumQueued(second, len(recent.stages)),
			Counts: countAnswers(second, func(stream int) bool { return stream < len(visibility) && visibility[stream] }),
		})
	}
	for index, stream := range chain.Streams {
		if visibility[index] {
			view.Streams = append(view.Streams, recent.summarizeStream(index, stream))
			for reason, count := range recent.streams[index].Refused {
				view.Refusals[reason] += count
			}
		}
	}
	events := slices.DeleteFunc(listEvents(intervals), func(event Event) bool { return event.Kind == "config" && !seesEverything })
	slices.Reverse(events)
	view.Events = events[:min(len(events), maxViewEvents)]
	return view
}

func (t total) summarizeStream(index int, stream *pb.Stream) StreamSummary {
	summary := StreamSummary{
		Name: stream.Name, DeadlineMs: float64(stream.DeadlineUs) / 1000, IsPaused: stream.Paused,
		ReservedRate: stream.ReservedRate, OfferedRate: t.getOfferedRate(index),
		DeadlineUseP50: estimateDeadlineUse(t.streams[index], 0.5), DeadlineUseP99: estimateDeadlineUse(t.streams[index], 0.99),
	}
	summary.add(t.streams[index])
	return summary
}

func sumQueued(intervals []*pb.Interval, stageCount int) []uint64 {
	queued := make([]uint64, stageCount)
	for _, interval := range intervals {
		for index, stage := range interval.Stages[:min(len(interval.Stages), stageCount)] {
			queued[index] += stage.Queued
		}
	}
	return queued
}

// selectRange returns the intervals in [fromSecond, toSecond), from a list in order of time.
func selectRange(intervals []*pb.Interval, fromSecond, toSecond int64) []*pb.Interval {
	findIndex := func(second int64) int {
		return sort.Search(len(intervals), func(index int) bool { return intervals[index].UnixS >= second })
	}
	return intervals[findIndex(fromSecond):findIndex(toSecond)]
}
