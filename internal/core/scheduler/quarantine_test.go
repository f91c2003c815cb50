package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// offerWithPoison sends 1,500 tight requests/s on stream 0, which it returns, and 100 loose ones on stream 1, of which poisonShare have kind.
func (c *testCell) offerWithPoison(kind poison, poisonShare float64, duration time.Duration) (good []*testRequest) {
	for end := c.now + duration; c.now < end; c.advance(scaleDuration(time.Second, c.random.ExpFloat64()/1600)) {
		if c.random.IntN(16) > 0 {
			good = append(good, c.enqueue(150*ms, c.drawSize()))
			continue
		}
		request := c.enqueueOnStream(1, 2*time.Second, c.drawSize())
		if c.random.Float64() < poisonShare {
			request.poison = kind
		}
	}
	return good
}

func TestStreamThatLosesWorkersDoesNotDelayOthers(t *testing.T) {
	for name, test := range map[string]struct {
		stage       testStage
		kind        poison
		poisonShare float64
	}{
		"hangs":                 {newTestStage(16), poisonHang, 0.03},
		"crashes":               {newTestStage(16), poisonCrash, 0.1},
		"hangs, at most once":   {withEffect(newTestStage(16), effectAtMostOnce), poisonHang, 0.03},
		"crashes, at most once": {withEffect(newTestStage(16), effectAtMostOnce), poisonCrash, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWarmCell(t, "", test.stage)
			c.offerWithPoison(poisonNone, 0, time.Second)
			for range 10 {
				good := c.offerWithPoison(test.kind, test.poisonShare, time.Second)
				defer expectOnTime(t, good, 0.99)
			}
			load := c.scheduler.Load(c.now).Stages[0]
			if test.stage.effect != effectAtMostOnce { // which fails its backlog instead
				require.Equal(t, []int{1}, load.BlockedStreams)
			}
			require.Less(t, load.Queued, 50, "the blocked stream's backlog is reported as everybody's")

			c.drain()
			c.advance(2*maxQuarantineTime + time.Second)
			c.offerWithPoison(poisonNone, 0, 100*ms)
			c.drain()
			require.Empty(t, c.scheduler.Stage(0).pools[0].accounts)
		})
	}
}

func TestRetryOnASecondDeadWorkerDoesNotBlockItsStream(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(6))
	c.offerWithPoison(poisonNone, 0, time.Second)
	c.drain()
	c.enqueueOnStream(1, time.Second, c.drawSize())
	for range toleratedLosses {
		worker := c.findBusyWorker(1)
		c.kill(worker)
		worker.endsAt = Never
	}
	require.True(t, c.scheduler.Stage(0).pools[0].accountOfStream[1].isRestricted)
	c.offerWithPoison(poisonNone, 0, 2*time.Second)
	c.drain()
	expectOnTime(t, slices.DeleteFunc(c.requests, func(r *testRequest) bool { return r.Stream == 0 }), 1)
	require.Empty(t, c.scheduler.Stage(0).pools[0].accounts)
}

// The hedge of an overdue batch goes to a worker that is paused too, which restricts its stream.
func TestPauseOfWorkersBlocksNoStreamAndItsRestrictionEndsWithIt(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(6))
	c.offerWithPoison(poisonNone, 0, time.Second)
	c.drain()
	for _, worker := range c.workers {
		worker.isSilent = true
	}
	c.enqueueOnStream(1, 150*ms, c.drawSize())
	c.advance(300 * ms)
	account := c.scheduler.Stage(0).pools[0].accountOfStream[1]
	require.True(t, account.isRestricted)
	for range 5000 {
		c.enqueueOnStream(1, 150*ms, c.drawSize())
	}
	c.advance(200 * ms)
	require.Empty(t, c.scheduler.Load(c.now).Stages[0].BlockedStreams)

	for _, worker := range c.workers {
		worker.isSilent = false
	}
	c.advance(100 * ms)
	require.Positive(t, c.scheduler.Load(c.now).Stages[0].LateWork)
	require.False(t, account.isRestricted)
}

func TestWorkersThatOutlastTheirOwnTimeoutAreChargedToNoStream(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(4))
	c.offerWithPoison(poisonNone, 0, time.Second)
	c.drain()
	pool := c.scheduler.Stage(0).pools[0]
	for _, worker := range pool.idle[:maxLiveAttempts] {
		worker.Owner.(*testWorker).isSilent = true
	}
	c.enqueueOnStream(1, time.Second, c.drawSize())
	c.advance(testTimeout)
	account := pool.accountOfStream[1]
	require.Equal(t, maxLiveAttempts, pool.countLosses(account))
	c.advance(2 * timeoutGrace)
	request := c.enqueueOnStream(1, time.Second, c.drawSize())
	c.advance(time.Second)
	require.Zero(t, pool.countLosses(account))
	expectOnTime(t, []*testRequest{request}, 1)
}

func TestWorkersThatAreNeverReplacedBlockAStreamOnlyBriefly(t *testing.T) {
	for _, workerCount := range []int{4, 8} {
		for _, kind := range []poison{poisonNone, poisonCrash} {
			c := newWarmCell(t, "", newTestStage(workerCount))
			c.offer(200, time.Second, time.Second)
			c.drain()
			c.restartDelay = time.Hour
			suspect := c.enqueueOnStream(1, time.Second, c.drawSize())
			for range toleratedLosses + 1 {
				worker := c.findBusyWorker(1)
				worker.batches[0].MarkStarted()
				c.kill(worker)
			}
			suspect.poison = kind
			next := c.enqueueOnStream(1, usualRestartTime+time.Second, c.drawSize())
			others := c.offer(200, 10*time.Second, time.Second)
			c.advance(time.Second)
			expectOnTime(t, others, 1)
			require.True(t, next.isOnTime(), "%d workers, poison %d", workerCount, kind)
			require.Equal(t, workerCount > 4, suspect.isFinished, "the suspect may run again, but not on the last worker")
		}
	}
}

func TestStreamThatCrashesWorkersWhichRestartSlowlyLosesThemEverMoreSlowly(t *testing.T) {
	c := newWarmCell(t, "", newTestStage(16))
	c.restartDelay = time.Hour
	c.offerWithPoison(poisonNone, 0, time.Second)
	expectOnTime(t, c.offerWithPoison(poisonCrash, 0.1, maxRestartTime/2), 0.99)
	require.GreaterOrEqual(t, int(c.scheduler.Load(c.now).Stages[0].Workers), 7)
}

// scheduleWithPings returns the batches of the next duration, which never end although their workers answer pings.
func (c *testCell) scheduleWithPings(duration time.Duration) (batches []*Batch) {
	for end := c.now + duration; c.now < end; c.now += ms {
		batches = append(batches, c.scheduler.Stage(0).Schedule(c.now).Batches...)
		for _, worker := range c.workers {
			worker.handle.MarkResponsive()
		}
	}
	return batches
}

func TestOnlyASecondHangingDocumentKeepsItsStreamOffTheLastWorker(t *testing.T) {
	for _, hangingCount := range []int{1, 2} {
		c := newWarmCell(t, "", newTestStage(hangingCount+2))
		c.offer(100, time.Second, time.Second)
		c.drain()
		var batches []*Batch
		for _, deadline := range []time.Duration{100 * ms, time.Second}[:hangingCount] {
			c.enqueueOnStream(1, deadline, 1)
			batches = append(batches, c.scheduleNextBatch())
		}
		batches = append(batches, c.scheduleWithPings(time.Second)...)
		require.Equal(t, 1, len(batches)-hangingCount, "one document is hedged")
		c.enqueueOnStream(1, 500*ms, 1)
		require.Equal(t, hangingCount == 1, len(c.scheduleWithPings(time.Second)) > 0)
	}
}

func TestDeferredDocumentDoesNotPauseTheLastOfThreeWorkers(t *testing.T) {
	t.Run("it stays at its stage", func(t *testing.T) { checkLastWorkerIsNotPaused(t, time.Second) })
	t.Run("it leaves for its leader", func(t *testing.T) { checkLastWorkerIsNotPaused(t, time.Minute) })
}

func checkLastWorkerIsNotPaused(t *testing.T, deadline time.Duration) {
	const pause = 3 * time.Second
	c := newWarmCell(t, "", newTestStage(3))
	c.offer(100, time.Second, time.Second)
	c.drain()
	stage, request := c.scheduler.Stage(0), &c.enqueueOnStream(1, deadline, 1).Request
	for count := 1; count <= maxDeclinedCount; count++ {
		batch := c.scheduleNextBatch()
		stage.CompleteBatch(c.now, batch, 0, 0)
		require.Equal(t, count < maxDeclinedCount || deadline < minLeavingSlack, stage.Defer(c.now, request))
		stage.PauseWorker(c.now, batch, pause, []*Request{request})
	}
	for _, stream := range []int{1, 0, 0} {
		c.enqueueOnStream(stream, time.Second, 1)
		batches := c.scheduleWithPings(5 * ms)
		require.Len(t, batches, 1, "stream %d", stream)
		stage.CompleteBatch(c.now, batches[0], batches[0].Predicted, 0)
	}
	if deadline >= minLeavingSlack {
		request.WasDeclined, request.Deadline = true, c.now+time.Hour
		stage.Enqueue(c.now, request)
	}
	for _, isRetried := range []bool{false, true} {
		require.Equal(t, isRetried, len(c.scheduleWithPings(pause*2/3)) > 0)
	}
}

func TestDeferredRequestIsHedgedOnTheLastOfThreeWorkers(t *testing.T) {
	const pause = 3 * time.Second
	c := newWarmCell(t, "", newTestStage(3))
	c.offer(100, time.Second, time.Second)
	c.drain()
	stage, request := c.scheduler.Stage(0), &c.enqueueOnStream(1, 2*time.Second, 1).Request
	first := c.scheduleNextBatch()
	require.Len(t, c.scheduleWithPings(1500*ms), 1, "a worker that holds its result is hedged")
	stage.CompleteBatch(c.now, first, 0, 0)
	stage.Defer(c.now, request)
	stage.PauseWorker(c.now, first, pause, []*Request{request})
	require.Len(t, c.scheduleWithPings(pause*2/3), 1, "the second worker's service may be frozen")
}

func TestRestrictedStreamIsBlockedBeforeItsQueueIsLate(t *testing.T) {
	for queuedCount, expected := range map[int][]int{200: nil, 30_000: {1}} {
		c := newWarmCell(t, "", newTestStage(6))
		c.offerWithPoison(poisonNone, 0, time.Second)
		c.drain()
		c.scheduler.Stage(0).pools[0].getAccount(1).confirmRestriction(c.now, c.now)
		for range queuedCount {
			c.enqueueOnStream(1, 10*time.Second, c.drawSize())
		}
		c.advance(2 * ExchangeInterval)
		require.Equal(t, expected, c.scheduler.Load(c.now).Stages[0].BlockedStreams)
	}
}
