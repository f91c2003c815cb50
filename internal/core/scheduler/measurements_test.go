package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuccessorContinuesFromTheMeasurements(t *testing.T) {
	stages := []testStage{newTestStage(4), newTestStage(4)}
	previous := newWarmCell(t, "deadline", stages...)
	previous.offer(500, time.Second, 150*ms, time.Second)
	encoded, err := previous.scheduler.EncodeMeasurements(previous.now)
	require.NoError(t, err)

	successor := newColdCell(t, Config{Chain: previous.scheduler.chain}, stages...).scheduler
	const now = time.Hour // its clock is unrelated
	require.NoError(t, successor.RestoreMeasurements(now, encoded))
	reencoded, err := successor.EncodeMeasurements(now)
	require.NoError(t, err)
	require.JSONEq(t, string(encoded), string(reencoded))
	policy := successor.policy.(*deadlinePolicy)
	require.Equal(t, int(computeClassIndex(150*ms)), policy.findTightestClass(now, 0))
	require.Positive(t, policy.plan.stages[1].delays.total)

	shorter := newColdCell(t, Config{Chain: newTestChain("deadline", stages[:1])}, stages[:1]...).scheduler
	require.ErrorContains(t, shorter.RestoreMeasurements(now, encoded), "2 stages, expected 1")
}
