package main

import (
	"encoding/json"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/net"
)

// traffic is the part of a variant that the nodes need.
type traffic struct {
	ItemRate, BatchRate     int // per second, of each stage
	InputBytes, OutputBytes int // per item
	// ForwardMicros and ExitMicros are the minimum intervals between writes to a dispatcher and to a cell.
	ForwardMicros, ExitMicros int
	// IsDirect makes workers send items to the next dispatcher, and an empty result to their own.
	IsDirect bool
	socketOptions
	// ForwardLinkCount is the number of connections to the next dispatcher, at most maxForwardLinks.
	ForwardLinkCount int
	// Placement has the indexes of each stage's dispatchers.
	Placement [stageCount][]int
}

func (settings *traffic) pickDispatcher(stage uint8) int {
	return settings.Placement[stage][rand.IntN(len(settings.Placement[stage]))]
}

type heartbeat struct {
	SentAt    time.Duration
	Interface string // if set, the reply has the counters of the machine and of this network interface
	Traffic   traffic
}

// counters are a machine's cumulative totals.
type counters struct {
	BusySeconds, StealSeconds                        float64
	PacketsIn, PacketsOut, BytesIn, BytesOut, Writes float64
}

type heartbeatReply struct {
	SentAt time.Duration
	// DelayMicros samples a cell's path delays, or a dispatcher's round trips to workers.
	DelayMicros []int64
	// ForwardMicros is the latest round trip to the next dispatcher.
	ForwardMicros int64
	Counters      *counters `json:",omitempty"`
}

// reporter is the side of the heartbeat protocol that cells and dispatchers share.
type reporter struct {
	settings      atomic.Pointer[traffic]
	forwardMicros atomic.Int64

	mutex       sync.Mutex
	delayMicros []int64
}

// sampleDelay records delay with a probability of 1/period.
func (node *reporter) sampleDelay(delay time.Duration, period int) {
	if rand.IntN(period) == 0 {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.delayMicros = append(node.delayMicros, delay.Microseconds())
	}
}

func (node *reporter) answerHeartbeat(source *link, message frame) {
	var request heartbeat
	exitOnError(json.Unmarshal(message.body, &request))
	node.settings.Store(&request.Traffic)
	reply := heartbeatReply{SentAt: request.SentAt, ForwardMicros: node.forwardMicros.Load()}
	if request.Interface != "" {
		reply.Counters = readCounters(request.Interface)
	}
	node.mutex.Lock()
	reply.DelayMicros, node.delayMicros = node.delayMicros, nil
	node.mutex.Unlock()
	source.sendFrame(newJSONFrame(reply), 0)
}

func readCounters(interfaceName string) *counters {
	times, err := cpu.Times(false)
	exitOnError(err)
	interfaces, err := net.IOCounters(true)
	exitOnError(err)
	var device net.IOCountersStat
	for _, candidate := range interfaces {
		if candidate.Name == interfaceName {
			device = candidate
		}
	}
	total := times[0]
	return &counters{
		BusySeconds: total.User + total.Nice + total.System + total.Irq + total.Softirq, StealSeconds: total.Steal,
		PacketsIn: float64(device.PacketsRecv), PacketsOut: float64(device.PacketsSent),
		BytesIn: float64(device.BytesRecv), BytesOut: float64(device.BytesSent), Writes: float64(writeCount.Load()),
	}
}
