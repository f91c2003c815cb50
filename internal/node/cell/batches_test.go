package cell

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/wire"
)

// A handler that crashes or raises ends early, and would teach the model that the stage is free.
func TestBatchInDoubtIsNoSampleOfTheCost(t *testing.T) {
	file, err := config.Parse([]byte("streams: [{name: team, deadline: 1s}]\nstages: [{name: scan, effect: none}]"))
	require.NoError(t, err)
	for status, isSample := range map[wire.ItemStatus]bool{wire.ItemStatus_ITEM_STATUS_SUCCEEDED: true, wire.ItemStatus_ITEM_STATUS_IN_DOUBT: false} {
		core, err := scheduler.New(scheduler.Config{Chain: file.Chain(), CellCount: 1})
		require.NoError(t, err)
		d := &dispatcher{stages: file.Chain().Stages, units: route.ListUnits(file.Chain()), unitIndexes: []int{0}, scheduler: core}
		r := newRequest(&wire.Accept{Id: &pb.RequestID{}, Request: &pb.Request{}}, nil, 1)
		r.assignStream(0, time.Second, 0)
		core.Stage(0).AddWorker(0, scheduler.WorkerOptions{})
		core.Add(0, &r.scheduled)
		d.enqueue(r)
		batches, modelBefore := core.Schedule(0).Batches, core.EncodeModel()
		require.Len(t, batches, 1)

		result := wire.NewBatchResult(1)
		result.Statuses[0], result.RunUs = status, 100
		d.completeBatch(batches[0], result)
		core.Schedule(time.Second)
		require.Equal(t, isSample, !bytes.Equal(modelBefore, core.EncodeModel()), status)
	}
}
