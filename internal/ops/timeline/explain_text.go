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
	fmt.Fprintf(table, "%d on time, %d late, %d failed, %d refused\n", stream.OnTime, stream.Late, stream.Failed, stream.Refused)
	if windowSeconds := e.ToUnixSecond - e.FromUnixSecond; int64(e.RecordedSeconds) < windowSeconds {
		fmt.Fprintf(table, "%d of these %d seconds have no record from some cell, so the counts are incomplete: "+
			"it was down or had no leader, or they are in the future or older than 7 days.\n",
			windowSeconds-int64(e.RecordedSeconds), windowSeconds)
	}
	if count := len(e.AffectedSeconds); count > 0 {
		fmt.Fprintf(table, "The misses are concentrated in %d s, from %s to %s.\n\n", count,
			formatTime(e.AffectedSeconds[0], time.TimeOnly), formatTime(e.AffectedSeconds[count-1]+1, time.TimeOnly))
		for _, finding := range e.Findings {
			fmt.Fprintf(table, "* %s\n", finding)
		}
		e.writeStages(table)
	} else if stream.OnTime > 0 {
		fmt.Fprintf(table, "The recorded seconds have no miss: 99%% of the requests used at most %.0f%% of their deadline.\n"+
			"If a client saw late results, the time was lost between the cluster and that client.\n", 100*stream.DeadlineUseP99)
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
	fmt.Fprintf(table, "outside the stages\t%s\n", e.formatRequestTime(e.OutsideStages))
}

func (e *Explanation) formatRequestTime(milliseconds Comparison) string {
	if e.Stream.Late == 0 {
		return fmt.Sprintf("- (%.1f)", milliseconds.Normal)
	}
	return fmt.Sprintf("%.1f (%.1f)", milliseconds.Affected, milliseconds.Normal)
}
