package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of fields of LogEntry.
const (
	entryAcceptsField       = 3
	entryCheckpointsField   = 4
	entryCompletionsField   = 7
	leadingRecordBytesField = 13

	leadingRecordBytesTag = leadingRecordBytesField<<3 | byte(protowire.Fixed32Type)
	entryPrefixBytes      = 1 + 4
)

// EntryBuilder encodes a LogEntry one record at a time, while that record is in the CPU cache. Its zero value is empty.
type EntryBuilder struct {
	// data is empty, or starts with room for leading_record_bytes.
	data []byte
}

// AddAccept appends an encoded Accept.
func (b *EntryBuilder) AddAccept(encoded []byte) {
	copy(b.addField(entryAcceptsField, len(encoded)), encoded)
}

// AddCheckpoint keeps no reference to checkpoint.
func (b *EntryBuilder) AddCheckpoint(checkpoint *Checkpoint) {
	_, _ = checkpoint.MarshalToSizedBufferVT(b.addField(entryCheckpointsField, checkpoint.SizeVT())) // it has no failure mode
}

// AddCompletion keeps no reference to completion.
func (b *EntryBuilder) AddCompletion(completion *Completion) {
	_, _ = completion.MarshalToSizedBufferVT(b.addField(entryCompletionsField, completion.SizeVT())) // it has no failure mode
}

// addField returns the room for the field's value.
func (b *EntryBuilder) addField(number protowire.Number, sizeBytes int) []byte {
	if len(b.data) == 0 {
		b.extend(entryPrefixBytes)
	}
	b.data = protowire.AppendVarint(protowire.AppendTag(b.data, number, protowire.BytesType), uint64(sizeBytes))
	return b.extend(sizeBytes)
}

func (b *EntryBuilder) extend(sizeBytes int) []byte {
	start := len(b.data)
	b.data = slices.Grow(b.data, sizeBytes)[:start+sizeBytes]
	return b.data[start:]
}

// Finish returns the encoding of the added records and of rest, and empties the builder. The result is valid until its next use.
func (b *EntryBuilder) Finish(rest *LogEntry) ([]byte, error) {
	if len(b.data) > 0 {
		b.data[0] = leadingRecordBytesTag
		binary.LittleEndian.PutUint32(b.data[1:], uint32(len(b.data)-entryPrefixBytes))
	}
	_, err := rest.MarshalToSizedBufferVT(b.extend(rest.SizeVT()))
	data := b.data
	b.data = b.data[:0]
	return data, err
}

// SkipLeadingRecords returns an encoded LogEntry without the records that an EntryBuilder has put first.
func SkipLeadingRecords(data []byte) ([]byte, error) {
	if len(data) < entryPrefixBytes || data[0] != leadingRecordBytesTag {
		return data, nil
	}
	recordBytes, rest := binary.LittleEndian.Uint32(data[1:]), data[entryPrefixBytes:]
	if uint64(recordBytes) > uint64(len(rest)) {
		return nil, fmt.Errorf("leading_record_bytes is %d, but only %d bytes follow it", recordBytes, len(rest))
	}
	return rest[recordBytes:], nil
}
