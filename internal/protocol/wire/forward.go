package wire

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// MaxForwardedBytes bounds what a batch's items carry from earlier stages, and what they
// gain in it, if they are forwarded. That keeps the batch and the transfer within a frame.
const MaxForwardedBytes = 4 << 20

// FindForbiddenEffect returns the first member that returned an effect for item although
// it is not transactional, or -1.
func (r *BatchResult) FindForbiddenEffect(item int, isTransactional []bool) int {
	for member := range r.GetEnteredCount(item) {
		if len(r.GetEffect(item, member)) > 0 && !isTransactional[member] {
			return member
		}
	}
	return -1
}

// Advance moves i past the stages that it entered as the item of result at index. timing
// is that of the whole unit.
func (i *Item) Advance(result *BatchResult, index int, timing *pb.StageTiming, isTransactional []bool) {
	enteredCount := result.GetEnteredCount(index)
	for member, id := range i.Route[:enteredCount] {
		if effect := result.GetEffect(index, member); len(effect) > 0 && isTransactional[member] {
			i.Effects = append(i.Effects, &StageEffect{Stage: id, Data: effect})
		}
	}
	i.Timings = result.AppendItemTimings(slices.Grow(PadTimings(i.Timings, i.Route[0]), len(i.Route)*timingFieldCount), index, timing)
	i.Input, i.Route, i.Step = result.Outputs[index], i.Route[enteredCount:], i.Step+uint32(enteredCount)
}

// TakeForwarded moves the outputs and effects of the items that simply succeeded from
// result to a transfer for the next host. It returns nil if there are none. It consumes
// b.Forwarding, and needs the times of result to be set.
func (b *Batch) TakeForwarded(result *BatchResult) *Transfer {
	forwarding, itemCount := b.Forwarding, len(b.Accepts)
	memberCount := len(forwarding.GetIsTransactional())
	if len(forwarding.GetItems()) != itemCount || len(forwarding.GetQueueUs()) != itemCount ||
		!result.HasShape(itemCount, memberCount) || result.SizeVT() > MaxForwardedBytes {
		return nil
	}
	transfer := &Transfer{Stage: forwarding.Stage, Items: forwarding.Items[:0]}
	timing := pb.StageTiming{RunUs: uint32(result.RunUs), BatchSize: uint32(itemCount)}
	for index, item := range forwarding.Items {
		if result.Statuses[index] != ItemStatus_ITEM_STATUS_SUCCEEDED || result.FindForbiddenEffect(index, forwarding.IsTransactional) >= 0 ||
			len(item.Route) < memberCount {
			continue
		}
		timing.QueueUs, timing.Attempts = forwarding.QueueUs[index], b.Attempts[index]
		timing.BudgetUs = uint32(max(b.BudgetsUs[index]+int64(timing.QueueUs), 0))
		item.Advance(result, index, &timing, forwarding.IsTransactional)
		if item.Kind == ItemKind_ITEM_KIND_WORK {
			item.Accept = b.Accepts[index]
		}
		transfer.Items = append(transfer.Items, item)

		result.Statuses[index], result.Outputs[index] = ItemStatus_ITEM_STATUS_FORWARDED, nil
		clear(result.Effects[index*memberCount:][:memberCount])
	}
	if b.Forwarding = nil; len(transfer.Items) == 0 {
		return nil
	}
	return transfer
}
