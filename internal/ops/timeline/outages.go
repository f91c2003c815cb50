package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// minOutageSeconds without a record are an outage. A planned change of leader can lose one record.
const minOutageSeconds = 2

// cellOutage is a run of seconds that follows a record of a cell's leader, and has none.
type cellOutage struct {
	cell                 int
	fromSecond, toSecond int64
	// hasEnded is false if the run reaches the end of the window.
	hasEnded bool
}

func (o cellOutage) describe() string {
	duration := fmt.Sprintf("%d s", o.toSecond-o.fromSecond)
	if !o.hasEnded {
		duration = "at least " + duration
	}
	return fmt.Sprintf("%d was down or had no leader for %s", o.cell, duration)
}

// findCellOutages returns the outages that reach into [fromSecond, toSecond), of the cells that could be read.
func (h History) findCellOutages(fromSecond, toSecond int64) (outages []cellOutage) {
	lastSeconds := map[int]int64{}
	addOutage := func(cell int, nextSecond int64, hasEnded bool) {
		last, exists := lastSeconds[cell]
		if exists && nextSecond-last > minOutageSeconds && nextSecond >= fromSecond && h.UnreadCells[cell] == "" {
			outages = append(outages, cellOutage{cell, last + 1, nextSecond, hasEnded})
		}
	}
	for _, interval := range selectRange(h.Intervals, fromSecond-BaselineSeconds, toSecond) {
		if isLeaderRecord(interval) {
			addOutage(int(interval.Cell), interval.UnixS, true)
			lastSeconds[int(interval.Cell)] = interval.UnixS
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(lastSeconds)) {
		addOutage(cell, toSecond, false)
	}
	return outages
}

// findLongestOutage requires at least one outage.
func (d diagnosis) findLongestOutage() cellOutage {
	return slices.MaxFunc(d.cellOutages, func(a, b cellOutage) int { return cmp.Compare(a.toSecond-a.fromSecond, b.toSecond-b.fromSecond) })
}

// countUnrecordedRefusals counts the stream's refusals as unavailable in the seconds of which their cell's leader has no record.
func countUnrecordedRefusals(intervals []*pb.Interval, stream int) (count uint64) {
	for _, second := range groupBySecond(intervals) {
		for _, interval := range second {
			if slices.ContainsFunc(second, func(other *pb.Interval) bool { return other.Cell == interval.Cell && isLeaderRecord(other) }) {
				continue
			}
			for _, refusals := range interval.Streams {
				if int(refusals.Stream) == stream {
					count += refusals.Refused[pb.CodeUnavailable]
				}
			}
		}
	}
	return count
}

// listOutages returns a sentence for each outage of a cell. For a stream without misses, it
// adds those of the stages on its route, which hold its requests without an answer.
func (h History) listOutages(d diagnosis, stream int, hasMisses bool) []string {
	sentences := []string{}
	for _, cell := range slices.Sorted(maps.Keys(h.UnreadCells)) {
		sentences = append(sentences, h.UnreadCells[cell])
	}
	for _, outage := range d.cellOutages {
		sentences = append(sentences, fmt.Sprintf("Cell %s: new requests for its keys were refused, and accepted ones waited.", outage.describe()))
	}
	if hasMisses {
		return sentences
	}
	for _, id := range listRoute(d.chain, stream) {
		if name, seconds := d.windowStages[id].Name, d.stalls[id].longestSeconds; seconds > 0 {
			sentences = append(sentences, fmt.Sprintf("Stage %s completed no batch for %d s.", name, seconds))
		} else if d.window.hadNoWorker[id] {
			sentences = append(sentences, fmt.Sprintf("Stage %s had no worker for some of this time.", name))
		}
	}
	return sentences
}

// DescribeDownCell returns the entry of History.UnreadCells for a cell without a leader that answers.
func DescribeDownCell(cell int) string {
	return fmt.Sprintf("Cell %d is down: no leader answers, so new requests for its keys are refused and accepted ones wait. "+
		"Its misses are counted once it is back.", cell)
}
