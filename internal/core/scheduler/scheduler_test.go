package scheduler

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestNewNamesTheCauseOfAnError(t *testing.T) {
	oneStage, twoStages := []testStage{newTestStage(1)}, []testStage{newTestStage(1), newTestStage(1)}
	oneStageModel := newColdCell(t, Config{Chain: newTestChain("", oneStage)}, oneStage...).scheduler.EncodeModel()
	for expected, config := range map[string]Config{
		`unknown policy "lottery"`: {Chain: newTestChain("lottery", oneStage)},
		`no parameter "speed"`:     {Chain: newTestChain("deadline:speed=2", oneStage)},
		`"ready_score=NaN" is not`: {Chain: newTestChain("deadline:ready_score=NaN", oneStage)},
		"encoding version":         {Chain: newTestChain("", oneStage), Model: []byte{99}},
		"has 1 stages, expected 2": {Chain: newTestChain("", twoStages), Model: oneStageModel},
	} {
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New returned the error %v, expected one with %q", err, expected)
		}
	}
}

func TestUpdateChainAppliesANewBatchLimit(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	chain := newTestChain("", c.stages)
	chain.Stages[0].MaxBatch = 5
	c.scheduler.UpdateChain(chain)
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
