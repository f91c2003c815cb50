package stage

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

const leaderLink, hostAddress = dispatch.LinkID(100), "host"

// memoryCluster is a leader, a dispatcher and workers with real executors, on a virtual clock. Every message is encoded and decoded.
type memoryCluster struct {
	*testing.T
	now        time.Duration
	leader     *dispatch.Leader
	dispatcher *dispatch.Dispatcher
	// The link of each worker is its index plus 1.
	workers []memoryWorker
	// onRecord takes each record before it commits.
	onRecord func(dispatch.Record)
	// spanItemCount counts the items that have entered a later member of a batch.
	spanItemCount int
}

type memoryWorker struct {
	*replica.Session[dispatch.LinkID]
	executor *executor
}

// startMemoryCluster has a worker for each element of fleet, whose letters name the stages that it hosts.
func startMemoryCluster(t *testing.T, chain *pb.Chain, fleet []string, objects *worker.ObjectClient, newHandler func(string) Handler) *memoryCluster {
	c := &memoryCluster{
		T: t, leader: dispatch.NewLeader(0, dispatch.LeaderConfig{Name: "leader", CellCount: 1, Term: 1, Chain: chain, ParsePolicy: scheduler.ParsePolicy}),
		dispatcher: dispatch.NewDispatcher(dispatch.DispatcherConfig{Name: hostAddress, Address: hostAddress, ParsePolicy: scheduler.ParsePolicy, FirstNonce: 1}),
	}
	c.leader.HandleMessage(0, leaderLink, &wire.DispatchMessage{Hello: &wire.HostHello{Name: hostAddress, Address: hostAddress, IsDedicated: true}})
	c.runUntil(func() bool { return c.dispatcher.HasLeader(c.now) })
	for index, stageNames := range fleet {
		hello := &wire.WorkerHello{Name: fmt.Sprint(index), Incarnation: uint64(index + 1)}
		added := memoryWorker{executor: &executor{clusterID: testClusterID, objects: objects, logger: slog.New(slog.DiscardHandler)}}
		for name := range strings.SplitSeq(stageNames, "") {
			hello.Stages = append(hello.Stages, &wire.HostedStage{Name: name})
			added.executor.stages = append(added.executor.stages, &hostedStage{name: name, handler: newHandler(name)})
		}
		added.Session = replica.NewSession[dispatch.LinkID](hello, []string{hostAddress})
		added.AddLink(dispatch.LinkID(index+1), hostAddress)
		c.workers = append(c.workers, added)
	}
	c.runUntil(func() bool { return c.now > time.Second }) // the plan has its spans
	return c
}

func transmit[Received any, Pointer interface {
	*Received
	transport.Message
	transport.Unmarshaler
}](c *memoryCluster, message Pointer) Pointer {
	frame, received := make([]byte, message.SizeVT()), Pointer(new(Received))
	require.LessOrEqual(c, len(frame), transport.MaxFrameBytes)
	_, err := message.MarshalToSizedBufferVT(frame)
	require.NoError(c, err)
	require.NoError(c, received.UnmarshalVTUnsafe(frame))
	return received
}

func (c *memoryCluster) runUntil(isDone func() bool) {
	for endTime := c.now + time.Minute; !isDone(); c.now += time.Millisecond {
		require.Less(c, c.now, endTime, "the cluster makes no progress")
		c.runLeader()
		c.runDispatcher()
		for _, w := range c.workers {
			c.runWorker(w)
		}
	}
}

func (c *memoryCluster) runLeader() {
	output := c.leader.TakeOutput(c.now)
	records := slices.Clone(output.Records)
	for _, send := range output.Sends {
		c.dispatcher.HandleMessage(c.now, leaderLink, transmit(c, send.Message))
	}
	for _, record := range records {
		if record.Kind == dispatch.RecordCheckpoint || record.Kind == dispatch.RecordCompletion {
			c.onRecord(record)
		}
	}
	c.leader.CommitRecords(c.now, records)
}

func (c *memoryCluster) runDispatcher() {
	output := c.dispatcher.TakeOutput(c.now)
	require.Empty(c, output.FaultyLinks)
	for _, send := range output.Sends {
		c.leader.HandleMessage(c.now, leaderLink, transmit(c, send.Message))
	}
	for _, send := range output.WorkerSends {
		c.workers[send.Link-1].HandleMessage(c.now, send.Link, transmit(c, send.Message))
	}
}

func (c *memoryCluster) runWorker(w memoryWorker) {
	if batch, found := w.StartBatch(0); found {
		result, err := w.executor.ExecuteBatch(newExecution(c.T, batch.Batch))
		require.NoError(c, err)
		for item := range result.Statuses {
			c.spanItemCount += min(result.GetEnteredCount(item)-1, 1)
		}
		// Measured times would make the schedule depend on the machine.
		for member := range result.StageRunUs {
			result.StageRunUs[member] = 100
		}
		w.FinishBatch(c.now, c.now-100*time.Microsecond*time.Duration(batch.CountMembers()), batch, result)
	}
	for _, send := range w.TakeSends() {
		send.Message.ClockUs = c.now.Microseconds()
		c.dispatcher.HandleWorkerMessage(c.now, send.Link, transmit(c, send.Message))
	}
}
