package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// All workers call one service. A healthy document takes 200 ms, and the poison one crashes the service after 100 ms.
func TestPoisonDocumentFailsAloneIfWorkersShareAService(t *testing.T) {
	const requestCount, poisonSequence = 3, 0
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].MaxBatch, chain.Stages[0].MaxAttempts = 1, 3
	chain.Streams = append(chain.Streams, &pb.Stream{Name: "other", DeadlineUs: 60e6})
	d := startIdleDispatcher(t, chain, slices.Repeat([]*wire.WorkerHello{newHello("a", "")}, 24)...)
	for sequence := range uint64(requestCount) {
		work := &wire.Item{Sequence: sequence, Route: []uint32{0}, DueClockUs: time.Minute.Microseconds()}
		if sequence == poisonSequence {
			work.Input, work.Stream = []byte("poison"), 1
		}
		d.receive(d.now, 0, []*wire.Item{work})
	}
	isPoison := func(sent *wire.Batch) bool { return len(sent.Inputs[0]) > 0 }
	var running []*wire.Batch
	for d.stages[0].items.Len() > 0 {
		require.Less(t, d.now, time.Minute)
		d.runWithProbes(100 * time.Millisecond)
		started := d.batches
		if d.batches = nil; slices.ContainsFunc(started, isPoison) {
			for _, sent := range slices.Concat(running, started) {
				d.sendResult(sent, wire.ItemStatus_ITEM_STATUS_IN_DOUBT, func(result *wire.BatchResult) { result.IsServiceLost = true })
			}
			running = nil
			continue
		}
		for _, sent := range running {
			d.sendResult(sent, wire.ItemStatus_ITEM_STATUS_SUCCEEDED, nil)
		}
		running = started
	}
	d.runWithProbes(time.Second)
	failureCodes := map[uint64]string{}
	for _, report := range d.reports {
		if report.Kind == wire.ItemKind_ITEM_KIND_COMPLETION {
			failureCodes[report.Sequence] = report.Failure.GetCode()
		}
		require.True(t, report.Sequence == poisonSequence || report.Retry.GetFailedAttempts() == 0, "a healthy request has used an attempt")
	}
	require.Equal(t, map[uint64]string{poisonSequence: pb.CodeAttemptsExhausted, 1: "", 2: ""}, failureCodes)
}
