package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A shard whose workers are silent copies its requests to other shards. On a saturated machine those would copy them back.
func TestWorkerThatAnswersLateGetsLongerToAnswer(t *testing.T) {
	const answerDelay = 3 * workerPingInterval
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.areWorkersSilent = true
	worker := d.workerByLink[testWorkerLink]
	// delayAnswer reports whether the worker counted as silent before its answer.
	delayAnswer := func(delay time.Duration) (wasSilent bool) {
		for !worker.isPinged {
			d.getCell(0).heardAt, d.inventoryAt = d.now, d.now
			d.runFor(time.Millisecond)
		}
		d.runFor(delay)
		wasSilent = worker.isSilent
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{IsPingAnswer: true})
		return wasSilent
	}
	require.Equal(t, []bool{true, true, false}, []bool{delayAnswer(answerDelay), delayAnswer(answerDelay), delayAnswer(answerDelay)})
	for end := d.now + 2*silenceBackoffTime; d.now < end; {
		require.False(t, delayAnswer(0))
	}
	require.True(t, delayAnswer(workerPingInterval+time.Millisecond), "the timeout has not returned to workerPingInterval")
}
