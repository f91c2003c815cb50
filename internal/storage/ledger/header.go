package ledger

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/vireo/internal/protocol/wire"
)

// The numbers of the fields of wire.LogEntry that a position depends on.
const (
	clockField     = 1
	chainField     = 2
	modelField     = 8
	clockLostField = 11

	skippedVersionsField = 80
	minUploadIndexField  = 40
	movedKeysField       = 41
	clockLagsField       = 42
	diskFormatField      = 55
	nodeListField        = 60
)

// decodeHeader decodes the fields of an entry that a position depends on. It skips the
// records, since replies wait for this step.
func decodeHeader(data []byte) (*wire.LogEntry, error) {
	data, err := wire.SkipLeadingRecords(data)
	if err != nil {
		return nil, err
	}
	header := &wire.LogEntry{}
	for len(data) > 0 {
		number, _, length := protowire.ConsumeField(data)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		switch number {
		case clockField, chainField, skippedVersionsField, modelField, minUploadIndexField, movedKeysField, clockLostField, clockLagsField, diskFormatField, nodeListField:
			// A copy, because a chain would keep its whole entry in memory.
			if err := header.UnmarshalVTUnsafe(bytes.Clone(data[:length])); err != nil {
				return nil, err
			}
		}
		data = data[length:]
	}
	return header, nil
}
