package httpstage

import (
	"bytes"
	"encoding/json"

	"github.com/vmihailenco/msgpack/v5"
)

// mediaType names an encoding of the protocol's messages. MessagePack has the same
// keys as JSON, and carries bytes without base64.
type mediaType string

const (
	mediaTypeJSON        mediaType = "application/json"
	mediaTypeMessagePack mediaType = "application/msgpack"
)

// encodeMessage returns message in about sizeHintBytes, or more.
func (encoding mediaType) encodeMessage(message any, sizeHintBytes int) ([]byte, error) {
	if encoding == mediaTypeJSON {
		return json.Marshal(message)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, sizeHintBytes))
	encoder := msgpack.NewEncoder(buffer)
	encoder.SetCustomStructTag("json")
	err := encoder.Encode(message)
	return buffer.Bytes(), err
}

// decodeMessage refuses unknown keys, because a misspelled "effect" or "final"
// would otherwise be lost silently.
func (encoding mediaType) decodeMessage(body []byte, message any) error {
	if encoding == mediaTypeJSON {
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		return decoder.Decode(message)
	}
	decoder := msgpack.NewDecoder(bytes.NewReader(body))
	decoder.SetCustomStructTag("json")
	decoder.DisallowUnknownFields(true)
	return decoder.Decode(message)
}

// decodedList is a list in a response.
type decodedList[T any] []T

// DecodeMsgpack grows the list as elements arrive. The library would allocate
// whatever length a corrupt response declares.
func (list *decodedList[T]) DecodeMsgpack(decoder *msgpack.Decoder) error {
	count, err := decoder.DecodeArrayLen()
	for ; err == nil && count > 0; count-- {
		var item T
		err = decoder.Decode(&item)
		*list = append(*list, item)
	}
	return err
}
