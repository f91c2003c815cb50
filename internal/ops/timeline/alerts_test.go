package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
)

func newRoutedChain() *pb.Chain {
	return &pb.Chain{
		Stages:  []*pb.Stage{{Name: "decode"}, {Name: "ocr"}},
		Streams: []*pb.Stream{{Name: "images", DeadlineUs: 1e6}, {Name: "text", DeadlineUs: 1e6, Route: []string{"decode"}}},
	}
}

// newReading returns 70 healthy seconds, in which a batch takes runTime. change is applied to the last 10.
func newReading(runTime time.Duration, change func(*pb.Interval)) CellReading {
	reading := CellReading{Status: &pb.CellStatus{}}
	for _, name := range []string{"decode", "ocr"} {
		reading.Status.Stages = append(reading.Status.Stages, &pb.StageStatus{Name: name, Workers: 2, Dispatcher: "log-1"})
	}
	for _, name := range []string{"log-1", "log-2", "log-3"} {
		reading.Status.Members = append(reading.Status.Members, &pb.MemberStatus{Name: name, Voter: true, Active: true})
	}
	for second := range int64(70) {
		interval, runUs := &pb.Interval{UnixS: second, Closed: true}, uint64(runTime.Microseconds())
		for range 2 {
			interval.Stages = append(interval.Stages, &pb.StageInterval{Workers: 2, Running: 2, Batches: 1, Items: 1, BusyUs: runUs, RunUs: runUs})
		}
		if second >= 60 {
			change(interval)
		}
		reading.Intervals = append(reading.Intervals, interval)
	}
	return reading
}

func viewReading(reading CellReading, stream string) (view View, alerts []string) {
	view = NewView(newRoutedChain(), &pb.Token{Streams: []string{stream}}, []CellReading{reading}, 70)
	for _, alert := range view.Alerts {
		alerts = append(alerts, alert.Severity+": "+alert.Title)
	}
	return view, alerts
}

func TestAlertsNameTheConditionToTheTeamsThatItAffects(t *testing.T) {
	for expected, test := range map[string]struct {
		change   func(*pb.CellStatus)
		isShared bool
	}{
		"outage: Stage ocr has no worker":                {func(s *pb.CellStatus) { s.Stages[1].Workers = 0 }, false},
		"outage: Stage ocr has no dispatcher":            {func(s *pb.CellStatus) { s.Stages[1].Dispatcher = "" }, false},
		"warning: Dispatcher d-1 of stage ocr is silent": {func(s *pb.CellStatus) { s.Stages[1].Shards = []*pb.ShardStatus{{Name: "d-1"}} }, false},
		"warning: Not ready: w-1": {func(s *pb.CellStatus) {
			s.Nodes = []*pb.NodeStatus{{Role: "worker", Name: "w-1", State: pb.NodeStatus_STATE_UNREADY}}
		}, true},
		"warning: Missing: d-1":                  {func(s *pb.CellStatus) { s.Nodes = []*pb.NodeStatus{newMissingNode("dispatcher", "d-1")} }, true},
		"warning: One more failure stops cell 0": {func(s *pb.CellStatus) { s.Members[1].Active = false }, true},
		"outage: Cell 0 has lost its majority":   {func(s *pb.CellStatus) { s.Members[1].Active, s.Members[2].Active = false, false }, true},
	} {
		reading := newReading(time.Millisecond, func(*pb.Interval) {})
		test.change(reading.Status)
		_, alerts := viewReading(reading, "images")
		require.Equal(t, []string{expected}, alerts)
		_, alerts = viewReading(reading, "text")
		require.Equal(t, test.isShared, len(alerts) > 0, expected)
	}
}

func TestHungStageIsNotReportedAsAnOverload(t *testing.T) {
	hang := func(interval *pb.Interval) {
		interval.Stages[1] = &pb.StageInterval{Workers: 2, Running: 2}
		interval.Streams = []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeOverloaded: 50}}}
	}
	view, alerts := viewReading(newReading(time.Millisecond, hang), "images")
	require.Equal(t, []string{"outage: Stage ocr completes no batch"}, alerts)
	require.Equal(t, "stage ocr completed no batch for 10 s, so its handler hangs or fails", view.Streams[0].Causes[0].Reason)

	_, alerts = viewReading(newReading(8*time.Second, hang), "images")
	require.Empty(t, alerts, "10 s is a usual run time of this stage")

	chain, reading := newRoutedChain(), newReading(time.Millisecond, func(interval *pb.Interval) { hang(interval); interval.Stages[1].Held = true })
	chain.Stages[1].Held, reading.Status.Stages[1].Held = true, true
	view = NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70)
	require.Len(t, view.Alerts, 1)
	require.Equal(t, "warning: Stage ocr is held", view.Alerts[0].Severity+": "+view.Alerts[0].Title)
	require.Equal(t, "stage ocr was held for 10 of these seconds", view.Streams[0].Causes[0].Reason)

	chain.Stages[1].Held, reading.Status.Stages[1].Held = false, false
	view = NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70)
	require.Empty(t, view.Alerts, "the hold has just ended")
	require.Equal(t, "stage ocr was held for 10 of these seconds", view.Streams[0].Causes[0].Reason)
}

func TestRefusalOfABackgroundRequestNamesNoStage(t *testing.T) {
	chain := newRoutedChain()
	chain.Streams[0].Class = pb.StreamClass_STREAM_CLASS_BACKGROUND
	reading := newReading(time.Millisecond, func(interval *pb.Interval) {
		interval.Stages[1].DesiredReplicas, interval.Stages[1].BusyUs = 4, 2e6
		interval.Streams = []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeOverloaded: 50}}}
	})
	cause := NewView(chain, &pb.Token{Admin: true}, []CellReading{reading}, 70).Streams[0].Causes[0]
	require.Empty(t, cause.Stage)
	require.Contains(t, cause.Reason, "faster than the log nodes store them")
}

func TestOneLateRequestIsNoOutage(t *testing.T) {
	for lateCount, expected := range map[uint64]bool{1: false, 50: true} {
		reading := newReading(time.Millisecond, func(*pb.Interval) {})
		reading.Intervals[69].Streams = []*pb.StreamInterval{{Late: &pb.RequestSums{Count: lateCount}}}
		view, _ := viewReading(reading, "images")
		require.True(t, view.Streams[0].IsBelowTarget)
		require.Equal(t, expected, view.Streams[0].HasOutage)
	}
}

func TestSharedBatchIsChargedByPredictedWork(t *testing.T) {
	const smallBytes, largeBytes, costPerByte = 10 << 10, 1000 << 10, 100 * time.Nanosecond
	model := predictor.NewModel()
	small, large := model.DescribeDocument(0, smallBytes, ""), model.DescribeDocument(1, largeBytes, "")
	var replica predictor.Replica
	for range 100 {
		model.Primary().Observe([]predictor.Document{small}, &replica, smallBytes*costPerByte)
		model.Primary().Observe([]predictor.Document{small, large}, &replica, (smallBytes+largeBytes)*costPerByte)
	}
	var recorder Recorder
	recorder.SetCostModel(predictor.NewSnapshot(model.TakeSnapshot()))
	for stream, sizeBytes := range []int64{smallBytes, largeBytes} {
		recorder.RecordCompletion(Completion{Stream: stream, SizeBytes: sizeBytes, Timings: []pb.StageTiming{{RunUs: 202_000, BatchSize: 2}}})
	}
	recorder.CloseInterval(0, nil)
	totals := recorder.CopyTotals(2, 1)
	require.InDelta(t, 2000, totals[0].WorkUs[0], 2000)
	require.InDelta(t, 202_000, totals[0].WorkUs[0]+totals[1].WorkUs[0], 1)
}

func TestLostMajorityHidesTheOnTimeShare(t *testing.T) {
	reading := newReading(time.Millisecond, func(*pb.Interval) {})
	reading.Status.Members[1].Active, reading.Status.Members[2].Active = false, false
	view, _ := viewReading(reading, "images")
	require.Nil(t, view.Streams[0].Recent)
}

func TestOutageOfAPreviousOwnerNamesTheMovedKeys(t *testing.T) {
	chain, healthy := newRoutedChain(), newReading(time.Millisecond, func(*pb.Interval) {})
	describeOutage := func(cells ...CellReading) string {
		return NewView(chain, &pb.Token{Admin: true}, cells, 70).Alerts[0].Detail
	}
	require.NotContains(t, describeOutage(CellReading{}, healthy), "moved")
	chain.AddedCells = []*pb.AddedCell{{Active: true}}
	require.Contains(t, describeOutage(CellReading{}, healthy), "moved")
	require.NotContains(t, describeOutage(healthy, CellReading{}), "moved")
}

func TestIdleStageIsNotBlamedForRefusals(t *testing.T) {
	view, _ := viewReading(newReading(time.Millisecond, func(interval *pb.Interval) {
		interval.Stages[0].DesiredReplicas = 20 // the peak of an overload that has ended
		interval.Stages[1].DesiredReplicas, interval.Stages[1].BusyUs = 4, 2e6
		interval.Streams = []*pb.StreamInterval{{Refused: map[string]uint64{pb.CodeOverloaded: 50}}}
	}), "images")
	require.Equal(t, "ocr", view.Streams[0].Causes[0].Stage)
}
