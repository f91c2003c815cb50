package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func newTestGroupResult() *BatchResult {
	result := NewGroupResult(2, 3)
	result.StageRunUs, result.EnteredStages, result.Statuses[1] = []int64{100, 300, 400}, []uint32{3, 2}, ItemStatus_ITEM_STATUS_FAILED
	return result
}

func TestHasShapeRefusesEveryInconsistentGroupResult(t *testing.T) {
	require.True(t, newTestGroupResult().HasShape(2, 3))
	require.True(t, NewBatchResult(2).HasShape(2, 1))
	require.False(t, NewBatchResult(2).HasShape(2, 3))
	require.False(t, newTestGroupResult().HasShape(2, 1))
	for name, corrupt := range map[string]func(*BatchResult){
		"no member entered":  func(r *BatchResult) { r.EnteredStages[1] = 0 },
		"too many entered":   func(r *BatchResult) { r.EnteredStages[0] = 4 },
		"a missing effect":   func(r *BatchResult) { r.Effects = r.Effects[1:] },
		"a missing run time": func(r *BatchResult) { r.StageRunUs = r.StageRunUs[1:] },
	} {
		result := newTestGroupResult()
		corrupt(result)
		require.False(t, result.HasShape(2, 3), name)
	}
}

func TestMemberTimingsAddUpToThoseOfTheBatch(t *testing.T) {
	result, whole := newTestGroupResult(), &pb.StageTiming{BudgetUs: 1650, QueueUs: 50, RunUs: 800, BatchSize: 2, Attempts: 2}
	// The route's IDs are neither adjacent nor ascending, and the second item leaves before the last member.
	expected := []uint32{250, 50, 100, 2, 2, 0, 0, 0, 0, 0, 800, 0, 400, 1, 1, 600, 0, 300, 2, 1}
	item := &Item{Route: []uint32{0, 3, 2}}
	item.Advance(result, 0, whole, make([]bool, 3), result.CountMemberItems())
	require.Equal(t, expected, item.Timings)
}
