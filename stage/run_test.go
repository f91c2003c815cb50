package stage_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/stage"
)

const testTimeout = 20 * time.Second

// fixture is one replica, connected to two members that the test scripts.
type fixture struct {
	*testing.T
	cell  *stubcell.Cell
	links [2]*transport.Link
	drain context.CancelFunc
	exit  chan error
	state atomic.Value
	// watchdogs close the links of a test that hangs.
	watchdogs [2]*time.Timer
	// report is that of the last batch.
	report atomic.Pointer[stage.BatchReport]
}

func startReplica(t *testing.T, handler stage.Handler) *fixture {
	t.Helper()
	return startStages(t, nil, map[string]stage.Handler{"scan": handler})
}

// startSerialReplica is startReplica for a test that does not run in parallel.
func startSerialReplica(t *testing.T, handler stage.Handler) *fixture {
	t.Helper()
	return startFixture(t, nil, map[string]stage.Handler{"scan": handler})
}

func startStages(t *testing.T, members []string, handlers map[string]stage.Handler) *fixture {
	t.Helper()
	t.Parallel()
	return startFixture(t, members, handlers)
}

func startFixture(t *testing.T, members []string, handlers map[string]stage.Handler) *fixture {
	t.Helper()
	logger, directory := slog.New(slog.DiscardHandler), t.TempDir()
	cell, err := stubcell.Start(directory, 2, logger)
	require.NoError(t, err)
	t.Cleanup(cell.Close)
	ctx, drain := context.WithCancel(t.Context())
	f := &fixture{T: t, cell: cell, drain: drain, exit: make(chan error, 1)}
	options := stage.Options{ClusterDirectory: directory, Name: "w", Stage: "scan", Members: members, Version: "v2", Logger: logger}
	if len(members) > 0 {
		options.MemberVersions = map[string]string{members[len(members)-1]: "v3"}
	}
	options.OnBatch = func(report stage.BatchReport) { f.report.Store(&report) }
	options.OnStateChange = func(state stage.State) { f.state.Store(state) }
	go func() { f.exit <- stage.RunStages(ctx, options, handlers) }()
	f.acceptLink(1)
	f.acceptLink(0)
	require.Equal(t, stage.StateNoLeader, f.state.Load())
	require.NoError(t, stubcell.ClaimWorker(f.links[0], 1))
	require.Equal(t, stage.StateServing, f.state.Load())
	return f
}

func (f *fixture) acceptLink(member int) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), testTimeout)
	defer cancel()
	link, hello, err := f.cell.AcceptWorker(ctx, member)
	if err != nil || hello.Stages[0].Version != "v2" {
		f.Fatalf("hello = %v, error = %v", hello, err)
	}
	watchdog := time.AfterFunc(testTimeout, func() { _ = link.Close() })
	f.Cleanup(func() { watchdog.Stop(); _ = link.Close() })
	f.links[member], f.watchdogs[member] = link, watchdog
}

// runLargeBatch returns the result of a batch of itemCount empty payloads. Its callers do not run in
// parallel: the race detector stalls the process on each result of 50 MB, which could fail the links of other tests.
func (f *fixture) runLargeBatch(itemCount int) *wire.BatchResult {
	f.Helper()
	return f.runLargeMessage(newBatch(1, 1, make([]string, itemCount)...))
}

func (f *fixture) runLargeMessage(message *wire.ToWorker) *wire.BatchResult {
	f.Helper()
	if testing.Short() { // as in runs with the race detector, which needs several seconds of CPU time for the result
		f.watchdogs[0].Reset(6 * testTimeout)
	}
	f.send(0, message)
	return f.expectResult(0, 1)
}

func (f *fixture) send(member int, message *wire.ToWorker) {
	f.Helper()
	if err := f.links[member].Write(message); err != nil {
		f.Fatal(err)
	}
}

func newBatch(term, id uint64, payloads ...string) *wire.ToWorker {
	batch := wire.NewBatch(term, id, testTimeout, len(payloads))
	for index, payload := range payloads {
		batch.AddItem(wire.EncodeAccept(&wire.Accept{
			Id: &pb.RequestID{Term: term, Sequence: 100*id + uint64(index)}, Request: &pb.Request{Payload: []byte(payload)},
		}), nil, 0, 1)
	}
	return &wire.ToWorker{Batch: batch}
}

func (f *fixture) receive(member int) *wire.FromWorker {
	f.Helper()
	message := new(wire.FromWorker)
	if err := f.links[member].Receive(message); err != nil {
		f.Fatal(err)
	}
	if message.StoreAccess != nil { // it can come between any two others
		return f.receive(member)
	}
	return message
}

// readClock returns the replica's clock. No other message may be due.
func (f *fixture) readClock() time.Duration {
	f.Helper()
	f.send(0, &wire.ToWorker{IsPing: true})
	return wire.FromMicroseconds(f.receive(0).ClockUs)
}

func (f *fixture) expectResult(member int, id uint64) *wire.BatchResult {
	f.Helper()
	message := f.receive(member)
	for message.StoringBatch != 0 || message.DownloadedBatch != 0 {
		message = f.receive(member)
	}
	if message.Result.GetId() != id {
		f.Fatalf("received %v, expected the result of batch %d", message, id)
	}
	return message.Result
}

func (f *fixture) expectRevoked(member int, id uint64) {
	f.Helper()
	if message := f.receive(member); message.RevokedBatch != id {
		f.Fatalf("received %v, expected batch %d to be revoked", message, id)
	}
}

// expectDrainAnnouncement precedes expectDrain if the worker's context has ended.
func (f *fixture) expectDrainAnnouncement(member int) {
	f.Helper()
	require.True(f, f.receive(member).IsDraining)
}

func (f *fixture) expectDrain(member int) {
	f.Helper()
	if message := f.receive(member); !message.Leave.GetIsFinal() {
		f.Fatalf("received %v, expected a drain", message)
	}
	require.Contains(f, []stage.State{stage.StateDraining, stage.StateHandlerUnavailable}, f.state.Load())
}

// expectUnavailable follows the drain and the revocations of the only slot.
func (f *fixture) expectUnavailable() {
	f.Helper()
	require.Equal(f, []uint32{0}, f.receive(0).SlotStatus.GetUnavailableSlots())
}

// expectRecovery takes the messages with which the only slot joins again on the same link.
func (f *fixture) expectRecovery() {
	f.Helper()
	status := f.receive(0).SlotStatus
	require.NotNil(f, status)
	require.Empty(f, status.UnavailableSlots)
	require.EqualValues(f, 2, f.expectJoin(0))
}

// synchronizeLink returns once a busy worker has handled the earlier messages.
func (f *fixture) synchronizeLink(member int, term uint64) {
	f.Helper()
	const id = 999
	f.send(member, newBatch(term, id, "never runs"))
	f.send(member, &wire.ToWorker{RevokeBatch: id})
	f.expectRevoked(member, id)
}

// gatedHandler reports each batch's first payload, and returns when released.
type gatedHandler struct {
	started  chan string
	released chan struct{}
}

func newGatedHandler() *gatedHandler {
	return &gatedHandler{started: make(chan string, 10), released: make(chan struct{})}
}

func (h *gatedHandler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	h.started <- string(items[0].Payload)
	<-h.released
	return make([]stage.Result, len(items)), ctx.Err()
}

func (h *gatedHandler) expectStart(t *testing.T, expected string) {
	t.Helper()
	if actual := <-h.started; actual != expected {
		t.Fatalf("batch %q started, expected %q", actual, expected)
	}
}

func TestHandlerReceivesTheRequestAndItsContext(t *testing.T) {
	received := make(chan stage.Item, 1)
	f := startReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
		received <- item
		return stage.Result{Output: []byte("out"), Effect: []byte("effect"), Final: true}
	}))
	source := &wire.Accept{
		Id:      &pb.RequestID{Term: 1, Sequence: 100},
		Request: &pb.Request{Stream: "team", Key: "k", Payload: []byte("payload"), Traceparent: "00-trace"},
	}
	batch, sendTime := wire.NewBatch(1, 1, testTimeout, 1), time.Now()
	batch.AddItem(wire.EncodeAccept(source), []byte("in"), time.Hour, 2)
	f.send(0, &wire.ToWorker{Batch: batch})

	result := f.expectResult(0, 1)
	if string(result.Outputs[0]) != "out" || string(result.Effects[0]) != "effect" || result.Statuses[0] != wire.ItemStatus_ITEM_STATUS_FINAL {
		t.Errorf("result = %v", result)
	}
	item := <-received
	if item.RequestID != source.Id.Format() || item.IdempotencyKey != f.cell.ClusterID+":0-1-100:scan" {
		t.Errorf("request ID = %q, idempotency key = %q", item.RequestID, item.IdempotencyKey)
	}
	if string(item.Payload) != "payload" || string(item.Input) != "in" || item.Attempt != 2 ||
		item.Stream != "team" || item.Key != "k" || item.Traceparent != "00-trace" {
		t.Errorf("item = %+v", item)
	}
	if item.Deadline.Before(sendTime.Add(time.Hour)) || item.Deadline.After(time.Now().Add(time.Hour)) {
		t.Errorf("deadline is in %s, expected an hour from the batch's arrival", time.Until(item.Deadline))
	}
}

func TestOnlyAnUnstartedBatchIsRevoked(t *testing.T) {
	h := newGatedHandler()
	f := startReplica(t, h)
	for id, payload := range []string{"running", "revoked", "queued"} {
		f.send(0, newBatch(1, uint64(id+1), payload))
	}
	h.expectStart(t, "running")
	f.send(0, &wire.ToWorker{RevokeBatch: 1})
	f.send(0, &wire.ToWorker{RevokeBatch: 2})
	f.expectRevoked(0, 2)
	close(h.released)
	f.expectResult(0, 1)
	f.expectResult(0, 3)
	h.expectStart(t, "queued")
}

func TestClaimTakesTheWorkerOnceItIsIdle(t *testing.T) {
	h := newGatedHandler()
	f := startReplica(t, h)
	f.send(0, newBatch(1, 1, "running"))
	h.expectStart(t, "running")
	f.send(0, newBatch(1, 2, "queued in epoch 1"))
	f.synchronizeLink(0, 1)
	f.send(1, &wire.ToWorker{Claim: &wire.Claim{}})
	require.NotNil(t, f.receive(0).Leave)
	f.synchronizeLink(1, 2) // also shows that the worker has not joined while it is busy
	f.send(0, newBatch(1, 3, "sent by a stale dispatcher"))
	f.expectRevoked(0, 3)
	f.send(1, newBatch(1, 4, "carries a stale epoch"))
	f.expectRevoked(1, 4)
	close(h.released)

	f.expectResult(0, 1)
	f.expectResult(0, 2)
	h.expectStart(t, "queued in epoch 1")
	require.EqualValues(t, 2, f.receive(1).Join.GetEpoch())
	f.send(1, newBatch(2, 1, "epoch 2"))
	f.expectResult(1, 1)
	h.expectStart(t, "epoch 2")
}

func TestOnlyPlainSuccessesGoToTheNextDispatcher(t *testing.T) {
	results := map[string]stage.Result{
		"succeeds": {Output: []byte("out"), Effect: []byte("effect")}, "fails": {Err: errors.New("bad")}, "final": {Final: true},
	}
	f := startReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result { return results[string(item.Payload)] }))
	runBatch := func(id uint64, address string) *wire.BatchResult {
		message := newBatch(1, id, "fails", "succeeds", "final")
		forwarding := &wire.Forwarding{Address: address, Transfer: &wire.Transfer{Stage: 5}, Indexes: []uint32{0, 1, 2}, QueueUs: make([]uint32, 3)}
		for sequence := range uint64(3) {
			forwarding.Transfer.Items = append(forwarding.Transfer.Items, &wire.Item{Sequence: sequence, Step: 1, Route: []uint32{4, 5}})
		}
		message.Batch.Forwardings, message.Batch.IsTransactional = []*wire.Forwarding{forwarding}, []bool{true}
		f.send(0, message)
		return f.expectResult(0, id)
	}
	require.Equal(t, "out", string(runBatch(1, "unknown").Outputs[1]), "without a link to the next dispatcher, the output is in the result")

	result := runBatch(2, f.cell.GetAddress(1))
	require.Equal(t, []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_FAILED, wire.ItemStatus_ITEM_STATUS_FORWARDED, wire.ItemStatus_ITEM_STATUS_FINAL}, result.Statuses)
	require.Empty(t, result.Outputs[1])
	items := f.receive(1).Transfer.GetItems()
	require.Len(t, items, 1)
	require.Equal(t, []any{uint64(1), uint32(2), []uint32{5}, "out", uint32(4), "effect"},
		[]any{items[0].Sequence, items[0].Step, items[0].Route, string(items[0].Input), items[0].Effects[0].Stage, string(items[0].Effects[0].Data)})
	require.NotEmpty(t, items[0].Accept)
}

func TestLeaderThatDoesNotReadBlocksNoSlot(t *testing.T) {
	const batchCount = 32 // their copies exceed the buffers of a socket
	output, effect := make([]byte, pb.MaxPayloadBytes/2), make([]byte, pb.MaxPayloadBytes/2)
	f := startSerialReplica(t, stage.PerItem(1, func(_ context.Context, item stage.Item) stage.Result {
		output[len(output)-1], effect[0] = item.Payload[0], item.Payload[0] // a handler may reuse its buffers
		return stage.Result{Output: output, Effect: effect}
	}))
	for id := uint64(1); id <= batchCount; id++ {
		message := newBatch(1, id, string(rune(id)))
		report := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Sequence: id, Route: []uint32{4}}
		message.Batch.IsTransactional, message.Batch.Forwardings = []bool{true}, []*wire.Forwarding{{
			Address: f.cell.GetAddress(1), IsToLeader: true, Transfer: &wire.Transfer{Items: []*wire.Item{report}}, Indexes: []uint32{0}, QueueUs: []uint32{0},
		}}
		f.send(0, message)
		f.expectResult(0, id)
	}
	for id := uint64(1); id <= batchCount; id++ {
		copied := f.receive(1).Reports.Items[0]
		require.Equal(t, []uint64{id, id, id}, []uint64{copied.Sequence, uint64(copied.Input[len(copied.Input)-1]), uint64(copied.Effects[0].Data[0])})
	}
}

func TestQueuedBatchIsDroppedWithItsLink(t *testing.T) {
	h := newGatedHandler()
	f := startReplica(t, h)
	f.send(0, newBatch(1, 1, "running"))
	h.expectStart(t, "running")
	f.send(0, newBatch(1, 2, "requeued by the dispatcher"))
	_ = f.links[0].Close()
	f.acceptLink(0)
	close(h.released)
	require.NoError(t, stubcell.ClaimWorker(f.links[0], 2))
	f.send(0, newBatch(2, 3, "after the reconnect"))
	f.expectResult(0, 3)
	h.expectStart(t, "after the reconnect")
}

func TestDrainFinishesEveryDispatchedBatch(t *testing.T) {
	h := newGatedHandler()
	f := startReplica(t, h)
	f.send(0, newBatch(1, 1, "running"))
	h.expectStart(t, "running")
	f.drain()
	f.expectDrainAnnouncement(0)
	f.expectDrain(0)
	f.send(0, newBatch(1, 2, "crossed the drain"))
	f.send(0, &wire.ToWorker{ReleasedEpoch: 1})
	close(h.released)
	for id := uint64(1); id <= 2; id++ {
		if failure := f.expectResult(0, id).GetItemError(0); failure != nil {
			t.Errorf("batch %d: %v", id, failure)
		}
	}
	require.NoError(t, <-f.exit)
}

func TestDrainEndsWhenTheDispatcherIsLost(t *testing.T) {
	f := startReplica(t, newGatedHandler())
	f.drain()
	f.expectDrainAnnouncement(0)
	f.expectDrain(0)
	_ = f.links[0].Close()
	require.NoError(t, <-f.exit)
}

// It does not run in parallel, because a worker reports no timeout if other tests stall its process meanwhile.
func TestBatchTimeoutEndsRunWhileTheHandlerHangs(t *testing.T) {
	h := newGatedHandler()
	defer close(h.released)
	f := startSerialReplica(t, h)
	message := newBatch(1, 1, "hangs")
	message.Batch.TimeoutUs, message.Batch.NeedsStartReport = 20_000, true
	f.send(0, &wire.ToWorker{IsPing: true})
	f.send(0, message)
	require.True(t, f.receive(0).IsPingAnswer)
	require.EqualValues(t, 1, f.receive(0).StartedBatch)
	require.EqualValues(t, 1, f.receive(0).TimedOutBatch)
	if err := <-f.exit; !errors.Is(err, stage.ErrBatchTimeout) {
		t.Fatalf("Run returned %v, expected ErrBatchTimeout", err)
	}
}

// It does not run in parallel, because the tests of large results stall the process for longer than a handler's grace.
func TestHungItemEndsRunAfterTheOtherItemsAreReturned(t *testing.T) {
	f := startFixture(t, nil, map[string]stage.Handler{"scan": stage.PerItem(1, func(context.Context, stage.Item) stage.Result {
		<-t.Context().Done()
		return stage.Result{}
	})})
	message := newBatch(1, 1, "hangs", "never starts")
	message.Batch.TimeoutUs = 20_000
	f.send(0, message)
	f.expectDrain(0)
	f.expectUnavailable()
	require.Equal(t, []wire.ItemStatus{inDoubt, wire.ItemStatus_ITEM_STATUS_UNSTARTED}, f.expectResult(0, 1).Statuses)
	f.send(0, &wire.ToWorker{ReleasedEpoch: 1})
	require.ErrorIs(t, <-f.exit, stage.ErrBatchTimeout)
}

func TestRejectionEndsRunWithItsReason(t *testing.T) {
	f := startReplica(t, newGatedHandler())
	f.send(0, &wire.ToWorker{Rejection: "no such stage"})
	if err := <-f.exit; err == nil || !strings.Contains(err.Error(), "no such stage") {
		t.Fatalf("Run returned %v", err)
	}
}

// flakyHandler fails its batches with batchError while it is down.
type flakyHandler struct {
	*gatedHandler
	batchError error
	isDown     atomic.Bool
}

func (h *flakyHandler) CheckReadiness(context.Context) error {
	if h.isDown.Load() {
		return errors.New("down")
	}
	return nil
}

func (h *flakyHandler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	results, _ := h.gatedHandler.HandleBatch(ctx, items)
	if h.isDown.Load() {
		return nil, h.batchError
	}
	return results, nil
}

func TestDeadHandlerReturnsUnstartedBatchesAndRejoins(t *testing.T) {
	for _, cause := range []error{stage.ErrUnavailable, errors.New("connection reset")} {
		t.Run(cause.Error(), func(t *testing.T) {
			h := &flakyHandler{gatedHandler: newGatedHandler(), batchError: cause}
			f := startReplica(t, h)
			f.send(0, newBatch(1, 1, "first"))
			h.expectStart(t, "first")
			f.send(0, newBatch(1, 2, "prefetched"))
			f.synchronizeLink(0, 1)
			h.isDown.Store(true)
			close(h.released)

			f.expectDrain(0)
			if errors.Is(cause, stage.ErrUnavailable) {
				f.expectRevoked(0, 1)
				f.expectRevoked(0, 2)
				f.expectUnavailable()
			} else {
				f.expectRevoked(0, 2)
				f.expectUnavailable()
				if result := f.expectResult(0, 1); result.Statuses[0] != inDoubt {
					t.Errorf("result = %v, expected it to be in doubt", result)
				}
			}
			f.send(0, newBatch(1, 3, "crossed the drain"))
			f.expectRevoked(0, 3)
			f.send(0, &wire.ToWorker{ReleasedEpoch: 1})

			h.isDown.Store(false)
			f.expectRecovery()
			f.send(0, newBatch(2, 4, "recovered"))
			f.expectResult(0, 4)
			h.expectStart(t, "recovered")
		})
	}
}

// stoppableHandler is ready until isStopped is set.
type stoppableHandler struct {
	stage.Handler
	isStopped atomic.Bool
}

func (h *stoppableHandler) CheckReadiness(context.Context) error {
	if h.isStopped.Load() {
		return errors.New("stopped")
	}
	return nil
}

func TestIdleReplicaLeavesWhenItsServiceStops(t *testing.T) {
	handler := new(stoppableHandler)
	f := startReplica(t, handler)
	handler.isStopped.Store(true)
	f.expectDrain(0)
	f.expectUnavailable()
	f.send(0, &wire.ToWorker{ReleasedEpoch: 1})
	f.readClock() // the link stays open, so the cluster hears of a drain
	f.drain()
	f.expectDrainAnnouncement(0)
	require.NoError(t, <-f.exit)
}

// rateLimitedHandler fails its second readiness check, which is the first of an idle replica.
type rateLimitedHandler struct {
	stage.Handler
	checkCount atomic.Int32
}

func (h *rateLimitedHandler) CheckReadiness(context.Context) error {
	if h.checkCount.Add(1) == 2 {
		return errors.New("status 429")
	}
	return nil
}

func TestIdleReplicaStaysAfterOneFailedCheck(t *testing.T) {
	handler := &rateLimitedHandler{Handler: stage.PerItem(1, func(context.Context, stage.Item) stage.Result { return stage.Result{} })}
	f := startReplica(t, handler)
	testwait.Until(t, "the check is repeated", func() bool { return handler.checkCount.Load() > 2 || f.state.Load() != stage.StateServing })
	f.send(0, newBatch(1, 1, "x"))
	f.expectResult(0, 1)
}
