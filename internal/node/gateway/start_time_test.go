package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestSendTimeBoundsTheDeadlineFromBothSides(t *testing.T) {
	const receivedAt, deadline, clockOffset = 10 * time.Second, time.Second, time.Hour
	for name, test := range map[string]struct {
		sentAt                 *pb.ClockInterval
		startedAt, minDueClock time.Duration
	}{
		"no delay":           {&pb.ClockInterval{EarliestUs: 9e6, LatestUs: 11e6}, receivedAt, clockOffset + 10*time.Second},
		"paused gateway":     {&pb.ClockInterval{EarliestUs: 4e6, LatestUs: 5e6}, 5 * time.Second, clockOffset + 5*time.Second},
		"no send time":       {nil, receivedAt, 0},
		"after its arrival":  {&pb.ClockInterval{EarliestUs: 11e6, LatestUs: 12e6}, receivedAt, 0},
		"negative":           {&pb.ClockInterval{EarliestUs: -1 << 63, LatestUs: -1 << 62}, receivedAt, 0},
		"bounds are swapped": {&pb.ClockInterval{EarliestUs: 5e6, LatestUs: 4e6}, receivedAt, 0},
	} {
		c := &call{stream: &streamEntry{Stream: &pb.Stream{OutcomeFeed: true}}, deadline: deadline, startedAt: receivedAt, receivedAt: receivedAt}
		c.applySendTime(test.sentAt)
		require.Equal(t, test.startedAt, c.startedAt, name)
		require.Equal(t, test.minDueClock, c.getMinDueClock(&leaderSession{lastGrantAt: receivedAt, minClockOffset: clockOffset}), name)
		require.Zero(t, c.getMinDueClock(&leaderSession{}), "%s: the leader has not sent its clock", name)
	}
}
