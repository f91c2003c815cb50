package timeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
)

func TestStatusCountsEachPartitionOnceAndASharedWorkerAtItsHome(t *testing.T) {
	newCell := func(partition uint32, stage *pb.StageStatus, dispatcher string) *pb.CellStatus {
		nodes := []*pb.NodeStatus{{Role: nodelist.RoleGateway, Name: "gateway"}, {Role: nodelist.RoleDispatcher, Name: dispatcher}}
		return &pb.CellStatus{Partition: partition, Stages: []*pb.StageStatus{stage}, Nodes: nodes}
	}
	first := &pb.StageStatus{Workers: 1, DesiredReplicas: 2, Dispatcher: "a"}
	cells := []*pb.CellStatus{newCell(0, first, "a"), newCell(0, first, "a"), newCell(1, &pb.StageStatus{Workers: 1, GuestWorkers: 1, DesiredReplicas: 3}, "b")}
	merged := MergeStages(cells)[0]
	require.Equal(t, [2]uint32{1, 5}, [2]uint32{merged.Workers, merged.DesiredReplicas})
	require.Equal(t, "outage", findStageAlert(merged, 0).Severity, "partition 1 has no dispatcher")
	require.Len(t, ListExpectedNodes(cells), 3)
}

func TestSecondSumsOneRecordOfEachPartition(t *testing.T) {
	newInterval := func(partition uint32, workerCount uint64) *pb.Interval {
		return &pb.Interval{Closed: true, Partition: partition, Stages: []*pb.StageInterval{{Workers: workerCount}}}
	}
	require.EqualValues(t, 7, readStages([]*pb.Interval{newInterval(0, 3), newInterval(0, 3), newInterval(1, 4)}, 1)[0].Workers)
}
