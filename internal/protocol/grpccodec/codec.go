// Package grpccodec is the protobuf codec of the public gRPC API. It produces
// the standard encoding, through generated code where a message has it.
//
// A decoded message's strings and bytes alias one private buffer, so retaining
// any of them retains the whole message.
package grpccodec

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// standardCodec serves the control plane's messages, which have no vtprotobuf code.
var standardCodec = encoding.GetCodecV2(proto.Name)

// Codec implements encoding.CodecV2.
type Codec struct{}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type unmarshaler interface {
	UnmarshalVTUnsafe([]byte) error
}

// Name returns the content subtype.
func (Codec) Name() string { return proto.Name }

// Marshal encodes value into a pooled buffer. A mem.BufferSlice is taken as already encoded.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	if encoded, isEncoded := value.(mem.BufferSlice); isEncoded {
		return encoded, nil
	}
	message, ok := value.(marshaler)
	if !ok {
		return standardCodec.Marshal(value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	pool := mem.DefaultBufferPool()
	buffer := pool.Get(size)
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

// Unmarshal decodes a copy of data into value.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(unmarshaler)
	if !ok {
		return standardCodec.Unmarshal(data, value)
	}
	return message.UnmarshalVTUnsafe(data.Materialize())
}
