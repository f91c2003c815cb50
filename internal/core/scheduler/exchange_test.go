package scheduler

import (
	"encoding"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newBusyCell returns a cell of two stages that are about 80% loaded.
func newBusyCell(tb testing.TB) *testCell {
	c := newWarmCell(tb, "", newTestStage(8), newTestStage(8))
	c.offer(5000, 2*time.Second, 100*ms, time.Second)
	return c
}

func encode(tb testing.TB, value encoding.BinaryMarshaler) []byte {
	data, err := value.MarshalBinary()
	require.NoError(tb, err)
	return data
}

// replaceStage moves the stage at index to a new instance, which its workers join within 40 ms.
func (c *testCell) replaceStage(index int) {
	old := c.scheduler.stages[index]
	c.scheduler.linkedWorkers = map[int]int{index: old.usableWorkers}
	requests := old.TakeQueued(c.now)
	for _, worker := range c.workers {
		if worker.options.Stage == index {
			for _, batch := range worker.batches {
				for _, item := range batch.Items {
					requests = append(requests, item.Request)
				}
			}
			worker.handle, worker.batches, worker.sizes = nil, nil, nil
			worker.endsAt = c.now + time.Duration(c.random.Int64N(int64(40*ms)))
		}
	}
	c.scheduler.stages[index] = NewStage(old.chain, index, nil)
	for _, request := range requests {
		c.scheduler.Stage(index).Enqueue(c.now, request)
	}
}

func TestSummaryAndPlanSurviveEncoding(t *testing.T) {
	c := newBusyCell(t)
	summary, decodedSummary, decodedPlan := c.scheduler.stages[1].Summarize(c.now), &Summary{}, &Plan{}
	require.NoError(t, decodedSummary.UnmarshalBinary(encode(t, summary)))
	require.Equal(t, summary, decodedSummary)
	require.NoError(t, decodedPlan.UnmarshalBinary(encode(t, c.scheduler.plan)))
	require.Equal(t, c.scheduler.plan, decodedPlan)

	summary.record.Measured.Demand = math.NaN()
	require.ErrorContains(t, decodedSummary.UnmarshalBinary(encode(t, summary)), "Demand is NaN")
	require.ErrorContains(t, decodedPlan.UnmarshalBinary([]byte{99}), "encoding version")
}

func TestSummaryWithoutCostsKeepsTheLastModel(t *testing.T) {
	c := newBusyCell(t)
	encoded := encode(t, c.scheduler.stages[0].Summarize(c.now))
	require.Less(t, len(OmitCosts(encoded)), len(encoded))
	planner, err := NewPlanner(c.scheduler.chain, nil, nil)
	require.NoError(t, err)
	for _, data := range [][]byte{OmitCosts(encoded), encoded, OmitCosts(encoded)} {
		summary := &Summary{}
		require.NoError(t, summary.UnmarshalBinary(data))
		planner.ObserveSummary(c.now, summary)
	}
	require.InEpsilon(t, 8*ms, planner.CostModel().SetupCost(0), 0.1)
}

func FuzzDecodedValuesAreUsable(f *testing.F) {
	c := newBusyCell(f)
	chain := c.scheduler.chain
	f.Add(encode(f, c.scheduler.stages[0].Summarize(c.now)), encode(f, c.scheduler.plan))
	other := c.scheduler.stages[1].Summarize(c.now)
	f.Fuzz(func(t *testing.T, summaryData, planData []byte) {
		var summary Summary
		if summary.UnmarshalBinary(summaryData) == nil {
			planner, err := NewPlanner(chain, nil, nil)
			require.NoError(t, err)
			planner.ObserveSummary(0, other)
			planner.ObserveSummary(0, &summary)
			require.NoError(t, new(Plan).UnmarshalBinary(encode(t, planner.Update(0))))
		}
		var plan Plan
		if plan.UnmarshalBinary(planData) == nil {
			stage := NewStage(chain, 0, nil)
			stage.SetPlan(0, &plan)
			stage.AddWorker(0, WorkerOptions{})
			stage.Enqueue(0, &Request{Deadline: time.Second})
			require.Equal(t, 1, len(stage.Schedule(time.Second).Batches)+len(stage.TakeQueued(time.Second)))
		}
	})
}

func TestNewPlannerIsWarmAfterOneRoundOfSummaries(t *testing.T) {
	c := newBusyCell(t)
	c.scheduler.exchange(c.now)
	successor, err := NewPlanner(c.scheduler.chain, nil, nil)
	require.NoError(t, err)
	const now = time.Hour // its clock is unrelated
	for _, stage := range c.scheduler.stages {
		require.False(t, successor.Update(now-ExchangeInterval).chain.IsComplete)
		successor.ObserveSummary(now, stage.Summarize(c.now))
	}
	for index, record := range successor.Update(now).stages {
		expected := c.scheduler.plan.stages[index].Budget
		require.InDelta(t, expected.LogPrice, record.Budget.LogPrice, 0.1)
		require.InEpsilon(t, expected.UrgentRunTime, record.Budget.UrgentRunTime, 0.05)
		require.InEpsilon(t, expected.Primary.LaterFixedTime, record.Budget.Primary.LaterFixedTime, 0.05)
	}
}

func TestNewPlannerDoesNotCountEarlierWork(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	successor, err := NewPlanner(c.scheduler.chain, nil, nil)
	require.NoError(t, err)
	successor.ObserveSummary(c.now, c.scheduler.stages[0].Summarize(c.now))
	c.submitAll(10, time.Second)
	c.drain()
	successor.ObserveSummary(c.now, c.scheduler.stages[0].Summarize(c.now))
	require.EqualValues(t, 10, successor.Stats()[0].Items)
}

func TestReplacedStageStartsWarm(t *testing.T) {
	c := newBusyCell(t)
	before, itemCount := c.scheduler.plan.stages[1], c.scheduler.Stats()[1].Items
	c.replaceStage(1)
	for range 8 {
		c.offer(5000, ExchangeInterval, 100*ms, time.Second)
		require.Equal(t, 8, int(c.scheduler.Load(c.now).Stages[1].Workers))
		require.GreaterOrEqual(t, c.scheduler.Stats()[1].Items, itemCount)
		require.InEpsilon(t, 8*ms, c.scheduler.CostModel().SetupCost(1), 0.1)
		require.InEpsilon(t, before.Measured.MedianLatency, c.scheduler.plan.stages[1].Measured.MedianLatency, 0.2)
	}
	later := c.offer(5000, time.Second, 100*ms, time.Second)
	c.drain()
	expectOnTime(t, later, 0.99)
	require.Greater(t, slices.Max(c.workers[15].sizes[:3]), 4, "the worker was ramped up")
}

func TestStagesWorkBeforeTheFirstPlanAndAfterTheLast(t *testing.T) {
	stages := []testStage{newTestStage(8), newTestStage(8)}
	cold := newColdCell(t, newTestChain("", stages), nil, stages...)
	for _, c := range []*testCell{cold, newBusyCell(t)} {
		c.scheduler.exchangeAt = Never
		c.offer(4000, time.Second, 200*ms, time.Second)
		requests := c.offer(4000, 2*time.Second, 200*ms, time.Second)
		c.advance(time.Second)
		expectOnTime(t, requests, 0.99)
	}
}

func TestTakeQueuedReturnsEachRequestThatIsInNoBatch(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(2))
	c.submitAll(1000, time.Minute)
	c.submitAll(10, -time.Second)
	c.kill(c.findBusyWorker(1))
	running := c.findBusyWorker(1).handle.ItemCount()
	taken := c.scheduler.Stage(0).TakeQueued(c.now)
	distinct := map[*Request]bool{}
	for _, request := range taken {
		distinct[request] = true
	}
	require.Len(t, taken, 1010-running)
	require.Len(t, distinct, len(taken))
	queue := c.scheduler.stages[0].Summarize(c.now).record.Queue
	require.Equal(t, 1, queue.Busy.CountBeyond(0))
	require.Equal(t, queueState{Workers: 1, Running: uint32(running), Busy: queue.Busy}, queue)
}
