package timeline

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

const (
	incidentStart, incidentEnd = 1070, 1075
	testDeadline               = 100 * time.Millisecond
)

func newTestChain() *pb.Chain {
	return &pb.Chain{
		Version: 1, Stages: []*pb.Stage{{Name: "decode"}, {Name: "extract"}},
		Streams: []*pb.Stream{
			{Name: "preview", DeadlineUs: testDeadline.Microseconds(), ReservedRate: 100},
			{Name: "bulk", DeadlineUs: 2e6, ReservedRate: 100},
		},
	}
}

func newTestHistory(intervals []*pb.Interval) History {
	return History{Chain: newTestChain(), Token: &pb.Token{Admin: true}, CellCount: 1, Intervals: intervals}
}

// cellState is what a scripted cell does in one second.
type cellState struct {
	extractQueue, extractRun, outsideStages time.Duration
	extractWorkers                          uint32
	bulkCount                               int
	refusals                                map[string]uint64
	event                                   string
}

// recordIncident returns the seconds [1000, 1080), with disturb applied to those of the incident.
func recordIncident(disturb func(*cellState)) (intervals []*pb.Interval) {
	var recorder Recorder
	stages := []*pb.StageStatus{{Workers: 10}, {}}
	for second := int64(1000); second < 1080; second++ {
		state := cellState{extractQueue: 5 * time.Millisecond, extractRun: 20 * time.Millisecond, outsideStages: 2 * time.Millisecond, extractWorkers: 10, bulkCount: 100}
		if second >= incidentStart && second < incidentEnd {
			disturb(&state)
		}
		if second == incidentStart && state.event != "" {
			recorder.RecordEvent(pb.EventKind_EVENT_KIND_ELECTION, state.event)
		}
		recorder.RecordRefusals(&pb.StreamInterval{Refused: state.refusals})
		stages = []*pb.StageStatus{stages[0], proto.CloneOf(stages[1])}
		extract := stages[1]
		extract.Workers = state.extractWorkers
		for index := range 100 + state.bulkCount {
			stream := min(index/100, 1)
			recorder.RecordAccept(stream)
			recorder.RecordCompletion(Completion{
				Stream: stream, SizeBytes: 1000, Deadline: time.Duration(newTestChain().Streams[stream].DeadlineUs) * time.Microsecond,
				Latency: 10*time.Millisecond + state.extractQueue + state.extractRun + state.outsideStages,
				Timings: []pb.StageTiming{
					{RunUs: 10_000, BatchSize: 1, Attempts: 1},
					{QueueUs: uint32(state.extractQueue.Microseconds()), RunUs: uint32(state.extractRun.Microseconds()), BatchSize: 1, Attempts: 1},
				},
			})
			extract.Batches, extract.Items = extract.Batches+1, extract.Items+1
			extract.BusyUs, extract.RunUs = extract.BusyUs+state.extractRun.Microseconds(), extract.RunUs+state.extractRun.Microseconds()
		}
		intervals = append(intervals, recorder.CloseInterval(second, stages))
	}
	return intervals
}

func TestExplanationNamesTheCauseAndNothingElse(t *testing.T) {
	for name, test := range map[string]struct {
		disturb  func(*cellState)
		findings []string
	}{
		"no incident": {func(*cellState) {}, nil},
		"slow stage": {
			func(s *cellState) { s.extractRun = 120 * time.Millisecond },
			[]string{"120.0 ms running at stage extract, against 20.0 ms", "Stage extract was slower: 120.00 ms"},
		},
		"lost workers": {
			func(s *cellState) { s.extractWorkers, s.extractQueue = 4, 90*time.Millisecond },
			[]string{"90.0 ms in the queue of stage extract, against 5.0 ms", "4.0 usable workers, down from 10.0"},
		},
		"flood from another stream": {
			func(s *cellState) { s.bulkCount, s.refusals = 900, map[string]uint64{pb.CodeOverloaded: 7} },
			[]string{"35 requests were refused as overloaded", "Stream bulk competed: it offered 900 requests/s (normally 100"},
		},
		"failover": {
			func(s *cellState) { s.outsideStages, s.event = 300*time.Millisecond, "log-2 became the leader" },
			[]string{"300.0 ms outside the stages (commits, the network, lost attempts or a failover)", "log-2 became the leader"},
		},
	} {
		explanation := newTestHistory(recordIncident(test.disturb)).Explain(0, 1060, 1080)
		var text strings.Builder
		require.NoError(t, explanation.WriteText(&text, time.UTC))
		expected := append([]string{"from 00:17:50 to 00:17:55"}, test.findings...)
		if test.findings == nil {
			expected = []string{"2000 on time, 0 late", "have no miss"}
		}
		for _, phrase := range expected {
			if !strings.Contains(text.String(), phrase) || len(explanation.Findings) != len(test.findings) {
				t.Errorf("%s: expected %d findings and %q in:\n%s", name, len(test.findings), phrase, text.String())
			}
		}
	}
}

func TestIdleSecondsDoNotMakeASteadyStreamACompetitor(t *testing.T) {
	intervals := recordIncident(func(s *cellState) { s.extractRun = 120 * time.Millisecond })
	for _, interval := range intervals[:50] {
		interval.Streams = nil
	}
	explanation := newTestHistory(intervals).Explain(0, 1060, 1080)
	require.Len(t, explanation.AffectedSeconds, incidentEnd-incidentStart)
	require.Empty(t, explanation.Competitors)
}

func TestExplanationSaysWhenNothingIsRecorded(t *testing.T) {
	explanation := newTestHistory(nil).Explain(0, 1060, 1080)
	var text strings.Builder
	if err := explanation.WriteText(&text, time.UTC); err != nil || !strings.Contains(text.String(), "20 of these 20 seconds have no record") || strings.Contains(text.String(), "have no miss") {
		t.Errorf("got %v and:\n%s", err, text.String())
	}
}

// readCells returns identical cells that both take themselves for the coordinator.
func readCells(cellCount int, disturb func(*cellState)) (cells []CellReading) {
	for cell := range cellCount {
		reading := CellReading{Status: &pb.CellStatus{UptimeUs: 80e6, Stages: []*pb.StageStatus{{Workers: 10}, {Workers: 10}}}, Intervals: recordIncident(disturb)}
		for _, interval := range reading.Intervals {
			interval.Cell = uint32(cell)
		}
		cells = append(cells, reading)
	}
	return cells
}

func TestExplanationCountsOnlySecondsThatEveryCellRecorded(t *testing.T) {
	cells := readCells(2, func(*cellState) {})
	cells[1].Intervals = append(cells[1].Intervals[:75], &pb.Interval{UnixS: 1077, Cell: 1}) // a report of refusals
	require.Equal(t, 15, NewHistory(newTestChain(), &pb.Token{Admin: true}, cells).Explain(0, 1060, 1080).RecordedSeconds)
}

func TestStagesOfTheSecondReleaseAreAddedOverCells(t *testing.T) {
	cells := readCells(2, func(*cellState) {})
	for _, interval := range append(cells[0].Intervals, cells[1].Intervals...) {
		interval.Closed = false
	}
	view := NewView(newTestChain(), &pb.Token{Admin: true}, cells, 1080)
	require.Equal(t, 20.0, view.Stages[1].Recent.Workers)
	require.True(t, view.Series[0].IsComplete)
}

func TestFailuresAreCountedAtTheLastStageThatTheyReached(t *testing.T) {
	var recorder Recorder
	for _, stageCount := range []int{2, 1, 2} {
		recorder.RecordCompletion(Completion{Timings: make([]pb.StageTiming, stageCount), Failure: &pb.Error{Code: pb.CodeStageError}})
	}
	require.Equal(t, []string{
		"2 requests failed as stage_error: the handler of stage extract returned an error.",
		"1 requests failed as stage_error: the handler of stage decode returned an error.",
	}, newTestHistory([]*pb.Interval{recorder.CloseInterval(1, nil)}).Explain(0, 1, 2).Findings)
}

func TestRefusalNamesAStageOnlyWithEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		code, expectedStage string
		disturb             func(*cellState)
	}{
		"no worker":         {pb.CodeUnavailable, "extract", func(s *cellState) { s.extractWorkers = 0 }},
		"no leader":         {pb.CodeUnavailable, "", func(*cellState) {}},
		"slow stage":        {pb.CodeDeadlineInfeasible, "extract", func(s *cellState) { s.extractRun *= 3 }},
		"large documents":   {pb.CodeDeadlineInfeasible, "", func(*cellState) {}},
		"no stage is short": {pb.CodeOverloaded, "", func(*cellState) {}},
	} {
		view := NewView(newTestChain(), &pb.Token{Admin: true}, readCells(1, func(s *cellState) {
			s.refusals = map[string]uint64{test.code: 50}
			test.disturb(s)
		}), 1080)
		require.Len(t, view.Streams[0].Causes, 1, name)
		require.Equal(t, test.expectedStage, view.Streams[0].Causes[0].Stage, name)
	}
}

func TestViewAddsStreamsOverCellsAndCountsStagesOnce(t *testing.T) {
	cells := readCells(2, func(s *cellState) { s.extractQueue = 80 * time.Millisecond })
	view := NewView(newTestChain(), &pb.Token{Admin: true}, cells, 1080)
	preview, extract := view.Streams[0].Recent, view.Stages[1].Recent
	if len(view.Series) != 80 || preview.OfferedRate != 200 || preview.OnTime != 1000 || preview.Late != 1000 || extract.Workers != 10 || extract.RunMs != 20 {
		t.Errorf("got %d seconds, %+v and %+v", len(view.Series), preview, extract)
	}
	// Half of the requests use 37% of the deadline, and half 112%.
	if math.Abs(preview.DeadlineUseP50-0.37) > deadlineUseStep || math.Abs(preview.DeadlineUseP99-1.12) > deadlineUseStep {
		t.Errorf("deadline use is %v at p50 and %v at p99", preview.DeadlineUseP50, preview.DeadlineUseP99)
	}
}

func TestViewHasThePresentOrderAndTheRecordsOfEarlierChains(t *testing.T) {
	chain, cells := newTestChain(), readCells(1, func(*cellState) {})
	expected := NewView(chain, &pb.Token{Admin: true}, cells, 1080)
	for _, stage := range chain.Stages {
		stage.Position = 1
	}
	chain.Stages = append(chain.Stages, &pb.Stage{Name: "removed", Inactive: true}, &pb.Stage{Name: "first"})
	cells[0].Status.Stages = append(cells[0].Status.Stages, &pb.StageStatus{Name: "removed", Inactive: true})

	view := NewView(chain, &pb.Token{Admin: true}, cells, 1080)
	require.Equal(t, "first", view.Stages[0].Name)
	require.Equal(t, expected.Stages, view.Stages[1:])
	require.Equal(t, expected.Series[0].Queued, view.Series[0].Queued[1:])
	require.Equal(t, expected.Alerts, view.Alerts)
}

func TestFullPageEndsOnAWholeSecond(t *testing.T) {
	encodeSeconds := func(seconds ...int64) (records [][]byte) {
		for _, second := range seconds {
			record, _ := proto.Marshal(&pb.Interval{UnixS: second}) // 2 bytes
			records = append(records, record)
		}
		return records
	}
	for _, test := range []struct {
		records                 [][]byte
		intervalCount, nextUnix int
	}{
		{nil, 0, 0},
		{encodeSeconds(5, 6), 2, 0},
		{encodeSeconds(5, 6, 6), 1, 6},
		{encodeSeconds(5, 5, 5), 3, 6},
	} {
		if page, err := DecodePage(test.records, 6); err != nil || len(page.Intervals) != test.intervalCount || int(page.NextUnixS) != test.nextUnix {
			t.Errorf("%v: got %v, %v", test.records, page, err)
		}
	}
}

func TestChangesBecomeEvents(t *testing.T) {
	next := newTestChain()
	next.Version, next.Streams[1].Paused, next.Tokens = 2, true, []*pb.Token{{Name: "t", Sha256: []byte("digest")}}
	var recorder Recorder
	recorder.RecordEvent(pb.EventKind_EVENT_KIND_CONFIG, DescribeChainChange(newTestChain(), next))
	for range 2 {
		recorder.RecordStateChanges(pb.EventKind_EVENT_KIND_MEMBER,
			map[string]string{"a": "is a voter", "b": "is a voter", "c": "is a voter"}, map[string]string{"a": "is a voter", "b": "is unreachable"})
	}
	var messages []string
	for _, event := range newTestHistory(nil).listEvents([]*pb.Interval{recorder.CloseInterval(1, nil)}) {
		messages = append(messages, event.Kind+": "+event.describe())
	}
	expected := "config: chain version 2 applied; ~ stream \"bulk\": paused false -> true; token \"t\" created\n" +
		"member: b is unreachable (2 times)\nmember: c left (2 times)"
	if got := strings.Join(messages, "\n"); got != expected {
		t.Errorf("got:\n%s\nexpected:\n%s", got, expected)
	}
}

func TestParseWindow(t *testing.T) {
	now := time.Date(2027, 1, 8, 15, 0, 30, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]string{
		"now":                    "08 14:59:30 to 15:00:30",
		"14:03":                  "08 14:03:00 to 14:04:00",
		" 9:03:20 ":              "08 09:02:50 to 09:03:50",
		"15:00":                  "08 15:00:00 to 15:00:30",
		"23:30":                  "07 23:30:00 to 23:31:00",
		"13:03z":                 "08 14:03:00 to 14:04:00",
		"2027-01-02 14:03":       "02 14:03:00 to 14:04:00",
		"2027-01-08T13:03:20.5Z": "08 14:02:50 to 14:03:50",
		"1799413400":             "08 14:02:50 to 14:03:50",
		"10m":                    "08 14:50:00 to 14:51:00",
		"10m ago":                "08 14:50:00 to 14:51:00",
		"2027-01-09 14:03":       "in the future",
		"yesterday":              "cannot read",
	} {
		from, to, err := ParseWindow(text, time.Minute, now)
		got := from.In(now.Location()).Format("02 15:04:05 to ") + to.In(now.Location()).Format(time.TimeOnly)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, expected) {
			t.Errorf("%q: got %q, expected %q", text, got, expected)
		}
	}
}

func TestIntervalCountsFromZeroAfterAResetOfTheStageCounters(t *testing.T) {
	for _, batchCount := range []uint64{2, 20} {
		var recorder Recorder
		recorder.CloseInterval(1, []*pb.StageStatus{{Batches: 10, Items: 100, RunUs: 9000}})
		stage := recorder.CloseInterval(2, []*pb.StageStatus{{Batches: batchCount, Items: 30, RunUs: 600}}).Stages[0]
		require.Equal(t, []uint64{batchCount, 30, 600}, []uint64{stage.Batches, stage.Items, stage.RunUs})
	}
}
