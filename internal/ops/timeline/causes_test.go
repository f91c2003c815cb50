package timeline

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// explainCompletions records the result of listCompletions in each of 70 seconds, and explains the last 10.
func explainCompletions(t *testing.T, listCompletions func(isAffected bool) []Completion) (Explanation, string) {
	chain := &pb.Chain{Stages: []*pb.Stage{{Name: "extract"}, {Name: "ocr"}}, Streams: []*pb.Stream{{Name: "mail", DeadlineUs: 1500e3}}}
	var recorder Recorder
	var intervals []*pb.Interval
	for second := range int64(70) {
		for _, completion := range listCompletions(second >= 60) {
			completion.Deadline, completion.Route = 1500*time.Millisecond, []uint32{0, 1}
			recorder.RecordCompletion(completion)
		}
		intervals = append(intervals, recorder.CloseInterval(second, []*pb.StageStatus{{Workers: 1}, {Workers: 1}}))
	}
	explanation := History{Chain: chain, Token: &pb.Token{Admin: true}, CellCount: 1, Intervals: intervals}.Explain(0, 60, 70)
	var text strings.Builder
	require.NoError(t, explanation.WriteText(&text, time.UTC))
	return explanation, text.String()
}

func newCompletion(runTimes ...time.Duration) (completion Completion) {
	completion.Timings = make([]pb.StageTiming, len(runTimes))
	for index, runTime := range runTimes {
		completion.Timings[index].RunUs, completion.Timings[index].Attempts = uint32(runTime.Microseconds()), 1
		completion.Latency += runTime
	}
	return completion
}

func TestStageThatMostRequestsSkipIsNotBlamedForItsUsualTime(t *testing.T) {
	explanation, _ := explainCompletions(t, func(isAffected bool) []Completion {
		extractTime := 10 * time.Millisecond
		if isAffected {
			extractTime = 600 * time.Millisecond
		}
		completions := []Completion{newCompletion(extractTime, time.Second)}
		for range 9 {
			completions = append(completions, newCompletion(extractTime))
		}
		return completions
	})
	require.Equal(t, "they spent 600.0 ms running at stage extract, against 10.0 ms when on time", explanation.Causes[0].Reason)
	require.InDelta(t, 1000, explanation.Stages[1].RunMs.Normal, 0.1)
}

func TestLateBackgroundRequestsAreAttributedToTheBacklog(t *testing.T) {
	explanation, text := explainCompletions(t, func(isAffected bool) []Completion {
		completion := newCompletion(time.Second)
		if isAffected {
			completion.Latency, completion.BacklogTime = completion.Latency+time.Minute, time.Minute
		}
		return []Completion{completion}
	})
	require.Equal(t, "they spent 60000.0 ms in the stream's backlog, against 0.0 ms when on time", explanation.Causes[0].Reason)
	require.Zero(t, explanation.OutsideStages)
	require.Regexp(t, `in the backlog +60000.0 \(0.0\)`, text)
}

func TestSmallRatesKeepTheirDigits(t *testing.T) {
	require.Contains(t, Overrun{"legal", 2.54, 0.2}.describe(), "offered 2.5 requests/s and has reserved 0.2")
	require.Contains(t, Overrun{"legal", 1234.4, 10}.describe(), "offered 1234 requests/s and has reserved 10")

	chain, reading := newRoutedChain(), newServingReading()
	chain.Streams[0].ReservedRate = 0.2
	reading.Intervals[69].Streams = []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeOverloaded: 4}}}
	require.Contains(t, NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70).Streams[0].Causes[0].Reason, "offered 9.4 requests/s with 0.2 reserved")
}

func TestHandlerErrorListsNoStreamAsAboveItsReservation(t *testing.T) {
	reading := newReading(time.Millisecond, func(interval *pb.Interval) {
		interval.Streams = []*pb.StreamInterval{{Accepted: 10, Failed: 10, Failures: []*pb.FailureCount{{Code: pb.CodeStageError, Count: 10}}}}
	})
	view := NewView(newRoutedChain(), &pb.Token{Admin: true}, []CellReading{reading}, 70)
	require.Equal(t, pb.CodeStageError, view.Streams[0].Causes[0].Code)
	require.Empty(t, view.Overruns)
}

func TestHoldExplainsOnlyTheRefusalsDuringAndAfterIt(t *testing.T) {
	chain := newRoutedChain()
	for refusalSecond, expected := range map[int64]string{21: "stage ocr was held for 2 of these seconds", 23: "was held", 40: "the stream offered"} {
		var recorder Recorder
		var intervals []*pb.Interval
		for second := range int64(60) {
			if second == refusalSecond {
				recorder.RecordRefusals(&pb.StreamInterval{Refused: map[string]uint64{pb.CodeOverloaded: 100}})
			}
			intervals = append(intervals, recorder.CloseInterval(second, []*pb.StageStatus{{Workers: 1}, {Workers: 1, Held: second == 20 || second == 21}}))
		}
		explanation := History{Chain: chain, Token: &pb.Token{Admin: true}, CellCount: 1, Intervals: intervals}.Explain(0, 0, 60)
		require.Contains(t, explanation.Causes[0].Reason, expected)
	}
}

func TestOverdueBacklogRaisesAnAlertUnlessItPromisesNoTime(t *testing.T) {
	chain, reading := newRoutedChain(), newServingReading()
	chain.Streams[0].Class = pb.StreamClass_STREAM_CLASS_BACKGROUND
	reading.Status.Streams = []*pb.StreamStatus{{Name: chain.Streams[0].Name, Backlog: &pb.Backlog{Count: 100, LateCount: 50}}}
	require.Len(t, NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70).Alerts, 1)
	chain.Streams[0].Autoscale = pb.Autoscale_AUTOSCALE_NEVER
	require.Empty(t, NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70).Alerts)
}
