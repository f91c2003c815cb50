package plan

import (
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/workload"
)

// The encoded size of a request without its payload and outputs, fitted to the reference:
// in a log record or a leader's message, and in a batch.
const recordOverheadBytes, batchItemOverheadBytes = 130, 220

// traffic is what the platform carries per second.
type traffic struct {
	requests float64
	// loggedBytes go from the leaders to each follower, and routedBytes to dispatchers and gateways.
	loggedBytes, routedBytes float64
	// gatewayBytes go from the gateways to leaders and clients.
	gatewayBytes float64
	stages       []stageTraffic
}

// stageTraffic is that of one stage.
type stageTraffic struct {
	name  string
	items float64
	// dispatchedBytes leave its shards, and outputBytes its workers.
	dispatchedBytes, outputBytes float64
}

// computeTraffic follows each stream's route at its mean rate.
func computeTraffic(w *workload.Workload) traffic {
	stages := w.Chain("").Stages
	var sum traffic
	for _, stage := range stages {
		sum.stages = append(sum.stages, stageTraffic{name: stage.Name})
	}
	for streamIndex := range w.Streams {
		stream := &w.Streams[streamIndex]
		rate, payloadBytes := stream.ComputeMeanRate(), float64(w.PayloadBytes)
		addRecord := func(loggedBytes, routedBytes float64) {
			sum.loggedBytes += rate * (loggedBytes + recordOverheadBytes)
			sum.routedBytes += rate * (routedBytes + recordOverheadBytes)
		}
		addRecord(payloadBytes, payloadBytes)
		previous, inputBytes := -1, 0.0
		for index, stage := range stages {
			if !stream.UsesStage(stage.Name) {
				continue
			}
			if previous >= 0 && route.NeedsCheckpoint(stages[previous], stages[index]) {
				addRecord(inputBytes, payloadBytes+inputBytes)
			}
			outputBytes := float64(w.GetOutputBytes(index))
			sum.stages[index].items += rate
			sum.stages[index].dispatchedBytes += rate * (payloadBytes + inputBytes + batchItemOverheadBytes)
			sum.stages[index].outputBytes += rate * outputBytes
			previous, inputBytes = index, outputBytes
		}
		addRecord(inputBytes, inputBytes)
		sum.requests += rate
		sum.gatewayBytes += rate * (payloadBytes + inputBytes + 2*recordOverheadBytes)
	}
	return sum
}

// sumLeaderBytes returns what the leaders of cells with memberCount log nodes send in all.
func (t *traffic) sumLeaderBytes(memberCount int) float64 {
	return float64(memberCount-1)*t.loggedBytes + t.routedBytes
}
