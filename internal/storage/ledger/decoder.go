package ledger

import (
	"errors"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// decodedEntry is a log entry, decoded as far as the state machine needs. decode
// reuses its memory, so the frequent records allocate nothing. What outlives the
// entry is kept in encoded form, as a slice of the entry's data.
type decodedEntry struct {
	raw             wire.RawEntry
	accepts         []decodedAccept
	checkpoints     []decodedCheckpoint
	completions     []decodedCompletion
	queued, started []decodedAccept
}

type decodedAccept struct {
	data []byte
	// message points into decoder.
	message *wire.Accept
	decoder wire.AcceptDecoder
}

type decodedCheckpoint struct {
	data    []byte
	message wire.RawCheckpoint
	id      pb.RequestID
	effects []wire.StageEffect
}

type decodedCompletion struct {
	message wire.RawCompletion
	id      pb.RequestID
	effects []wire.StageEffect
}

// decodeAll decodes each of encoded into an element of values, which it resizes.
func decodeAll[T any](values *[]T, encoded [][]byte, decode func(*T, []byte) error) error {
	if cap(*values) < len(encoded) {
		*values = make([]T, 2*len(encoded))
	}
	*values = (*values)[:len(encoded)]
	for index, data := range encoded {
		if err := decode(&(*values)[index], data); err != nil {
			return err
		}
	}
	return nil
}

func (e *decodedEntry) decode(data []byte) error {
	e.raw = wire.RawEntry{Accepts: e.raw.Accepts[:0], Checkpoints: e.raw.Checkpoints[:0], Completions: e.raw.Completions[:0]}
	return errors.Join(
		e.raw.UnmarshalVTUnsafe(data),
		decodeAll(&e.accepts, e.raw.Accepts, (*decodedAccept).decode),
		decodeAll(&e.checkpoints, e.raw.Checkpoints, (*decodedCheckpoint).decode),
		decodeAll(&e.completions, e.raw.Completions, (*decodedCompletion).decode),
		decodeAll(&e.queued, e.raw.QueuedAccepts, (*decodedAccept).decode),
		decodeAll(&e.started, e.raw.StartedAccepts, (*decodedAccept).decode),
	)
}

func (a *decodedAccept) decode(data []byte) (err error) {
	a.data = data
	a.message, err = a.decoder.Decode(data)
	return err
}

func (c *decodedCheckpoint) decode(data []byte) error {
	*c = decodedCheckpoint{data: data, message: wire.RawCheckpoint{Id: &c.id, Effects: c.message.Effects[:0]}, effects: c.effects}
	if err := c.message.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	return decodeAll(&c.effects, c.message.Effects, decodeEffect)
}

func (c *decodedCompletion) decode(data []byte) error {
	*c = decodedCompletion{message: wire.RawCompletion{Id: &c.id, Effects: c.message.Effects[:0]}, effects: c.effects}
	if err := c.message.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	return decodeAll(&c.effects, c.message.Effects, decodeEffect)
}

func decodeEffect(effect *wire.StageEffect, data []byte) error {
	*effect = wire.StageEffect{}
	return effect.UnmarshalVTUnsafe(data)
}
