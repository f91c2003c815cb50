package admission

import (
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// backlogTable is a gateway's copy of a grant's backlogs, with the requests that it has admitted since.
type backlogTable struct {
	grant      *wire.Grant
	stageCount int
	// servedAt is a table of the times, in seconds, at which each backlog will have been served.
	servedAt []float64
}

// prediction is the cost of one request, in seconds.
type prediction struct {
	stages   route.Set
	itemWork [pb.MaxStageCount]float64
	class    int
	// extraSlack is how far the request's deadline exceeds that of the last class.
	extraSlack float64
	// work includes setup, and occupies the busiest stage for stageTime. work is 0 while the model is cold.
	work, stageTime float64
}

// addUnlimitedTables gives a grant without tables one class that no backlog fills, so that only its byte limits apply.
func addUnlimitedTables(grant *wire.Grant, stageCount int) {
	zeros, unlimited := make([]float32, stageCount), slices.Repeat([]float32{math.MaxFloat32}, stageCount)
	grant.ClassDeadlinesUs, grant.DefaultShare = []int64{time.Second.Microseconds()}, 1
	grant.SetupWork, grant.Backlogs, grant.BacklogLimits, grant.Workers = zeros, zeros, unlimited, unlimited
}

// hasValidTables reports whether a grant's tables fit a chain of stageCount stages.
func hasValidTables(grant *wire.Grant, stageCount int) bool {
	size := len(grant.ClassDeadlinesUs) * stageCount
	return size > 0 && len(grant.SetupWork) == size && len(grant.Backlogs) == size && len(grant.BacklogLimits) == size && len(grant.Workers) == size
}

// reset adopts a grant with valid tables, whose Demand was created at demandAt.
func (b *backlogTable) reset(grant *wire.Grant, demandAt time.Duration) {
	b.grant, b.stageCount, b.servedAt = grant, len(grant.Backlogs)/len(grant.ClassDeadlinesUs), b.servedAt[:0]
	for _, backlog := range grant.Backlogs {
		b.servedAt = append(b.servedAt, demandAt.Seconds()+float64(backlog))
	}
}

// addUnreportedWork adds a table of work that the leader did not know of when it made the grant.
func (b *backlogTable) addUnreportedWork(table []float32) {
	for stage := 0; stage < b.stageCount && len(table) == len(b.servedAt); stage++ {
		var work float64
		for index := stage; index < len(table); index += b.stageCount {
			work += float64(table[index])
			b.servedAt[index] += work / float64(b.grant.Workers[index])
		}
	}
}

// classify completes a prediction that has its itemWork.
func (b *backlogTable) classify(cost *prediction, deadlineUs int64) {
	deadlinesUs := b.grant.ClassDeadlinesUs
	cost.class, cost.extraSlack = findClass(deadlinesUs, deadlineUs), convertToSeconds(max(deadlineUs-deadlinesUs[len(deadlinesUs)-1], 0))
	setupWork, workers := b.grant.SetupWork[cost.class*b.stageCount:], b.grant.Workers[len(b.servedAt)-b.stageCount:]
	for stage := range cost.stages.All() {
		work := cost.itemWork[stage] + float64(setupWork[stage])
		cost.work, cost.stageTime = cost.work+work, max(cost.stageTime, work/float64(workers[stage]))
	}
}

// hasCapacity tests the request's class and all looser ones, whose work the request would delay. Its own
// work does not count, so that large documents are refused no more often than small ones.
func (b *backlogTable) hasCapacity(now time.Duration, cost *prediction, judged standing) bool {
	seconds, first := now.Seconds(), cost.class*b.stageCount
	if judged.isHeavy {
		first = 0
	}
	for stage := range cost.stages.All() {
		for index := first + stage; index < len(b.servedAt); index += b.stageCount {
			if max(b.servedAt[index]-seconds, 0)+judged.extraWait > judged.allowedShare*(float64(b.grant.BacklogLimits[index])+cost.extraSlack) {
				return false
			}
		}
	}
	return true
}

// addRequest also adds it to demand.
func (b *backlogTable) addRequest(now time.Duration, cost *prediction, demand *wire.Demand) {
	if len(demand.AdmittedWork) != len(b.servedAt) || len(demand.ItemWork) != b.stageCount {
		demand.AdmittedWork = make([]float32, len(b.servedAt))
		demand.ItemWork, demand.StageRequests = make([]float32, b.stageCount), make([]uint32, b.stageCount)
	}
	demand.AdmittedRequests++
	seconds := now.Seconds()
	for stage := range cost.stages.All() {
		first, itemWork := cost.class*b.stageCount+stage, cost.itemWork[stage]
		demand.StageRequests[stage]++
		work := itemWork + float64(b.grant.SetupWork[first])
		demand.ItemWork[stage] += float32(itemWork)
		demand.AdmittedWork[first] += float32(work)
		for index := first; index < len(b.servedAt); index += b.stageCount {
			b.servedAt[index] = max(b.servedAt[index], seconds) + work/float64(b.grant.Workers[index])
		}
	}
}
