package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// barrierQueue batches read barriers, with one Raft ReadIndex at a time. Raft
// repeats an unanswered one in every heartbeat, so only a change of the membership
// calls for a retry.
type barrierQueue struct {
	// waiting arrived after the ReadIndex of confirming was issued.
	waiting, confirming []func(error)
	// sequence identifies the ReadIndex of confirming.
	sequence uint64
	// applying is sorted by index.
	applying []confirmedBarriers
}

type confirmedBarriers struct {
	index     uint64
	callbacks []func(error)
}

// RequestBarrier calls done, which must not block, with nil once the state
// machine has applied everything that was committed before this call, or with
// ErrNotLeader if this node does not lead term until then.
func (r *Replica) RequestBarrier(term uint64, done func(error)) {
	if !r.isLeading(term) {
		done(ErrNotLeader)
		return
	}
	queue := &r.leadership.barriers
	queue.waiting = append(queue.waiting, done)
	r.issueReadIndex()
	r.advance()
}

func (r *Replica) issueReadIndex() {
	if queue := &r.leadership.barriers; len(queue.confirming) == 0 && len(queue.waiting) > 0 {
		queue.confirming, queue.waiting = queue.waiting, nil
		queue.sequence++
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, queue.sequence))
	}
}

// repeatReadIndex follows a change of the membership. Raft confirms a pending
// ReadIndex only on a heartbeat's response, which a sole member never gets.
func (r *Replica) repeatReadIndex() {
	if r.leadership == nil {
		return
	}
	queue := &r.leadership.barriers
	queue.waiting, queue.confirming = append(queue.confirming, queue.waiting...), nil
	r.issueReadIndex()
}

// confirmBarriers ignores a ReadIndex that has been repeated, since the barriers
// that are confirming may have arrived after it.
func (r *Replica) confirmBarriers(state raft.ReadState) {
	if r.leadership == nil || binary.BigEndian.Uint64(state.RequestCtx) != r.leadership.barriers.sequence {
		return
	}
	queue := &r.leadership.barriers
	queue.applying = append(queue.applying, confirmedBarriers{state.Index, queue.confirming})
	queue.confirming = nil
	r.issueReadIndex()
	r.releaseBarriers()
}

func (r *Replica) releaseBarriers() {
	if r.leadership == nil {
		return
	}
	queue := &r.leadership.barriers
	for len(queue.applying) > 0 && queue.applying[0].index <= r.applier.appliedIndex {
		callAll(queue.applying[0].callbacks, nil)
		queue.applying = queue.applying[1:]
	}
}

func (q *barrierQueue) failAll() {
	for _, confirmed := range q.applying {
		callAll(confirmed.callbacks, ErrNotLeader)
	}
	callAll(q.confirming, ErrNotLeader)
	callAll(q.waiting, ErrNotLeader)
}

func callAll(callbacks []func(error), err error) {
	for _, callback := range callbacks {
		callback(err)
	}
}
