package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"gocloud.dev/blob"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
)

const (
	partBytes, concurrentParts = 8 << 20, 4
	// The S3 driver reads s3MultipartBytes before it decides to send parts. It then allocates all of them at once.
	s3MultipartBytes = 16 << 20
	// MaxBufferBytes is what one Write holds at most. The S3 driver fills one part while it sends the others.
	MaxBufferBytes = s3MultipartBytes + (concurrentParts+1)*partBytes
	// minProxyBytesPerSecond is the lowest rate at which a proxy is expected to forward what it has buffered.
	minProxyBytesPerSecond = 128 << 10
	probesPerStallTimeout  = 4
)

// EstimateBufferBytes returns the memory of a Write of sizeBytes, which is negative if the size is unknown.
func (s *Store) EstimateBufferBytes(sizeBytes int64) int64 {
	if isS3 := s.versions != nil; sizeBytes < 0 || isS3 && sizeBytes >= s3MultipartBytes {
		return MaxBufferBytes
	}
	return min(sizeBytes, MaxBufferBytes)
}

// Write stores the content of source under name. It returns an error of source unwrapped.
// getLogIndex may be nil. It is called after the last read, while the object does not exist yet.
func (s *Store) Write(ctx context.Context, name objectname.Name, source io.Reader, getLogIndex func() uint64) (*pb.Object, error) {
	startedAt := time.Now()
	content := &contentSource{source: source, hasher: xxh3.New(), watchdog: s.startWatchdog(ctx), getLogIndex: getLogIndex}
	defer content.watchdog.stop()
	var err error
	if key := s.formatKey(name); s.directory != "" {
		// A write that is only cancelled is awaited, so that it creates no file after this call.
		err = callFileSystem(content.watchdog.stall, func() error { return s.writeFile(content.watchdog.ctx, key, content) })
	} else {
		if s.slowUploadBytes.Load() > 0 { // a first stall is reported at once, since the store may confirm no write at all
			go s.probeDuringUpload(content.watchdog)
		}
		err = s.bucket.Upload(content.watchdog.ctx, key, content, &blob.WriterOptions{
			ContentType: "application/octet-stream", BufferSize: partBytes, MaxConcurrency: concurrentParts,
		})
	}
	content.mutex.Lock()
	defer content.mutex.Unlock()
	if content.err != nil && !content.isComplete() {
		return nil, content.err
	}
	isLargeUpload := s.directory == "" && float64(content.sizeBytes) > s.stallTimeout.Seconds()*minProxyBytesPerSecond
	if isLargeUpload && time.Since(startedAt) >= s.stallTimeout {
		s.slowUploadBytes.Store(content.sizeBytes)
	} else if isLargeUpload && err == nil && content.sizeBytes >= s.slowUploadBytes.Load() {
		s.slowUploadBytes.Store(0)
	}
	if err == nil && content.watchdog.lacksETag.Load() {
		content.watchdog.recordProgress()
		err = s.confirmWrite(content.watchdog.ctx, s.formatKey(name), content.sizeBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("write an object: %w", content.watchdog.explainError(err))
	}
	checksum := content.hasher.Sum128().Bytes()
	return &pb.Object{Name: name.String(), SizeBytes: content.sizeBytes, Checksum: checksum[:], LogIndex: content.logIndex}, nil
}

// confirmWrite never returns ErrLost, since a write that a proxy has discarded is an outage.
func (s *Store) confirmWrite(ctx context.Context, key string, sizeBytes int64) error {
	reader, err := s.openKey(ctx, key, sizeBytes)
	if err != nil {
		return errors.New("the response has no ETag, and a read does not confirm the write: " + err.Error())
	}
	return reader.Close()
}

// probeDuringUpload runs until the upload that w guards has ended. A proxy that buffers requests hides their progress.
// So an answer to a listing counts as progress, for as long as the proxy may need to forward the unconfirmed bytes.
func (s *Store) probeDuringUpload(w *watchdog) {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(w.timeout / probesPerStallTimeout):
		}
		if w.estimateForwardingTime() > w.timeout && s.CheckAccess(w.ctx) == nil {
			w.recordProgress()
		}
	}
}

// contentSource observes what a driver reads.
type contentSource struct {
	source      io.Reader
	watchdog    *watchdog
	getLogIndex func() uint64

	// mutex keeps an abandoned write from using source after Write has returned.
	mutex     sync.Mutex
	hasher    *xxh3.Hasher
	sizeBytes int64
	logIndex  uint64
	// err is the first one of source or of file, which may be io.EOF.
	err error
}

// Read never returns data together with an error, so the driver has everything when getLogIndex is called.
func (c *contentSource) Read(buffer []byte) (count int, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := context.Cause(c.watchdog.ctx); err != nil {
		return 0, err
	}
	c.watchdog.pause()
	defer c.watchdog.resume()
	if c.err == nil {
		count, c.err = c.source.Read(buffer)
		_, _ = c.hasher.Write(buffer[:count]) // never fails
		c.sizeBytes += int64(count)
	}
	if count > 0 || c.err == nil {
		return count, nil
	}
	if c.getLogIndex != nil {
		c.logIndex, c.getLogIndex = c.getLogIndex(), nil
	}
	return 0, c.err
}

func (c *contentSource) isComplete() bool {
	return c.err == io.EOF //nolint:errorlint // a failure that wraps io.EOF is not the end of the content
}
