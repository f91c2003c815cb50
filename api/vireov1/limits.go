package vireov1

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// Limits on a request and on what a stage returns for it.
const (
	MaxPayloadBytes = 256 << 10 // limits each effect, and each payload and stage output outside the object store
	MaxObjectBytes  = 1 << 30   // limits each payload and stage output in it
	MaxKeyBytes     = 256
	MaxTypeBytes    = 64
	MaxStageCount   = 12 // limits the stages of a cluster file
	MaxStageIDCount = 32 // limits those that a cluster has ever had
)

// Limits on a bulk submission. MaxBulkBytes is that of its HTTP body.
const (
	MaxBulkCount = 1000
	MaxBulkBytes = 8 << 20
)

// CheckRequestLimits returns the first limit that a request's fields exceed, or nil.
func CheckRequestLimits(stream, key, documentType string, payloadBytes int) *Error {
	var message string
	switch {
	case payloadBytes > MaxPayloadBytes:
		return NewPayloadTooLargeError()
	case stream == "" || len(stream) > MaxKeyBytes:
		message = fmt.Sprintf("the stream name has %d bytes; expected 1 to %d", len(stream), MaxKeyBytes)
	case key == "" || len(key) > MaxKeyBytes:
		message = fmt.Sprintf("the idempotency key has %d bytes; expected 1 to %d", len(key), MaxKeyBytes)
	case len(documentType) > MaxTypeBytes:
		message = fmt.Sprintf("type has %d bytes; expected at most %d", len(documentType), MaxTypeBytes)
	case !utf8.ValidString(stream) || !utf8.ValidString(key) || !utf8.ValidString(documentType):
		message = "the stream name, the idempotency key and type must be valid UTF-8"
	case strings.ContainsRune(key, 0):
		// A sink could not store such a key in a PostgreSQL text column.
		message = "the idempotency key must not contain a NUL character"
	default:
		return nil
	}
	return &Error{Code: CodeInvalidRequest, Message: message}
}

// NewPayloadTooLargeError returns the answer to a payload above MaxPayloadBytes that cannot go to an object store.
func NewPayloadTooLargeError() *Error {
	return &Error{Code: CodePayloadTooLarge, Message: fmt.Sprintf(
		"the payload exceeds the limit of %d bytes; a larger one needs object_store in the cluster file", MaxPayloadBytes)}
}
