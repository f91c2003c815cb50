package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

const (
	stateUnknown   = wire.IntentState_INTENT_STATE_UNKNOWN
	stateRunning   = wire.IntentState_INTENT_STATE_RUNNING
	stateFinished  = wire.IntentState_INTENT_STATE_FINISHED
	stateUnstarted = wire.IntentState_INTENT_STATE_UNSTARTED
)

// intentOwner is a worker whose one slot serves the shard on link 1.
type intentOwner struct{ *Session[int] }

func newIntentOwner() intentOwner {
	s := NewSession[int](&wire.WorkerHello{Incarnation: 7, Stages: []*wire.HostedStage{{Name: "a"}}}, nil)
	s.AddLink(1, "shard")
	s.HandleMessage(0, 1, &wire.ToWorker{Directory: &wire.Directory{Role: wire.ShardRole_SHARD_ROLE_ACTIVE}})
	s.StartBatch(0)
	return intentOwner{s}
}

func (o intentOwner) receiveBatch(nonce uint64, committedNonces ...uint64) {
	o.HandleMessage(0, 1, &wire.ToWorker{Batch: &wire.Batch{
		Epoch: o.lastEpoch, Id: nonce, IsTransactional: []bool{false}, Intent: &wire.BatchIntent{Nonce: nonce}, CommittedNonces: committedNonces,
	}})
}

func (o intentOwner) runBatch(t *testing.T, nonce uint64, output []byte, committedNonces ...uint64) {
	t.Helper()
	o.receiveBatch(nonce, committedNonces...)
	batch, found := o.StartBatch(0)
	require.True(t, found)
	o.FinishBatch(0, 0, batch, &wire.BatchResult{Outputs: [][]byte{output}})
}

func (o intentOwner) queryIntent(epoch, nonce uint64) *wire.IntentAnswer {
	return o.answerIntentQuery(&wire.IntentQuery{Nonce: nonce, Owner: &wire.IntentOwner{Incarnation: 7, Epoch: epoch}})
}

func TestOwnerKeepsAResultUntilItHasCommitted(t *testing.T) {
	o := newIntentOwner()
	o.receiveBatch(5)
	require.Equal(t, stateRunning, o.queryIntent(1, 5).State, "queued")
	batch, _ := o.StartBatch(0)
	require.Equal(t, stateRunning, o.queryIntent(1, 5).State)
	output := []byte("result")
	o.FinishBatch(0, 0, batch, &wire.BatchResult{Outputs: [][]byte{output}})
	clear(output) // the handler reuses its buffer
	o.runBatch(t, 6, nil)
	require.Equal(t, "result", string(o.queryIntent(1, 5).Result.Outputs[0]))
	o.runBatch(t, 7, nil, 5)
	require.Equal(t, stateUnknown, o.queryIntent(1, 5).State)
	o.MarkUnavailable(0)
	require.Equal(t, stateFinished, o.queryIntent(1, 6).State, "while the handler is down")
}

func TestNonceThatWasAnsweredAsUnstartedNeverStarts(t *testing.T) {
	o := newIntentOwner()
	require.Equal(t, stateUnstarted, o.queryIntent(1, 5).State)
	o.receiveBatch(5)
	_, found := o.StartBatch(0)
	require.False(t, found)
	o.runBatch(t, 6, nil)
}

func TestForgottenBatchIsNeverAnsweredAsUnstarted(t *testing.T) {
	t.Run("another incarnation", func(t *testing.T) {
		query := &wire.IntentQuery{Nonce: 5, Owner: &wire.IntentOwner{Incarnation: 8, Epoch: 1}}
		require.Equal(t, stateUnknown, newIntentOwner().answerIntentQuery(query).State)
	})
	t.Run("a hung handler", func(t *testing.T) {
		o := newIntentOwner()
		o.receiveBatch(5)
		o.StartBatch(0)
		o.AbandonSlot(0)
		require.Equal(t, stateUnknown, o.queryIntent(1, 5).State)
	})
	t.Run("the byte limit", func(t *testing.T) {
		o := newIntentOwner()
		o.runBatch(t, 5, make([]byte, maxOwnedBytes/2))
		o.runBatch(t, 6, make([]byte, maxOwnedBytes/2))
		require.Equal(t, stateUnknown, o.queryIntent(1, 5).State)
		require.Equal(t, stateFinished, o.queryIntent(1, 6).State)
	})
	t.Run("the epoch limit", func(t *testing.T) {
		o := newIntentOwner()
		for nonce := uint64(1); nonce <= maxRecordedEpochs+1; nonce++ {
			o.runBatch(t, nonce, nil, nonce-1)
			o.EndEpoch(0)
			o.StartBatch(0)
		}
		require.Len(t, o.intents.epochs, maxRecordedEpochs)
		require.Equal(t, stateUnknown, o.queryIntent(1, 1).State)
		require.Equal(t, stateUnknown, o.queryIntent(2, 2).State)
		require.Equal(t, stateUnstarted, o.queryIntent(2, 3).State)
	})
}
