package gateway

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/bytebudget"
)

// minUploadBytesPerSecond keeps a slow client from holding its reservation for ever.
const minUploadBytesPerSecond = 16 << 10

// transferBudget divides the memory for transfers between streams.
type transferBudget struct {
	mutex     sync.Mutex
	freeBytes int64
	heldBytes map[string]int64
}

func newTransferBudget(totalBytes int64) *transferBudget {
	return &transferBudget{freeBytes: totalBytes, heldBytes: map[string]int64{}}
}

// reserve returns nil if stream may not have sizeBytes more.
func (b *transferBudget) reserve(stream string, sizeBytes int64) (release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if sizeBytes > b.freeBytes || !bytebudget.IsWithinShare(b.heldBytes[stream], b.freeBytes) {
		return nil
	}
	b.freeBytes -= sizeBytes
	b.heldBytes[stream] += sizeBytes
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.freeBytes += sizeBytes
		b.heldBytes[stream] -= sizeBytes
	}
}

// uploadBody is a large payload as its client sends it. It fails if that is too slow, too
// long, or not of the declared length.
type uploadBody struct {
	source io.Reader
	// authorization is checked again at the end, because an upload can outlast its token.
	authorization string
	// setDeadline makes the reads of source fail at a time; the zero time means never.
	setDeadline func(time.Time) error
	// declaredBytes is -1 if the length is unknown.
	declaredBytes, maxBytes int64

	readBytes int64
	// hasher, if set, gets all that is read from source.
	hasher *xxh3.Hasher
	// lag is how far the client is behind minUploadBytesPerSecond.
	lag time.Duration
	// failure is set if the client caused the last error.
	failure *pb.Error
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	_ = b.setDeadline(startedAt.Add(clientTimeout - b.lag))
	count, err := b.source.Read(buffer)
	_ = b.setDeadline(time.Time{})
	b.lag = max(b.lag+time.Since(startedAt)-time.Duration(count)*time.Second/minUploadBytesPerSecond, 0)
	b.readBytes += int64(count)
	if b.hasher != nil {
		_, _ = b.hasher.Write(buffer[:count]) // it never fails
	}
	switch {
	case b.readBytes > b.maxBytes:
		b.failure = newTooLargeError(b.maxBytes)
	case err != nil && err != io.EOF:
		b.failure = describeBodyError(err)
	case b.declaredBytes >= 0 && (b.readBytes > b.declaredBytes || err != nil && b.readBytes < b.declaredBytes):
		b.failure = newInvalidError("read %d bytes of the payload; expected %d", b.readBytes, b.declaredBytes)
	default:
		return count, err
	}
	return 0, fmt.Errorf("%s: %s", b.failure.Code, b.failure.Message)
}

func newTooLargeError(maxBytes int64) *pb.Error {
	return &pb.Error{Code: pb.CodePayloadTooLarge, Message: fmt.Sprintf(
		"the payload exceeds the limit of %d bytes, which object_store.max_payload_mib sets", maxBytes)}
}

// describeBodyError does not call a stalled body invalid, since the same call can succeed, or may have already.
func describeBodyError(err error) *pb.Error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return &pb.Error{Code: pb.CodeUnavailable, Message: fmt.Sprintf("the body exceeded the read timeout of %v", clientTimeout)}
	}
	return newInvalidError("read the body: %v", err)
}
