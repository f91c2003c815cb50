package cell

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// timedHandler asks for a pass at wakeAt.
type timedHandler struct {
	startTime      time.Time
	wakeAt, wokeAt time.Duration
}

func (h *timedHandler) getTime() time.Duration { return time.Since(h.startTime) }
func (h *timedHandler) flushProposals()        {}
func (h *timedHandler) flushProposalsLater()   {}

func (h *timedHandler) finishPass() time.Duration {
	if h.getTime() >= h.wakeAt {
		h.wakeAt, h.wokeAt = time.Hour, h.getTime()
	}
	return h.wakeAt
}

func TestEventsRunInOrderOnlyWhileTheLoopRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const posterCount, eventCount = 4, 1000
		var loop eventLoop
		loop.init(0)
		var handledCounts [posterCount]int
		handler := &timedHandler{startTime: time.Now(), wakeAt: time.Hour}
		loop.post(func() { handler.wakeAt = time.Second })
		require.Equal(t, time.Hour, handler.wakeAt)

		ctx, cancel := context.WithCancel(t.Context())
		go loop.run(ctx, handler)
		var posters sync.WaitGroup
		for poster := range posterCount {
			posters.Go(func() {
				for index := range eventCount {
					loop.post(func() {
						if handledCounts[poster] == index {
							handledCounts[poster]++
						}
					})
				}
			})
		}
		posters.Wait()
		time.Sleep(2 * time.Second)
		var wokeAt time.Duration
		loop.post(func() { wokeAt = handler.wokeAt })
		require.Equal(t, time.Second, wokeAt, "a free loop runs an event on the caller")
		require.Equal(t, [posterCount]int{eventCount, eventCount, eventCount, eventCount}, handledCounts)

		cancel()
		loop.post(func() { t.Error("an event ran after the term") })
	})
}
