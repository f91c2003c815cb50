package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testwait"
)

// This file has the scenarios of TestDashboardInABrowser that check what an operator sees first.

// delayManyStreams makes team-317 the worst by its share, although 40 other streams have more misses.
func delayManyStreams(interval *pb.Interval) {
	for _, stream := range interval.Streams[100:140] {
		stream.Late = newRequestSums(10, 80)
	}
	interval.Streams[250].Failed = 1
	interval.Streams[317].Accepted, interval.Streams[317].OnTime = 0, nil
	if interval.UnixS%2 == 0 {
		interval.Streams[317].Refused = map[string]uint64{pb.CodeDeadlineInfeasible: 1}
	}
}

func checkFirstScreen(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	addStreams(cluster, "team-", 400)
	nodes := []*pb.NodeStatus{
		{Role: "dispatcher", Name: "dispatcher-2", Stages: []string{"decode", "index"}}, {Role: "dispatcher", Name: "dispatcher-5", Stages: []string{"index"}},
		{Role: "gateway", Name: "vireo-gateway-7d9f8b6c4-x2k9p"}, {Role: "log", Name: "log-3"},
		{Role: "worker", Name: "machine-17"}, {Role: "worker", Name: "machine-203"},
	}
	for _, node := range nodes {
		node.State, node.SinceUnixS = pb.NodeStatus_STATE_MISSING, time.Now().Add(-3*time.Hour-time.Minute).Unix()
	}
	cluster.cell.setIncident(incident{changeInterval: delayManyStreams, changeStatus: func(status *pb.CellStatus) {
		status.Nodes, status.Members[2].Active = nodes, false
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#worst-stream", "Worst stream team-317, 0.00% on time")
	p.waitForText("#streams tr:first-child", "team-317 0.00%")
	const missingCard = `#alerts [data-key="6 nodes are missing"]`
	p.waitForText(missingCard, "dispatcher-2 for 3 h (it dispatched decode, index); dispatcher-5 for 3 h (it dispatched index); "+
		"vireo-gateway-7d9f8b6c4-x2k9p for 3 h; log-3 for 3 h; workers machine-17, machine-203.")
	for _, size := range [][2]int64{{1366, 650}, {360, 560}} {
		p.runActions(chromedp.EmulateViewport(size[0], size[1]))
		p.saveScreenshot(fmt.Sprintf("first-screen-%d.png", size[0]), chromedp.CaptureScreenshot())
		p.requireInViewport("#worst-stream")
		p.requireInViewport(missingCard)
		p.requireNoOverflow()
		for _, name := range []string{"dispatcher-2", "vireo-gateway-7d9f8b6c4-x2k9p", "log-2 (4)", "log-3"} {
			require.Equal(p.t, []bool{true}, mapElements[bool](p, "body", fmt.Sprintf(isOnOneLineScript, name)), "%s breaks at %d px", name, size[0])
		}
	}
}

// isOnOneLineScript reports whether a text occurs, and each time within one line.
const isOnOneLineScript = `((text) => {
	const walker = document.createTreeWalker(e, NodeFilter.SHOW_TEXT), lineCounts = [];
	while (walker.nextNode()) {
		const node = walker.currentNode, start = node.data.indexOf(text), range = new Range();
		if (start < 0) continue;
		range.setStart(node, start);
		range.setEnd(node, start + text.length);
		lineCounts.push(range.getClientRects().length);
	}
	return Math.max(...lineCounts) === 1;
})(%q)`

func checkSortAndFilter(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	addStreams(cluster, "team-", 400)
	cluster.cell.setIncident(incident{changeInterval: delayManyStreams})
	p.openDashboard(cluster, adminToken)
	listNames := func() []string { return mapElements[string](p, "#streams button", "e.innerText") }
	p.waitForText("#toggle-streams", "Show all 400 streams (33 more below 99%)")
	require.Len(p.t, listNames(), 8)
	p.clickElement("#toggle-streams")
	require.Equal(p.t, []string{"team-139", "team-250", "team-a"}, listNames()[40:43], "a stream within its target precedes those without a miss")
	p.clickElement("#toggle-streams")
	require.Len(p.t, listNames(), 8)

	p.clickElement(`th[data-order="failed"]`)
	require.Equal(p.t, "team-250", listNames()[0])
	mapElements[any](p, "#stream-order", `(e.value = "name", e.dispatchEvent(new Event("input", {bubbles: true})))`)
	p.runActions(chromedp.SendKeys(chromedp.CSS("#stream-filter"), "M-31"))
	p.waitForText("#toggle-streams", "Show all 11 streams")
	require.Equal(p.t, []string{"team-31", "team-310"}, listNames()[:2])
	p.runActions(chromedp.SendKeys(chromedp.CSS("#stream-filter"), "x"))
	p.waitForText("#no-streams", "No stream matches")
	p.waitForText("#worst-stream", "team-317")
}

func checkSteadyStatusLine(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	var readCount atomic.Uint32
	cluster.cell.setIncident(incident{changeStatus: func(status *pb.CellStatus) { status.Stages[readCount.Add(1)%2].Workers = 0 }})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Outage")
	mapElements[any](p, "#status", `(window.changeTimes = [], new MutationObserver(() => changeTimes.push(performance.now()))
		.observe(e, {subtree: true, childList: true, characterData: true}))`)
	var changeTimes []float64
	testwait.Until(p.t, "the status line has changed twice", func() bool {
		changeTimes = mapElements[[]float64](p, "body", "changeTimes")[0]
		return len(changeTimes) >= 2
	})
	require.Greater(p.t, changeTimes[1]-changeTimes[0], 4900.0)
}

func checkLowRate(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.setIncident(incident{changeInterval: func(interval *pb.Interval) {
		interval.Streams = nil
		if interval.UnixS%5 < 2 {
			interval.Streams = []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeUnavailable: 1}}}
		}
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#streams", "team-a 0.00% 0 0 4 0.4 100")
	require.True(p.t, strings.HasPrefix(p.readText("#totals strong"), "0.00% 0.4 "))
}
