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

// newSpanChain has the stages a, b and c, of which b is transactional.
func newSpanChain() *pb.Chain {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_TRANSACTIONAL, pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[1].TimeoutUs++
	return chain
}

// newHello is that of a worker with one stage.
func newHello(stage, version string) *wire.WorkerHello {
	return &wire.WorkerHello{Stages: listHosted(stage, version)}
}

func listHosted(stage, version string) []*wire.HostedStage {
	return []*wire.HostedStage{{Name: stage, Version: version}}
}

// newMachineHello lists the stages in another order than the chain.
func newMachineHello() *wire.WorkerHello {
	return &wire.WorkerHello{Stages: []*wire.HostedStage{{Name: "a", Version: "v1"}, {Name: "c", Version: "v3"}, {Name: "b", Version: "v2"}}}
}

// startSpanDispatcher is the active shard of every stage of chain, with the plan that follows from its workers.
func startSpanDispatcher(t *testing.T, chain *pb.Chain, hellos ...*wire.WorkerHello) *testDispatcher {
	d := startIdleDispatcher(t, chain, hellos...)
	roster := &wire.Roster{}
	for stage := range uint32(len(chain.Stages)) {
		roster.Shards = append(roster.Shards, &wire.Shard{Stage: stage, Address: "x", Rank: rankActive})
	}
	d.receiveProbe(&wire.Probe{Assignment: &wire.Assignment{ActiveStages: []uint32{0, 1, 2}}, Roster: roster})
	planner, err := scheduler.NewPlanner(chain, nil, nil)
	require.NoError(t, err)
	for _, stage := range d.stages {
		summary := stage.scheduler.Summarize(d.now)
		summary.Shard = scheduler.Shard{LinkedWorkers: len(stage.pool.slots), JoinedWorkers: stage.joinedCount, SlotGroups: stage.pool.slotGroups}
		planner.ObserveSummary(d.now, summary)
	}
	plan, err := planner.Update(d.now).MarshalBinary()
	require.NoError(t, err)
	d.receiveProbe(&wire.Probe{Plan: plan})
	return d
}

// sendItem returns the batch that a new item gets.
func (d *testDispatcher) sendItem(t *testing.T, item *wire.Item) *wire.Batch {
	item.Term, item.Sequence, item.DueClockUs, item.TotalTimeUs = 1, 1, time.Second.Microseconds(), time.Second.Microseconds()
	d.receive(d.now, item.Route[0], []*wire.Item{item})
	d.runFor(10 * time.Millisecond)
	require.Len(t, d.batches, 1)
	return d.batches[0]
}

// completeMembers answers the first batch with a result in which its item has entered enteredCount members.
func (d *testDispatcher) completeMembers(enteredCount uint32, edit func(*wire.BatchResult)) {
	result := wire.NewGroupResult(1, d.batches[0].CountMembers())
	result.Epoch, result.Id, result.EnteredStages[0] = 1, d.batches[0].Id, enteredCount
	edit(result)
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
	d.runFor(10 * time.Millisecond)
}

// findQueuedItem returns the only item of the stage with index, or nil.
func (d *testDispatcher) findQueuedItem(index int) *item {
	for visit := range d.pools[index].stage.items.All() {
		return visit
	}
	return nil
}

func TestBatchNamesItsMembersAndTheObjectStore(t *testing.T) {
	for step := range uint32(2) {
		chain := newSpanChain()
		chain.ObjectStore, chain.RestoreId = &pb.ObjectStore{Url: "file:///objects"}, 7
		batch := startSpanDispatcher(t, chain, newMachineHello()).sendItem(t, &wire.Item{Step: step, Route: []uint32{0, 1, 2}})
		require.Equal(t, []uint32{2, 1}, batch.LaterStages)
		require.Equal(t, []int64{chain.Stages[1].TimeoutUs, chain.Stages[2].TimeoutUs}, batch.LaterTimeoutsUs)
		require.Equal(t, []bool{false, true, false}, batch.IsTransactional)
		require.Equal(t, step == 0, batch.StartsRoute(0))
		require.Equal(t, "file:///objects", batch.Store.GetUrl())
		require.EqualValues(t, 7, batch.Store.GetRestoreId())
	}
}

func TestBatchEndsBeforeAStageThatMustSeeItsRequests(t *testing.T) {
	for name, edit := range map[string]func(chain *pb.Chain, item *wire.Item){
		"a checkpoint":     func(chain *pb.Chain, _ *wire.Item) { chain.Stages[2].Effect = pb.EffectMode_EFFECT_MODE_IDEMPOTENT },
		"a hold":           func(chain *pb.Chain, _ *wire.Item) { chain.Stages[2].Held = true },
		"a canary":         func(chain *pb.Chain, _ *wire.Item) { chain.Stages[2].Canary = &pb.Canary{Version: "new", Share: 0.1} },
		"a split":          func(chain *pb.Chain, _ *wire.Item) { chain.Stages[1].Split = &pb.Split{MaxParts: 2} },
		"another key":      func(chain *pb.Chain, _ *wire.Item) { chain.Stages[2].BatchBy = []string{"language"} },
		"another route":    func(_ *pb.Chain, item *wire.Item) { item.Route = item.Route[:2] },
		"earlier attempts": func(_ *pb.Chain, item *wire.Item) { item.Retry = &wire.Retry{Step: 2, FailedAttempts: 1} },
	} {
		chain, item := newSpanChain(), &wire.Item{Route: []uint32{0, 1, 2}}
		edit(chain, item)
		require.Equal(t, []uint32{2}, startSpanDispatcher(t, chain, newMachineHello()).sendItem(t, item).LaterStages, name)
	}
}

func TestHoldEndsBatchesBeforeThePlanKnowsIt(t *testing.T) {
	chain := newSpanChain()
	d := startSpanDispatcher(t, chain, newMachineHello())
	chain.Version, chain.Stages[1].Held = chain.Version+1, true
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d.receiveProbe(&wire.Probe{Chain: encoded})
	require.Empty(t, d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}}).LaterStages)
}

func TestBatchContinuesOnlyThroughTheStagesOfItsWorker(t *testing.T) {
	partial := &wire.WorkerHello{Stages: []*wire.HostedStage{{Name: "a"}, {Name: "b"}}}
	d := startSpanDispatcher(t, newSpanChain(), partial, newMachineHello())
	require.Equal(t, []uint32{1}, d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}}).LaterStages)
}

func TestForbiddenEffectFailsItsMember(t *testing.T) {
	d := startSpanDispatcher(t, newSpanChain(), newMachineHello())
	d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
	d.completeMembers(1, func(result *wire.BatchResult) { result.Effects[0] = []byte("forbidden") })
	require.Empty(t, d.reports[0].Effects)
	require.Regexp(t, `^stage "a" returned an effect.*version "v1"`, d.reports[0].Failure.GetMessage())
}

func TestResultWithoutAResumePointCommitsNothing(t *testing.T) {
	for name, edit := range map[string]func(*wire.BatchResult){
		"a member after a forbidden effect": func(result *wire.BatchResult) { result.Effects = [][]byte{[]byte("forbidden"), []byte("later"), nil} },
		"an error without its input":        func(result *wire.BatchResult) { result.Statuses[0] = wire.ItemStatus_ITEM_STATUS_FAILED },
		"a skip without its input":          func(result *wire.BatchResult) { result.SetSkipTarget(0, "a") },
	} {
		d := startSpanDispatcher(t, newSpanChain(), newMachineHello())
		d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
		d.completeMembers(3, edit)
		require.Empty(t, d.reports, name)
	}
}

func failLastMember(result *wire.BatchResult) {
	result.Statuses[0], result.Outputs[0], result.Effects[1] = wire.ItemStatus_ITEM_STATUS_RETRYABLE, []byte("busy"), []byte("effect")
	result.SetResumeInput(0, []byte("output of b"))
}

func TestRetryStartsAtTheMemberThatFailed(t *testing.T) {
	d := startSpanDispatcher(t, newSpanChain(), newMachineHello())
	d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
	d.completeMembers(3, failLastMember)
	visit := d.findQueuedItem(2)
	require.Equal(t, "output of b", string(visit.message.Input))
	require.Equal(t, "effect", string(visit.message.Effects[0].Data))
	require.Equal(t, 1, visit.scheduled.FailedAttempts)
	require.True(t, proto.Equal(&wire.Retry{Step: 2, FailedAttempts: 1}, d.reports[0].Retry), "the leader logs the attempt")
	require.EqualValues(t, 1, d.redirect.GetStage(), "the only slot moves to the stage")
}

func TestMemberWithOneAttemptFailsItsItem(t *testing.T) {
	chain := newSpanChain()
	chain.Stages[2].MaxAttempts, chain.Streams[0].KeepFailedUs = 1, 1
	d := startSpanDispatcher(t, chain, newMachineHello())
	d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
	d.completeMembers(3, failLastMember)
	completion := d.reports[0]
	require.Equal(t, pb.CodeAttemptsExhausted, completion.Failure.GetCode())
	require.Equal(t, `stage "c": busy (worker version "v3")`, completion.Failure.GetMessage())
	require.Len(t, completion.Effects, 1)
	require.True(t, proto.Equal(&wire.Checkpoint{Step: 2, Input: []byte("output of b")}, completion.ResumePoint))
}

func TestEachMemberCountsItsOwnBatch(t *testing.T) {
	d := startSpanDispatcher(t, newSpanChain(), newMachineHello())
	d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
	d.completeMembers(2, func(result *wire.BatchResult) { result.RunUs, result.StageRunUs = 5100, []int64{2000, 3000, 0} })
	planner, err := scheduler.NewPlanner(d.table.Chain, nil, nil)
	require.NoError(t, err)
	for _, stage := range d.stages {
		planner.ObserveSummary(0, scheduler.NewStage(d.table.Chain, stage.pool.index, nil).Summarize(0))
		planner.ObserveSummary(time.Second, stage.scheduler.Summarize(d.now))
	}
	var figures [][]int64
	for _, status := range planner.Stats() {
		figures = append(figures, []int64{int64(status.Items), status.BusyUs, int64(status.Queued)})
	}
	require.Equal(t, [][]int64{{1, 2000, 0}, {1, 3000, 0}, {0, 0, 1}}, figures)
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

func TestWorkerLearnsWhenAnItemFailsLate(t *testing.T) {
	for _, failLate := range []bool{false, true} {
		chain := newSpanChain()
		chain.Streams[0].FailLate, chain.ObjectStore = failLate, &pb.ObjectStore{Url: "file:///objects"}
		d := startSpanDispatcher(t, chain, newMachineHello())
		batch := d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
		require.False(t, batch.HasExpired(0, time.Second-d.now))
		require.Equal(t, failLate, batch.HasExpired(0, time.Second+time.Millisecond))
	}
}

func TestMemberThatAnExpiredItemDidNotEnterHasNoBatchSize(t *testing.T) {
	chain := newSpanChain()
	chain.Streams[0].FailLate = true
	d := startSpanDispatcher(t, chain, newMachineHello())
	d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
	d.runWithProbes(time.Second)
	d.completeMembers(1, func(*wire.BatchResult) {})
	d.receiveProbe(&wire.Probe{InventoryRound: 1})
	d.runFor(10 * time.Millisecond)
	completion := d.reports[0]
	require.Equal(t, pb.CodeDeadlineExceeded, completion.Failure.GetCode())
	timings := (&wire.PackedOutcome{Timings: completion.Timings}).Unpack().Stages
	require.Len(t, timings, 2)
	require.Equal(t, []uint32{1, 0, 1}, []uint32{timings[0].BatchSize, timings[1].BatchSize, timings[1].Attempts})
}

func TestHelloWithAnInvalidListOfStagesIsRejected(t *testing.T) {
	for expected, names := range map[string][]string{
		"lists no stage": nil, `stage "d" is not in the chain ["a" "b" "c"]`: {"a", "d"}, `lists stage "a" twice`: {"a", "b", "a"},
	} {
		hello := &wire.WorkerHello{}
		for _, name := range names {
			hello.Stages = append(hello.Stages, &wire.HostedStage{Name: name})
		}
		d := startIdleDispatcher(t, newSpanChain(), hello)
		require.Contains(t, d.TakeOutput(0).WorkerSends[0].Message.Rejection, expected)
	}
}
