package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

const (
	// classRatio is the least ratio between the deadlines of two classes.
	classRatio = 1.25
	// typicalSizeBytes stands in for the mean document until a request has been admitted.
	typicalSizeBytes = 64 << 10
)

// capacityModel predicts what a request of each deadline class costs, and how long it can wait.
// Times and work are in seconds.
type capacityModel struct {
	// deadlinesUs holds the shortest deadline of each class. Grants share it, so it is never modified.
	deadlinesUs []int64
	slacks      []float64 // by class
	// classRoutes holds the stages that any stream of each class passes.
	classRoutes []route.Set
	stages      []stageCosts
}

type stageCosts struct {
	maxBatch float64
	// companions holds the stages that every route through this one has.
	companions route.Set
	// itemWork is that of a mean request.
	itemWork float64
	// By class: a request's share of setup, padding and retries, and the length of its batch.
	setupWork, runTimes []float64
}

func newCapacityModel(chain *pb.Chain) capacityModel {
	var deadlinesUs []int64
	for _, stream := range chain.Streams {
		deadlinesUs = append(deadlinesUs, max(stream.DeadlineUs, 1))
		if stream.MinDeadlineUs > 0 {
			deadlinesUs = append(deadlinesUs, stream.MinDeadlineUs)
		}
	}
	slices.Sort(deadlinesUs)
	var m capacityModel
	for _, deadlineUs := range deadlinesUs {
		if count := len(m.deadlinesUs); count == 0 || float64(deadlineUs) >= classRatio*float64(m.deadlinesUs[count-1]) {
			m.deadlinesUs = append(m.deadlinesUs, deadlineUs)
		}
	}
	if len(m.deadlinesUs) == 0 { // a chain without streams
		m.deadlinesUs = []int64{time.Second.Microseconds()}
	}
	m.slacks, m.classRoutes = make([]float64, len(m.deadlinesUs)), make([]route.Set, len(m.deadlinesUs))
	for _, stage := range chain.Stages {
		m.stages = append(m.stages, stageCosts{
			maxBatch: float64(max(stage.MaxBatch, 1)), companions: math.MaxUint32,
			setupWork: make([]float64, len(m.slacks)), runTimes: make([]float64, len(m.slacks)),
		})
	}
	for index, stages := range route.ListStreamRoutes(chain) {
		stream := chain.Streams[index]
		m.classRoutes[findClass(m.deadlinesUs, stream.DeadlineUs)] |= stages
		m.classRoutes[findClass(m.deadlinesUs, cmp.Or(stream.MinDeadlineUs, stream.DeadlineUs))] |= stages
		for stage := range stages.All() {
			m.stages[stage].companions &= stages
		}
	}
	return m
}

// findClass returns the class of the longest deadline that does not exceed deadlineUs, or 0.
func findClass(deadlinesUs []int64, deadlineUs int64) int {
	index, isExact := slices.BinarySearch(deadlinesUs, deadlineUs)
	if isExact {
		return index
	}
	return max(index-1, 0)
}

// update divides each class's spare time between batching and waiting. A stage's part of the
// batching time is proportional to sqrt(setup * item work), which minimizes the total setup.
func (m *capacityModel) update(model predictor.Snapshot, fixedTime time.Duration, queues []stageQueue) {
	var setups, weights [pb.MaxStageCount]float64
	for stage := range m.stages {
		itemWork := max(queues[stage].itemWork.getValue(model.ItemCost(stage, predictor.AnyStream, typicalSizeBytes, "").Seconds()), minimumWork)
		m.stages[stage].itemWork, setups[stage] = itemWork, max(model.SetupCost(stage).Seconds(), minimumWork)
		weights[stage] = math.Sqrt(setups[stage] * itemWork)
	}
	for class, deadlineUs := range m.deadlinesUs {
		deadline := convertToSeconds(deadlineUs)
		setupSum, itemSum, weightSum := 0.0, 0.0, minimumWork
		for stage := range m.classRoutes[class].All() {
			setupSum, itemSum, weightSum = setupSum+setups[stage], itemSum+m.stages[stage].itemWork, weightSum+weights[stage]
		}
		if m.classRoutes[class].Len() == len(m.stages) {
			setupSum = max(setupSum, fixedTime.Seconds())
		}
		spareTime := max(deadline-setupSum-itemSum, 0)
		slack := spareTime
		for stage, costs := range m.stages {
			batchingTime := min(batchingShare*spareTime*weights[stage]/weightSum, (costs.maxBatch-1)*costs.itemWork)
			costs.setupWork[class] = setups[stage]/(1+batchingTime/costs.itemWork) + queues[stage].extraWork.getValue(0)
			costs.runTimes[class] = setups[stage] + costs.itemWork + batchingTime
			if m.classRoutes[class].Contains(stage) {
				slack -= min(keptBatchingShare*batchingTime, maxKeptSetups*setups[stage])
			}
		}
		m.slacks[class] = max(slack, minSlackShare*deadline)
	}
}

// CheckReservations returns an error if next raises the reserved work above
// what the present fleet can serve. It accepts any chain while the model is cold.
func (c *Controller) CheckReservations(next *pb.Chain) error {
	if !slices.ContainsFunc(route.ListStreamRoutes(c.chain), c.model.IsWarmOn) || len(next.Stages) != len(c.queues) {
		return nil
	}
	if needed := c.computeReservedShare(next); needed > 1 && needed > c.computeReservedShare(c.chain)*(1+1e-9) {
		return fmt.Errorf("the reserved rates need %.0f%% of the fleet's capacity; add workers or lower reserved_rate", math.Ceil(100*needed))
	}
	return nil
}

// computeReservedShare returns the utilization that the reservations of chain cause at the busiest
// stage. A stream that has sent nothing is assumed to send mean documents.
func (c *Controller) computeReservedShare(chain *pb.Chain) (share float64) {
	capacity := newCapacityModel(chain)
	capacity.update(c.model, c.fixedTime, c.queues)
	var stageWork [pb.MaxStageCount]float64
	for index, stages := range route.ListStreamRoutes(chain) {
		stream, meanWork, relativeWork := chain.Streams[index], 0.0, 1.0
		for stage := range stages.All() {
			meanWork += capacity.stages[stage].itemWork
		}
		if index < len(c.streamWork) {
			relativeWork = c.streamWork[index].getValue(meanWork) / meanWork
		}
		for stage := range stages.All() {
			costs := capacity.stages[stage]
			stageWork[stage] += stream.ReservedRate * (relativeWork*costs.itemWork + costs.setupWork[findClass(capacity.deadlinesUs, stream.DeadlineUs)])
		}
	}
	for stage := range c.queues {
		if workers := c.queues[stage].workers; workers > 0 {
			share = max(share, stageWork[stage]/float64(c.cellCount)/workers)
		}
	}
	return share
}
