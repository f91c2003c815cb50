// Package protofield decodes one field of a protobuf message apart from the others, so that
// a caller can pass its bytes on, or put a repeated field's messages in one allocation.
package protofield

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Unmarshaler has vtprotobuf's aliasing decoder, which merges into its message.
type Unmarshaler interface {
	UnmarshalVTUnsafe(data []byte) error
}

// Split calls handleValue for each length-delimited value of the field number in data, and decodes the other fields into rest unless that is nil.
func Split(data []byte, number protowire.Number, rest Unmarshaler, handleValue func(value []byte) error) error {
	restStart := 0
	decodeRest := func(end int) error {
		if rest == nil || restStart == end {
			return nil
		}
		return rest.UnmarshalVTUnsafe(data[restStart:end])
	}
	for offset := 0; offset < len(data); {
		foundNumber, kind, length := protowire.ConsumeField(data[offset:])
		if length < 0 {
			return protowire.ParseError(length)
		}
		if foundNumber == number && kind == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data[offset:])
			value, _ := protowire.ConsumeBytes(data[offset+tagLength:])
			if err := decodeRest(offset); err != nil {
				return err
			}
			if err := handleValue(slices.Clip(value)); err != nil {
				return err
			}
			restStart = offset + length
		}
		offset += length
	}
	return decodeRest(len(data))
}

// maxReusedCount keeps one huge message from fixing the size of a Slab.
const maxReusedCount = 1024

// Slab holds the messages of a repeated field. Its zero value is ready, and each Decode overwrites the previous result.
type Slab[T any, P interface {
	*T
	Unmarshaler
}] struct {
	values   []T
	messages []P
}

// Decode returns the messages of the field number in data, and decodes the other fields into rest.
// prepare, which may be nil, first gets the empty messages.
func (s *Slab[T, P]) Decode(data []byte, number protowire.Number, rest Unmarshaler, prepare func([]P)) ([]P, error) {
	count := 0
	err := Split(data, number, nil, func([]byte) error {
		count++
		return nil
	})
	if err != nil {
		return nil, err
	}
	clear(s.values[:len(s.messages)])
	if count > len(s.values) || len(s.values) > maxReusedCount {
		s.values, s.messages = make([]T, count), make([]P, count)
		for index := range s.values {
			s.messages[index] = &s.values[index]
		}
	}
	s.messages = s.messages[:count]
	if prepare != nil {
		prepare(s.messages)
	}
	index := 0
	return s.messages, Split(data, number, rest, func(value []byte) error {
		index++
		return s.messages[index-1].UnmarshalVTUnsafe(value)
	})
}
