package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// startGroupDispatcher hosts a group of the stages a and b, of which b is transactional. Its request has passed step stages.
func startGroupDispatcher(t *testing.T, step uint32, failLate bool) *testDispatcher {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].Group, chain.Streams[0].FailLate = "g", failLate
	second := proto.CloneOf(chain.Stages[0])
	second.Name, second.Effect = "b", pb.EffectMode_EFFECT_MODE_TRANSACTIONAL
	chain.Stages, chain.ObjectStore, chain.RestoreId = append(chain.Stages, second), &pb.ObjectStore{Url: "file:///objects"}, 7
	return startWithOneBatch(t, chain, &wire.WorkerHello{Stage: "g", Members: []string{"a", "b"}, Version: "v2"}, step, []uint32{0, 1})
}

func startWithOneBatch(t *testing.T, chain *pb.Chain, hello *wire.WorkerHello, step uint32, route []uint32) *testDispatcher {
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d := &testDispatcher{Dispatcher: NewDispatcher(DispatcherConfig{Name: "x", Address: "x", ParsePolicy: scheduler.ParsePolicy, FirstNonce: 1})}
	d.HandleMessage(0, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{
		Chain: encoded, Assignment: &wire.Assignment{ActiveStages: []uint32{0}}, Roster: newTestRoster("x"), HostClockUs: 1,
	}})
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{Hello: hello})
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
	d.HandleMessage(0, testLeaderLink, &wire.DispatchMessage{Term: 1, Transfer: &wire.Transfer{Sequence: 1, Items: []*wire.Item{
		{Term: 1, Sequence: 1, Step: step, Route: route, DueClockUs: time.Second.Microseconds(), TotalTimeUs: time.Second.Microseconds()},
	}}})
	d.runFor(10 * time.Millisecond)
	require.Len(t, d.batches, 1)
	return d
}

// completeGroup answers the batch with a result in which the item entered both stages, and returns its completion.
func (d *testDispatcher) completeGroup(edit func(*wire.BatchResult)) *wire.Item {
	result := wire.NewGroupResult(1, 2)
	result.Epoch, result.Id, result.EnteredStages[0] = 1, d.batches[0].Id, 2
	edit(result)
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
	d.runFor(10 * time.Millisecond)
	return d.reports[0]
}

func TestBatchNamesTheFirstStageAndTheObjectStore(t *testing.T) {
	for step := range uint32(2) {
		batch := startGroupDispatcher(t, step, false).batches[0]
		require.Equal(t, step == 0, batch.StartsRoute(0))
		require.Equal(t, "file:///objects", batch.Store.GetUrl())
		require.EqualValues(t, 7, batch.Store.GetRestoreId())
	}
}

func TestMemberAfterAForbiddenEffectCommitsNothing(t *testing.T) {
	completion := startGroupDispatcher(t, 0, false).completeGroup(func(result *wire.BatchResult) {
		result.Effects = [][]byte{[]byte("forbidden"), []byte("later")}
	})
	require.Empty(t, completion.Effects)
	require.Regexp(t, `^stage "a" returned an effect.*version "v2"`, completion.Failure.GetMessage())
}

func TestHostsLearnWhetherThereIsAnObjectStore(t *testing.T) {
	for _, store := range []*pb.ObjectStore{nil, {Url: "s3://documents"}} {
		chain, sent := newTestChain(pb.EffectMode_EFFECT_MODE_NONE), &pb.Chain{}
		chain.ObjectStore, chain.RestoreId = store, 7
		leader := NewLeader(0, LeaderConfig{CellCount: 1, Term: 1, ParsePolicy: scheduler.ParsePolicy, Chain: chain})
		require.NoError(t, proto.Unmarshal(leader.encodedChain, sent))
		require.NotNil(t, sent.ObjectStore)
		require.Equal(t, store.GetUrl(), sent.ObjectStore.Url)
		require.EqualValues(t, 7, sent.RestoreId)
	}
}

func TestGroupLearnsWhenAnItemFailsLate(t *testing.T) {
	for _, failLate := range []bool{false, true} {
		d := startGroupDispatcher(t, 0, failLate)
		require.False(t, d.batches[0].HasExpired(0, time.Second-d.now))
		require.Equal(t, failLate, d.batches[0].HasExpired(0, time.Second+time.Millisecond))
	}
}

func TestMemberThatAnExpiredItemDidNotEnterHasNoBatchSize(t *testing.T) {
	d := startGroupDispatcher(t, 0, true)
	d.runWithProbes(time.Second)
	completion := d.completeGroup(func(result *wire.BatchResult) {
		result.Statuses[0], result.EnteredStages[0], result.ExpiredItems = wire.ItemStatus_ITEM_STATUS_FAILED, 1, []uint32{0}
	})
	require.Equal(t, pb.CodeDeadlineExceeded, completion.Failure.GetCode())
	timings := (&wire.PackedOutcome{Timings: completion.Timings}).Unpack().Stages
	require.Len(t, timings, 2)
	require.EqualValues(t, 1, timings[0].BatchSize)
	require.True(t, proto.Equal(&pb.StageTiming{Attempts: 1}, timings[1]), "as without a group")
}

func TestBatchOfASingleStageHasFailLateWithAnObjectStore(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Streams[0].FailLate, chain.ObjectStore = true, &pb.ObjectStore{Url: "file:///objects"}
	batch := startWithOneBatch(t, chain, &wire.WorkerHello{Stage: "a"}, 0, []uint32{0}).batches[0]
	require.False(t, batch.HasExpired(0, 0))
	require.True(t, batch.HasExpired(0, 2*time.Second))
}
