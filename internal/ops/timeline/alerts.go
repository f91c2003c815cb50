package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
)

// maxRecordAge is the age in seconds at which a cell's last record no longer describes the present.
const maxRecordAge = 3

// Alert is a standing condition of the cluster.
type Alert struct {
	// Severity is "outage" if requests are not served, and otherwise "warning".
	Severity string `json:"severity"`
	Title    string `json:"title"`
	Detail   string `json:"detail"`
}

// CellReading is what a gateway last read from one cell.
type CellReading struct {
	// Status is nil if the leader did not answer. Members then holds the log nodes' own
	// answers, and Intervals is from an earlier reading.
	Status  *pb.CellStatus
	Members []*pb.MemberState
	// LastStatus is the newest Status of this or an earlier reading, if any.
	LastStatus *pb.CellStatus
	Intervals  []*pb.Interval
	// IsServing means that the leader grants credit to the gateway.
	IsServing bool
}

// findOutage returns nil if the cell's records are current at toSecond.
func (r CellReading) findOutage(chain *pb.Chain, cell, cellCount int, toSecond int64) *Alert {
	if r.Status == nil && r.IsServing {
		return &Alert{"warning", fmt.Sprintf("Cell %d is too slow to report", cell), "Its leader admits requests, but did not send its figures in time."}
	}
	if r.Status == nil {
		return describeMissingLeader(chain, cell, cellCount, r.Members)
	}
	if r.Status.UptimeUs < maxRecordAge*1e6 || slices.ContainsFunc(selectRange(r.Intervals, toSecond-maxRecordAge, toSecond), isLeaderRecord) {
		return nil
	}
	return &Alert{"outage", fmt.Sprintf("Cell %d has no record of the last %d s", cell, maxRecordAge), fmt.Sprintf(
		"Its leader %s answers, so either the log does not commit or that node's clock differs from this gateway's.", r.Status.Leader)}
}

func describeMissingLeader(chain *pb.Chain, cell, cellCount int, members []*pb.MemberState) *Alert {
	title, keys := fmt.Sprintf("Cell %d has no leader", cell), "All new requests are"
	if cellCount > 1 {
		keys = fmt.Sprintf("New requests for 1 in %d keys are", cellCount)
	}
	lines := []string{keys + " refused, and accepted ones wait."}
	if chain.CountActiveAddedCells() > 0 && cell < cellCount-1 {
		lines = append(lines, "So are requests for the keys that have moved from it to an added cell, unless all that it held at the addition have expired.")
	}
	for _, member := range members {
		state := strings.TrimSuffix(member.State+"; "+member.WaitReason, "; ")
		if member.Error != "" {
			state = "no answer"
		}
		if lines = append(lines, cmp.Or(member.Name, member.Address)+": "+state); member.State == "leader" {
			title = fmt.Sprintf("This gateway gets no answer from the leader of cell %d", cell)
		}
	}
	return &Alert{"outage", title, strings.Join(lines, "\n")}
}

// findLostRedundancy returns nil if every member of the cell is a voter that the leader hears from.
func findLostRedundancy(status *pb.CellStatus) *Alert {
	var voterCount, healthyCount int
	var states []string
	for _, member := range status.GetMembers() {
		if member.Voter {
			voterCount++
		}
		switch {
		case !member.Active:
			states = append(states, member.Name+" is unreachable")
		case !member.Voter:
			states = append(states, member.Name+" is catching up")
		default:
			healthyCount++
		}
	}
	if len(states) == 0 {
		return nil
	}
	if healthyCount <= voterCount/2 {
		return &Alert{"outage", fmt.Sprintf("Cell %d has lost its majority", status.Cell),
			strings.Join(states, "; ") + ". The cell accepts and finishes no request until a majority of its members is back."}
	}
	title := fmt.Sprintf("One more failure stops cell %d", status.Cell)
	if spareCount := healthyCount - (voterCount/2 + 1); spareCount > 0 {
		title = fmt.Sprintf("%d more failures stop cell %d", spareCount+1, status.Cell)
	}
	return &Alert{"warning", title, strings.Join(states, "; ") + ". Stop no other member. If a machine is gone for good, use `vireo member replace`."}
}

// listAlerts returns the missing nodes, the outages and then the other conditions.
// If isCurrent is false, some cell's recent counts are unknown.
func listAlerts(chain *pb.Chain, cells []CellReading, stageAlerts []Alert, toSecond int64) (alerts []Alert, isCurrent bool) {
	alerts = []Alert{}
	for index, cell := range cells {
		if outage := cell.findOutage(chain, index, len(cells), toSecond); outage != nil {
			alerts = append(alerts, *outage)
		}
	}
	isCurrent = len(alerts) == 0
	for _, cell := range cells {
		if alert := findLostRedundancy(cell.Status); alert != nil {
			alerts, isCurrent = append(alerts, *alert), isCurrent && alert.Severity != "outage"
		}
	}
	alerts = append(alerts, stageAlerts...)
	if alert := findUnreadyWorkers(cells); alert != nil {
		alerts = append(alerts, *alert)
	}
	slices.SortStableFunc(alerts, func(a, b Alert) int { return cmp.Compare(a.Severity, b.Severity) })
	if alert := findMissingNodes(cells, toSecond); alert != nil {
		alerts = slices.Insert(alerts, 0, *alert)
	}
	return alerts, isCurrent
}

// findStageAlert returns the stage's worst condition, or nil.
func findStageAlert(stage *pb.StageStatus, stalledSeconds int) *Alert {
	silentIndex := slices.IndexFunc(stage.Shards, func(shard *pb.ShardStatus) bool { return !shard.IsResponsive })
	switch {
	case stage.IsUnused():
		return nil
	case stage.Dispatcher == "":
		return &Alert{"outage", fmt.Sprintf("Stage %s has no dispatcher", stage.Name),
			"None of its shards answers. Its requests wait until the coordinator has replaced them."}
	case stage.Held && stage.Workers == 0:
		return &Alert{"outage", fmt.Sprintf("Stage %s is held and has no worker", stage.Name), fmt.Sprintf(
			"New requests that need it are refused. Accepted ones wait for a worker and for `vireo stage release %s`.", stage.Name)}
	case stage.Held:
		return &Alert{"warning", fmt.Sprintf("Stage %s is held", stage.Name),
			fmt.Sprintf("Its requests wait, and their deadlines run, until an operator runs `vireo stage release %s`.", stage.Name)}
	case stalledSeconds > 0 && stage.Workers+stage.Running > 0:
		return &Alert{"outage", fmt.Sprintf("Stage %s completes no batch", stage.Name), fmt.Sprintf(
			"It has had workers and requests, but no result for at least %d s. Check its handler and what that depends on.", stalledSeconds)}
	case stage.Workers == 0:
		return &Alert{"outage", fmt.Sprintf("Stage %s has no worker", stage.Name),
			"New requests that need it are refused, and accepted ones wait in its queue."}
	case silentIndex >= 0:
		return &Alert{"warning", fmt.Sprintf("Dispatcher %s of stage %s is silent", stage.Shards[silentIndex].Name, stage.Name),
			"Requests go to the stage's other shards."}
	default:
		return nil
	}
}
