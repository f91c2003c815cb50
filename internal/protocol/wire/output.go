package wire

import (
	"bytes"
	"errors"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// Between workers and leaders, a stage's output is one of
//
//	content                             if that does not begin with outputMarker
//	outputMarker, literalTag, content   if it does
//	outputMarker, objectTag, an encoded pb.Object
//	partListPrefix, an encoded PartList
//
// So dispatchers carry plain bytes, a usual output costs nothing, and no content can pass
// for a reference. The log never holds this form: its records have a field for each case.
const (
	outputMarker = "\xffvireo\x00\x9c\x1e\xd4\x6b\x83\x2f\xa7\x51"
	literalTag   = "L"
	objectTag    = "O"
)

// EncodeOutput returns the form in which object travels, or content if object is nil. It
// may return content itself.
func EncodeOutput(content []byte, object *pb.Object) []byte {
	switch {
	case object != nil:
		return slices.Concat([]byte(outputMarker+objectTag), encodeMessage(object))
	case HasOutputMarker(content):
		return slices.Concat([]byte(outputMarker+literalTag), content)
	}
	return content
}

// DecodeOutput reverses EncodeOutput. Its results alias encoded.
func DecodeOutput(encoded []byte) (content []byte, object *pb.Object) {
	if !HasOutputMarker(encoded) {
		return encoded, nil
	}
	object = &pb.Object{}
	reference, isReference := bytes.CutPrefix(encoded, []byte(outputMarker+objectTag))
	if isReference && object.UnmarshalVTUnsafe(reference) == nil {
		return nil, object
	}
	return bytes.TrimPrefix(encoded, []byte(outputMarker+literalTag)), nil
}

// HasOutputMarker is false for the bytes that EncodeOutput and DecodeOutput leave as they are.
func HasOutputMarker(data []byte) bool {
	return len(data) >= len(outputMarker) && string(data[:len(outputMarker)]) == outputMarker
}

// ValidateOutput returns an error unless encoded has the form of EncodeOutput or EncodePartList.
func ValidateOutput(encoded []byte) error {
	if !HasOutputMarker(encoded) || bytes.HasPrefix(encoded, []byte(outputMarker+literalTag)) {
		return nil
	}
	if _, object := DecodeOutput(encoded); object == nil && DecodePartList(encoded) == nil {
		return errors.New("the output is neither content, a reference to an object nor a list of parts")
	}
	return nil
}
