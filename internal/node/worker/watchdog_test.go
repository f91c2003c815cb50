package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/tick"
)

// newWatchedExecution returns a batch of two members, with timeouts of 30 s and 2 s, and the members that expire.
func newWatchedExecution(t *testing.T) (*Execution, chan int) {
	batch := wire.NewBatch(1, 1, 30*time.Second, 0)
	batch.LaterStages, batch.LaterTimeoutsUs = []uint32{1}, []int64{2e6}
	execution, expired := NewExecution(t.Context(), batch, time.Now(), time.Now()), make(chan int, 1)
	execution.watchdog = &watchdog{onExpiry: func(call *callContext, _ bool) { expired <- call.member }}
	return execution, expired
}

func TestEachMemberHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		execution, expired := newWatchedExecution(t)
		execution.StartMember(0, time.Now())
		first := execution.GetContext()
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		execution.StartMember(1, startTime)
		second := execution.GetContext()
		require.ErrorIs(t, first.Err(), context.Canceled)
		require.NoError(t, second.Err())
		derived, cancel := context.WithCancel(second)
		defer cancel()
		<-derived.Done()
		require.Equal(t, 2*time.Second, time.Since(startTime))
		require.ErrorIs(t, context.Cause(second), context.DeadlineExceeded)
		require.Equal(t, 1, <-expired)
		require.Equal(t, 2*time.Second+executorGrace, time.Since(startTime))
		hasExpired, _ := execution.watchdog.stop(time.Now())
		require.True(t, hasExpired)
	})
}

func TestWatchdogCountsNeitherIdleTimeNorTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		execution, expired := newWatchedExecution(t)
		execution.StartMember(1, time.Now())
		execution.watchdog.stop(time.Now())
		time.Sleep(time.Minute)
		execution.StartMember(1, time.Now())
		require.True(t, execution.watchdog.suspend())
		suspendedAt := time.Now()
		time.Sleep(time.Minute)
		execution.watchdog.resume(suspendedAt)
		time.Sleep(2 * time.Second)
		require.Empty(t, expired)
		require.Equal(t, 1, <-expired)
	})
}

func TestTimeoutAfterALateSampleCountsAsAPause(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			execution, _ := newWatchedExecution(t)
			execution.StartMember(0, time.Now())
			_, hasTimedOutAfterPause := execution.watchdog.stop(time.Now().Add(delay))
			require.Equal(t, expected, hasTimedOutAfterPause)
		})
	}
}

func TestWatchdogOfShortBatchesFiresOnlyOnTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		execution, _ := newWatchedExecution(t)
		first, w := tick.FindNext(time.Now()), execution.watchdog
		for range 200 {
			execution.StartMember(0, time.Now())
			time.Sleep(47 * time.Millisecond)
			synctest.Wait()
			w.stop(time.Now())
			require.Zero(t, w.firesAt.Sub(first)%tick.Interval)
		}
	})
}

func TestWatchdogsOfAllSlotsFireTogether(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			watchdogs, phases := make([]watchdog, 16), map[time.Duration]bool{}
			startTime := time.Now()
			for step := range 1000 {
				w := &watchdogs[step%len(watchdogs)]
				w.stop(time.Now())
				w.watch(&callContext{startedAt: time.Now(), deadline: time.Now().Add(timeout)})
				w.mutex.Lock()
				sampleDelay := time.Until(w.nextSampleAt)
				phases[w.firesAt.Sub(startTime)%pauseSampleInterval] = true
				w.mutex.Unlock()
				require.LessOrEqual(t, sampleDelay, max(pauseSampleInterval, timeout/unsampledTimeoutDivisor))
				time.Sleep(3 * time.Millisecond)
				synctest.Wait()
			}
			require.Len(t, phases, 1)
			for index := range watchdogs {
				watchdogs[index].stop(time.Now())
			}
		})
	}
}
