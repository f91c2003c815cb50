package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFrameSurvivesEncoding(t *testing.T) {
	expected := frame{
		kind: kindBatch, stage: 3, dispatcher: 7, slot: 129, isDirect: true, options: socketOptions{DelaysAck: true, Congestion: 2},
		replyBytesPerItem: 350, sentAt: time.Second, items: []item{{origin: -time.Millisecond, cell: 1}, {origin: time.Hour, cell: 3}},
	}.padItems(700)
	encoded := appendFrame(nil, expected)
	require.Len(t, encoded, headerBytes+2*700)
	require.Equal(t, expected, decodeFrame(encoded))
}

func TestStageMovesOnlyBeyondTheMargin(t *testing.T) {
	for slowRoundTrip, expectedDispatcher := range map[time.Duration]int{3 * time.Millisecond: 1, 4 * time.Millisecond: 3} {
		run := &coordinator{
			sent:       make([]sentHeartbeat, 1),
			roundTrips: [][]time.Duration{{2 * time.Millisecond}, {slowRoundTrip}, {3 * time.Millisecond}, {2 * time.Millisecond}},
		}
		current := &variant{Spares: []int{2, 3}, WindowHeartbeats: 1, MarginMicros: 1500}
		current.Placement = [stageCount][]int{{0}, {0}, {1}, {0}, {0}, {0}}
		run.moveSlowestStage(current)
		require.Equal(t, [stageCount][]int{{0}, {0}, {expectedDispatcher}, {0}, {0}, {0}}, current.Placement)
	}
}
