package timeline

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

const maxPrintedEvents = 30

// WriteText writes the explanation for a person, with times in location.
func (e *Explanation) WriteText(output io.Writer, location *time.Location) error {
	formatTime := func(unixSecond int64, layout string) string {
		return time.Unix(unixSecond, 0).In(location).Format(layout)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	stream := e.Stream
	fmt.Fprintf(table, "Stream %s (deadline %g ms), %s to %s\n", stream.Name, stream.DeadlineMs,
		formatTime(e.FromUnixSecond, time.DateTime), formatTime(e.ToUnixSecond, time.TimeOnly+" MST"))
	for _, outage := range e.Outages {
		fmt.Fprintln(table, outage)
	}
	fmt.Fprintf(table, "%d on time, %d late, %d failed, %d refused\n", stream.OnTime, stream.Late, stream.Failed, stream.Refused)
	windowSeconds := int(e.ToUnixSecond - e.FromUnixSecond)
	if e.RecordedSeconds < windowSeconds {
		reason := ": it was down, had no leader or did not exist yet, or they are older than 7 days"
		if len(e.Outages) > 0 {
			reason = ""
		}
		fmt.Fprintf(table, "%d of these %d seconds have no record from some cell, so the counts are incomplete%s.\n",
			windowSeconds-e.RecordedSeconds, windowSeconds, reason)
	}
	if count := len(e.AffectedSeconds); count > 0 {
		fmt.Fprintf(table, "The misses are concentrated in %d s, from %s to %s.\n\n", count,
			formatTime(e.AffectedSeconds[0], time.TimeOnly), formatTime(e.AffectedSeconds[count-1]+1, time.TimeOnly))
		for _, finding := range e.Findings {
			fmt.Fprintf(table, "* %s\n", finding)
		}
		e.writeStages(table)
	} else if stream.OnTime > 0 {
		fmt.Fprintf(table, "The recorded answers have no miss: 99%% of them used at most %.0f%% of their deadline.\n", 100*stream.DeadlineUseP99)
		if e.RecordedSeconds == windowSeconds && len(e.Outages) == 0 {
			fmt.Fprintln(table, "If a client saw late results, the time was lost between the cell's leader and that client.")
		}
	}
	if len(e.Events) > 0 {
		fmt.Fprintf(table, "\nEvents since %s:\n", formatTime(e.FromUnixSecond-BaselineSeconds, time.TimeOnly))
	}
	for _, event := range e.Events[:min(len(e.Events), maxPrintedEvents)] {
		fmt.Fprintf(table, "%s\t%s\t%s\n", formatTime(event.UnixSecond, time.TimeOnly), event.Kind, event.describe())
	}
	if len(e.Events) > maxPrintedEvents {
		fmt.Fprintf(table, "and %d more, which --json lists\n", len(e.Events)-maxPrintedEvents)
	}
	return table.Flush()
}

func (e *Explanation) writeStages(table io.Writer) {
	fmt.Fprintln(table, "\nLate requests and affected seconds, with normal values in parentheses:")
	fmt.Fprintln(table, "STAGE\tQUEUE MS\tRUN MS\tWORKERS\tDESIRED\tQUEUED\tBATCH SIZE\tPREDICTION ERROR")
	for _, stage := range e.Stages {
		affected, normal := stage.Affected, stage.Normal
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f (%.0f)\t%.0f (%.0f)\t%.0f (%.0f)\t%.1f (%.1f)\t%.0f%% (%.0f%%)\n",
			affected.Name, e.formatRequestTime(stage.QueueMs), e.formatRequestTime(stage.RunMs), affected.Workers, normal.Workers,
			affected.DesiredReplicas, normal.DesiredReplicas, affected.Queued, normal.Queued, affected.BatchSize, normal.BatchSize,
			100*affected.PredictionError, 100*normal.PredictionError)
	}
	if e.Backlog != (Comparison{}) {
		fmt.Fprintf(table, "in the backlog\t%s\n", e.formatRequestTime(e.Backlog))
	}
	fmt.Fprintf(table, "outside the stages\t%s\n", e.formatRequestTime(e.OutsideStages))
}

func (e *Explanation) formatRequestTime(milliseconds Comparison) string {
	if e.Stream.Late == 0 {
		return fmt.Sprintf("- (%.1f)", milliseconds.Normal)
	}
	return fmt.Sprintf("%.1f (%.1f)", milliseconds.Affected, milliseconds.Normal)
}
