package ledger

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/vireo/internal/protocol/wire"
)

// A checkpoint or an outcome may omit what the log already has of its request. This file restores those
// fields by concatenating encodings, so that nothing else in the ledger meets the short form.

// The numbers of the fields of wire.Checkpoint and of wire.PackedOutcome that are restored.
const (
	checkpointInputField          = 3
	checkpointRepeatsPayloadField = 6
	checkpointRepeatsInputField   = 7
	checkpointPartListField       = 70
	outcomeResultField            = 1
	outcomeTimingsField           = 4
)

// expander holds reused memory. Its decoders cannot fail, since they have decoded the same bytes before.
type expander struct {
	accept     wire.AcceptDecoder
	checkpoint decodedCheckpoint
	// outcomes holds the restored outcomes of the present entry.
	outcomes []byte
}

// reset invalidates the results of expandOutcome.
func (e *expander) reset() {
	e.outcomes = e.outcomes[:0]
	if cap(e.outcomes) > 4*maxBatchBytes {
		*e = expander{}
	}
}

func (e *expander) getPayload(r *request) []byte {
	accept, _ := e.accept.Decode(r.accept)
	return accept.Request.Payload
}

// expandCheckpoint returns the full encoding of a checkpoint of r.
func (e *expander) expandCheckpoint(checkpoint *decodedCheckpoint, r *request) []byte {
	switch data := slices.Clip(checkpoint.data); {
	case checkpoint.message.RepeatsPayload:
		return clearFlag(appendBytesField(data, checkpointInputField, e.getPayload(r)), checkpointRepeatsPayloadField)
	case checkpoint.message.RepeatsInput:
		_ = e.checkpoint.decode(r.checkpoint)
		list := wire.ReplaceResumeInput(checkpoint.message.PartList, e.checkpoint.message.Input)
		return clearFlag(appendBytesField(data, checkpointPartListField, list), checkpointRepeatsInputField)
	}
	return checkpoint.data
}

func clearFlag(data []byte, number protowire.Number) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, number, protowire.VarintType), 0)
}

// expandOutcome returns the full encoding of the outcome of r.
func (e *expander) expandOutcome(completion *wire.RawCompletion, r *request) []byte {
	if !completion.RepeatsTimings && !completion.RepeatsInput && !completion.RepeatsPayload {
		return completion.Outcome
	}
	start := len(e.outcomes)
	if completion.RepeatsInput {
		_ = e.checkpoint.decode(r.checkpoint)
		e.outcomes = appendBytesField(e.outcomes, outcomeResultField, e.checkpoint.message.Input)
	} else if completion.RepeatsPayload {
		e.outcomes = appendBytesField(e.outcomes, outcomeResultField, e.getPayload(r))
	}
	if completion.RepeatsTimings {
		e.outcomes = appendBytesField(e.outcomes, outcomeTimingsField, r.checkpointTimings)
	}
	e.outcomes = append(e.outcomes, completion.Outcome...)
	return e.outcomes[start:]
}

func appendBytesField(data []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(data, number, protowire.BytesType), value)
}
