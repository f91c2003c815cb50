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
	IntentStage uint32
	// Retry is nil or the last one at the furthest stage, which is not before the checkpoint.
	Retry *wire.Retry
}

// UnfinishedDecoder decodes requests into memory that it reuses.
type UnfinishedDecoder struct {
	accept       wire.AcceptDecoder
	checkpoint   wire.Checkpoint
	checkpointID pb.RequestID
}

// Decode returns messages that the next call overwrites.
func (d *UnfinishedDecoder) Decode(saved *wire.UnfinishedRequest) (decoded Unfinished, err error) {
	decoded = Unfinished{HasIntent: saved.HasIntent, IntentStage: saved.IntentStage, Retry: saved.Retry}
	decoded.Accept, err = d.accept.Decode(saved.Accept)
	if saved.Checkpoint != nil {
		d.checkpointID = pb.RequestID{}
		d.checkpoint = wire.Checkpoint{Id: &d.checkpointID, Timings: d.checkpoint.Timings[:0]}
		err = errors.Join(err, d.checkpoint.UnmarshalVTUnsafe(saved.Checkpoint))
		d.checkpoint.Effects, decoded.Checkpoint = nil, &d.checkpoint
	}
	return decoded, err
}
