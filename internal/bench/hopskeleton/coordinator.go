package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	heartbeatInterval   = 25 * time.Millisecond
	heartbeatsPerSecond = int(time.Second / heartbeatInterval)
	// A second is bad if the p99 of its path delays exceeds badDelayMicros.
	badDelayMicros = 40_000
)

// variant is one configuration to measure. Omitted fields have the values in readVariants.
type variant struct {
	Name string
	traffic
	// Spares are dispatchers that a stage may move to. It moves when its dispatcher's mean heartbeat
	// round trip, over the last WindowHeartbeats, exceeds that of the best spare by MarginMicros.
	Spares                         []int
	WindowHeartbeats, MarginMicros int

	moveCount, heartbeatsUntilMove int
	delayMicrosBySecond            map[int][]int64
}

// traceRecord is one line of the trace. Node counts the dispatchers, then the cells.
type traceRecord struct {
	heartbeatReply
	Node, Sequence  int
	RoundTripMicros int64
	Variant         string
	IsMeasured      bool
	Placement       [stageCount][]int
}

type sentHeartbeat struct {
	sentAt     time.Duration
	variant    *variant
	isMeasured bool
	placement  [stageCount][]int
}

type coordinator struct {
	nodes topology

	mutex      sync.Mutex
	sent       []sentHeartbeat
	roundTrips [][]time.Duration // by node, then by index in sent
	trace      *json.Encoder
}

func readVariants(path string) (variants []*variant) {
	content, err := os.ReadFile(path)
	exitOnError(err)
	var objects []json.RawMessage
	exitOnError(json.Unmarshal(content, &objects))
	for _, object := range objects {
		parsed := &variant{
			traffic:          traffic{ItemRate: 60000, BatchRate: 3200, InputBytes: 700, OutputBytes: 350, ExitMicros: 1000, ForwardLinkCount: 1},
			WindowHeartbeats: 20, MarginMicros: 1500, delayMicrosBySecond: map[int][]int64{},
		}
		exitOnError(json.Unmarshal(object, parsed))
		variants = append(variants, parsed)
	}
	return variants
}

// compareVariants aligns turns to the wall clock, so that a script can change a machine's settings in step.
func compareVariants(nodes topology, variantsPath, tracePath string, turnDuration time.Duration, roundCount int) {
	variants := readVariants(variantsPath)
	traceFile, err := os.Create(tracePath)
	exitOnError(err)
	traceWriter := bufio.NewWriterSize(traceFile, 1<<20)
	addresses := slices.Concat(nodes.dispatchers, nodes.cells)
	run := &coordinator{nodes: nodes, roundTrips: make([][]time.Duration, len(addresses)), trace: json.NewEncoder(traceWriter)}
	var links []*link
	for index, address := range addresses {
		links = append(links, dialLink(address, func(_ *link, message frame) { run.recordReply(index, message) }))
	}
	broadcast := func(request heartbeat) {
		message := newJSONFrame(request)
		for _, peer := range links {
			peer.sendFrame(message, 0)
		}
	}
	start := time.Now().Truncate(turnDuration).Add(turnDuration)
	for sequence := range int(turnDuration/heartbeatInterval) * len(variants) * roundCount {
		dueAt := start.Add(time.Duration(sequence) * heartbeatInterval)
		time.Sleep(time.Until(dueAt))
		current := variants[dueAt.UnixNano()/int64(turnDuration)%int64(len(variants))]
		broadcast(run.prepareHeartbeat(current, dueAt.Sub(start)%turnDuration >= time.Second))
	}
	idle := variants[0].traffic
	idle.ItemRate = 0
	broadcast(heartbeat{Traffic: idle})
	time.Sleep(time.Second)

	run.mutex.Lock()
	exitOnError(traceWriter.Flush())
	for _, measured := range variants {
		measured.printSummary()
	}
}

func (run *coordinator) prepareHeartbeat(current *variant, isMeasured bool) heartbeat {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if current.heartbeatsUntilMove--; current.heartbeatsUntilMove <= 0 && len(current.Spares) > 0 {
		run.moveSlowestStage(current)
	}
	request := heartbeat{SentAt: readClock(), Traffic: current.traffic}
	if len(run.sent)%heartbeatsPerSecond == 0 {
		request.Interface = run.nodes.interfaceName
	}
	run.sent = append(run.sent, sentHeartbeat{request.SentAt, current, isMeasured, current.Placement})
	return request
}

// getMeanRoundTrip counts an unanswered heartbeat with its age.
func (run *coordinator) getMeanRoundTrip(node, windowHeartbeats int) time.Duration {
	var total time.Duration
	for sequence := max(0, len(run.sent)-windowHeartbeats); sequence < len(run.sent); sequence++ {
		if sequence < len(run.roundTrips[node]) {
			total += run.roundTrips[node][sequence]
		} else {
			total += readClock() - run.sent[sequence].sentAt
		}
	}
	return total / time.Duration(windowHeartbeats)
}

func (run *coordinator) moveSlowestStage(current *variant) {
	getScore := func(node int) time.Duration { return run.getMeanRoundTrip(node, current.WindowHeartbeats) }
	slowest := slices.MaxFunc(current.Placement[:], func(a, b []int) int { return cmp.Compare(getScore(a[0]), getScore(b[0])) })[0]
	spare := slices.MinFunc(current.Spares, func(a, b int) int { return cmp.Compare(getScore(a), getScore(b)) })
	if getScore(slowest)-getScore(spare) < time.Duration(current.MarginMicros)*time.Microsecond {
		return
	}
	for stage, dispatchers := range current.Placement {
		if dispatchers[0] == slowest {
			current.Placement[stage] = slices.Concat([]int{spare}, dispatchers[1:])
		}
	}
	current.Spares[slices.Index(current.Spares, spare)] = slowest
	current.moveCount++
	current.heartbeatsUntilMove = current.WindowHeartbeats
}

func (run *coordinator) recordReply(node int, message frame) {
	receivedAt := readClock()
	record := traceRecord{Node: node}
	exitOnError(json.Unmarshal(message.body, &record.heartbeatReply))
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if record.Sequence = len(run.roundTrips[node]); record.Sequence == len(run.sent) {
		return // the reply to the final heartbeat, which stops the load
	}
	request := run.sent[record.Sequence]
	run.roundTrips[node] = append(run.roundTrips[node], receivedAt-request.sentAt)
	record.RoundTripMicros = (receivedAt - request.sentAt).Microseconds()
	record.Variant, record.IsMeasured, record.Placement = request.variant.Name, request.isMeasured, request.placement
	exitOnError(run.trace.Encode(record))
	if node >= len(run.nodes.dispatchers) && request.isMeasured {
		second, samples := record.Sequence/heartbeatsPerSecond, request.variant.delayMicrosBySecond
		samples[second] = append(samples[second], record.DelayMicros...)
	}
}

// getPercentile sorts samples, which must not be empty.
func getPercentile(samples []int64, percent int) int64 {
	slices.Sort(samples)
	return samples[len(samples)*percent/100]
}

func (measured *variant) printSummary() {
	var all []int64
	badSecondCount := 0
	for _, samples := range measured.delayMicrosBySecond {
		all = append(all, samples...)
		if len(samples) == 0 || getPercentile(samples, 99) > badDelayMicros {
			badSecondCount++
		}
	}
	if len(all) == 0 {
		fmt.Printf("%-20s no item returned\n", measured.Name)
		return
	}
	getMillis := func(percent int) float64 { return float64(getPercentile(all, percent)) / 1000 }
	fmt.Printf("%-20s p50 %5.1f  p90 %5.1f  p99 %6.1f ms  bad seconds %d/%d  samples %d  moves %d\n", measured.Name,
		getMillis(50), getMillis(90), getMillis(99), badSecondCount, len(measured.delayMicrosBySecond), len(all), measured.moveCount)
}
