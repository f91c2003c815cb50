package httpstage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"

	pb "example.com/vireo/api/vireov1"
)

// This file reads a response that is too large to hold, without the results that exceed the limit by themselves.
// It does not validate the response. The decoders cannot do this, since they buffer each string whole.

// batchResultDepth is the nesting depth of a result in a response of the batch protocol.
const batchResultDepth = 2

var (
	errOversizeResult = fmt.Errorf("the service's result exceeds the limit of %d bytes, or %d with object_store", pb.MaxPayloadBytes, pb.MaxObjectBytes)
	// oversizeResult replaces such a result.
	oversizeResult = map[string]any{"error": map[string]any{"message": errOversizeResult.Error()}}
)

// resultBuffer collects a response of up to maxBytes, and replaces each result of more than maxResultBytes.
type resultBuffer struct {
	maxBytes, maxResultBytes int
	body                     []byte
	// While isInResult is set, the result that starts at body[resultOffset] has had resultBytes.
	isInResult                bool
	resultOffset, resultBytes int
}

// allowLargeOutputs lets a result have extraBytes more. Outputs that cannot be computed again in smaller batches may all have that size.
func (b *resultBuffer) allowLargeOutputs(extraBytes, itemCount int, isAtMostOnce bool) {
	b.maxResultBytes += extraBytes
	if isAtMostOnce {
		b.maxBytes = itemCount * b.maxResultBytes
	}
}

func (b *resultBuffer) Write(data []byte) (int, error) {
	b.resultBytes += len(data)
	if !b.isInResult || b.resultBytes <= b.maxResultBytes {
		b.body = append(b.body, data...)
	}
	if !b.isInResult && len(b.body) > b.maxBytes {
		return 0, fmt.Errorf("the response exceeds %d bytes", b.maxBytes)
	}
	return len(data), nil
}

func (b *resultBuffer) beginResult() {
	b.isInResult, b.resultOffset, b.resultBytes = true, len(b.body), 0
}

func (b *resultBuffer) endResult(encoding mediaType) error {
	var replacement []byte
	if b.isInResult = false; b.resultBytes > b.maxResultBytes {
		b.body = b.body[:b.resultOffset]
		replacement, _ = encoding.encodeMessage(oversizeResult, 0) // maps of strings can be encoded
	}
	_, err := b.Write(replacement)
	return err
}

// jsonFilter passes JSON text on to target, and marks its results.
type jsonFilter struct {
	target *resultBuffer
	// isResult takes the first byte of a string, array or object, and the number of values that enclose it.
	isResult func(first byte, depth int) bool

	depth, resultDepth    int
	isInString, isEscaped bool
}

func (f *jsonFilter) Write(text []byte) (count int, err error) {
	for count < len(text) && err == nil {
		rest, delimiters := text[count:], `"[]{}`
		if f.isInString {
			delimiters = `"\`
		}
		length := bytes.IndexAny(rest, delimiters)
		switch {
		case f.isEscaped:
			length, f.isEscaped = 1, false
		case length < 0:
			length = len(rest)
		case length == 0:
			count, err = count+1, f.writeDelimiter(rest[0])
			continue
		}
		count += length
		_, err = f.target.Write(rest[:length])
	}
	return count, err
}

func (f *jsonFilter) writeDelimiter(delimiter byte) error {
	switch {
	case delimiter == '\\':
		f.isEscaped = true
	case f.isInString || delimiter == ']' || delimiter == '}':
		f.depth, f.isInString = f.depth-1, false
	default:
		if !f.target.isInResult && f.isResult(delimiter, f.depth) {
			f.resultDepth = f.depth
			f.target.beginResult()
		}
		f.depth, f.isInString = f.depth+1, delimiter == '"'
	}
	_, err := f.target.Write([]byte{delimiter})
	if f.target.isInResult && f.depth == f.resultDepth {
		return f.target.endResult(mediaTypeJSON)
	}
	return err
}

// messagePackFilter copies a response of the batch protocol to target, and marks its results.
type messagePackFilter struct {
	source  *bufio.Reader
	target  *resultBuffer
	decoder *msgpack.Decoder
	encoder *msgpack.Encoder
}

func filterMessagePack(target *resultBuffer, source io.Reader) error {
	buffered := bufio.NewReader(source) // which keeps the decoder from reading ahead
	return messagePackFilter{buffered, target, msgpack.NewDecoder(buffered), msgpack.NewEncoder(target)}.copyValues(1, 0)
}

func (f messagePackFilter) copyValues(count, depth int) (err error) {
	for ; count > 0 && err == nil; count-- {
		if depth == batchResultDepth {
			f.target.beginResult()
		}
		if err = f.copyValue(depth); err == nil && depth == batchResultDepth {
			err = f.target.endResult(mediaTypeMessagePack)
		}
	}
	return err
}

// copyValue writes a string as bytes, which the decoder takes for the same.
func (f messagePackFilter) copyValue(depth int) error {
	const partFieldDepth = batchResultDepth + 3
	switch code, err := f.decoder.PeekCode(); {
	case err != nil:
		return err
	case depth > partFieldDepth || msgpcode.IsExt(code):
		return fmt.Errorf("unexpected code %#x at depth %d", code, depth)
	case msgpcode.IsBin(code) || msgpcode.IsString(code):
		length, err := f.decoder.DecodeBytesLen()
		if err = errors.Join(err, f.encoder.EncodeBytesLen(length)); err == nil {
			_, err = io.CopyN(f.target, f.source, int64(length))
		}
		return err
	case msgpcode.IsFixedMap(code) || code == msgpcode.Map16 || code == msgpcode.Map32:
		length, err := f.decoder.DecodeMapLen()
		return errors.Join(err, f.encoder.EncodeMapLen(length), f.copyValues(2*length, depth+1))
	case msgpcode.IsFixedArray(code) || code == msgpcode.Array16 || code == msgpcode.Array32:
		length, err := f.decoder.DecodeArrayLen()
		return errors.Join(err, f.encoder.EncodeArrayLen(length), f.copyValues(length, depth+1))
	}
	scalar, err := f.decoder.DecodeRaw()
	return errors.Join(err, scalar.EncodeMsgpack(f.encoder))
}
