package wire

import (
	"fmt"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// NewBatchResult returns a single stage's result of itemCount items that succeeded without output.
func NewBatchResult(itemCount int) *BatchResult { return NewGroupResult(itemCount, 1) }

// NewGroupResult is NewBatchResult for a unit of memberCount stages. In a group of
// several, no item has entered a member yet.
func NewGroupResult(itemCount, memberCount int) *BatchResult {
	columns := make([][]byte, itemCount*(1+memberCount))
	result := &BatchResult{Statuses: make([]ItemStatus, itemCount), Outputs: columns[:itemCount:itemCount], Effects: columns[itemCount:]}
	if memberCount > 1 {
		result.StageRunUs, result.EnteredStages = make([]int64, memberCount), make([]uint32, itemCount)
	}
	return result
}

// HasShape reports whether r is a valid result of itemCount items from a unit of
// memberCount stages. The other methods require that.
func (r *BatchResult) HasShape(itemCount, memberCount int) bool {
	if len(r.GetStatuses()) != itemCount || len(r.GetOutputs()) != itemCount || len(r.GetEffects()) != itemCount*memberCount {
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

// GetMemberCount returns the number of stages in the unit that ran the batch.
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

// AppendItemTimings appends a timing for each member that item entered, given the
// timing of the whole unit. The first member has the queue time, and the rest of
// the budget is divided in proportion to the members' run times.
func (r *BatchResult) AppendItemTimings(packed []uint32, item int, unit *pb.StageTiming) []uint32 {
	if len(r.StageRunUs) == 0 {
		return AppendTiming(packed, unit)
	}
	totalRunUs := 0.0
	for _, runUs := range r.StageRunUs {
		totalRunUs += float64(max(runUs, 1))
	}
	queueBudgetUs := min(unit.QueueUs, unit.BudgetUs)
	budgetPerRunUs := float64(unit.BudgetUs-queueBudgetUs) / totalRunUs
	timing := pb.StageTiming{BudgetUs: queueBudgetUs, QueueUs: unit.QueueUs, BatchSize: unit.BatchSize, Attempts: unit.Attempts}
	for _, runUs := range r.StageRunUs[:r.EnteredStages[item]] {
		timing.BudgetUs += uint32(budgetPerRunUs * float64(max(runUs, 1)))
		timing.RunUs = uint32(min(max(runUs, 0), math.MaxUint32))
		packed = AppendTiming(packed, &timing)
		timing.BudgetUs, timing.QueueUs = 0, 0
	}
	return packed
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
	return !slices.ContainsFunc(r.Statuses, func(status ItemStatus) bool {
		return status != ItemStatus_ITEM_STATUS_RETRYABLE && status != ItemStatus_ITEM_STATUS_IN_DOUBT && status != ItemStatus_ITEM_STATUS_DEFERRED
	})
}

// IsComplete reports whether the handler ran every item to its end, so that the run time is the batch's cost.
func (r *BatchResult) IsComplete() bool {
	return !slices.ContainsFunc(r.Statuses, func(status ItemStatus) bool {
		return status == ItemStatus_ITEM_STATUS_IN_DOUBT || status == ItemStatus_ITEM_STATUS_UNSTARTED ||
			status == ItemStatus_ITEM_STATUS_DEFERRED || status == ItemStatus_ITEM_STATUS_POSTPONED
	})
}

// GetItemError returns nil if the item at index succeeded.
func (r *BatchResult) GetItemError(index int) *pb.Error {
	switch r.Statuses[index] {
	case ItemStatus_ITEM_STATUS_SUCCEEDED, ItemStatus_ITEM_STATUS_FINAL, ItemStatus_ITEM_STATUS_SKIPPING, ItemStatus_ITEM_STATUS_FORWARDED,
		ItemStatus_ITEM_STATUS_SPLIT:
		return nil
	default:
		code := pb.CodeStageError
		if slices.Contains(r.ExpiredItems, uint32(index)) {
			code = pb.CodeDeadlineExceeded
		}
		return &pb.Error{Code: code, Message: string(r.Outputs[index])}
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
