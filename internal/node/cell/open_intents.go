package cell

import (
	"context"
	"maps"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	intentPollInterval = 250 * time.Millisecond
	// maxLeaderlessTime outlasts an election.
	maxLeaderlessTime = 3 * time.Second
	// resultCommitTime covers the way of a result from its handler to the log.
	resultCommitTime = 5 * time.Second
)

// waitForOpenIntents keeps a stopping member voting until the at_most_once batches that now run have their
// outcomes, if the members that are not stopping are no majority. Their results could not be computed again.
// Each member announces its stop before this call, so the one that would end the majority sees that.
func (n *Node) waitForOpenIntents(ctx context.Context) {
	var timeout time.Duration
	for _, stage := range n.ledger.Chain().GetStages() {
		if stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
			timeout = max(timeout, wire.FromMicroseconds(stage.TimeoutUs))
		}
	}
	if timeout == 0 || 2*len(n.listStoppingMembers(ctx)) < len(n.log.Status().Members) {
		return
	}
	// A worker holds two batches.
	ctx, cancel := context.WithTimeout(ctx, 2*timeout+resultCommitTime)
	defer cancel()
	awaited := n.listIntentNonces()
	for ledAt := time.Now(); len(awaited) > 0 && ctx.Err() == nil && time.Since(ledAt) < maxLeaderlessTime; {
		time.Sleep(intentPollInterval)
		if n.log.Status().Leader != "" {
			ledAt = time.Now()
		}
		open := n.listIntentNonces()
		maps.DeleteFunc(awaited, func(nonce uint64, _ bool) bool { return !open[nonce] })
	}
}

// listIntentNonces returns the nonces of the open intents.
func (n *Node) listIntentNonces() map[uint64]bool {
	nonces := map[uint64]bool{}
	requests, _ := n.ledger.ListUnfinished() // a ledger that has failed stops the node
	for _, request := range requests {
		if request.HasIntent {
			nonces[request.IntentNonce] = true
		}
	}
	return nonces
}
