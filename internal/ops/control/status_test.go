package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestStatusShowsEachStageOnceWithItsDispatcher(t *testing.T) {
	stages := []*pb.StageStatus{{Name: "decode", Dispatcher: "log-1-2", Workers: 7}}
	var text strings.Builder
	require.NoError(t, WriteStatusText(&text, []*pb.CellStatus{{Cell: 0, Stages: stages}, {Cell: 1, Stages: stages}}))
	require.Equal(t, 1, strings.Count(text.String(), "decode"))
	require.Regexp(t, `STAGE +DISPATCHER +WORKERS.*\ndecode +log-1-2 +7 `, text.String())
}

func TestStatusAddsTheMachinesAndSharesOfAllPartitions(t *testing.T) {
	var cells []*pb.CellStatus
	for partition := range uint32(2) {
		cells = append(cells, &pb.CellStatus{
			Cell: partition, Partition: partition, Machines: []*pb.MachineGroup{{Stages: []string{"a", "b"}, Machines: 2, Slots: 8}},
			Stages: []*pb.StageStatus{{Name: "a", Workers: 8, WorkerShare: 2.25}, {Name: "b", Workers: 8, WorkerShare: 5.75}},
		})
	}
	var text strings.Builder
	require.NoError(t, WriteStatusText(&text, cells))
	require.Regexp(t, `\na +- +4.5 of 16 .*\nb +- +11.5 of 16 .*\nMachines that host a, b: 4, with 16 slots.\n`, text.String())
}

func TestStatusListsTheWorstStreamFirstAndNamesMissingNodes(t *testing.T) {
	var text strings.Builder
	require.NoError(t, WriteStatusText(&text, []*pb.CellStatus{{
		Streams: []*pb.StreamStatus{{Name: "good", OnTime: 9}, {Name: "late", OnTime: 900, Late: 100}, {Name: "refused", Refused: 4}},
		Nodes:   []*pb.NodeStatus{{Name: "d-1", Role: "dispatcher", State: pb.NodeStatus_STATE_MISSING, Stages: []string{"decode", "ocr"}}},
	}}))
	require.Regexp(t, `\nrefused .* 4\nlate .*\ngood `, text.String())
	require.Regexp(t, `\nd-1 +dispatcher +MISSING since .* decode, ocr\n`, text.String())
}
