package ledger

import (
	"errors"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// Unfinished is an accepted request that has no outcome. Its byte slices and its
// Retry are shared with the ledger and must not be modified.
type Unfinished struct {
	Accept *wire.Accept
	// Checkpoint is nil or the last one, without its effects, which are in the feed.
	Checkpoint  *wire.Checkpoint
	HasIntent   bool
	IntentStep  uint32
	IntentNonce uint64
	IntentOwner *wire.IntentOwner
	// Retry is nil or the last one at the furthest stage, which is not before the checkpoint.
	Retry *wire.Retry
}

// ListUnfinished returns the unfinished requests in the order of their IDs. They stay
// encoded, so that a new leader can decode many on several goroutines.
//
// It waits for the writer, so the store then holds the outcome of every other request
// that was applied before the call.
func (l *Ledger) ListUnfinished() (requests []*wire.UnfinishedRequest, err error) {
	err = l.read(func(e *engine) error {
		e.inspectState(func(s *state) { requests = s.unfinished.saveRequests() })
		return l.progress.getError()
	})
	return requests, err
}

// UnfinishedDecoder decodes requests into memory that it reuses.
type UnfinishedDecoder struct {
	accept       wire.AcceptDecoder
	checkpoint   wire.Checkpoint
	checkpointID pb.RequestID
}

// Decode returns messages that the next call overwrites.
func (d *UnfinishedDecoder) Decode(saved *wire.UnfinishedRequest) (decoded Unfinished, err error) {
	decoded = Unfinished{HasIntent: saved.HasIntent, IntentStep: saved.IntentStep, IntentNonce: saved.IntentNonce, IntentOwner: saved.IntentOwner, Retry: saved.Retry}
	decoded.Accept, err = d.accept.Decode(saved.Accept)
	if saved.Checkpoint != nil {
		d.checkpointID = pb.RequestID{}
		d.checkpoint = wire.Checkpoint{Id: &d.checkpointID, Timings: d.checkpoint.Timings[:0]}
		err = errors.Join(err, d.checkpoint.UnmarshalVTUnsafe(saved.Checkpoint))
		d.checkpoint.Effects, decoded.Checkpoint = nil, &d.checkpoint
	}
	return decoded, err
}
