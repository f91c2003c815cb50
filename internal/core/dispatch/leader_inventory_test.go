package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResendsOfARequestThatKeepsVanishingBackOff(t *testing.T) {
	l := startLeader("x", "y")
	l.Accept(l.now, &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, Deadline: l.now + time.Second})
	countResends := func(duration time.Duration) uint64 {
		before := l.CountResentRequests()
		for end := l.now + duration; l.now < end; l.now += inventoryInterval {
			l.inventory.round++
			l.finishInventory(l.now)
		}
		return l.CountResentRequests() - before
	}
	require.EqualValues(t, 3, countResends(3*time.Second))
	countResends(time.Minute)
	require.InDelta(t, 10, countResends(110*time.Second), 1)
}

func TestLossesWithAHostDoNotBackOff(t *testing.T) {
	l := startLeader("x", "y")
	l.Accept(l.now, &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, Deadline: l.now + time.Second})
	for lossIndex := range 2 * maxLossCount {
		l.restartInventory(l.now)
		for range 2 {
			l.now += lossDelay
			l.inventory.round++
			l.finishInventory(l.now)
		}
		require.EqualValues(t, lossIndex+1, l.CountResentRequests())
	}
}
