package wire

import (
	"fmt"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// NewBatchResult returns a single stage's result of itemCount items that succeeded without output.
func NewBatchResult(itemCount int) *BatchResult { return NewGroupResult(itemCount, 1) }

// NewGroupResult is NewBatchResult for a batch of memberCount members. With
// several, no item has entered a member yet.
func NewGroupResult(itemCount, memberCount int) *BatchResult {
	columns := make([][]byte, itemCount*(1+memberCount))
	result := &BatchResult{Statuses: make([]ItemStatus, itemCount), Outputs: columns[:itemCount:itemCount], Effects: columns[itemCount:]}
	if memberCount > 1 {
		result.StageRunUs, result.EnteredStages = make([]int64, memberCount), make([]uint32, itemCount)
	}
	return result
}

// HasShape reports whether r is a valid result of itemCount items from a batch of
// memberCount members. The other methods require that.
func (r *BatchResult) HasShape(itemCount, memberCount int) bool {
	if len(r.GetStatuses()) != itemCount || len(r.GetOutputs()) != itemCount || len(r.GetEffects()) != itemCount*memberCount {
		return false
	}
	if count := len(r.GetResumeInputs()); count != 0 && count != itemCount {
		return false
	}
	if memberCount == 1 {
		return len(r.GetStageRunUs()) == 0 && len(r.GetEnteredStages()) == 0
	}
	if len(r.GetStageRunUs()) != memberCount || len(r.GetEnteredStages()) != itemCount {
		return false
	}
	return !slices.ContainsFunc(r.EnteredStages, func(count uint32) bool { return count < 1 || int(count) > memberCount })
}

// HasResumePoints reports whether every item has ended at its first forbidden effect, and has the resume input that it needs.
func (r *BatchResult) HasResumePoints(isTransactional []bool) bool {
	for item, enteredCount := range r.EnteredStages {
		member := r.FindForbiddenEffect(item, isTransactional)
		if member >= 0 && member < int(enteredCount)-1 || len(r.ResumeInputs) == 0 && r.NeedsResumeInput(item, isTransactional) {
			return false
		}
	}
	return true
}

// NeedsResumeInput reports whether item has ended at a later member with an error, or with a result that its dispatcher may reject.
func (r *BatchResult) NeedsResumeInput(item int, isTransactional []bool) bool {
	if r.GetEnteredCount(item) == 1 {
		return false
	}
	switch r.Statuses[item] {
	case ItemStatus_ITEM_STATUS_SUCCEEDED, ItemStatus_ITEM_STATUS_FINAL, ItemStatus_ITEM_STATUS_FORWARDED:
		return r.FindForbiddenEffect(item, isTransactional) >= 0
	default:
		return true
	}
}

// SetResumeInput takes input in the form of EncodeOutput.
func (r *BatchResult) SetResumeInput(item int, input []byte) {
	if r.ResumeInputs == nil {
		r.ResumeInputs = make([][]byte, len(r.Statuses))
	}
	r.ResumeInputs[item] = input
}

// GetResumeInput returns nil unless NeedsResumeInput holds for item.
func (r *BatchResult) GetResumeInput(item int) []byte {
	if len(r.ResumeInputs) == 0 {
		return nil
	}
	return r.ResumeInputs[item]
}

// GetMemberCount returns the number of members of the batch.
func (r *BatchResult) GetMemberCount() int { return max(len(r.StageRunUs), 1) }

// GetEnteredCount returns how many members item entered. All but the last succeeded.
func (r *BatchResult) GetEnteredCount(item int) int {
	if len(r.EnteredStages) == 0 {
		return 1
	}
	return int(r.EnteredStages[item])
}

// GetEffect returns the effect that member returned for item; empty means none.
func (r *BatchResult) GetEffect(item, member int) []byte {
	return r.Effects[item*r.GetMemberCount()+member]
}

// CountMemberItems returns how many items entered each member, or nil for a single one.
func (r *BatchResult) CountMemberItems() []uint32 {
	if len(r.StageRunUs) == 0 {
		return nil
	}
	counts := make([]uint32, len(r.StageRunUs))
	for _, enteredCount := range r.EnteredStages {
		for member := range enteredCount {
			counts[member]++
		}
	}
	return counts
}

// computeMemberTiming returns the timing of member, given that of the whole batch. The first member has the queue
// time and the attempts, and the rest of the budget is divided in proportion to the members' run times.
func (r *BatchResult) computeMemberTiming(member int, whole *pb.StageTiming, itemCount uint32, timing *pb.StageTiming) {
	runUs, queueBudgetUs := uint32(min(max(r.StageRunUs[member], 0), math.MaxUint32)), min(whole.QueueUs, whole.BudgetUs)
	share := min(float64(runUs)/float64(max(whole.RunUs, 1)), 1)
	timing.BudgetUs, timing.QueueUs, timing.Attempts = uint32(share*float64(whole.BudgetUs-queueBudgetUs)), 0, 1
	timing.RunUs, timing.BatchSize = runUs, itemCount
	if member == 0 {
		timing.BudgetUs, timing.QueueUs, timing.Attempts = timing.BudgetUs+queueBudgetUs, whole.QueueUs, whole.Attempts
	}
}

// SetSkipTarget gives item ITEM_STATUS_SKIPPING.
func (r *BatchResult) SetSkipTarget(item int, stageName string) {
	if r.SkipTargets == nil {
		r.SkipTargets = make([]string, len(r.Statuses))
	}
	r.Statuses[item], r.SkipTargets[item] = ItemStatus_ITEM_STATUS_SKIPPING, stageName
}

// GetSkipTarget returns "" if the result names no stage for item.
func (r *BatchResult) GetSkipTarget(item int) string {
	if item >= len(r.SkipTargets) {
		return ""
	}
	return r.SkipTargets[item]
}

// HasItemInDoubt reports whether the attempt at any item was lost.
func (r *BatchResult) HasItemInDoubt() bool {
	return slices.Contains(r.Statuses, ItemStatus_ITEM_STATUS_IN_DOUBT)
}

// HasOnlyLostAttempts reports whether the handler gave no item a result or a permanent error.
func (r *BatchResult) HasOnlyLostAttempts() bool {
	if slices.ContainsFunc(r.EnteredStages, func(count uint32) bool { return count > 1 }) {
		return false // the first member has succeeded
	}
	return !slices.ContainsFunc(r.Statuses, func(status ItemStatus) bool {
		return status != ItemStatus_ITEM_STATUS_RETRYABLE && status != ItemStatus_ITEM_STATUS_IN_DOUBT && status != ItemStatus_ITEM_STATUS_DEFERRED
	})
}

// IsComplete reports whether the handler ran every item to its end, so that the run time is the batch's cost.
func (r *BatchResult) IsComplete() bool {
	return !slices.ContainsFunc(r.Statuses, func(status ItemStatus) bool { return !status.IsComplete() })
}

// IsComplete reports whether the handler ran the item to its end.
func (s ItemStatus) IsComplete() bool {
	return s != ItemStatus_ITEM_STATUS_IN_DOUBT && s != ItemStatus_ITEM_STATUS_UNSTARTED &&
		s != ItemStatus_ITEM_STATUS_DEFERRED && s != ItemStatus_ITEM_STATUS_POSTPONED
}

// NeedsRetry reports whether the item has neither a result nor a permanent error.
func (s ItemStatus) NeedsRetry() bool {
	return !s.IsComplete() || s == ItemStatus_ITEM_STATUS_RETRYABLE
}

// GetItemError returns nil if the item at index succeeded.
func (r *BatchResult) GetItemError(index int) *pb.Error {
	switch r.Statuses[index] {
	case ItemStatus_ITEM_STATUS_SUCCEEDED, ItemStatus_ITEM_STATUS_FINAL, ItemStatus_ITEM_STATUS_SKIPPING, ItemStatus_ITEM_STATUS_FORWARDED,
		ItemStatus_ITEM_STATUS_SPLIT:
		return nil
	default:
		return &pb.Error{Code: pb.CodeStageError, Message: string(r.Outputs[index])}
	}
}

// AppendWorkerVersion names version at the end of an error message. It names an empty one only if message itself ends like that.
func AppendWorkerVersion(message, version string) string {
	if version == "" && ParseWorkerVersion(message) == "" {
		return message
	}
	return fmt.Sprintf("%s (worker version %q)", message, AbbreviateWorkerVersion(version))
}

// AbbreviateWorkerVersion returns the part of version that an error message has.
func AbbreviateWorkerVersion(version string) string { return fmt.Sprintf("%.64s", version) }
