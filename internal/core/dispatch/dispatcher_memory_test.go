package dispatch

import (
	"runtime"
	"testing"
	"time"
	"unsafe"
	"weak"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestWaitingItemReleasesTheFrameThatItArrivedIn(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.config.OwnsMessages = true
	frame := make([]byte, 1<<20)
	copy(frame, "iaet")
	reference := weak.Make(&frame[0])
	d.receive(d.now, 0, []*wire.Item{{
		Term: 1, Sequence: 2, Step: 1, Route: []uint32{0},
		Input: frame[:1], Accept: frame[1:2], Effects: []*wire.StageEffect{{Stage: 3, Data: frame[2:3]}}, Type: unsafe.String(&frame[3], 1),
	}})
	for round := range uint64(2) {
		d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{InventoryRound: round + 1}})
	}
	runtime.GC()
	require.Nil(t, reference.Value())
	key := itemKey{RequestID: RequestID{1, 2}}
	message := d.stages[0].items.Find(key.computeHash(), key).message
	require.Equal(t, "iaet", string(message.Input)+string(message.Accept)+string(message.Effects[0].Data)+message.Type)
	require.EqualValues(t, 3, message.Effects[0].Stage)
}

func TestLeaderCopiesTheInputOfACheckpoint(t *testing.T) {
	l := startLeader("x")
	r, report := l.recoverRequests(1)[0], &wire.Item{Kind: wire.ItemKind_ITEM_KIND_CHECKPOINT, Step: 1, Input: []byte("input")}
	l.logCheckpoint(r, report)
	require.Equal(t, report.Input, r.Input)
	require.NotSame(t, &report.Input[0], &r.Input[0])
}

func TestHostLimitsTheReportsForACellWithoutALeader(t *testing.T) {
	for name, test := range map[string]struct {
		effect                 pb.EffectMode
		heldBytes, outputBytes int
		hasLease, isKept       bool
	}{
		"above the limit": {pb.EffectMode_EFFECT_MODE_NONE, maxLeaderlessReportBytes, testOutputBytes, false, false},
		"below the limit": {pb.EffectMode_EFFECT_MODE_NONE, maxLeaderlessReportBytes - 1, testOutputBytes, false, true},
		"with a leader":   {pb.EffectMode_EFFECT_MODE_NONE, maxLeaderlessReportBytes, testOutputBytes, true, true},
		"small":           {pb.EffectMode_EFFECT_MODE_NONE, maxLeaderlessReportBytes, smallOutputBytes, false, true},
		"at_most_once":    {pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, maxLeaderlessReportBytes, testOutputBytes, false, true},
	} {
		d := startDispatcher(t, test.effect, nil)
		if test.effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
			d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Verdicts: []*wire.IntentVerdict{{Nonce: 2, Term: 1, Sequence: 1, IsGranted: true}}})
			d.runFor(10 * time.Millisecond)
		}
		cell, result := d.cells[0], wire.NewBatchResult(1)
		cell.hasLease, cell.reports.outputBytes = test.hasLease, test.heldBytes
		result.Epoch, result.Id, result.Statuses[0], result.Outputs[0] = 1, d.batches[0].Id, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, make([]byte, test.outputBytes)
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
		require.Zero(t, d.stages[0].items.Len(), name)
		require.Equal(t, test.isKept, cell.reports.outputBytes > test.heldBytes, name)
	}
}

func TestReportsForACellWithoutALeaderDoNotCountForOtherCells(t *testing.T) {
	for hasLease, expected := range map[bool]int64{true: testOutputBytes, false: 0} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		d.getCell(1).hasLease, d.getCell(1).reports.outputBytes = hasLease, testOutputBytes
		d.answerProbe(d.now, d.cells[0], &wire.Probe{})
		require.Equal(t, expected, d.TakeOutput(d.now).Sends[0].Message.Status.HeldBytes)
	}
}

func TestDroppedResultForACellWithoutALeaderKeepsTheEffectsOfFailLate(t *testing.T) {
	chain := newSpanChain()
	chain.Streams[0].FailLate = true
	d := startSpanDispatcher(t, chain, newMachineHello())
	d.sendItem(t, &wire.Item{Step: 0, Route: []uint32{0, 1}})
	d.cells[0].hasLease, d.cells[0].reports.outputBytes = false, maxLeaderlessReportBytes
	result := wire.NewGroupResult(1, 2)
	result.Epoch, result.Id, result.EnteredStages[0] = 1, d.batches[0].Id, 2
	result.Outputs[0], result.Effects[1] = make([]byte, testOutputBytes), []byte("effect")
	d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
	report := d.cells[0].reports.queue[0]
	require.Equal(t, wire.ItemKind_ITEM_KIND_POSTPONEMENT, report.Kind)
	require.EqualValues(t, 2, report.Step)
	require.Equal(t, len("effect"), CountOutputBytes(report))
	require.True(t, wire.HasTiming(report.Timings, 1))
}

func TestInventoriesOfDifferentCellsCopyNoItem(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.config.OwnsMessages = true
	for cell := range uint32(4) {
		require.Equal(t, cell == 0, len(d.takeInventory(d.getCell(cell), 1).Sequences) == 1)
	}
	for visit := range d.stages[0].items.All() {
		require.False(t, visit.isDetached)
	}
}
