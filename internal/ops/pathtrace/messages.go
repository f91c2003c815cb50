package pathtrace

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/vireo/internal/protocol/wire"
)

// RecordItems adds an event of kind for each sampled item.
func RecordItems(kind Kind, items []*wire.Item) {
	if !IsEnabled() {
		return
	}
	for _, item := range items {
		Record(Event{Sequence: item.Sequence, Kind: kind, Key: uint64(item.Step), Size: len(items)})
	}
}

// RecordSend adds a WorkSend or a ReportSend for each sampled item of transfer, which may be nil.
func RecordSend(transfer *wire.Transfer) {
	if !IsEnabled() || len(transfer.GetItems()) == 0 {
		return
	}
	if transfer.Items[0].Kind == wire.ItemKind_ITEM_KIND_WORK {
		RecordItems(WorkSend, transfer.Items)
	} else {
		RecordItems(ReportSend, transfer.Items)
	}
}

// ListSampled returns the sequences of the sampled requests in batch, which may be nil.
func ListSampled(batch *wire.Batch) (sequences []uint64) {
	if !IsEnabled() {
		return nil
	}
	var decoder wire.AcceptDecoder
	for _, encoded := range batch.GetAccepts() {
		// The ID is the first field, and the rest would take 5% of a dispatcher's loop.
		_, _, idBytes := protowire.ConsumeField(encoded)
		if accept, err := decoder.Decode(encoded[:max(idBytes, 0)]); err == nil && IsSampled(accept.Id.Sequence) {
			sequences = append(sequences, accept.Id.Sequence)
		}
	}
	return sequences
}

// RecordSync adds the LogSync of a write that began at startTime and has just ended.
func RecordSync(lastIndex uint64, startTime time.Time) {
	Record(Event{Kind: LogSync, Key: lastIndex, Size: int(time.Since(startTime))})
}
