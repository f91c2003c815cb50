package bytebudget

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// reserveAll returns the reservations that owner gets without a wait.
func reserveAll(t *testing.T, budget *Budget, owner string, sizeBytes int64) (reservations []*Reservation) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for {
		reservation, err := budget.Reserve(ctx, owner, sizeBytes)
		if err != nil {
			return reservations
		}
		reservations = append(reservations, reservation)
	}
}

func TestOwnersThatNeverReleaseLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(64)
		var all []*Reservation
		for owner := range 30 {
			reservations := reserveAll(t, budget, strconv.Itoa(owner), 1)
			require.NotEmpty(t, reservations, "owner %d", owner)
			all = append(all, reservations...)
		}
		require.LessOrEqual(t, len(all), 64)
		for _, reservation := range all {
			reservation.Release()
			reservation.Release()
		}
		require.EqualValues(t, 64, budget.freeBytes)
		require.Empty(t, budget.heldBytes)
		require.Empty(t, budget.queues)
	})
}

func TestCallersOfAnOwnerAreServedInOrderAsMemoryIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(64)
		held := reserveAll(t, budget, "owner", 1000)
		require.Len(t, held, 1)
		served := make(chan int, 2)
		for index := range 2 {
			go func() {
				if _, err := budget.Reserve(t.Context(), "owner", 16); err == nil {
					served <- index
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, served)
		held[0].Resize(1)
		synctest.Wait()
		require.Len(t, served, 1)
		require.Zero(t, <-served)
	})
}
