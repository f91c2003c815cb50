package integration

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/browsertest"
)

// markupName stands for any text that a workload or a trace can contain.
const markupName = `<b id="injected">bold & "quoted"</b>`

// renderedPage is what a browser shows of a report.
type renderedPage struct {
	// FirstScreen is the text that is visible without scrolling.
	FirstScreen, Text string
	Tables            []struct {
		Caption string
		Rows    [][]string
	}
	Charts map[string]struct {
		// PointCount covers lines and dots. Markers holds the description of each visible marker.
		PointCount int
		Markers    []string
	}
	// Problems lists injected elements, content wider than the window, and requests for resources.
	Problems []string
}

const readPageScript = `(() => {
	const list = (selector, root = document) => [...root.querySelectorAll(selector)];
	const isInside = (inner, outer) => inner.height > 0 && inner.left >= outer.left && inner.right <= outer.right;
	return {
		Text: document.body.innerText,
		FirstScreen: list("p, li").filter((line) => line.getBoundingClientRect().bottom <= innerHeight).map((line) => line.innerText).join("\n"),
		Tables: list("figure.table").map((figure) => ({
			Caption: figure.querySelector("figcaption").innerText,
			Rows: list("tr", figure).map((row) => [...row.cells].map((cell) => cell.innerText)),
		})),
		Charts: Object.fromEntries(list("svg").map((svg) => [svg.ariaLabel, {
			PointCount: list("polyline", svg).reduce((sum, line) => sum + line.points.length, list("circle", svg).length),
			Markers: list(".marker", svg).filter((marker) => isInside(marker.getBoundingClientRect(), svg.getBoundingClientRect()))
				.map((marker) => marker.querySelector("title").textContent),
		}])),
		Problems: [
			...list("#injected").map((element) => element.outerHTML),
			...(document.documentElement.scrollWidth > innerWidth ? ["the page scrolls sideways"] : []),
			...performance.getEntriesByType("resource").map((entry) => entry.name),
		],
	};
})()`

func startBrowser(t *testing.T) context.Context {
	t.Helper()
	skipIfShort(t)
	t.Parallel()
	return browsertest.StartBrowser(t, clustertest.RequireProgram(t, "chromium"))
}

// renderPage checks a page on a laptop and on a phone, and returns the latter's view.
// With -artifacts, the test keeps screenshots.
func renderPage(browser context.Context, t *testing.T, path string) (page renderedPage) {
	t.Helper()
	for _, width := range []int64{1400, 390} {
		require.NoError(t, chromedp.Do(browser, chromedp.EmulateViewport(width, 800), chromedp.Navigate("file://"+path)))
		var err error
		page, err = chromedp.Run(browser, chromedp.Evaluate[renderedPage](readPageScript))
		require.NoError(t, err)
		require.Empty(t, page.Problems, "at %d px", width)
		screenshot, err := chromedp.Run(browser, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), fmt.Sprintf("%s-%d.png", filepath.Base(path), width)), screenshot, 0o600))
	}
	return page
}

// runWithPage runs a command with --html and --json, and decodes the latter into result.
func runWithPage(browser context.Context, t *testing.T, result any, arguments ...string) renderedPage {
	t.Helper()
	directory := t.TempDir()
	htmlPath, jsonPath := filepath.Join(directory, arguments[0]+".html"), filepath.Join(directory, "result.json")
	output, err := runVireo(t, directory, append(arguments, "--html", htmlPath, "--json", jsonPath)...)
	require.NoError(t, err, output)
	content, err := os.ReadFile(jsonPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, result))
	return renderPage(browser, t, htmlPath)
}

func writeWorkload(t *testing.T, w *workload.Workload) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, report.WriteJSON(path, w))
	return path
}

func TestPageOfARunShowsItsFaults(t *testing.T) {
	browser := startBrowser(t)
	w := loadWorkload(t, 4, newFault(workload.FaultPause, "worker:scan", 0.5, 0.5), newFault(workload.FaultKill, "leader", 1, 0))
	w.Streams[0].Name, w.Streams[1].Poison = markupName, nil
	path := writeWorkload(t, w)
	for _, command := range []string{"sim", "bench"} {
		var result report.Report
		page := runWithPage(browser, t, &result, command, "--workload", path, "--replicas", "12")
		require.Len(t, result.Faults, 2, command)
		for _, title := range []string{"Traffic", "Requests that were not on time", "Queues"} {
			require.Equal(t, []string{"1. pause worker:scan", "2. kill leader"}, page.Charts[title].Markers, "%s: %s", command, title)
		}
		faultRows, expectedRecovery := page.Tables[0].Rows, "never"
		if recoveryMs := result.Faults[1].OnTimeAgainMs; recoveryMs != nil {
			expectedRecovery = fmt.Sprintf("%.0f ms", *recoveryMs)
		}
		require.Equal(t, []string{"99% on time again", expectedRecovery}, []string{faultRows[0][3], faultRows[2][3]}, command)
		require.Greater(t, page.Charts["Batch sizes"].PointCount, len(w.Stages), command)
		require.Contains(t, page.Text, markupName, command)
	}
}

func TestPageNeverSaysThatABadRunHolds(t *testing.T) {
	browser := startBrowser(t)
	for expected, spoil := range map[string]func(*report.Report){
		"The run is INVALID": func(r *report.Report) { r.ServiceTimeRatio = new(0.9) },
		"Violation of P1, 3 requests: lost\ndocument 7: " + markupName: func(r *report.Report) {
			r.Violations = []report.Violation{{Promise: "P1", Description: "lost", Count: 3, Requests: []string{"document 7: " + markupName}}}
		},
	} {
		w := loadWorkload(t, 1)
		collector := report.NewCollector(w)
		collector.Record(report.Result{At: w.Warmup(), SizeBytes: 1, Verdict: report.OnTime})
		result := collector.BuildReport("deadline", newFleet(w, 1))
		require.True(t, result.Holds)
		result.Warnings = []string{"The load generator ran behind."}
		spoil(result)
		path := filepath.Join(t.TempDir(), "bad.html")
		require.NoError(t, result.BuildPage().WriteFile(path))
		page := renderPage(browser, t, path)
		require.Contains(t, page.FirstScreen, expected)
		require.Contains(t, page.FirstScreen, "Warning: The load generator ran behind.")
		require.NotContains(t, page.Text, "holds")
		require.Equal(t, "?", page.Tables[0].Rows[1][2], "the utilization of a stage without a status")
	}
}

func TestPageOfAPlanStartsWithTheFleetAndTheSaving(t *testing.T) {
	browser := startBrowser(t)
	w := loadWorkload(t, 4)
	w.Name, w.Streams[1].Poison = markupName, nil
	var result plan.Plan
	page := runWithPage(browser, t, &result, "plan", "--workload", writeWorkload(t, w), "--spare", "0.1", "--runs", "1", "--compare", "silo")
	spareCount, silo := len(w.Stages), result.Baselines[0].Replicas
	require.Contains(t, page.FirstScreen, fmt.Sprintf("Run %d replicas: %d needed and %d spare.", result.Replicas, result.Replicas-spareCount, spareCount))
	require.Contains(t, page.FirstScreen, fmt.Sprintf("fewer than the %d for a separate chain for each stream", silo))

	fleet, machines, simulated := page.Tables[0], page.Tables[1], page.Tables[3]
	require.Equal(t, []string{"log", "3"}, machines.Rows[1][:2])
	require.Equal(t, []string{"stage", "replicas", "needed", "spare"}, fleet.Rows[0])
	require.Contains(t, simulated.Caption, "Spare replicas were not simulated")
	for stage, count := range result.ReplicasPerStage {
		require.Equal(t, []string{strconv.Itoa(count), simulated.Rows[stage+1][1]}, fleet.Rows[stage+1][1:3])
	}
}

func TestSimAndBenchReplayATrace(t *testing.T) {
	browser := startBrowser(t)
	var lines strings.Builder
	for index := range 100 {
		fmt.Fprintf(&lines, `{"request": {"start": %d, "bytes": 5000}, "team": "a", "type": %q}`+"\n", 10*index, []string{"pdf", "gif"}[index%2])
	}
	tracePath := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(tracePath, []byte(lines.String()), 0o600))
	w := loadWorkload(t, 1)
	w.Stages[0].Cost.TypeFactor = map[string]float64{"scan": 2}
	for _, command := range []string{"sim", "bench"} {
		var result report.Report
		page := runWithPage(browser, t, &result, command, "--trace", tracePath, "--profile", writeWorkload(t, w), "--deadline", "2s",
			"--time-column", "request.start", "--time-unit", "ms", "--size-column", "request.bytes")
		require.Equal(t, []any{"a", int64(100), 1.0}, []any{result.Streams[0].Name, result.Offered, result.DurationSeconds}, command)
		require.Contains(t, page.FirstScreen, "50 of 100 requests get the type factor 1", command)
	}
}
