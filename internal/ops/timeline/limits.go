package timeline

import (
	"cmp"
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// LimitView is a stream that admission has refused as overloaded or rate_limited in a View's summary.
type LimitView struct {
	Stream      string  `json:"stream"`
	RefusedRate float64 `json:"refused_rate"`
	// Reasons has the limits that apply to the stream at the time of the view, or else the one that the records suggest.
	Reasons []string `json:"reasons"`
}

// BacklogView is the row of a background stream, summed over all cells.
type BacklogView struct {
	Stream       string  `json:"stream"`
	Count        uint64  `json:"count"`
	WaitingBytes uint64  `json:"waiting_bytes"`
	Rate         float64 `json:"rate"`
	// RemainingSeconds is 0 without an estimate.
	RemainingSeconds float64 `json:"remaining_s,omitempty"`
	// LateCount is as in pb.Backlog. It is 0 for a stream that promises no time, and while a cell is down.
	LateCount uint64 `json:"late_count,omitempty"`
	// State is "paused", "held", "cell down" or empty. The counts of a cell that is down are its last ones, if any.
	State string `json:"state,omitempty"`
}

// listBacklogs returns the largest first. isComplete is false if some of cells are not current.
func (h History) listBacklogs(cells []*pb.CellStatus, isComplete bool) (backlogs []BacklogView) {
	for index, stream := range h.Chain.Streams {
		sum := pb.SumBacklogs(cells, stream.Name)
		if sum == nil || !h.IsVisible(index) {
			continue
		}
		backlog := BacklogView{stream.Name, sum.Count, sum.WaitingBytes, sum.Rate, float64(sum.EstimatedRemainingUs) / 1e6, sum.LateCount, ""}
		if stream.IsBestEffort() || !isComplete {
			backlog.LateCount = 0
		}
		switch {
		case !isComplete:
			backlog.State, backlog.RemainingSeconds = "cell down", 0
		case stream.IsPaused():
			backlog.State = "paused"
		case slices.ContainsFunc(listRoute(h.Chain, index), func(id int) bool { return h.Chain.Stages[id].Held }):
			backlog.State = "held"
		}
		backlogs = append(backlogs, backlog)
	}
	slices.SortStableFunc(backlogs, func(a, b BacklogView) int { return cmp.Compare(b.Count, a.Count) })
	return backlogs
}

func listBacklogAlerts(backlogs []BacklogView) (alerts []Alert) {
	for _, backlog := range backlogs {
		if divide(backlog.LateCount, backlog.Count) > maxMissShare {
			alerts = append(alerts, Alert{"warning", fmt.Sprintf("The backlog of %s is behind its deadlines", backlog.Stream), fmt.Sprintf(
				"About %d of its %d requests are overdue, or will be at the present rate.", backlog.LateCount, backlog.Count)})
		}
	}
	return alerts
}

// getStreamStatus returns nil if the cell's chain lacks the stream at index.
func getStreamStatus(cell *pb.CellStatus, index int) *pb.StreamStatus {
	if index >= len(cell.Streams) {
		return nil
	}
	return cell.Streams[index]
}

func (h History) listLimits(d diagnosis, cells []*pb.CellStatus) (limits []LimitView) {
	for index, stream := range h.Chain.Streams {
		refused := d.window.streams[index].Refused
		refusedCount := refused[pb.CodeOverloaded] + refused[pb.CodeRateLimited]
		if refusedCount == 0 || !h.IsVisible(index) {
			continue
		}
		limit := LimitView{Stream: stream.Name, RefusedRate: float64(refusedCount) / float64(max(d.window.secondCount, 1))}
		if refused[pb.CodeOverloaded] > 0 {
			limit.Reasons = slices.Concat(describeStreamLimits(cells, index), describeQuotas(h.Chain, cells, index))
			if len(limit.Reasons) == 0 {
				_, reason := d.findRefusalCause(index, pb.CodeOverloaded)
				limit.Reasons = []string{reason}
			}
		}
		if refused[pb.CodeRateLimited] > 0 {
			limit.Reasons = append(limit.Reasons, fmt.Sprintf("it is above its max_rate of %g/s", stream.MaxRate))
		}
		limits = append(limits, limit)
	}
	slices.SortStableFunc(limits, func(a, b LimitView) int { return cmp.Compare(b.RefusedRate, a.RefusedRate) })
	return limits
}

// describeStreamLimits takes the largest shortfall of any cell.
func describeStreamLimits(cells []*pb.CellStatus, stream int) (reasons []string) {
	var shortfall, latenessRate float64
	var lateCells []string
	var blockedStage string
	for _, cell := range cells {
		limit := getStreamStatus(cell, stream).GetLimit()
		shortfall, blockedStage = max(shortfall, limit.GetReservationShortfall()), cmp.Or(blockedStage, limit.GetBlockedStage())
		if limit.GetLatenessRate() > 0 {
			latenessRate, lateCells = latenessRate+limit.LatenessRate, append(lateCells, fmt.Sprint("cell ", cell.Cell))
		}
	}
	if shortfall > 0 {
		reasons = append(reasons, fmt.Sprintf("its reservation has shrunk to %d%%, because the reserved traffic exceeds the capacity", int(100*(1-shortfall))))
	}
	if latenessRate > 0 {
		reasons = append(reasons, fmt.Sprintf("it is limited to %s/s in %s, because its accepted requests keep ending late", formatRate(latenessRate), joinNames(lateCells, maxTitleNames)))
	}
	if blockedStage != "" {
		reasons = append(reasons, "its hanging or crashing documents have used up its share of stage "+blockedStage)
	}
	return reasons
}

// describeQuotas takes the lowest quota of any cell, for the platform and for each stage on the stream's route.
func describeQuotas(chain *pb.Chain, cells []*pb.CellStatus, stream int) (reasons []string) {
	shares := map[string]float64{}
	for _, cell := range cells {
		for _, quota := range cell.Quotas {
			shares[quota.Stage] = min(cmp.Or(shares[quota.Stage], 1), quota.Share)
		}
	}
	if share, isShort := shares[""]; isShort {
		reasons = append(reasons, fmt.Sprintf("the dispatchers are short of CPU, so the platform has a quota of %d%%", int(100*share)))
	}
	for _, id := range listRoute(chain, stream) {
		if share, isShort := shares[chain.Stages[id].Name]; isShort {
			reasons = append(reasons, fmt.Sprintf("stage %s is short of workers, and has a quota of %d%%", chain.Stages[id].Name, int(100*share)))
		}
	}
	return reasons
}
