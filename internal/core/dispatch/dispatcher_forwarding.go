package dispatch

import (
	"encoding/binary"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// Workers send their outputs straight to a shard of the next stage, which saves a trip and halves a
// dispatcher's bytes. No one acknowledges that, so a loss is left to the leader's inventory.
//
// Outputs for the log return to their shard, which sends few messages to each leader, and keeps them
// until they commit. Of a request that is short of time, the worker also sends the leader a copy.

// destination is where an item goes next.
type destination struct {
	// kind is ITEM_KIND_WORK for a shard of stage, and otherwise that of a report to the item's leader.
	kind  wire.ItemKind
	stage uint32
}

// findDestination decides the destination of an item that has succeeded at a stage, with the stages ahead before it.
func (d *Dispatcher) findDestination(stageIndex int, ahead []uint32) destination {
	switch {
	case len(ahead) == 0:
		return destination{kind: wire.ItemKind_ITEM_KIND_COMPLETION}
	case route.NeedsCheckpoint(d.table.Chain.Stages[stageIndex], d.table.GetStage(ahead[0])):
		return destination{kind: wire.ItemKind_ITEM_KIND_CHECKPOINT}
	}
	return destination{kind: wire.ItemKind_ITEM_KIND_WORK, stage: ahead[0]}
}

// listForwardingAddresses returns the shards that the outputs of a stage go to, on any stream's route.
func (d *Dispatcher) listForwardingAddresses(stageIndex int) (shards []string) {
	if d.table.Chain.Stages[stageIndex].Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
		return nil
	}
	for _, stages := range d.table.Routes {
		if !stages.Contains(stageIndex) {
			continue
		}
		var ahead []uint32
		if later := d.table.Order.After(stages, stageIndex); later != 0 {
			ahead = []uint32{uint32(d.table.Order.First(later))}
		}
		if next := d.findDestination(stageIndex, ahead); next.kind == wire.ItemKind_ITEM_KIND_WORK {
			shards = append(shards, d.listShardAddresses(next.stage)...)
		}
	}
	return shards
}

func (d *Dispatcher) listShardAddresses(stage uint32) (addresses []string) {
	for _, shard := range d.router.shards.ListShards(stage) {
		addresses = append(addresses, shard.Address)
	}
	return addresses
}

// prepareForwardings leaves out the outputs that should only come back here.
func (d *Dispatcher) prepareForwardings(now time.Duration, b *batch) (forwardings []*wire.Forwarding) {
	if b.verdicts != nil {
		return nil
	}
	stage, items, carriedBytes := b.session.stage, b.scheduled.Items, 0
	lastIndex := b.scheduled.GetMemberStage(b.scheduled.CountMembers() - 1)
	cellCount, minRoundTrip := max(int(d.countHeardCells(now)), 1), d.findLeastRoundTrip(now)
	var states []wire.Item
	for index := range items {
		request := items[index].Request
		source := getItem(request).message
		next := d.findDestination(lastIndex, source.Route[len(b.isTransactional):])
		isToLeader := next.kind != wire.ItemKind_ITEM_KIND_WORK
		if source.IsResent || request.RunsStageByStage() && stage.pool.sharingStages != 0 || (isToLeader && !stage.scheduler.IsAtRisk(request, cellCount, minRoundTrip)) {
			continue
		}
		position := slices.IndexFunc(forwardings, func(other *wire.Forwarding) bool {
			return other.IsToLeader == isToLeader && other.Transfer.Stage == next.stage && (!isToLeader || other.Address == d.getCell(source.Cell).leaderAddress)
		})
		if position < 0 {
			position, forwardings = len(forwardings), append(forwardings, d.createForwarding(next, items[index:]))
		}
		forwarding := forwardings[position]
		if forwarding.Address == "" || forwarding.Address == d.config.Address {
			continue
		}
		if states == nil {
			states = make([]wire.Item, len(items))
		}
		state := copyWork(&states[index], source, request.History)
		state.Kind, state.Accept, state.Input = next.kind, nil, nil
		if isToLeader {
			clearWorkFields(state)
		}
		forwarding.Indexes, forwarding.Transfer.Items = append(forwarding.Indexes, uint32(index)), append(forwarding.Transfer.Items, state)
		forwarding.QueueUs = append(forwarding.QueueUs, toMicroseconds(items[index].QueueTime))
		carriedBytes += CountOutputBytes(source) + itemOverheadBytes + binary.MaxVarintLen32*len(source.Timings)
	}
	if carriedBytes > wire.MaxForwardedBytes {
		return nil
	}
	return slices.DeleteFunc(forwardings, func(forwarding *wire.Forwarding) bool { return len(forwarding.Indexes) == 0 })
}

// createForwarding chooses the address for the first of items, which is the most urgent, and has room for all.
func (d *Dispatcher) createForwarding(next destination, items []scheduler.Item) *wire.Forwarding {
	numbers, first := make([]uint32, 2*len(items)), items[0].Request
	forwarding := &wire.Forwarding{
		Transfer: &wire.Transfer{Stage: next.stage, Items: make([]*wire.Item, 0, len(items))}, IsToLeader: next.kind != wire.ItemKind_ITEM_KIND_WORK,
		Indexes: numbers[:0:len(items)], QueueUs: numbers[len(items):len(items)],
	}
	if forwarding.IsToLeader {
		forwarding.Address = d.getCell(getItem(first).message.Cell).leaderAddress
	} else if peer := d.router.shards.Select(next.stage, first.History.TotalTime); peer != nil {
		forwarding.Address = peer.Address
	} else if shards := d.router.shards.ListShards(next.stage); len(shards) > 0 && shards[0].Rank > 0 {
		forwarding.Address = shards[0].Address // the leaders reach it, so the workers probably do
	}
	return forwarding
}

// receiveForwarded takes a worker's outputs. It drops those that a worker of its stages may not send.
func (d *Dispatcher) receiveForwarded(now time.Duration, worker *workerLink, transfer *wire.Transfer) {
	isSource := func(source *workerPool) bool {
		return source.stageID != transfer.Stage && d.findDestination(source.index, []uint32{transfer.Stage}).kind == wire.ItemKind_ITEM_KIND_WORK
	}
	if d.table.GetStage(transfer.Stage) != nil && slices.ContainsFunc(worker.pools, isSource) {
		d.receive(now, transfer.Stage, transfer.Items)
	}
}
