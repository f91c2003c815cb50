package wire

import "google.golang.org/protobuf/encoding/protowire"

// The generated decoders grow a column of bytes by appending, which takes five allocations for 16 items. This
// file allocates the columns beforehand. It ignores a malformed message, which the decoder then reports.

// The numbers of the fields in worker.proto.
const (
	batchField, acceptsField                = 2, 4
	resultField, outputsField, effectsField = 3, 6, 7
)

// ReserveColumns prepares an empty m for decoding encoded.
func (m *ToWorker) ReserveColumns(encoded []byte) {
	if count := countElements(findFirstField(encoded, batchField))[acceptsField]; count > 0 {
		columns := make([][]byte, 2*count)
		m.Batch = &Batch{Accepts: columns[:0:count], Inputs: columns[count:count]}
	}
}

// ReserveColumns prepares an empty m for decoding encoded.
func (m *FromWorker) ReserveColumns(encoded []byte) {
	counts := countElements(findFirstField(encoded, resultField))
	if count := counts[outputsField]; count > 0 {
		columns := make([][]byte, count+counts[effectsField])
		m.Result = &BatchResult{Statuses: make([]ItemStatus, 0, count), Outputs: columns[:0:count], Effects: columns[count:count]}
	}
}

// findFirstField returns the content of the first field of encoded if that is a message with number, and otherwise nil.
func findFirstField(encoded []byte, number protowire.Number) []byte {
	found, kind, tagBytes := protowire.ConsumeTag(encoded)
	if found != number || kind != protowire.BytesType {
		return nil
	}
	content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
	return content
}

// countElements returns, by field number, how often the fields up to effectsField occur in encoded. Those are encoded first.
func countElements(encoded []byte) (counts [effectsField + 1]int) {
	for {
		number, _, sizeBytes := protowire.ConsumeField(encoded)
		if sizeBytes < 0 || number > effectsField {
			return counts
		}
		counts[number]++
		encoded = encoded[sizeBytes:]
	}
}
