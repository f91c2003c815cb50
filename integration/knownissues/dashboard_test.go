package knownissues

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/sys/testxfail"
)

// A reading covers the seconds before viewSecond. A view summarizes those from summarySecond on.
const summarySecond, viewSecond = 60, 70

func newChain() *pb.Chain {
	return &pb.Chain{Stages: []*pb.Stage{{Name: "ocr"}}, Streams: []*pb.Stream{{Name: "scans", DeadlineUs: 60e6}}}
}

// newReading returns the reading of a healthy cell.
func newReading() timeline.CellReading {
	reading := timeline.CellReading{Status: &pb.CellStatus{Stages: []*pb.StageStatus{{Name: "ocr", Workers: 2, Dispatcher: "log-0"}}}}
	for second := range int64(viewSecond) {
		stage := &pb.StageInterval{Workers: 2, Running: 2, Batches: 1, Items: 1, BusyUs: 1000, RunUs: 1000}
		reading.Intervals = append(reading.Intervals, &pb.Interval{UnixS: second, Closed: true, Stages: []*pb.StageInterval{stage}})
	}
	return reading
}

func newView(chain *pb.Chain, readings ...timeline.CellReading) timeline.View {
	return timeline.NewView(chain, &pb.Token{Admin: true}, readings, viewSecond)
}

func TestReleasedHoldIsNotBlamedOnTheHandler(t *testing.T) {
	reading := newReading()
	for _, interval := range reading.Intervals[summarySecond:] {
		interval.Stages[0] = &pb.StageInterval{Workers: 2, Queued: 100}
		interval.Streams = []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeOverloaded: 50}}}
	}
	heldChain := newChain()
	heldChain.Stages[0].Held = true
	reading.Intervals[summarySecond].Events = []*pb.Event{{Kind: pb.EventKind_EVENT_KIND_CONFIG, Message: timeline.DescribeChainChange(newChain(), heldChain)}}
	reading.Intervals[viewSecond-1].Events = []*pb.Event{{Kind: pb.EventKind_EVENT_KIND_CONFIG, Message: timeline.DescribeChainChange(heldChain, newChain())}}
	causes := newView(newChain(), reading).Streams[0].Causes
	require.Len(t, causes, 1)
	testxfail.ExpectFailure(t, "DSH2", func(t assert.TestingT) { assert.NotContains(t, causes[0].Reason, "its handler hangs or fails") })
}

func TestLookupCountsFailedParts(t *testing.T) {
	outcome := &answerjson.Outcome{DeadlineMs: 1000, Parts: &answerjson.PartCounts{Total: 3, Failed: 3}}
	text := (&answerjson.Document{Status: "succeeded", Outcome: outcome}).FormatExplanation()
	require.Contains(t, text, "succeeded")
	testxfail.ExpectFailure(t, "DSH3", func(t assert.TestingT) { assert.Contains(t, text, "3 of 3 parts failed") })
}

func TestHoldIsShownWhileItsStageHasNoWorker(t *testing.T) {
	chain, reading := newChain(), newReading()
	chain.Stages[0].Held, reading.Status.Stages[0].Held = true, true
	require.Contains(t, fmt.Sprint(newView(chain, reading).Alerts), "is held")
	reading.Status.Stages[0].Workers = 0
	testxfail.ExpectFailure(t, "DSH4", func(t assert.TestingT) { assert.Contains(t, fmt.Sprint(newView(chain, reading).Alerts), "is held") })
}

func TestBacklogThatFinishesAfterItsDeadlineRaisesAnAlert(t *testing.T) {
	chain, reading := newChain(), newReading()
	chain.Streams[0].Class = pb.StreamClass_STREAM_CLASS_BACKGROUND
	reading.Status.Streams = []*pb.StreamStatus{{Name: "scans", Backlog: &pb.Backlog{Count: 2940, Rate: 1, EstimatedRemainingUs: 2940e6}}}
	view := newView(chain, reading)
	require.Len(t, view.Backlogs, 1)
	require.Greater(t, view.Backlogs[0].RemainingSeconds, view.Streams[0].DeadlineMs/1000)
	testxfail.ExpectFailure(t, "DSH6", func(t assert.TestingT) { assert.NotEmpty(t, view.Alerts) })
}

func TestPartitionKeepsItsRowDuringItsOutage(t *testing.T) {
	readings := []timeline.CellReading{newReading(), newReading()}
	for index, reading := range readings {
		reading.Status.Cell, reading.Status.Partition = uint32(index), uint32(index)
		reading.Status.Nodes = []*pb.NodeStatus{{Role: nodelist.RoleLog, Name: fmt.Sprint("log-", index)}}
		for _, interval := range reading.Intervals {
			interval.Cell, interval.Partition = uint32(index), uint32(index)
		}
	}
	require.Len(t, newView(newChain(), readings...).Partitions, 2)
	readings[1].Status, readings[1].Members = nil, []*pb.MemberState{{Name: "log-1", Error: "connection refused"}}
	testxfail.ExpectFailure(t, "DSH10", func(t assert.TestingT) { assert.Len(t, newView(newChain(), readings...).Partitions, 2) })
}

func TestHandlerErrorListsNoStreamAsAboveItsReservation(t *testing.T) {
	reading := newReading()
	for _, interval := range reading.Intervals[summarySecond:] {
		interval.Streams = []*pb.StreamInterval{{Accepted: 10, Failed: 10, Failures: []*pb.FailureCount{{Code: pb.CodeStageError, Count: 10}}}}
	}
	view := newView(newChain(), reading)
	require.Len(t, view.Streams[0].Causes, 1)
	require.Equal(t, pb.CodeStageError, view.Streams[0].Causes[0].Code)
	testxfail.ExpectFailure(t, "DSH11", func(t assert.TestingT) { assert.Empty(t, view.Overruns) })
}
