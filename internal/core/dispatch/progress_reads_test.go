package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// progressLeader has one request at the hosts x and y.
type progressLeader struct {
	*testLeader
	request *Request
	// answers holds what a host says about every request. One without an entry does not answer.
	answers    map[string]*pb.Progress
	queryCount int
}

func startProgressLeader() *progressLeader {
	l := &progressLeader{testLeader: startLeader("x", "y"), answers: map[string]*pb.Progress{"x": nil, "y": nil}}
	l.request = &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, Deadline: l.now + time.Minute}
	l.Accept(l.now, l.request)
	l.runFor(time.Millisecond)
	return l
}

// advance runs for a millisecond, and returns the answered reads.
func (l *progressLeader) advance() []*ProgressRead {
	output := l.TakeOutput(l.now)
	reads := slices.Clone(output.ProgressReads)
	for _, send := range slices.Clone(output.Sends) {
		for name, h := range l.scripted {
			if h.link != send.Link {
				continue
			}
			l.deliver(h, send.Message)
			if query := send.Message.ProgressQuery; query != nil {
				l.queryCount++
				l.answerQuery(name, query)
			}
		}
	}
	l.now += time.Millisecond
	return reads
}

func (l *progressLeader) answerQuery(name string, query *wire.ProgressQuery) {
	progress, answers := l.answers[name]
	if !answers {
		return
	}
	answer := &wire.ProgressAnswer{Round: query.Round}
	if query.NeedsBusyWorkers {
		answer.Stages = []*wire.StageWorkers{{Stage: "a", Streams: []*pb.StreamWorkers{{Stream: "other", WorkerCount: 2}}}}
	}
	for index := range query.Items {
		if progress != nil {
			answer.Items = append(answer.Items, &wire.ItemProgress{Index: uint32(index), Progress: &pb.Progress{State: progress.State, Stage: "a"}})
		}
	}
	l.HandleMessage(l.now, l.scripted[name].link, &wire.DispatchMessage{ProgressAnswer: answer})
}

func (l *progressLeader) readProgress(t *testing.T) *pb.Progress {
	read, startedAt := &ProgressRead{Request: l.request}, l.now
	l.ReadProgress(read)
	for !slices.Contains(l.advance(), read) {
		require.LessOrEqual(t, l.now-startedAt, 2*progressTimeout)
	}
	return read.Progress
}

func TestHostThatStopsAnsweringGivesUnknownAndNotItsLastAnswer(t *testing.T) {
	l := startProgressLeader()
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_IN_TRANSIT, l.readProgress(t).State)
	l.answers["x"] = &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_RUNNING}
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_RUNNING, l.readProgress(t).State)

	delete(l.answers, "y")
	startedAt := l.now
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_RUNNING, l.readProgress(t).State)
	require.Less(t, l.now-startedAt, progressTimeout, "a host without the request delayed the read")

	delete(l.answers, "x")
	progress := l.readProgress(t)
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_UNKNOWN, progress.State)
	require.Contains(t, progress.Detail, `dispatcher "x" does not answer`)
}

func TestAnswerFromBeforeAPauseOfTheLeaderIsNotUsed(t *testing.T) {
	l := startProgressLeader()
	l.answers["x"] = &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_RUNNING}
	l.ReadProgress(&ProgressRead{Request: l.request})
	l.advance()
	l.now += time.Second
	require.Equal(t, pb.ProgressState_PROGRESS_STATE_UNKNOWN, l.advance()[0].Progress.State)
}

func TestPollingHasABoundedCostAndLeavesRoomForOtherStreams(t *testing.T) {
	l := startProgressLeader()
	l.answers["x"] = &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_QUEUED}
	for range 100 {
		l.advance()
	}
	require.Zero(t, l.queryCount, "nobody has read")

	const floodingStreamCount, quietStream = 3, 3
	quietCount := 0
	for tick := range 1000 {
		for index := range 600 {
			l.ReadProgress(&ProgressRead{Request: &Request{Stream: index % floodingStreamCount, state: stateDispatched, Route: []uint32{0}}})
		}
		if tick%10 == 0 {
			l.ReadProgress(&ProgressRead{Request: &Request{Stream: quietStream, state: stateDispatched, Route: []uint32{0}}})
		}
		require.LessOrEqual(t, len(l.progress.open)+len(l.progress.waiting), maxProgressReads)
		for _, read := range l.advance() {
			if read.Request.Stream == quietStream && read.Progress.State == pb.ProgressState_PROGRESS_STATE_QUEUED {
				quietCount++
			}
		}
	}
	require.LessOrEqual(t, l.queryCount, len(l.hosts)*int(time.Second/minRoundInterval))
	require.Equal(t, 100, quietCount)
}

func TestOnlyAReadThatNeedsThemGetsTheBusyWorkersOfAllShards(t *testing.T) {
	l := startProgressLeader()
	l.answers["x"] = &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_QUEUED}
	admin := &ProgressRead{Request: l.request, NeedsBusyWorkers: true}
	l.ReadProgress(admin)
	require.Empty(t, l.readProgress(t).BusyWorkers)
	require.Len(t, admin.Progress.BusyWorkers, 1)
	require.EqualValues(t, 4, admin.Progress.BusyWorkers[0].WorkerCount)
}

func TestPostponedRequestNamesItsCause(t *testing.T) {
	for status, expected := range map[wire.ItemStatus]pb.ProgressState{
		wire.ItemStatus_ITEM_STATUS_POSTPONED: pb.ProgressState_PROGRESS_STATE_WAITING_FOR_STORE,
		wire.ItemStatus_ITEM_STATUS_UNSTARTED: pb.ProgressState_PROGRESS_STATE_WAITING_FOR_RETRY,
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		for attempt := 0; len(d.reports) == 0; attempt++ {
			require.Less(t, attempt, 100)
			result := wire.NewBatchResult(1)
			result.Epoch, result.Id, result.Statuses[0], result.IsDeclined = 1, d.batches[len(d.batches)-1].Id, status, true
			d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
			d.runFor(10 * time.Millisecond)
		}
		l := startProgressLeader()
		l.HandleMessage(l.now, l.scripted["x"].link, &wire.DispatchMessage{Transfer: &wire.Transfer{Items: d.reports}})
		progress := l.readProgress(t)
		require.Equal(t, expected, progress.State)
		require.Equal(t, "a", progress.Stage)
		require.Positive(t, progress.StateAgeUs)
	}
}
