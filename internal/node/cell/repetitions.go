package cell

import (
	"bytes"
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

// minRepeatedBytes is the least size of an output that is compared with the request's earlier records.
// Finding those takes cache misses on every member, which cost more than a smaller copy.
const minRepeatedBytes = 1 << 10

// checkpointOverlap is what an outcome has in common with the request's last checkpoint.
type checkpointOverlap struct {
	timingCount uint16
	hasInput    bool
}

// findCheckpointOverlap runs on the event loop, when r's completion is logged. Records commit in
// order, so the ledger then applies it to the checkpoint that r.LoggedState describes.
func (r *request) findCheckpointOverlap(outcome *wire.Item) (overlap checkpointOverlap) {
	// The ledger reads the first field of a failure's outcome. A retry's first checkpoint is not in LoggedState as it was logged.
	if outcome.Failure != nil || r.IsRetry || wire.HasOutputMarker(r.Input) {
		return overlap
	}
	if len(r.Timings) <= len(outcome.Timings) && slices.Equal(r.Timings, outcome.Timings[:len(r.Timings)]) {
		overlap.timingCount = uint16(len(r.Timings))
	}
	overlap.hasInput = len(r.Input) >= minRepeatedBytes && bytes.Equal(r.Input, outcome.Input)
	return overlap
}

func (r *request) isPayload(content []byte) bool {
	if len(content) < minRepeatedBytes || len(content) > len(r.Accept) {
		return false
	}
	accept, err := new(wire.AcceptDecoder).Decode(r.Accept)
	return err == nil && bytes.Equal(accept.Request.Payload, content)
}

// omitRepetitions removes from completion what the ledger restores from r's earlier records.
func (r *request) omitRepetitions(completion *wire.Completion) {
	outcome := completion.Outcome
	completion.RepeatsTimings, outcome.Timings = r.overlap.timingCount > 0, outcome.Timings[r.overlap.timingCount:]
	completion.RepeatsInput = r.overlap.hasInput
	completion.RepeatsPayload = !r.overlap.hasInput && r.isPayload(outcome.Result)
	if completion.RepeatsInput || completion.RepeatsPayload {
		outcome.Result = nil
	}
}
