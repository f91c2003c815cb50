package ledger

import (
	"errors"

	"example.com/vireo/internal/wire"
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

// UnfinishedList holds unfinished requests in the order of their IDs. They stay
// encoded, so that a new leader can decode them on several goroutines.
type UnfinishedList []*wire.UnfinishedRequest

// Unfinished waits for the writer, so StoredIndex is then the last applied index.
func (l *Ledger) Unfinished() (list UnfinishedList, err error) {
	if err := l.progress.getError(); err != nil {
		return nil, err
	}
	return l.engine.captureState().Unfinished, l.progress.getError()
}

// Decode returns the request at index.
func (list UnfinishedList) Decode(index int) (Unfinished, error) {
	saved := list[index]
	decoded := Unfinished{Accept: &wire.Accept{}, HasIntent: saved.HasIntent, IntentStage: saved.IntentStage, Retry: saved.Retry}
	err := decoded.Accept.UnmarshalVTUnsafe(saved.Accept)
	if saved.Checkpoint != nil {
		decoded.Checkpoint = &wire.Checkpoint{}
		err = errors.Join(err, decoded.Checkpoint.UnmarshalVTUnsafe(saved.Checkpoint))
		decoded.Checkpoint.Effects = nil
	}
	return decoded, err
}
