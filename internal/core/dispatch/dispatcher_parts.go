package dispatch

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds the rules for which a dispatcher needs the accept of a split request, or the parent of a part.

// decodeAccept returns the fields that precede any defect. A worker reports that.
func decodeAccept(encoded []byte) *wire.Accept {
	accept, _ := new(wire.AcceptDecoder).Decode(encoded)
	return accept
}

// checkSplit takes source, the item of result at index, whose output is a list of parts. If its stage
// may not return those, the stage has failed, so its effect is removed from result.
func (d *Dispatcher) checkSplit(source *wire.Item, result *wire.BatchResult, index int) *pb.Error {
	member, partCount := result.GetEnteredCount(index)-1, len(wire.DecodePartList(result.Outputs[index]).GetParts())
	_, _, err := d.table.ResolveSplit(decodeAccept(source.Accept).Splits, source.Route[member], source.Route[member+1:], partCount)
	if err == nil && getRequestID(source).isPart() { // the split has moved since its parent passed it
		err = fmt.Errorf("stage %q returned parts for a part; splits cannot be nested", d.table.GetStage(source.Route[member]).GetName())
	}
	if err != nil {
		result.Effects[index*result.GetMemberCount()+member] = nil
		return &pb.Error{Code: pb.CodeStageError, Message: err.Error()}
	}
	return nil
}

// countSkippedStages is route.Table.CountSkippedStages for source. A part skips on the route of its parent, at most to the end of its own.
func (d *Dispatcher) countSkippedStages(source *wire.Item, stageIndex int, ahead []uint32, target string) (int, error) {
	parentAhead := ahead
	if getRequestID(source).isPart() {
		parentAhead = slices.Concat(ahead, decodeAccept(source.Accept).Part.GetLaterStages())
	}
	count, err := d.table.CountSkippedStages(stageIndex, parentAhead, target)
	return min(count, len(ahead)), err
}

// findClientID returns the ID that the client of work knows, which for a part is that of its parent.
func findClientID(work *wire.Item) RequestID {
	id := getRequestID(work)
	if !id.isPart() {
		return id
	}
	parentID := decodeAccept(work.Accept).GetOwnerID()
	return RequestID{parentID.GetTerm(), parentID.GetSequence()}
}
