package answerjson

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	pb "example.com/vireo/api/vireov1"
)

// FormatExplanation returns paragraphs that say where the time of a finished request went, or what an accepted one waits for.
func (d *Document) FormatExplanation() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Request %q of stream %q (ID %s", d.Key, d.Stream, d.RequestID)
	if d.Generation > 1 {
		fmt.Fprintf(&text, ", generation %d", d.Generation)
	}
	text.WriteString(") ")
	if d.Outcome != nil {
		d.writeOutcome(&text)
	} else {
		cmp.Or(d.Progress, &Progress{}).writeText(&text)
	}
	return text.String()
}

func (d *Document) getErrorCode() string { return cmp.Or(d.Error, &Error{}).Code }

func (d *Document) writeOutcome(text io.Writer) {
	var queueMs, runMs float64
	for _, stage := range d.Stages {
		queueMs, runMs = queueMs+stage.QueueMs, runMs+stage.RunMs
	}
	verdict := "within"
	if d.CompletedLate && d.BacklogMs+queueMs+runMs > d.DeadlineMs || d.getErrorCode() == pb.CodeDeadlineExceeded {
		verdict = "after"
	} else if d.CompletedLate {
		verdict = "not provably within"
	}
	fmt.Fprintf(text, "%s, %s its deadline of %s.\n", d.Status, verdict, formatMilliseconds(d.DeadlineMs))
	if d.Error != nil {
		fmt.Fprintf(text, "The error is %s: %q\n", d.Error.Code, d.Error.Message)
	}
	if d.Parts != nil && d.Parts.Failed > 0 {
		fmt.Fprintf(text, "%d of %d parts failed.\n", d.Parts.Failed, d.Parts.Total)
	}
	if d.BacklogMs > 0 {
		fmt.Fprintf(text, "It waited %s in its stream's backlog before its first stage.\n", formatMilliseconds(d.BacklogMs))
	}
	if len(d.Stages) == 0 {
		return
	}
	subject := "It"
	switch d.getErrorCode() {
	case pb.CodeCancelled:
		subject = "Up to its last checkpoint, it"
	case pb.CodeAttemptsExhausted, pb.CodeEffectUnknown:
		subject = "Before the stage at which it failed, it"
	}
	fmt.Fprintf(text, "%s waited %s in queues and ran for %s.", subject, formatMilliseconds(queueMs), formatMilliseconds(runMs))
	slowest := slices.MaxFunc(d.Stages, func(a, b Stage) int { return cmp.Compare(max(a.QueueMs, a.RunMs), max(b.QueueMs, b.RunMs)) })
	switch {
	case d.getErrorCode() == pb.CodeStageError && d.Parts == nil:
		fmt.Fprintf(text, " It failed at stage %q.", d.Stages[len(d.Stages)-1].Name)
	case slowest.QueueMs > slowest.RunMs && slowest.Attempts > 1:
		fmt.Fprintf(text, " The longest part was %s at stage %q before attempt %d.", formatMilliseconds(slowest.QueueMs), slowest.Name, slowest.Attempts)
	case slowest.QueueMs > slowest.RunMs:
		fmt.Fprintf(text, " The longest part was %s in the queue of stage %q.", formatMilliseconds(slowest.QueueMs), slowest.Name)
	case slowest.RunMs > 0:
		fmt.Fprintf(text, " The longest part was a run of %s at stage %q.", formatMilliseconds(slowest.RunMs), slowest.Name)
	}
	if d.CompletedLate && d.BacklogMs+queueMs+runMs < d.DeadlineMs {
		fmt.Fprint(text, " That is less than the deadline. The rest is not recorded: the network, commits, failed attempts, and work that a fault repeated.")
	}
	fmt.Fprint(text, "\n\n")
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "stage\tqueue\trun\tbatch\tattempts")
	for _, stage := range d.Stages {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\n", formatName(stage.Name), formatMilliseconds(stage.QueueMs), formatMilliseconds(stage.RunMs), stage.BatchSize, stage.Attempts)
	}
	_ = table.Flush() // a strings.Builder does not fail
}

func (p *Progress) writeText(text io.Writer) {
	if p.State == "" || p.State == "unknown" {
		fmt.Fprintf(text, "is accepted and unfinished. Its state is unknown: %s.\n", cmp.Or(p.Detail, "the answer has none"))
		return
	}
	fmt.Fprintf(text, "is %s", strings.NewReplacer("waiting_for_store", "waiting for the store", "waiting_for_retry", "waiting for a retry", "_", " ").Replace(p.State))
	if p.Stage != "" {
		fmt.Fprintf(text, " at stage %q", p.Stage)
	}
	if p.StateMs > 0 {
		fmt.Fprintf(text, ", for %s so far", formatMilliseconds(p.StateMs))
	}
	if p.Detail != "" {
		fmt.Fprintf(text, ": %s", p.Detail)
	}
	fmt.Fprintln(text, ".")
	switch {
	case p.Worker != "" && p.Version != "":
		fmt.Fprintf(text, "Attempt %d runs on worker %q, version %q.\n", p.Attempt, p.Worker, p.Version)
	case p.Worker != "":
		fmt.Fprintf(text, "Attempt %d runs on worker %q.\n", p.Attempt, p.Worker)
	case p.Attempt > 1:
		fmt.Fprintf(text, "Its next attempt is number %d.\n", p.Attempt)
	}
	if p.PartsDone != nil {
		fmt.Fprintf(text, "Parts done: %d of %d.\n", *p.PartsDone, p.PartCount)
	}
	if p.EstimatedRemainingMs > 0 {
		fmt.Fprintf(text, "It should finish in about %s, unless a later stage has a queue.\n", formatMilliseconds(p.EstimatedRemainingMs))
	} else {
		fmt.Fprintln(text, "There is no estimate of its finish.")
	}
	if len(p.BusyWorkers) == 0 {
		return
	}
	fmt.Fprint(text, "These streams hold the workers:\n\n")
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "stream\tworkers\tlongest run")
	for _, busy := range p.BusyWorkers {
		fmt.Fprintf(table, "%s\t%d\t%s\n", formatName(busy.Stream), busy.WorkerCount, formatMilliseconds(busy.LongestRunMs))
	}
	_ = table.Flush() // a strings.Builder does not fail
}

// formatName quotes a name that has a space or an invisible character, which would blur a table's columns.
func formatName(name string) string {
	if strings.ContainsFunc(name, func(character rune) bool { return character == ' ' || !unicode.IsPrint(character) }) {
		return strconv.Quote(name)
	}
	return name
}

// formatMilliseconds keeps about three digits.
func formatMilliseconds(milliseconds float64) string {
	duration, unit := time.Duration(milliseconds*float64(time.Millisecond)), 100*time.Microsecond
	for duration >= 1000*unit && unit < time.Second {
		unit *= 10
	}
	return duration.Round(unit).String()
}
