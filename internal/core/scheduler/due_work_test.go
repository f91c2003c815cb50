package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
)

// The backlog waits at the first of two stages, whose only worker is stalled. At the second it is 2,000 s of work.
func TestDesiredReplicasCountWorkAtEarlierStages(t *testing.T) {
	costly := newTestStage(1)
	costly.itemCost = 20 * ms
	c := newWarmCell(t, "", newTestStage(1), costly)
	chain := c.scheduler.Stage(0).Chain()
	c.submitAll(100_000, 10*time.Minute)
	summaries := []*Summary{new(Summary), new(Summary)}
	for index, summary := range summaries {
		require.NoError(t, summary.UnmarshalBinary(encode(t, c.scheduler.Stage(index).Summarize(c.now))))
		summary.record.Replicas = autoscale.State{}
	}
	// A new planner has seen no arrivals, like that of a new leader.
	estimateReplicas := func(parts predictor.PartTable) float64 {
		planner, err := NewPlanner(chain, nil, nil)
		require.NoError(t, err)
		planner.SetPartTable(parts)
		for now := time.Duration(0); now < time.Second; now += ExchangeInterval {
			for _, summary := range summaries {
				planner.ObserveSummary(now, summary)
			}
			planner.Update(now)
		}
		return float64(planner.Stats()[1].DesiredReplicas)
	}
	require.InDelta(t, 5, estimateReplicas(nil), 1)
	var meanBytes float32
	for _, request := range c.requests {
		meanBytes += float32(request.SizeBytes) / float32(len(c.requests))
	}
	require.InDelta(t, 42, estimateReplicas(predictor.PartTable{{Stages: 1 << 1, Count: 10, PartBytes: meanBytes}}), 8, "each request has 10 parts")
	chain.Stages[0].Held = true
	require.InDelta(t, 1, estimateReplicas(nil), 0)
}

func TestSummaryOfManyDueGroupsKeepsTheirCount(t *testing.T) {
	var groups dueGroups
	requests := make([]Request, 10*maxReportedGroups+3)
	for index := range requests {
		requests[index] = Request{Stream: index, Deadline: time.Hour, looseDeadline: time.Hour, SizeBytes: 100, cost: ms}
		groups.addRequest(1, &requests[index])
	}
	reported, overdueCost := groups.summarize(0)
	require.Zero(t, overdueCost)
	require.LessOrEqual(t, len(reported), maxReportedGroups)
	var count, sizeBytes int64
	for _, group := range reported {
		count, sizeBytes = count+group.count, sizeBytes+group.sizeBytes
	}
	require.EqualValues(t, len(requests), count)
	require.Equal(t, 100*count, sizeBytes)

	for index := range requests[1:] {
		groups.addRequest(-1, &requests[index])
	}
	reported, overdueCost = groups.summarize(time.Hour)
	require.Len(t, reported, 1)
	require.Equal(t, ms, overdueCost)
}

func TestRefusedRequestsCountByTheirDeadline(t *testing.T) {
	planner, err := NewPlanner(newTestChain("", []testStage{newTestStage(1), newTestStage(1)}), nil, nil)
	require.NoError(t, err)
	planner.RecordRefusals(time.Second, []float32{1, 2}, []float32{2, 3})
	planner.RecordRefusals(time.Hour, []float32{3, 4}, []float32{3, 3})
	require.Equal(t, 2*time.Second, planner.stages[1].refusedWork)
	require.Equal(t, 4*time.Second, planner.stages[1].refusedLooseWork[autoscale.FindClass(time.Hour)])
}
