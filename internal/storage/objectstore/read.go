package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"

	"github.com/zeebo/xxh3"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
)

// These errors come from a store that works. Any other one may be an outage.
var (
	ErrForeign = errors.New("the stream has no such object")
	ErrLost    = errors.New("the object is missing or damaged")
)

// Open returns the content of object, which must be one of stream's.
func (s *Store) Open(ctx context.Context, stream string, object *pb.Object) (io.ReadCloser, error) {
	name, isValid := objectname.Parse(object.GetName())
	if !isValid || !name.BelongsTo(s.clusterID, stream) {
		return nil, ErrForeign
	}
	r := &verifyingReader{object: object, remainingBytes: object.SizeBytes, hasher: xxh3.New(), watchdog: s.startWatchdog(ctx)}
	defer r.watchdog.pause()
	sizeBytes := object.SizeBytes
	open := func() (io.ReadCloser, error) { return s.openAnyCopy(r.watchdog.ctx, name, sizeBytes) }
	var err error
	if s.directory != "" {
		r.source, err = pipeFile(r.watchdog.ctx, open)
	} else {
		r.source, err = open()
	}
	if err != nil {
		defer r.watchdog.stop()
		return nil, fmt.Errorf("open an object: %w", r.watchdog.explainError(err))
	}
	return r, nil
}

// openAnyCopy returns ErrLost only if every location of name is known to lack it.
func (s *Store) openAnyCopy(ctx context.Context, name objectname.Name, sizeBytes int64) (io.ReadCloser, error) {
	isOwn := name.RestoreID == s.restoreID
	if s.directory != "" && isOwn {
		s.isClusterDirectoryRequired.Store(true) // the reference proves a write
	}
	reader, err := s.openKey(ctx, s.formatKey(name), sizeBytes)
	if errors.Is(err, ErrLost) && !isOwn {
		reader, err = s.openEarlierCopy(ctx, name, sizeBytes) // the backup may have had no objects
	}
	return reader, err
}

// openEarlierCopy tries the cluster that wrote name, and then each one that a restore may have given a copy.
func (s *Store) openEarlierCopy(ctx context.Context, name objectname.Name, sizeBytes int64) (io.ReadCloser, error) {
	reader, err := s.openKey(ctx, name.String(), sizeBytes)
	if !errors.Is(err, ErrLost) {
		return reader, err
	}
	for listing := s.bucket.List(&blob.ListOptions{Prefix: s.clusterID + "/", Delimiter: "/"}); errors.Is(err, ErrLost); {
		listed, listError := listing.Next(ctx)
		if errors.Is(listError, io.EOF) {
			break
		} else if listError != nil {
			return nil, listError
		}
		if restoreID, parseError := strconv.ParseUint(path.Base(listed.Key), 10, 64); parseError == nil {
			earlier := Store{clusterID: s.clusterID, restoreID: restoreID}
			reader, err = s.openKey(ctx, earlier.formatKey(name), sizeBytes)
		}
	}
	return reader, err
}

// openKey confirms "not found", which is also the answer of a proxy without a route and of an empty mount point.
func (s *Store) openKey(ctx context.Context, key string, sizeBytes int64) (io.ReadCloser, error) {
	reader, err := s.bucket.NewReader(ctx, key, nil)
	switch {
	case err == nil && reader.Size() == sizeBytes:
		return reader, nil
	case err == nil:
		defer reader.Close()
		return nil, s.explainSizeMismatch(ctx, key, reader.Size(), sizeBytes)
	case gcerrors.Code(err) != gcerrors.NotFound:
		return nil, err
	}
	if exists, checkError := s.hasKey(ctx, key); exists || checkError != nil {
		return nil, cmp.Or(checkError, err)
	}
	return nil, fmt.Errorf("%w: %s does not exist", ErrLost, key)
}

// explainSizeMismatch returns ErrLost unless the response, of actualBytes, may be the error page of a proxy.
func (s *Store) explainSizeMismatch(ctx context.Context, key string, actualBytes, expectedBytes int64) error {
	if s.directory == "" {
		if listed, err := s.listFirstObject(ctx, key); listed == nil || listed.Size == expectedBytes {
			return cmp.Or(err, fmt.Errorf("the response for %s has %d bytes, which the listing does not confirm", key, actualBytes))
		}
	}
	return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrLost, key, actualBytes, expectedBytes)
}

func (s *Store) hasKey(ctx context.Context, key string) (bool, error) {
	if s.directory != "" {
		return s.hasFile(key)
	}
	listed, err := s.listFirstObject(ctx, key)
	return listed != nil, err
}

// ReadAll returns the content of object, which must be one of stream's.
func (s *Store) ReadAll(ctx context.Context, stream string, object *pb.Object) ([]byte, error) {
	reader, err := s.Open(ctx, stream, object)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content := make([]byte, object.SizeBytes)
	_, err = io.ReadFull(reader, content)
	return content, err
}

type verifyingReader struct {
	source         io.ReadCloser
	object         *pb.Object
	remainingBytes int64
	hasher         *xxh3.Hasher
	watchdog       *watchdog
}

// Read withholds the last bytes of damaged content, so a caller that knows the size notices too.
func (r *verifyingReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	r.watchdog.resume()
	count, err := r.source.Read(buffer)
	r.watchdog.pause()
	_, _ = r.hasher.Write(buffer[:count]) // never fails
	if int64(count) >= r.remainingBytes {
		checksum := r.hasher.Sum128().Bytes()
		if !bytes.Equal(checksum[:], r.object.Checksum) {
			return 0, fmt.Errorf("%w: %s has the checksum %x, expected %x", ErrLost, r.object.Name, checksum, r.object.Checksum)
		}
	} else if err != nil {
		// The cause may be io.EOF, which must not look like the end of the content.
		return 0, errors.New("read an object: " + r.watchdog.explainError(err).Error())
	}
	r.remainingBytes -= int64(count)
	return count, nil
}

func (r *verifyingReader) Close() error {
	defer r.watchdog.stop()
	return r.source.Close()
}
