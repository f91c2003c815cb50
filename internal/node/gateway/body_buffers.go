package gateway

import (
	"errors"
	"io"
	"net/http"

	pb "example.com/vireo/api/vireov1"
)

var errBuffersFull = errors.New("the stream has reached its share of the buffers")

// bodyReservation is what one HTTP request holds of maxBufferedBytes, within the share of its stream.
type bodyReservation struct {
	gateway   *Gateway
	stream    *streamEntry
	sizeBytes int64
}

// grow returns false, and reserves nothing, if the stream has reached its share.
func (r *bodyReservation) grow(byteCount int64) (isReserved bool) {
	limit := sharedLimit{totalAmount: maxBufferedBytes, usedAmount: r.gateway.bufferedBytes.Load() + byteCount}
	if !limit.allows(r.stream, r.stream.usage.bodyBytes.Load()) {
		return false
	}
	r.addBytes(byteCount)
	return true
}

// release may be repeated.
func (r *bodyReservation) release() { r.addBytes(-r.sizeBytes) }

func (r *bodyReservation) addBytes(byteCount int64) {
	if byteCount != 0 {
		r.sizeBytes += byteCount
		r.stream.usage.bodyBytes.Add(byteCount)
		r.gateway.bufferedBytes.Add(byteCount)
	}
}

func (r *bodyReservation) describeLimit(code string) *pb.Error {
	return &pb.Error{Code: code, Message: describeShareLimit(r.stream.Name, "buffers")}
}

// readBody reserves copyCount times the body's size: at once if that is declared, and otherwise as the body arrives.
// It stops after maxBytes+1 bytes of the latter. The error is errBuffersFull if the stream has reached its share.
func (r *bodyReservation) readBody(request *http.Request, maxBytes, copyCount int64) ([]byte, error) {
	if request.ContentLength < 0 {
		return r.readChunkedBody(io.LimitReader(request.Body, maxBytes+1), copyCount)
	}
	if !r.grow(copyCount * request.ContentLength) {
		return nil, errBuffersFull
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	return body, err
}

func (r *bodyReservation) readChunkedBody(source io.Reader, copyCount int64) ([]byte, error) {
	reader := &reservingReader{source, *r, copyCount}
	body, err := io.ReadAll(reader)
	*r = reader.reservation
	return body, err
}

// reservingReader has a copy of the reservation, so that one for a declared length needs no allocation.
type reservingReader struct {
	source      io.Reader
	reservation bodyReservation
	copyCount   int64
}

func (r *reservingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if count > 0 && !r.reservation.grow(r.copyCount*int64(count)) {
		return 0, errBuffersFull
	}
	return count, err
}
