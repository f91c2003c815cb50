package replica

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/wire"
)

// A worker owns the at_most_once batches that it starts. An intent names its worker and epoch, so a leader that has lost the
// batch's shard asks this worker, through any host. The nonces of an epoch arrive in ascending order, and start in that order.

const (
	// maxOwnedBytes bounds the results that await their commit. Beyond it the oldest are dropped, and their intents become unknown.
	maxOwnedBytes, ownedOverheadBytes = 64 << 20, 1 << 10
	maxRecordedEpochs                 = 1024
)

// ownedBatch has started, and its reports may not have committed.
type ownedBatch struct {
	intent *wire.BatchIntent
	// result is nil while the batch runs, and if isUnstarted.
	result      *wire.BatchResult
	isUnstarted bool
	sizeBytes   int
}

type epochRecord struct{ epoch, lastNonce uint64 }

type intentState struct {
	// batches is oldest first, and sizeBytes its sum.
	batches   []*ownedBatch
	sizeBytes int
	// epochs has the last nonce that each epoch has started, latest last. No epoch above evictedEpoch has been removed from it.
	epochs       []epochRecord
	evictedEpoch uint64
}

func (i *intentState) recordStart(batch *wire.Batch) {
	if batch.Intent == nil {
		return
	}
	if index := i.findEpoch(batch.Epoch); index >= 0 {
		i.epochs = slices.Delete(i.epochs, index, index+1)
	} else if len(i.epochs) == maxRecordedEpochs {
		i.evictedEpoch, i.epochs = max(i.evictedEpoch, i.epochs[0].epoch), i.epochs[1:]
	}
	i.epochs = append(i.epochs, epochRecord{batch.Epoch, batch.Intent.Nonce})
	i.batches = append(i.batches, &ownedBatch{intent: proto.CloneOf(batch.Intent), sizeBytes: ownedOverheadBytes})
	i.addBytes(ownedOverheadBytes)
}

// recordResult copies result, whose bytes and strings may alias a buffer that is reused.
func (i *intentState) recordResult(batch *wire.Batch, result *wire.BatchResult) {
	if owned := i.findBatch(batch.Intent); owned != nil {
		sizeBytes := result.SizeVT()
		owned.result, owned.sizeBytes = proto.CloneOf(result), owned.sizeBytes+sizeBytes
		for index, target := range result.SkipTargets {
			owned.result.SkipTargets[index] = strings.Clone(target)
		}
		i.addBytes(sizeBytes)
	}
}

func (i *intentState) addBytes(sizeBytes int) {
	for i.sizeBytes += sizeBytes; i.sizeBytes > maxOwnedBytes && len(i.batches) > 1; {
		i.sizeBytes -= i.batches[0].sizeBytes
		i.batches[0], i.batches = nil, i.batches[1:]
	}
}

func (i *intentState) releaseBatches(nonces ...uint64) {
	if len(nonces) > 0 {
		i.deleteBatches(func(owned *ownedBatch) bool { return slices.Contains(nonces, owned.intent.Nonce) })
	}
}

func (i *intentState) deleteBatches(matches func(*ownedBatch) bool) {
	i.batches = slices.DeleteFunc(i.batches, func(owned *ownedBatch) bool {
		if !matches(owned) {
			return false
		}
		i.sizeBytes -= owned.sizeBytes
		return true
	})
}

// findBatch takes only the nonce of intent, which may be nil.
func (i *intentState) findBatch(intent *wire.BatchIntent) *ownedBatch {
	if intent == nil {
		return nil
	}
	for _, owned := range slices.Backward(i.batches) {
		if owned.intent.Nonce == intent.Nonce {
			return owned
		}
	}
	return nil
}

func (i *intentState) findEpoch(epoch uint64) int {
	for index, record := range slices.Backward(i.epochs) {
		if record.epoch == epoch {
			return index
		}
	}
	return -1
}

func (i *intentState) mayHaveStarted(epoch, nonce uint64) bool {
	if index := i.findEpoch(epoch); index >= 0 {
		return nonce <= i.epochs[index].lastNonce
	}
	return epoch <= i.evictedEpoch
}

// returnUnstarted takes batches that StartBatch has returned, and that provably did not start.
func (s *Session[Link]) returnUnstarted(batches []Batch[Link]) {
	for _, batch := range batches {
		if owned := s.intents.findBatch(batch.Intent); owned != nil {
			owned.isUnstarted = true
		}
		s.send(batch.host, &wire.FromWorker{RevokedBatch: batch.Id})
	}
}

func (l *slot[Link]) isFenced(batch *wire.Batch) bool {
	return batch.Intent != nil && batch.Intent.Nonce <= l.fencedNonce
}

// answerIntentQuery fences the nonce if it answers that the batch has not started, since that may still be in a socket.
func (s *Session[Link]) answerIntentQuery(query *wire.IntentQuery) *wire.IntentAnswer {
	answer, epoch := &wire.IntentAnswer{Intent: &wire.BatchIntent{Nonce: query.Nonce}}, query.Owner.GetEpoch()
	hasQueuedBatch := func(l *slot[Link]) bool {
		return slices.ContainsFunc(l.queue, func(batch Batch[Link]) bool { return batch.Intent.GetNonce() == query.Nonce })
	}
	switch owned := s.intents.findBatch(answer.Intent); {
	case query.Owner.GetIncarnation() != s.hello.Incarnation:
	case owned != nil && owned.isUnstarted:
		answer.State = wire.IntentState_INTENT_STATE_UNSTARTED
	case owned != nil && owned.result != nil:
		answer.State, answer.Intent, answer.Result = wire.IntentState_INTENT_STATE_FINISHED, owned.intent, owned.result
	case owned != nil || slices.ContainsFunc(s.slots, hasQueuedBatch):
		answer.State = wire.IntentState_INTENT_STATE_RUNNING
	case !s.intents.mayHaveStarted(epoch, query.Nonce):
		answer.State = wire.IntentState_INTENT_STATE_UNSTARTED
		for _, l := range s.slots {
			if l.epoch == epoch {
				l.fencedNonce = max(l.fencedNonce, query.Nonce)
			}
		}
	}
	return answer
}
