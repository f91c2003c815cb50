package gateway

import (
	"fmt"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// This file has the scenarios of TestDashboardInABrowser for the tables of dashboard/tables.js.

// addMachines gives the cell's partition 500 workers in three zones. Zone c is slow, and machine-7 is missing.
func addMachines(status *pb.CellStatus, partition int) {
	status.Cell, status.Partition, status.Nodes, status.SlowNodes = uint32(partition), uint32(partition), nil, nil
	status.Spares = []*pb.SpareStatus{{Name: "spare-1", Zone: "a", ReplaceAfterUs: 300e6}}
	for index := 500 * partition; index < 500*(partition+1); index++ {
		node := &pb.NodeStatus{
			Role: "worker", Name: fmt.Sprint("machine-", index), State: pb.NodeStatus_STATE_PRESENT,
			Zone: []string{"a", "b", "c"}[index%3], Slots: 8, Stages: []string{"decode", "index"},
		}
		switch {
		case index == 7:
			node.State, node.SinceUnixS = pb.NodeStatus_STATE_MISSING, time.Now().Unix()-600
		case index == 999:
			node.Name, node.Zone, node.Stages = markupName, markupName, []string{markupName}
		case node.Zone == "c":
			status.SlowNodes = append(status.SlowNodes, node.Name)
		}
		status.Nodes = append(status.Nodes, node)
	}
}

func (p *dashboardPage) requireNoOverflowOnLaptopAndPhone() {
	for _, width := range []int64{1366, 360} {
		p.runActions(chromedp.EmulateViewport(width, 650))
		p.saveScreenshot(fmt.Sprintf("page-%d.png", width), chromedp.FullScreenshot(100))
		p.requireNoOverflow()
	}
}

func checkFleet(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 2)
	for partition, cell := range cluster.cells {
		cell.setIncident(incident{changeStatus: func(status *pb.CellStatus) { addMachines(status, partition) }})
	}
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Missing: machine-7. Slow: zone c")
	p.waitForText("#node-summary", "workers 999 · dispatchers 0 · gateways 0 · log nodes 0 · spares 1 · slots 7,992 · missing 1")
	p.waitForText("#nodes tr:nth-child(2)", "machine-2 worker slow c 0 8 decode, index")
	p.waitForText("#nodes tr:first-child", "machine-7 worker missing since")
	p.waitForText("#zones", "a 0 0 0 1 333 2,664 0 0 b 0 0 0 0 332 2,656 1 0 c 0 0 0 0 333 2,664 0 333")
	p.waitForText("#partitions", "0 0 0 499 3,992 1 166 1 0 0 500 4,000 0 167")
	p.requireNoOverflowOnLaptopAndPhone()

	setFilter := func(text string) {
		mapElements[any](p, "#node-filter", fmt.Sprintf(`(e.value = %q, e.dispatchEvent(new Event("input", {bubbles: true})))`, text))
	}
	setFilter("SPARE")
	p.waitForText("#nodes", "spare-1 spare (replaces a log node after 5m0s)")
	setFilter("injected")
	p.waitForText("#nodes", markupName)
	require.Empty(p.t, p.readText("#injected"))
	p.requireNoOverflow()
	setFilter("slow machine-9")
	p.waitForText("#toggle-nodes", "Show all 36")
	require.Len(p.t, mapElements[int](p, "#nodes tr", "1"), 8)
	p.clickElement("#toggle-nodes")
	p.waitForText("#nodes tr:nth-child(36)", "machine-998")

	cluster.cells[1].electLeader(-1)
	p.waitForText("#node-summary", "Incomplete")
	p.waitForText("#partitions", "1 0 0 0 0 0, and 500 unknown 0")
	setFilter("machine-500")
	p.waitForText("#nodes", "machine-500 worker unknown")
}

func checkLimitsAndBacklogs(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.setIncident(incident{changeInterval: floodSecondStream, changeStatus: func(status *pb.CellStatus) {
		status.Quotas = []*pb.Quota{{Stage: "index", Share: 0.75}}
		status.Streams = []*pb.StreamStatus{{Name: "team-a"}, {
			Name: "team-b", Limit: &pb.StreamLimit{ReservationShortfall: 0.25},
			Backlog: &pb.Backlog{Count: 1_800_000, WaitingBytes: 5 << 20, Rate: 100, EstimatedRemainingUs: 18_000e6},
		}}
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#limits", "team-b 600 its reservation has shrunk to 75%, because the reserved traffic exceeds the capacity; stage index is short of workers, and has a quota of 75%")
	p.waitForText("#backlogs", "team-b 1,800,000 5.0 100 in 5 h")
	p.requireNoOverflowOnLaptopAndPhone()

	mapElements[string](p, "#stream-filter", `e.value = "team-b"`)
	p.clickElement("#sign-out")
	require.Equal(p.t, []string{""}, mapElements[string](p, "body", `document.getElementById("stream-filter").value`))
	p.signIn(teamToken)
	p.waitForText("#streams", "team-a")
	require.NotContains(p.t, p.readText("#overview"), "team-b")
}

func checkHeldOverdueBacklog(p *dashboardPage) {
	cluster := startReservedCluster(p.t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) {
		chain.Stages[1].Held, chain.Streams[1].DeadlineUs = true, (12 * time.Hour).Microseconds()
	})
	cluster.cell.setIncident(incident{changeStatus: func(status *pb.CellStatus) {
		status.Stages[1].Held, status.Stages[1].Workers = true, 0
		status.Streams = []*pb.StreamStatus{{Name: "team-a"}, {Name: "team-b", Backlog: &pb.Backlog{Count: 3000, LateCount: 2909}}}
	}})
	p.openDashboard(cluster, adminToken)
	p.waitForText("#status", "Stage index is held and has no worker")
	p.waitForText("#stages", "index (held)")
	p.waitForText("#alerts", "The backlog of team-b is behind its deadlines. About 2909 of its 3000 requests")
	p.waitForText("#backlogs", "held, 2,909 late")
	p.waitForText("#streams", "12 h")
	p.requireNoOverflowOnLaptopAndPhone()

	cluster.cell.electLeader(-1)
	p.waitForText("#backlogs", "cell down")
}
