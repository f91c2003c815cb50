package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDownloadsAreLimitedAfterATimeoutAndRiseWithEachSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, sizeBytes, slotCount = 8 * time.Second, 100 << 20, 32
		var limiter downloadLimiter
		// runDownloads starts slotCount downloads, and returns how many of them the limit has allowed.
		runDownloads := func(sizeBytes int64, duration time.Duration, isTooSlow bool) int {
			var finishers []func(bool, bool)
			startedAt := time.Now()
			for len(finishers) < slotCount {
				finish := limiter.startDownload(t.Context(), timeout, sizeBytes)
				if finish == nil {
					break
				}
				finishers = append(finishers, finish)
			}
			require.LessOrEqual(t, time.Since(startedAt), timeout/8+time.Millisecond)
			time.Sleep(time.Until(startedAt.Add(duration)))
			for _, finish := range finishers {
				finish(!isTooSlow, isTooSlow)
			}
			return len(finishers)
		}
		require.Equal(t, slotCount, runDownloads(sizeBytes, timeout, true))
		require.Equal(t, 1, runDownloads(sizeBytes, timeout, true))

		finishLarge := limiter.startDownload(t.Context(), timeout, sizeBytes)
		require.Equal(t, slotCount, runDownloads(1<<20, timeout/2, false), "small downloads do not wait for a large one")
		time.AfterFunc(time.Millisecond, func() { finishLarge(false, false) })
		require.Equal(t, 1, runDownloads(sizeBytes, timeout/8, false), "a waiting download follows the one that ends")
		require.Equal(t, 2, runDownloads(sizeBytes, timeout, true), "the last download succeeded")

		for expectedCount := 1; expectedCount <= 6; expectedCount++ {
			require.Equal(t, expectedCount, runDownloads(sizeBytes, timeout*3/4, false), "downloads that succeed in over half of the timeout raise the limit")
		}
		require.Equal(t, 7, runDownloads(sizeBytes, timeout, true))

		time.Sleep(readCheckPeriod)
		require.Equal(t, slotCount, runDownloads(sizeBytes, timeout/2, false))
	})
}
