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
// is that of the whole batch, and itemCounts comes from CountMemberItems.
func (i *Item) Advance(result *BatchResult, index int, timing *pb.StageTiming, isTransactional []bool, itemCounts []uint32) {
	enteredCount := result.GetEnteredCount(index)
	i.appendEffects(result, index, isTransactional[:enteredCount])
	// The room for the rest of the route saves an allocation at each later stage.
	lowerTimings := slices.Grow(resizeTimings(i.Timings, i.Route[0]), len(i.Route)*timingFieldCount)
	if itemCounts == nil {
		i.Timings = appendHigherTimings(AppendTiming(lowerTimings, timing), i.Timings)
	} else {
		var memberTiming pb.StageTiming
		result.computeMemberTiming(0, timing, itemCounts[0], &memberTiming)
		i.Timings = appendHigherTimings(AppendTiming(lowerTimings, &memberTiming), i.Timings)
		for member := 1; member < enteredCount; member++ {
			result.computeMemberTiming(member, timing, itemCounts[member], &memberTiming)
			i.Timings = SetTiming(i.Timings, i.Route[member], &memberTiming)
		}
	}
	i.Input, i.Route, i.Step = result.Outputs[index], i.Route[enteredCount:], i.Step+uint32(enteredCount)
}

// appendEffects takes two allocations for the effects of all members.
func (i *Item) appendEffects(result *BatchResult, index int, isTransactional []bool) {
	count := 0
	for member, mayHaveEffect := range isTransactional {
		if mayHaveEffect && len(result.GetEffect(index, member)) > 0 {
			count++
		}
	}
	added := make([]StageEffect, count)
	i.Effects = slices.Grow(i.Effects, count)
	for member, mayHaveEffect := range isTransactional {
		if data := result.GetEffect(index, member); mayHaveEffect && len(data) > 0 {
			added[0].Stage, added[0].Data = i.Route[member], data
			i.Effects, added = append(i.Effects, &added[0]), added[1:]
		}
	}
}

// TakeForwardings removes the forwardings from b. It returns none if result cannot be forwarded.
func (b *Batch) TakeForwardings(result *BatchResult) []*Forwarding {
	forwardings := b.Forwardings
	b.Forwardings = nil
	if len(forwardings) == 0 || !result.HasShape(len(b.Accepts), len(b.IsTransactional)) || result.SizeVT() > MaxForwardedBytes {
		return nil
	}
	return slices.DeleteFunc(forwardings, b.isMalformed)
}

// isMalformed reports whether forwarding names an item that b lacks, or one whose route ends before the last member.
func (b *Batch) isMalformed(forwarding *Forwarding) bool {
	items := forwarding.Transfer.GetItems()
	return len(items) == 0 || len(forwarding.Indexes) != len(items) || len(forwarding.QueueUs) != len(items) ||
		int(slices.Max(forwarding.Indexes)) >= len(b.Accepts) ||
		slices.ContainsFunc(items, func(item *Item) bool { return len(item.Route) < len(b.IsTransactional) })
}

// Forward returns a transfer of the items of forwarding that simply succeeded, or nil if there are none.
// Unless it is for a leader, their outputs and effects leave result, whose times must be set.
func (b *Batch) Forward(forwarding *Forwarding, result *BatchResult) *Transfer {
	transfer := &Transfer{Stage: forwarding.Transfer.Stage, Items: forwarding.Transfer.Items[:0]}
	timing := pb.StageTiming{RunUs: uint32(result.RunUs), BatchSize: uint32(len(b.Accepts))}
	memberCount, itemCounts := len(b.IsTransactional), result.CountMemberItems()
	for position, item := range forwarding.Transfer.Items {
		index := int(forwarding.Indexes[position])
		hasPassedAll := result.Statuses[index] == ItemStatus_ITEM_STATUS_SUCCEEDED && result.GetEnteredCount(index) == memberCount
		if !hasPassedAll || result.FindForbiddenEffect(index, b.IsTransactional) >= 0 {
			continue
		}
		timing.QueueUs, timing.Attempts = forwarding.QueueUs[position], b.Attempts[index]
		timing.BudgetUs = uint32(max(b.BudgetsUs[index]+int64(timing.QueueUs), 0))
		item.Advance(result, index, &timing, b.IsTransactional, itemCounts)
		transfer.Items = append(transfer.Items, item)
		if forwarding.IsToLeader {
			item.Route = nil
			continue
		}
		item.Accept = b.Accepts[index]
		result.Statuses[index], result.Outputs[index] = ItemStatus_ITEM_STATUS_FORWARDED, nil
		clear(result.Effects[index*memberCount:][:memberCount])
	}
	if len(transfer.Items) == 0 {
		return nil
	}
	return transfer
}
