package dispatcher

import (
	"sync"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/wire"
)

// pathTracer remembers the sampled requests of each running batch, because a result does not name them.
type pathTracer struct {
	// batches maps a tracedBatch to its sequences.
	batches sync.Map
}

type tracedBatch struct {
	link dispatch.LinkID
	id   uint64
}

// listItems returns the work that the event brings.
func (e *event) listItems() []*wire.Item {
	if e.fromWorker != nil {
		return e.fromWorker.Transfer.GetItems()
	}
	return e.message.GetTransfer().GetItems()
}

func (t *pathTracer) traceBatch(link dispatch.LinkID, batch *wire.Batch) {
	sequences := pathtrace.ListSampled(batch)
	for _, sequence := range sequences {
		pathtrace.Record(pathtrace.Event{Sequence: sequence, Kind: pathtrace.BatchSend, Key: batch.Id, Size: len(batch.Accepts)})
	}
	if len(sequences) > 0 {
		t.batches.Store(tracedBatch{link, batch.Id}, sequences)
	}
}

func (t *pathTracer) traceReceipt(received *event) {
	if !pathtrace.IsEnabled() {
		return
	}
	pathtrace.RecordItems(pathtrace.WorkReceive, received.listItems())
	id := max(received.fromWorker.GetResult().GetId(), received.fromWorker.GetRevokedBatch())
	if sequences, isTraced := t.batches.LoadAndDelete(tracedBatch{received.link, id}); isTraced && received.fromWorker.Result != nil {
		for _, sequence := range sequences.([]uint64) {
			pathtrace.Record(pathtrace.Event{Sequence: sequence, Kind: pathtrace.ResultReceive, Key: id})
		}
	}
}
