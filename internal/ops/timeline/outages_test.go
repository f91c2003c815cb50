package timeline

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func newMissingNode(role, name string, stages ...string) *pb.NodeStatus {
	return &pb.NodeStatus{Role: role, Name: name, State: pb.NodeStatus_STATE_MISSING, Stages: stages}
}

// newServingReading returns 70 seconds in which every request of the first stream is on time.
func newServingReading() CellReading {
	reading := newReading(time.Millisecond, func(*pb.Interval) {})
	for _, interval := range reading.Intervals {
		interval.Streams = []*pb.StreamInterval{{Accepted: 10, OnTime: &pb.RequestSums{Count: 10}}}
	}
	return reading
}

func TestExplanationNamesAnOutageInsteadOfTheClient(t *testing.T) {
	const clientConclusion = "the time was lost between"
	for expected, change := range map[string]func(*CellReading){
		clientConclusion: func(*CellReading) {},
		"Cell 0 is down": func(r *CellReading) { r.Status, r.Intervals = nil, r.Intervals[:56] },
		"Cell 0 admits requests, but did not send":           func(r *CellReading) { r.Status, r.IsServing, r.Intervals = nil, true, r.Intervals[:56] },
		"Cell 0 was down or had no leader for at least 14 s": func(r *CellReading) { r.Intervals = r.Intervals[:56] },
		"Cell 0 was down or had no leader for 14 s":          func(r *CellReading) { r.Intervals = slices.Delete(r.Intervals, 50, 64) },
		"1 of these 60 seconds have no record":               func(r *CellReading) { r.Intervals = slices.Delete(r.Intervals, 50, 51) },
		"Stage ocr completed no batch for 10 s": func(r *CellReading) {
			for _, interval := range r.Intervals[60:] {
				interval.Stages[1], interval.Streams = &pb.StageInterval{Workers: 2, Running: 2}, nil
			}
		},
		"140 requests were refused as unavailable: cell 0 was down or had no leader for 14 s.": func(r *CellReading) {
			for second := 50; second < 64; second++ {
				r.Intervals[second] = &pb.Interval{UnixS: int64(second), Streams: []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeUnavailable: 10}}}}
			}
			r.Intervals[64].Stages[0].Workers = 0 // the workers have not reconnected yet
		},
	} {
		reading := newServingReading()
		change(&reading)
		explanation := NewHistory(newRoutedChain(), &pb.Token{Admin: true}, []CellReading{reading}).Explain(0, 10, 70)
		var text strings.Builder
		require.NoError(t, explanation.WriteText(&text, time.UTC))
		require.Contains(t, text.String(), expected)
		require.Equal(t, expected == clientConclusion, strings.Contains(text.String(), clientConclusion), text.String())
	}
}

func TestAlertNamesEachMissingNodeOnce(t *testing.T) {
	var cells []CellReading
	for cell := range 2 {
		reading := newServingReading()
		reading.Status.Nodes = []*pb.NodeStatus{
			newMissingNode("dispatcher", "d-1", "decode", "ocr"), {Role: "gateway", Name: "g-1", State: pb.NodeStatus_STATE_PRESENT},
			newMissingNode("log", fmt.Sprint("log-", cell)),
		}
		cells = append(cells, reading)
	}
	alert := NewView(newRoutedChain(), &pb.Token{Admin: true}, cells, 70).Alerts[0]
	require.Equal(t, "Missing: d-1, log-0, log-1", alert.Title)
	require.Contains(t, alert.Detail, "d-1 for 1 min (it dispatched decode, ocr); log-0 for 1 min; log-1 for 1 min.")
}

func TestStreamsAreOrderedByTheirShareOfMisses(t *testing.T) {
	chain, reading := newRoutedChain(), newServingReading()
	chain.Streams = nil
	for index, counts := range []Counts{{OnTime: 50}, {}, {OnTime: 9000, Late: 1000}, {OnTime: 995, Failed: 5}, {Late: 4}, {Late: 5}} {
		chain.Streams = append(chain.Streams, &pb.Stream{Name: fmt.Sprint(index)})
		reading.Intervals[69].Streams = append(reading.Intervals[69].Streams, &pb.StreamInterval{
			Stream: uint32(index), OnTime: &pb.RequestSums{Count: counts.OnTime}, Late: &pb.RequestSums{Count: counts.Late}, Failed: counts.Failed,
		})
	}
	var order string
	for _, stream := range NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70).Streams {
		order += stream.Name
	}
	require.Equal(t, "542301", order)
}

func TestOnlyInteractiveStreamsAreAboveTheirReservation(t *testing.T) {
	chain, reading := newRoutedChain(), newServingReading()
	chain.Streams = []*pb.Stream{{Name: "flood", MaxRate: 5}, {Name: "import", Class: pb.StreamClass_STREAM_CLASS_BACKGROUND}}
	reading.Intervals[69].Streams = []*pb.StreamInterval{{Accepted: 500, Refused: map[string]uint64{pb.CodeRateLimited: 900}}, {Stream: 1, Accepted: 5000}}
	view := NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70)
	require.Len(t, view.Overruns, 1)
	require.Equal(t, "flood", view.Overruns[0].Name)
	require.Equal(t, []LimitView{{"flood", 90, []string{"it is above its max_rate of 5/s"}}}, view.Limits)
}
