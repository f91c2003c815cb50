// Package grpccodec is the protobuf codec of the public gRPC API. It produces
// the standard encoding, through generated code where a message has it.
//
// A decoded message's strings and bytes alias one private buffer, so retaining
// any of them retains the whole message.
package grpccodec

import (
	"bytes"
	"math/bits"
	"sync"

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
	buffer := buffers.Get(size)
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, buffers)}, err
}

// bufferPool has a pool for each power of two. gRPC's own would clear 1 MiB for every message above 32 KiB.
type bufferPool [bits.UintSize]sync.Pool

var buffers = &bufferPool{}

// Get returns a buffer with old content.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(length - 1))
	buffer, isReused := p[exponent].Get().(*[]byte)
	if !isReused {
		buffer = new(make([]byte, 1<<exponent))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *bufferPool) Put(buffer *[]byte) { p[bits.Len(uint(cap(*buffer)))-1].Put(buffer) }

// Unmarshal decodes a copy of data into value.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(unmarshaler)
	if !ok {
		return standardCodec.Unmarshal(data, value)
	}
	parts := make([][]byte, 0, 16)
	for _, buffer := range data {
		parts = append(parts, buffer.ReadOnlyData())
	}
	return message.UnmarshalVTUnsafe(bytes.Join(parts, nil)) // unlike data.Materialize, it does not clear its result first
}
