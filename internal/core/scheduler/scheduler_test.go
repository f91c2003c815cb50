package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParsePolicyNamesTheCauseOfAnError(t *testing.T) {
	for specification, expected := range map[string]string{
		"lottery":                  `unknown policy "lottery"`,
		"deadline:speed=2":         `no parameter "speed"`,
		"deadline:ready_score=NaN": `"ready_score=NaN" is not`,
	} {
		_, err := ParsePolicy(specification)
		require.ErrorContains(t, err, expected)
	}
}

func TestNewPlannerRefusesAModelOfAnotherChain(t *testing.T) {
	oneStage, twoStages := newTestChain("", make([]testStage, 1)), newTestChain("", make([]testStage, 2))
	_, err := NewPlanner(twoStages, nil, newTestScheduler(t, oneStage, nil).EncodeModel())
	require.NoError(t, err, "a model may precede an added stage")
	_, err = NewPlanner(oneStage, nil, newTestScheduler(t, twoStages, nil).EncodeModel())
	require.ErrorContains(t, err, "has 2 stages, expected at most 1")
	_, err = NewPlanner(oneStage, nil, []byte{99})
	require.ErrorContains(t, err, "encoding version")
}

func TestUpdateChainAppliesANewBatchLimit(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	chain := newTestChain("", c.stages)
	chain.Stages[0].MaxBatch = 5
	c.scheduler.Stage(0).UpdateChain(chain)
	c.submitAll(20, time.Minute)
	c.drain()
	if sizes := c.listBatchSizes(); !slices.Equal(sizes, []int{5, 5, 5, 5}) {
		t.Errorf("batch sizes are %v, expected four of 5", sizes)
	}
}

func TestExtremeRequestsDoNotDisturbOthers(t *testing.T) {
	c := newWarmCell(t, "", testStage{workers: 2, setup: ms, effect: effectNone}, testStage{workers: 2, setup: ms, effect: effectNone})
	for _, deadline := range []time.Duration{-24 * time.Hour, 0, 1, 365 * 24 * time.Hour} {
		for _, sizeBytes := range []int64{-1, 0, 1 << 62} {
			c.enqueue(deadline, sizeBytes)
		}
	}
	others := c.offer(500, time.Second, 50*ms)
	c.drain()
	expectOnTime(t, others, 0.99)
}

func TestOrderedQueueMatchesASortedSlice(t *testing.T) {
	const windowSize = 8
	random := rand.New(rand.NewPCG(5, 6))
	var queue orderedQueue
	var expected []time.Duration
	for step := range 20_000 {
		// Phases of growth and of shrinking alternate.
		if random.IntN(10) < 5+4*(step/500%2) {
			key := time.Duration(random.IntN(1000))
			queue.push(key, &Request{cost: key}, windowSize)
			index, _ := slices.BinarySearch(expected, key)
			expected = slices.Insert(expected, index, key)
			continue
		}
		queue.refillWindow(windowSize)
		if count := len(queue.window); queue.length() != len(expected) || count < min(windowSize, len(expected)) || count >= 2*windowSize {
			t.Fatalf("step %d: length %d and window %d for %d entries", step, queue.length(), count, len(expected))
		}
		var indexes []int
		for index, entry := range queue.window {
			if entry.key != expected[index] || queue.getRequest(index).cost != entry.key {
				t.Fatalf("step %d: window[%d] has key %d, expected %d", step, index, entry.key, expected[index])
			}
			if random.IntN(3) == 0 {
				indexes = append(indexes, index)
			}
		}
		queue.removeAll(indexes)
		for _, index := range slices.Backward(indexes) {
			expected = slices.Delete(expected, index, index+1)
		}
		var expectedCost time.Duration
		for _, key := range expected {
			if key < 700 {
				expectedCost += key
			}
		}
		if cost := queue.sumCostBefore(700); cost != expectedCost {
			t.Fatalf("step %d: sumCostBefore = %d, expected %d", step, cost, expectedCost)
		}
	}
}
