package simstage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/vireo/stage"
)

// buildParts returns count parts, each of which continues the chain of item and output by itself.
func buildParts(item *stage.Item, output []byte, count int) []stage.Part {
	payload := slices.Concat(item.Payload, output, binary.LittleEndian.AppendUint64(nil, uint64(len(item.Payload))))
	return slices.Repeat([]stage.Part{{Payload: payload, SizeBytes: max(item.SizeBytes/int64(count), 1)}}, count)
}

// unpackParts returns item with the payload and the input that a whole request would have. At the join that input is the result of part 0.
func (h *handler) unpackParts(item stage.Item) (stage.Item, error) {
	if item.Part != nil {
		payload, output := unpackPart(item.Payload)
		if item.IsFirstStage {
			item.Input = output
		}
		item.Payload = payload
		return item, nil
	}
	split, _ := h.workload.FindSplit()
	if expected := h.workload.CountParts(split, readDocumentID(item.Payload), item.Type); len(item.Parts) != expected {
		return item, fmt.Errorf("the join has %d parts, expected %d", len(item.Parts), expected)
	}
	splitOutput, nonces := item.Input, item.Input[wordBytes:][:(split+1)*wordBytes]
	for index, part := range slices.Backward(item.Parts) {
		item.Input = part.Output
		if bytes.HasPrefix(part.Output, item.Payload) { // the route has no stage for parts
			item.Input = splitOutput
		}
		if len(item.Input) < wordBytes || !bytes.HasPrefix(item.Input[wordBytes:], nonces) {
			return item, fmt.Errorf("part %d is from another execution than the split", index)
		}
	}
	return item, nil
}

func unpackPart(packed []byte) (payload, output []byte) {
	end := len(packed) - wordBytes
	payloadBytes := binary.LittleEndian.Uint64(packed[end:])
	return packed[:payloadBytes], packed[payloadBytes:end]
}
