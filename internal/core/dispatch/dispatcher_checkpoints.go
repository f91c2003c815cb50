package dispatch

import (
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

// This file prepares a batch whose slot waits for a checkpoint before its last member. See leader_confirmations.go.

// prepareCheckpoint leaves out the items of a cell without a known leader, which the worker then hands back.
func (d *Dispatcher) prepareCheckpoint(b *batch) *wire.BatchCheckpoint {
	items, timeout := b.scheduled.Items, b.scheduled.GetCheckpointTimeout()
	checkpoint := &wire.BatchCheckpoint{
		TimeoutUs: timeout.Microseconds(), MaxDelayUs: max(timeout-b.session.stage.workerRoundTrip, timeout/2).Microseconds(),
	}
	states, sentIndex, carriedBytes := make([]wire.Item, len(items)), -1, 0
	for index := range items {
		if b.isOmitted(index) {
			continue
		}
		sentIndex++
		visit := getItem(items[index].Request)
		address := d.getCell(visit.message.Cell).leaderAddress
		if carriedBytes += countCarriedBytes(visit.message); address == "" || carriedBytes > wire.MaxCheckpointBytes {
			continue
		}
		position := slices.IndexFunc(checkpoint.Forwardings, func(other *wire.Forwarding) bool { return other.Address == address })
		if position < 0 {
			created := d.createForwarding(destination{kind: wire.ItemKind_ITEM_KIND_CHECKPOINT}, items[index:])
			position, checkpoint.Forwardings = len(checkpoint.Forwardings), append(checkpoint.Forwardings, created)
		}
		addForwardedItem(checkpoint.Forwardings[position], &states[index], wire.ItemKind_ITEM_KIND_CHECKPOINT, &items[index], sentIndex)
		visit.checkpointStep = visit.message.Step + uint32(len(b.isTransactional)-1)
	}
	return checkpoint
}
