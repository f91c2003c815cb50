package sim

import (
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/protocol/wire"
)

// The simulator encodes nothing. These are the sizes without payloads and outputs: of a message with its TLS record, and
// of an item in a transfer, in a batch or its result, in a log record, and between a gateway and a leader.
const messageBytes, transferItemBytes, batchItemBytes, recordBytes, gatewayItemBytes = 60, 130, 70, 100, 110

// Activity is what some processes of one role send and receive. In a Usage it is per second.
type Activity struct {
	// Processes leaves out the dispatchers that carry nothing.
	Processes, Messages, Items, Bytes float64
	// SentBytes is a part of Bytes.
	SentBytes float64
}

// Add accumulates factor times other into a.
func (a *Activity) Add(other Activity, factor float64) {
	a.Processes += factor * other.Processes
	a.Messages += factor * other.Messages
	a.Items += factor * other.Items
	a.Bytes += factor * other.Bytes
	a.SentBytes += factor * other.SentBytes
}

// NodeUsage is the activity of a log node or a dedicated dispatcher in each of its roles.
type NodeUsage struct {
	IsDedicated                  bool
	Leader, Follower, Dispatcher Activity
}

// ComputeCores returns the cores that the node keeps busy.
func (n *NodeUsage) ComputeCores(costs *Costs) float64 {
	return costs.Leader.ComputeCores(n.Leader) + costs.Follower.ComputeCores(n.Follower) + costs.Dispatcher.ComputeCores(n.Dispatcher)
}

// Usage is the platform's activity in the measured interval of a run.
type Usage struct {
	Nodes             []NodeUsage
	Gateways, Workers Activity
}

// SumRoles returns the sum of the nodes.
func (u *Usage) SumRoles() (sum NodeUsage) {
	for _, node := range u.Nodes {
		sum.Leader.Add(node.Leader, 1)
		sum.Follower.Add(node.Follower, 1)
		sum.Dispatcher.Add(node.Dispatcher, 1)
	}
	return sum
}

// ListRoles returns the sums of the leaders, followers, dispatchers, gateways and workers.
func (u *Usage) ListRoles() []Activity {
	sum := u.SumRoles()
	return []Activity{sum.Leader, sum.Follower, sum.Dispatcher, u.Gateways, u.Workers}
}

// SumBytesBetweenNodes leaves out those between gateways and clients, which are half of the gateways'.
func (u *Usage) SumBytesBetweenNodes() (sum float64) {
	for _, activity := range u.ListRoles() {
		sum += activity.Bytes / 2
	}
	return sum - u.Gateways.Bytes/4
}

// computeMicrosPerRequest counts dispatchers as log nodes, as a benchmark does.
func (u *Usage) computeMicrosPerRequest(costs *Costs, requestsPerSecond float64) *report.CPUUsage {
	factor := 1e6 / requestsPerSecond
	usage := &report.CPUUsage{Gateway: factor * costs.Gateway.ComputeCores(u.Gateways), Worker: factor * costs.Worker.ComputeCores(u.Workers)}
	for _, node := range u.Nodes {
		usage.Log += factor * node.ComputeCores(costs)
	}
	return usage
}

func (c *cluster) buildUsage() *Usage {
	divide := func(sum Activity, processCount int) (rate Activity) {
		rate.Add(sum, 1/c.workload.DurationSeconds)
		rate.Processes = float64(processCount)
		return rate
	}
	usage := &Usage{Gateways: divide(c.gatewayActivity, c.config.Platform.GatewayCount), Workers: divide(c.workerActivity, len(c.workers))}
	for _, n := range c.nodes {
		added := NodeUsage{
			IsDedicated: n.cell == nil, Leader: divide(n.usage.Leader, 0), Follower: divide(n.usage.Follower, 0), Dispatcher: divide(n.usage.Dispatcher, 0),
		}
		if added.Dispatcher.Items > 0 {
			added.Dispatcher.Processes = 1
		}
		if n.isLeader() {
			added.Leader.Processes = 1
		} else if !added.IsDedicated {
			added.Follower.Processes = 1
		}
		usage.Nodes = append(usage.Nodes, added)
	}
	return usage
}

// messageSize describes one message. byteCount leaves out messageBytes.
type messageSize struct{ itemCount, byteCount int }

type direction bool

const sent, received direction = true, false

func (m messageSize) getActivity(way direction) Activity {
	activity := Activity{Messages: 1, Items: float64(m.itemCount), Bytes: float64(messageBytes + m.byteCount)}
	if way == sent {
		activity.SentBytes = activity.Bytes
	}
	return activity
}

// countMessage adds a message to sum, unless the run is outside its measured interval.
func (c *cluster) countMessage(sum *Activity, size messageSize, way direction) {
	if c.collector.IsMeasured(c.now) {
		sum.Add(size.getActivity(way), 1)
	}
}

func measureItems(items []*wire.Item) messageSize {
	size := messageSize{itemCount: len(items)}
	for _, item := range items {
		size.byteCount += len(item.Accept) + len(item.Input) + transferItemBytes
	}
	return size
}

// measureBatch takes nil for a message without a batch.
func measureBatch(batch *wire.Batch) messageSize {
	accepts := batch.GetAccepts()
	return messageSize{len(accepts), sumLengths(accepts) + sumLengths(batch.GetInputs()) + len(accepts)*batchItemBytes}
}

// measureResult takes nil for a message without a result.
func measureResult(result *wire.BatchResult) messageSize {
	itemCount := len(result.GetStatuses())
	return messageSize{itemCount, sumLengths(result.GetOutputs()) + itemCount*batchItemBytes}
}

func measureRecords(records []dispatch.Record) messageSize {
	size := messageSize{itemCount: len(records)}
	for index := range records {
		switch record := &records[index]; record.Kind {
		case dispatch.RecordBarrier:
		case dispatch.RecordAccept:
			size.byteCount += len(record.Request.Accept) + recordBytes
		default:
			size.byteCount += len(record.Item.GetInput()) + recordBytes
		}
	}
	return size
}

func sumLengths(values [][]byte) (sum int) {
	for _, value := range values {
		sum += len(value)
	}
	return sum
}
