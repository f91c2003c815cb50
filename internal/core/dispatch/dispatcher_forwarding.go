package dispatch

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// Workers send their outputs straight to the next stage's dispatcher, which saves a
// trip and halves a dispatcher's bytes. Where outputs go to the log, they send them to
// the stage's standby if that is idle: it splits each batch by cell, as the stage's own
// dispatcher otherwise would. No one acknowledges what a worker forwards, so a loss is
// left to the leader's inventory.

// forwardingTarget is where the workers of a stage may send their outputs.
type forwardingTarget struct {
	// address is empty if they all go back to the stage's dispatcher.
	address string
	// next is the placement of the next stage, or nil if the outputs go to the log.
	next *wire.Placement
}

func (d *Dispatcher) findForwardingTarget(stageID uint32) forwardingTarget {
	index, found := d.table.FindUnit(stageID)
	switch placement := d.placements.find(stageID); {
	case !found:
	case !reportsOutputs(d.table.Fused.Stages, index):
		next := d.placements.find(d.table.GetUnitID(index + 1))
		return forwardingTarget{next.GetAddress(), next}
	case placement.GetStandbyCollects() && CanCollect(d.table.Fused.Stages, index):
		return forwardingTarget{address: placement.StandbyAddress}
	}
	return forwardingTarget{}
}

// reportsOutputs reports whether the outputs of units[index] go to the log.
func reportsOutputs(units []*pb.Stage, index int) bool {
	return index+1 == len(units) || NeedsCheckpoint(units[index], units[index+1])
}

// CanCollect reports whether a standby may take the outputs of units[index]. It excludes an
// at_most_once stage, whose results must be kept until they commit.
func CanCollect(units []*pb.Stage, index int) bool {
	return reportsOutputs(units, index) && units[index].Effect != pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
}

// prepareForwarding returns nil if the outputs of b should come back here.
func (d *Dispatcher) prepareForwarding(b *batch) *wire.Forwarding {
	stage, items := b.session.stage, b.scheduled.Items
	target := d.findForwardingTarget(stage.id)
	if target.address == "" || target.address == d.config.Address || b.verdicts != nil {
		return nil
	}
	forwarding := &wire.Forwarding{
		Stage: target.next.GetStage(), IsTransactional: stage.isTransactional, Items: make([]*wire.Item, len(items)), QueueUs: make([]uint32, len(items)),
	}
	states, carriedBytes := make([]wire.Item, len(items)), 0
	for index := range items {
		request, state := items[index].Request, &states[index]
		source := getItem(request).message
		forwarding.Items[index], forwarding.QueueUs[index] = state, toMicroseconds(items[index].QueueTime)
		carriedBytes += CountOutputBytes(source)
		switch route := source.Route[len(stage.isTransactional):]; d.selectNextKind(stage, route) {
		case wire.ItemKind_ITEM_KIND_WORK:
			if target.next != nil && route[0] == target.next.Stage {
				copyWork(state, source, request.History)
			}
		default:
			if target.next == nil {
				clearWorkFields(copyWork(state, source, request.History))
				state.Kind = d.selectNextKind(stage, route)
			}
		}
		state.Accept, state.Input = nil, nil
	}
	if carriedBytes > wire.MaxForwardedBytes {
		return nil
	}
	return forwarding
}

// receiveForwarded takes a worker's outputs, whether or not this host is still their
// target. It drops those that a worker of that stage may not send.
func (d *Dispatcher) receiveForwarded(now time.Duration, worker *workerLink, transfer *wire.Transfer) {
	if !worker.isResolved {
		return
	}
	index, _ := d.table.FindUnit(worker.stageID)
	units := d.table.Fused.Stages
	if d.receivedAt = now; !reportsOutputs(units, index) && transfer.Stage == d.table.GetUnitID(index+1) {
		d.deliver(now, transfer.Stage, transfer.Items...)
		return
	}
	for _, item := range transfer.Items {
		isProgress := item.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT || item.Kind == wire.ItemKind_ITEM_KIND_COMPLETION
		if isProgress && CanCollect(units, index) && item.Cell < maxCellCount {
			d.reportProgress(now, item)
		}
	}
}
