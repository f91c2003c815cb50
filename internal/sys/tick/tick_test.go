package tick

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersThatStartAtAnyTimeExpireOnOneTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := FindNext(time.Now())
		for range 100 {
			time.Sleep(37 * time.Millisecond)
			delay := ComputeDelay()
			require.Zero(t, time.Now().Add(delay).Sub(first)%Interval)
			require.InDelta(t, Interval, delay, float64(Interval/2))
		}
		time.Sleep(ComputeDelay())
		require.Equal(t, Interval, ComputeDelay())
	})
}
