package gateway

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/browsertest"
	"example.com/vireo/internal/sys/testwait"
)

// markupName stands for any text that an operator or a worker can choose.
const markupName = `<b id="injected">bold & "quoted"</b>, with a tail that is far too long for any column of a table in a window`

// dashboardPage is a browser's tab with a gateway's dashboard.
type dashboardPage struct {
	t       *testing.T
	browser context.Context // chromedp's handle of the tab
	gateway *testGateway
}

// With -artifacts, each scenario keeps a screenshot.
func TestDashboardInABrowser(t *testing.T) {
	browser := browsertest.StartBrowser(t, clustertest.RequireProgram(t, "chromium"))
	require.NoError(t, chromedp.Do(browser))
	for name, runScenario := range map[string]func(*dashboardPage){
		"flood": checkFlood, "failures": checkFailures, "outage": checkOutage, "lost log node": checkLostLogNode,
		"stage without workers": checkStageWithoutWorkers, "40 streams": checkManyStreams, "lost gateway": checkLostGateway,
		"invalid token": checkInvalidToken, "markup in names": checkMarkup, "routes": checkRoutes,
		"click and selection": checkClickAndSelection, "slow stage": checkSlowStage, "400 streams and missing nodes": checkFirstScreen,
		"sort and filter": checkSortAndFilter, "flapping stage": checkSteadyStatusLine, "low rate": checkLowRate,
		"request look-up": checkRequestLookup, "1,000 machines": checkFleet, "limits and backlogs": checkLimitsAndBacklogs,
		"held and overdue backlog": checkHeldOverdueBacklog,
	} {
		t.Run(name, func(t *testing.T) {
			page := &dashboardPage{t: t, browser: browser}
			runScenario(page)
			page.saveScreenshot("dashboard.png", chromedp.FullScreenshot(100))
		})
	}
}

func (p *dashboardPage) saveScreenshot(name string, capture chromedp.Action[[]byte]) {
	screenshot, err := chromedp.Run(p.browser, capture)
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name), screenshot, 0o600))
}

func (p *dashboardPage) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.browser, actions...))
}

func (p *dashboardPage) openDashboard(cluster *testCluster, token string) {
	p.gateway = cluster.startGateway(Options{})
	p.runActions(chromedp.EmulateViewport(1366, 768), chromedp.Navigate(p.gateway.url))
	p.signIn(token)
}

func (p *dashboardPage) signIn(token string) {
	p.runActions(chromedp.SendKeys(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button")))
}

// mapElements evaluates expression, in which e is the element, for each visible element that selector matches.
func mapElements[T any](p *dashboardPage, selector, expression string) []T {
	p.t.Helper()
	values, err := chromedp.Run(p.browser, chromedp.Evaluate[[]T](
		fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => %s)`, selector, expression)))
	require.NoError(p.t, err)
	return values
}

func (p *dashboardPage) readText(selector string) string {
	return strings.Join(strings.Fields(strings.Join(mapElements[string](p, selector, "e.innerText"), " ")), " ")
}

func (p *dashboardPage) clickElement(selector string) {
	require.Len(p.t, mapElements[any](p, selector, "e.click()"), 1)
}

func (p *dashboardPage) waitForText(selector, expected string) {
	p.t.Helper()
	var text string
	defer func() {
		if !strings.Contains(text, expected) {
			p.t.Logf("%s reads %q", selector, text)
		}
	}()
	testwait.Until(p.t, selector+" contains "+expected, func() bool { text = p.readText(selector); return strings.Contains(text, expected) })
}

func (p *dashboardPage) requireInViewport(selector string) {
	p.t.Helper()
	isInside := mapElements[bool](p, selector, `((box) => box.top >= 0 && box.bottom <= innerHeight && box.right <= innerWidth)(e.getBoundingClientRect())`)
	require.Equal(p.t, []bool{true}, isInside, "%s is outside the viewport", selector)
}

func (p *dashboardPage) requireNoOverflow() {
	p.t.Helper()
	require.Empty(p.t, strings.Join(mapElements[string](p, "html, .card, td", `e.scrollWidth > e.clientWidth + 1 ? e.outerHTML.slice(0, 200) : ""`), ""))
}

func checkFlood(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.setIncident(incident{changeInterval: floodSecondStream, changeStatus: func(status *pb.CellStatus) {
		status.Stages[0].DesiredReplicas, status.Stages[1].DesiredReplicas = 12, 16
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "2 of 2 streams below 99% on time")
	p.waitForText("#overruns", "Above reservation: team-b offers 700/s with 100/s reserved.")
	p.waitForText(`[data-stream="team-b"]`, "team-b 14.28% 0 0 6,000 700 100 60,000 decode › index 6,000 refused as overloaded at index")
	const reason = "they spent 80.0 ms in the queue of stage index, against 1.0 ms when on time."
	p.waitForText(`[data-stream="team-a"]`, "100 late at index: "+reason)
	require.Equal(p.t, "index", p.readText("#stages .bad"))
	p.waitForText("#stages", "index log-2 (4), log-3 (standby) 4 16 7 50% 13.0 1.0 5.0 0% Causes misses of team-b, team-a.")

	p.clickElement(`[data-stream="team-a"] button`)
	p.waitForText("#explanation", "100 requests were late: "+reason+" * Stream team-b was above its reservation")
}

func checkClickAndSelection(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Every stream")
	const cell = `[data-stream="team-b"] .route`
	mapElements[any](p, cell, `(window.selected = e, getSelection().selectAllChildren(e))`)
	// The selected row moves up, and then down again.
	for index, name := range []string{"team-b", "team-a"} {
		cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) { interval.Streams[1-index].Late = newRequestSums(2, 80) }})
		p.waitForText("#streams tr:first-child", name+" 98.03% 20")
		p.waitForText("#alerts", "Worst stream "+name)
	}
	cluster.cell.electLeader(-1)
	p.waitForText("#alerts", "Cell 0 has no leader")
	require.NotContains(p.t, p.readText("#streams"), "%")
	require.Equal(p.t, []bool{true}, mapElements[bool](p, cell, "e === selected"), "replacing an element cancels a click on it")
	require.Equal(p.t, []string{"decode › index"}, mapElements[string](p, "body", "getSelection().toString()"))

	p.clickElement(`[data-stream="team-a"] button`)
	p.waitForText("#explanation", "Cell 0 is down")
	require.NotContains(p.t, p.readText("#explanation"), "client")
}

func checkSlowStage(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	addStreams(cluster, "team-", 40)
	cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) {
		interval.Stages[1].BusyUs *= 2
		for _, stream := range interval.Streams {
			stream.Late = newRequestSums(50, 80)
		}
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#alerts", "Stage index was slower")
	p.requireInViewport("#alerts")
}

// addStreams extends the chain to streamCount streams.
func addStreams(cluster *testCluster, prefix string, streamCount int) {
	cluster.cell.changeChain(func(chain *pb.Chain) {
		for index := 2; index < streamCount; index++ {
			chain.Streams = append(chain.Streams, &pb.Stream{Name: fmt.Sprint(prefix, index), DeadlineUs: 150_000, ReservedRate: 100})
		}
	})
}

func checkRoutes(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[1].Route = []string{"decode"} })
	cluster.cell.setIncident(incident{changeInterval: floodSecondStream})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#streams .route", "decode decode › index")
	// Stage index is further from its desired replicas, but team-b skips it.
	p.waitForText(`[data-stream="team-b"]`, "refused as overloaded at decode")
}

func checkFailures(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) {
		interval.Streams[1].Failed, interval.Streams[1].Failures = 5, []*pb.FailureCount{{Stage: 0, Code: pb.CodeAttemptsExhausted, Count: 5}}
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText(`[data-stream="team-b"]`, "50 failed as attempts_exhausted at decode")
	require.Equal(p.t, "decode", p.readText("#stages .bad"))
}

func checkOutage(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 2)
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Every stream is at least 99% on time")

	cluster.cell.setIncident(incident{isSlow: true})
	p.waitForText("#status.warning", "Cell 0 is too slow to report")
	require.NotContains(p.t, p.readText("#streams"), "%")

	cluster.cell.electLeader(-1)
	p.waitForText("#status", "Outage: Cell 0 has no leader")
	p.waitForText("#alerts", "New requests for 1 in 2 keys are refused")
	require.Equal(p.t, "unknown unknown 8 unknown unknown unknown", p.readText("#totals strong"))
	require.NotContains(p.t, p.readText("#streams"), "%")
	testwait.Until(p.t, "the chart marks a second", func() bool { return len(mapElements[int](p, "#answer-chart .incomplete", "1")) > 0 })

	cluster.cells[1].electLeader(-1)
	p.waitForText("#totals strong", "unknown unknown unknown unknown unknown unknown")
	require.NotRegexp(p.t, `\d`, p.readText("#stages"))

	// A leader that answers but commits nothing has only old records.
	cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) { interval.Closed, interval.Stages = false, nil }})
	cluster.cell.electLeader(0)
	p.waitForText("#status", "Cell 0 has no record of the last 3 s")
}

func checkLostLogNode(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 2)
	cluster.cells[1].setIncident(incident{changeStatus: func(status *pb.CellStatus) { status.Members[2].Active = false }})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status.warning", "One more failure stops cell 1")
	p.waitForText("#alerts", "log-3 is unreachable")
}

func checkStageWithoutWorkers(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.setIncident(incident{changeStatus: func(status *pb.CellStatus) { status.Stages[1].Workers = 0 }})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Outage: Stage index has no worker")
	require.Equal(p.t, "index 0", p.readText("#stages .bad"))
}

func checkManyStreams(p *dashboardPage) {
	cluster, prefix := startReservedCluster(p.t, 1), strings.Repeat("ingestion-", 10)
	addStreams(cluster, prefix, 40)
	cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) {
		interval.Streams[7].Late, interval.Streams[32].Late = newRequestSums(5, 80), newRequestSums(50, 80)
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#streams button", prefix+"32 "+prefix+"7 team-a")
	p.clickElement("#toggle-streams")
	require.Len(p.t, mapElements[string](p, "#streams button", "e.innerText"), 40)
	for _, width := range []int64{1366, 1024, 390} {
		p.runActions(chromedp.EmulateViewport(width, 768))
		p.requireInViewport(`.cause[data-stream="` + prefix + `32"]`)
		p.requireNoOverflow()
	}
}

func checkLostGateway(p *dashboardPage) {
	p.openDashboard(startReservedCluster(p.t, 1), adminToken)
	p.waitForText("#status", "Every stream")
	p.runActions(chromedp.EmulateViewport(390, 400), chromedp.ScrollIntoView(chromedp.CSS("#events")))
	p.gateway.drain()
	p.waitForText("#status", "These figures are stale: the gateway does not answer")
	require.Greater(p.t, mapElements[float64](p, "body", "scrollY")[0], 400.0)
	p.requireInViewport("#status")
	require.Equal(p.t, []string{"0.4"}, mapElements[string](p, "#overview", "getComputedStyle(e).opacity"))
}

func checkInvalidToken(p *dashboardPage) {
	p.openDashboard(startReservedCluster(p.t, 1), "“"+adminToken+"”")
	p.waitForText("#status", `Not a valid token: it contains the character "“"`)
	p.runActions(chromedp.Reload())
	p.signIn("wrong")
	p.waitForText("#status", "Not a valid token: the token is unknown or revoked")
	p.signIn(teamToken)
	p.waitForText("#streams", "team-a 100.00%")
	p.clickElement("#sign-out")
	require.Empty(p.t, p.readText("#overview"))
}

func checkMarkup(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[1].Name, chain.Stages[1].Name = markupName, markupName })
	cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) {
		floodSecondStream(interval)
		interval.Events = []*pb.Event{
			{Kind: pb.EventKind_EVENT_KIND_DEPLOY, Message: "a worker joined, version " + markupName, Count: 3},
			{Kind: pb.EventKind_EVENT_KIND_MOVE, Message: "stage decode moved from log-1 to log-2: it stopped answering", Count: 1},
		}
	}})
	p.openDashboard(cluster, adminToken)
	for _, selector := range []string{"#streams", "#overruns", "#stages", "#events"} {
		p.waitForText(selector, markupName)
	}
	p.waitForText("#moves", "stage decode moved from log-1 to log-2: it stopped answering")
	p.requireNoOverflow()
	p.clickElement("#streams tr:first-child button")
	p.waitForText("#explanation-text", "Stream "+markupName)
	require.Empty(p.t, p.readText("#injected"))
	require.Equal(p.t, []bool{true}, mapElements[bool](p, "body", `performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`))
}

func checkRequestLookup(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Every stream")
	cluster.cell.update(func() {
		cluster.cell.requests[[2]string{"team-b", markupName}] = &fakeRequest{
			submission: &wire.Submission{DeadlineUs: 1e6}, id: &pb.RequestID{Term: 1, Sequence: 1},
			outcome: &pb.Outcome{CompletedLate: true, Stages: []*pb.StageTiming{{QueueUs: 25_316_000, RunUs: 553_000, BatchSize: 1, Attempts: 1}}},
		}
	})
	for _, width := range []int64{1366, 390, 320} {
		p.runActions(chromedp.EmulateViewport(width, 768))
		p.requireInViewport("#open-lookup")
		p.clickElement("#open-lookup")
		for _, key := range []string{"absent", markupName} {
			mapElements[any](p, "#lookup-stream", `e.value = "team-b"`)
			mapElements[any](p, "#lookup-key", fmt.Sprintf("e.value = %q", key))
			p.clickElement("#lookup-form button")
			p.waitForText("#lookup-text", map[bool]string{true: "no request has this key", false: `25.3s in the queue of stage "decode"`}[key == "absent"])
		}
		require.Empty(p.t, mapElements[string](p, "#injected", "e.id"))
		p.requireInViewport("#lookup")
		p.requireNoOverflow()
		p.saveScreenshot(fmt.Sprintf("lookup-%d.png", width), chromedp.FullScreenshot(100))
		p.clickElement(`#lookup [method="dialog"] button`)
	}
	p.clickElement("#sign-out")
	require.Equal(p.t, []bool{false}, mapElements[bool](p, "body", `e.textContent.includes("25.3s")`))
}
