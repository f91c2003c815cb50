package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/ops/importer"
)

const (
	// importLogInterval applies unless the output is a terminal.
	importLogInterval  = 5 * time.Second
	maxPrintedFailures = 10
	// These control sequences keep a progress line on one row of the terminal.
	eraseLine, disableWrap, enableWrap = "\r\x1b[K", "\x1b[?7l", "\x1b[?7h"
)

// importDisplay rewrites one line of a terminal, and otherwise logs lines.
type importDisplay struct {
	output     io.Writer
	isTerminal bool
	loggedAt   time.Time
	// waitCause was last logged at waitLoggedAt.
	waitCause    string
	waitLoggedAt time.Time
}

func newImportDisplay(output io.Writer) *importDisplay {
	display := &importDisplay{output: output, loggedAt: time.Now(), waitLoggedAt: time.Now()}
	if file, isFile := output.(*os.File); isFile {
		info, err := file.Stat()
		display.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return display
}

func (d *importDisplay) showProgress(progress importer.Progress) {
	now := time.Now()
	if progress.WaitCause != d.waitCause && (progress.WaitCause == "" || now.Sub(d.waitLoggedAt) >= importLogInterval) {
		if d.waitCause = progress.WaitCause; d.waitCause != "" {
			d.clear()
			d.waitLoggedAt = now
			fmt.Fprintf(d.output, "Repeating calls after %s\n", d.waitCause)
		}
	}
	progress.WaitCause = ""
	if d.isTerminal {
		fmt.Fprint(d.output, eraseLine, disableWrap, formatImportProgress(progress, now), enableWrap)
	} else if now.Sub(d.loggedAt) >= importLogInterval {
		d.loggedAt = now
		fmt.Fprintln(d.output, formatImportProgress(progress, now))
	}
}

func (d *importDisplay) clear() {
	if d.isTerminal {
		fmt.Fprint(d.output, eraseLine)
	}
}

func formatImportProgress(progress importer.Progress, now time.Time) string {
	counts := progress.Counts
	text := fmt.Sprintf("%d%%", 100*counts.CountFinished()/max(counts.CountAll(), 1))
	if progress.Remaining > 0 {
		layout := "15:04"
		if progress.Remaining > 12*time.Hour {
			layout = "Jan 2 15:04"
		}
		text += fmt.Sprintf(", %.1f/s, ends in %v (%s)", progress.Rate, progress.Remaining.Round(time.Second), now.Add(progress.Remaining).Format(layout))
	}
	text += "; " + formatImportCounts(progress)
	if progress.WaitCause != "" {
		text += "; repeating calls after " + progress.WaitCause
	}
	return text
}

func formatImportCounts(progress importer.Progress) string {
	counts := progress.Counts
	parts := []string{fmt.Sprintf("%d of %d succeeded", counts[importer.StateSucceeded], counts.CountAll())}
	if progress.LateCount > 0 {
		parts[0] += fmt.Sprintf(" (%d late)", progress.LateCount)
	}
	for index, count := range counts {
		if state := importer.State(index); count > 0 && state != importer.StateSucceeded && state != importer.StateRemoved {
			parts = append(parts, fmt.Sprint(count, " ", state))
		}
	}
	if removedCount := counts[importer.StateRemoved]; removedCount > 0 {
		parts = append(parts, fmt.Sprintf("and %d more left the source without running", removedCount))
	}
	return strings.Join(parts, ", ")
}

// printSummary prints the counts, and the first failures.
func (job *importJob) printSummary(progress importer.Progress) error {
	output := job.command.OutOrStdout()
	fmt.Fprintf(output, "Import %s: %s.\n", job.id, formatImportCounts(progress))
	if progress.Counts.CountFailures() == 0 {
		return nil
	}
	failures, err := job.ListFailures()
	failures = slices.DeleteFunc(failures, func(failure importer.Failure) bool {
		return failure.State == importer.StateCancelled.String() || failure.State == importer.StateRemoved.String()
	})
	for _, failure := range failures[:min(len(failures), maxPrintedFailures)] {
		fmt.Fprintf(output, "  %-8s %q: %s: %s\n", failure.State, failure.Key, failure.Code, failure.Message)
	}
	if len(failures) > maxPrintedFailures {
		fmt.Fprintf(output, "  and %d more; \"vireo import failures %s\" lists all\n", len(failures)-maxPrintedFailures, job.id)
	}
	return err
}
