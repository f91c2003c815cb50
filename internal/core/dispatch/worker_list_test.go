package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

func TestWorkerListIsSentAfterAChangeAndKeepsDepartures(t *testing.T) {
	d, h := NewDispatcher(DispatcherConfig{}), &host{}
	d.table, d.pools = route.NewTable(&pb.Chain{Stages: []*pb.Stage{{Name: "ocr"}}}), []*workerPool{{}}
	connect := func(link LinkID, name string) {
		d.HandleWorkerMessage(0, link, &wire.FromWorker{Hello: &wire.WorkerHello{Name: name, Incarnation: uint64(link), Stages: []*wire.HostedStage{{Name: "ocr"}}}})
	}
	poll := func(now time.Duration) (states map[string]pb.NodeStatus_State, sentCount int) {
		d.answerWorkerQuery(now, &cellSession{link: 100}, &wire.WorkerQuery{Version: h.workerList.GetVersion()})
		answer := d.pending.Sends[len(d.pending.Sends)-1].Message.WorkerList
		h.updateWorkerList(answer)
		states = map[string]pb.NodeStatus_State{}
		for _, worker := range mergeWorkerLists([]*wire.WorkerList{h.workerList}) {
			states[worker.Name] = worker.State
		}
		return states, len(answer.Workers)
	}
	const present, drained = pb.NodeStatus_STATE_PRESENT, pb.NodeStatus_STATE_DRAINED
	for index, name := range []string{"killed", "drained", "moved", "restarted"} {
		connect(LinkID(index+1), name)
	}
	_, sentCount := poll(0)
	require.Equal(t, 4, sentCount)
	states, sentCount := poll(0)
	require.Len(t, states, 4)
	require.Zero(t, sentCount)

	d.HandleWorkerMessage(0, 2, &wire.FromWorker{SlotStatus: &wire.SlotStatus{UnavailableSlots: []uint32{0}}})
	states, _ = poll(0)
	require.Equal(t, pb.NodeStatus_STATE_UNREADY, states["drained"])

	d.HandleWorkerMessage(0, 2, &wire.FromWorker{IsDraining: true})
	d.HandleWorkerMessage(0, 3, &wire.FromWorker{Partitions: &wire.PartitionAssignment{Partitions: []*wire.PartitionSeeds{{Partition: 1}}}})
	d.HandleWorkerMessage(0, 4, &wire.FromWorker{IsDraining: true})
	for link := range LinkID(4) {
		d.removeWorker(0, d.workerByLink[link+1])
	}
	connect(5, "restarted")
	states, _ = poll(0)
	require.Equal(t, map[string]pb.NodeStatus_State{"drained": drained, "moved": drained, "restarted": present}, states)
	d.removeWorker(0, d.workerByLink[5])
	states, _ = poll(0)
	require.NotContains(t, states, "restarted", "its earlier drain must not hide a crash")
	states, _ = poll(departureLifetime)
	require.Empty(t, states)
}
