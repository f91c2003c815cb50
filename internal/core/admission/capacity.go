package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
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
	deadlinesUs             []int64
	longestStreamDeadlineUs int64
	// classRoutes holds the distinct routes of each class's streams.
	classRoutes [][]route.Set
	// defaultStages holds, by class, the stages of the streams whose deadline is in that class.
	defaultStages []route.Set
	stages        []stageCosts
	order         route.Order
	// activeStages is the route of a stream that lists none.
	activeStages route.Set
}

type stageCosts struct {
	maxBatch     float64
	timeout      time.Duration
	hasBatchKeys bool
	// maxRunTime is the longest batch that the scheduler plans.
	maxRunTime float64
	// successors holds the later stages that every route through this one has.
	// possibleSuccessors holds those that any has.
	successors, possibleSuccessors route.Set
	// setup and overhead are those of a batch, and extraWork the padding and retries of a request with meanItemWork.
	setup, overhead, extraWork, meanItemWork float64
	// isSetupGuessed means that setup may really be item work, which no batch shares.
	isSetupGuessed bool
	// batchVariance and itemVariance are squared coefficients of variation.
	batchVariance, itemVariance float64
	// By class, for a mean request: its item cost, its share of setup and extraWork, the length of its batch, and the time that it can wait.
	itemWork, setupWork, runTimes, slacks []float64
}

// newCapacityModel has the classes of the chain's streams, and one for each of addedDeadlinesUs, which any route may use.
func newCapacityModel(chain *pb.Chain, addedDeadlinesUs []int64) capacityModel {
	var deadlinesUs []int64
	for _, stream := range chain.Streams {
		deadlinesUs = append(deadlinesUs, max(stream.DeadlineUs, 1))
		if stream.MinDeadlineUs > 0 {
			deadlinesUs = append(deadlinesUs, stream.MinDeadlineUs)
		}
	}
	slices.Sort(deadlinesUs)
	m := capacityModel{order: route.NewOrder(chain), activeStages: route.NewSet(chain, nil)}
	for _, deadlineUs := range deadlinesUs {
		m.longestStreamDeadlineUs = deadlineUs
		if count := len(m.deadlinesUs); count == 0 || float64(deadlineUs) >= classRatio*float64(m.deadlinesUs[count-1]) {
			m.deadlinesUs = append(m.deadlinesUs, deadlineUs)
		}
	}
	if len(m.deadlinesUs) == 0 { // a chain without streams
		m.deadlinesUs = []int64{time.Second.Microseconds()}
	}
	m.deadlinesUs = slices.Compact(slices.Sorted(slices.Values(append(m.deadlinesUs, addedDeadlinesUs...))))
	classCount := len(m.deadlinesUs)
	m.classRoutes, m.defaultStages = make([][]route.Set, classCount), make([]route.Set, classCount)
	for _, deadlineUs := range addedDeadlinesUs {
		m.classRoutes[findClass(m.deadlinesUs, deadlineUs)] = route.ListDistinctRoutes(chain)
	}
	for index, stage := range chain.Stages {
		var successors route.Set
		if !stage.Inactive {
			successors = m.order.After(m.activeStages, index)
		}
		m.stages = append(m.stages, stageCosts{
			maxBatch: float64(route.GetMaxBatch(stage)), timeout: scheduler.GetTimeout(stage), hasBatchKeys: len(stage.BatchBy) > 0,
			successors: successors, itemWork: make([]float64, classCount),
			setupWork: make([]float64, classCount), runTimes: make([]float64, classCount), slacks: make([]float64, classCount),
		})
	}
	for index, stages := range route.ListStreamRoutes(chain) {
		stream := chain.Streams[index]
		m.defaultStages[findClass(m.deadlinesUs, stream.DeadlineUs)] |= stages
		tightest := findClass(m.deadlinesUs, cmp.Or(stream.MinDeadlineUs, stream.DeadlineUs))
		for class := tightest; class <= findClass(m.deadlinesUs, stream.DeadlineUs); class++ {
			if !slices.Contains(m.classRoutes[class], stages) {
				m.classRoutes[class] = append(m.classRoutes[class], stages)
			}
		}
		for stage := range stages.All() {
			m.stages[stage].successors &= stages
			m.stages[stage].possibleSuccessors |= m.order.After(stages, stage)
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

// findTightestClass returns the first class at stage that is a stream's default or has recent traffic in classes, or -1.
func (m *capacityModel) findTightestClass(stage int, classes accountQueue) int {
	for class, stages := range m.defaultStages {
		if stages.Contains(stage) || classes[class].isInUse() {
			return class
		}
	}
	return -1
}

// computeLoneRate returns the predicted work of class that a slot serves per second if a guessed setup is not shared, or +Inf for a measured one.
// admittedSetupWork is what its requests were charged, which batch keys can raise.
// The class's slack still holds two requests for each slot, or no batch might ever show the setup.
func (c *stageCosts) computeLoneRate(class int, admittedSetupWork float64) float64 {
	if !c.isSetupGuessed {
		return math.Inf(1)
	}
	work := c.itemWork[class] + c.setupWork[class]
	if c.hasBatchKeys {
		work = max(work, c.itemWork[class]+admittedSetupWork)
	}
	return work / min(c.itemWork[class]+c.setup, minLimitShare*c.slacks[class]/2)
}

// update gives each class, at each stage, the values of its route with the most slack.
func (m *capacityModel) update(model predictor.Snapshot, fixedTime time.Duration, queues []stageQueue) {
	for stage := range m.stages {
		costs := &m.stages[stage]
		typicalWork := model.ItemCost(stage, predictor.AnyStream, typicalSizeBytes, "").Seconds()
		for class := range costs.itemWork {
			costs.itemWork[class] = max(queues[stage].itemWork[min(class, len(queues[stage].itemWork)-1)].getValue(typicalWork), minimumWork)
		}
		costs.setup, costs.extraWork = max(model.SetupCost(stage).Seconds(), minimumWork), queues[stage].extraWork.getValue(0)
		costs.meanItemWork = max(queues[stage].queuedItemWork.getValue(0), minimumWork)
		costs.maxRunTime = scheduler.ComputeMaxRunTime(costs.timeout, model.SetupCost(stage)).Seconds()
		costs.overhead = queues[stage].load.BatchOverhead.Seconds()
		if stage < model.StageCount() {
			costs.batchVariance, costs.itemVariance = model.Stage(stage).GetVariances()
			costs.isSetupGuessed = model.Stage(stage).HasOnlyLoneItems()
		}
		clear(costs.slacks)
	}
	for class, routes := range m.classRoutes {
		for _, stages := range routes {
			m.updateRoute(class, m.removeSkippedStages(class, stages, queues), fixedTime.Seconds())
		}
		for stage, costs := range m.stages {
			if costs.slacks[class] == 0 { // only a request with a deadline of its own has this class here
				m.updateRoute(class, 1<<stage, fixedTime.Seconds())
			}
		}
	}
}

// removeSkippedStages returns stages without those that the class has recently been unlikely to reach from the first.
func (m *capacityModel) removeSkippedStages(class int, stages route.Set, queues []stageQueue) route.Set {
	getVisits := func(stage int) float64 {
		return queues[stage].classVisits[min(class, len(queues[stage].classVisits)-1)]
	}
	first := m.order.First(stages)
	for stage := range (stages & m.stages[first].successors).All() {
		if getVisits(stage) < unlikelyProbability*getVisits(first) {
			stages &^= 1 << stage
		}
	}
	return stages
}

// updateRoute divides a route's spare time between batching and waiting. A stage's part of the
// batching time is proportional to sqrt(setup * item work), which minimizes the total setup.
func (m *capacityModel) updateRoute(class int, stages route.Set, fixedTime float64) {
	deadline := convertToSeconds(m.deadlinesUs[class])
	var setupSum, itemSum, weightSum float64
	for stage := range stages.All() {
		costs := &m.stages[stage]
		setupSum, itemSum, weightSum = setupSum+costs.setup, itemSum+costs.itemWork[class], weightSum+math.Sqrt(costs.setup*costs.itemWork[class])
	}
	if stages == m.activeStages {
		setupSum = max(setupSum, fixedTime)
	}
	spareTime := max(deadline-setupSum-itemSum, 0)
	slack := spareTime
	var batchingTimes [pb.MaxStageIDCount]float64
	for stage := range stages.All() {
		costs := &m.stages[stage]
		// A batch ends before the first item that does not fit. If the items' costs vary, that leaves half of one unused.
		fittingCount := (costs.maxRunTime - costs.setup) / costs.itemWork[class]
		maxBatch := max(min(costs.maxBatch, math.Floor(fittingCount), fittingCount-0.5), 1)
		batchingTimes[stage] = min(batchingShare*spareTime*math.Sqrt(costs.setup*costs.itemWork[class])/weightSum, (maxBatch-1)*costs.itemWork[class])
		slack -= min(batchingShare*batchingTimes[stage], maxKeptSetups*costs.setup)
	}
	slack = max(slack, minSlackShare*deadline)
	for stage := range stages.All() {
		if costs := &m.stages[stage]; slack > costs.slacks[class] {
			extraWork := costs.extraWork * min(costs.itemWork[class]/costs.meanItemWork, 1)
			costs.setupWork[class] = (costs.setup+costs.overhead)/(1+batchingTimes[stage]/costs.itemWork[class]) + extraWork
			costs.runTimes[class], costs.slacks[class] = costs.setup+costs.itemWork[class]+batchingTimes[stage], slack
		}
	}
}
