package recordstore

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"example.com/vireo/internal/protocol/wire"
)

// Scrub verifies every checksum in the files of manifest, reading at most
// bytesPerSecond. Most records are never looked up, so damage would otherwise stay
// hidden until the other members have some too. It skips the files that
// have been removed since, and may run concurrently with any other call.
func (s *Store) Scrub(ctx context.Context, manifest *wire.RecordManifest, bytesPerSecond rate.Limit) error {
	scrubber := scrubber{directory: s.directory, limiter: rate.NewLimiter(bytesPerSecond, sequentialBytes)}
	for _, saved := range manifest.GetClasses() {
		for index, segment := range saved.Segments {
			// The last two segments stay cached, as persistClass leaves them.
			if err := scrubber.verifySegment(ctx, segment, index < len(saved.Segments)-2); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		for _, savedRun := range saved.Runs {
			if err := scrubber.verifyRun(ctx, savedRun); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// CheckFiles returns an error if a file of manifest is missing.
func (s *Store) CheckFiles(manifest *wire.RecordManifest) error {
	for name := range NewVerifiers(s.directory.fs, s.directory.path, manifest) {
		if _, err := s.directory.fs.Stat(s.directory.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// NewVerifiers maps the name of each file of manifest to a function that verifies its checksums in path.
func NewVerifiers(fs vfs.FS, path string, manifest *wire.RecordManifest) map[string]func(context.Context) error {
	scrubber := scrubber{directory: directory{fs, path}, limiter: rate.NewLimiter(rate.Inf, 0)}
	verifiers := map[string]func(context.Context) error{}
	for _, saved := range manifest.GetClasses() {
		for _, segment := range saved.Segments {
			verifiers[formatFileName(segmentPrefix, segment.Number)] = func(ctx context.Context) error { return scrubber.verifySegment(ctx, segment, false) }
		}
		for _, savedRun := range saved.Runs {
			verifiers[formatFileName(runPrefix, savedRun.Number)] = func(ctx context.Context) error { return scrubber.verifyRun(ctx, savedRun) }
		}
	}
	return verifiers
}

// ScanRecords passes every record of manifest in path to visit, expired ones included.
func ScanRecords(fs vfs.FS, path string, manifest *wire.RecordManifest, visit func(Record) error) error {
	var content []byte
	for _, saved := range manifest.GetClasses() {
		for _, segment := range saved.Segments {
			content = slices.Grow(content[:0], int(segment.Length))[:segment.Length]
			err := directory{fs, path}.readFile(formatFileName(segmentPrefix, segment.Number), func(file vfs.File) error {
				_, err := io.ReadFull(file, content)
				return err
			})
			for input, offset := bytes.NewReader(content), 0; err == nil && offset < len(content); {
				var record Record
				if record, err = readRecord(input, int64(offset)); err == nil {
					err = visit(record)
				}
				offset += recordHeaderBytes + len(record.Value) + checksumBytes
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

type scrubber struct {
	directory directory
	limiter   *rate.Limiter
}

// readThrottled passes the first length bytes of a file to verify.
func (s scrubber) readThrottled(ctx context.Context, name string, length int64, verify func(*bufio.Reader) error) error {
	return s.directory.readFile(name, func(file vfs.File) error {
		return verify(bufio.NewReaderSize(throttledReader{ctx, io.LimitReader(file, length), s.limiter}, sequentialBytes))
	})
}

func (s scrubber) verifySegment(ctx context.Context, saved *wire.RecordSegment, evictsPages bool) error {
	name := formatFileName(segmentPrefix, saved.Number)
	err := s.readThrottled(ctx, name, int64(saved.Length), func(input *bufio.Reader) error {
		for offset := int64(0); offset < int64(saved.Length); {
			header, err := input.Peek(recordHeaderBytes)
			if err != nil {
				return err
			}
			sizeBytes := int64(recordHeaderBytes) + int64(binary.LittleEndian.Uint32(header)) + checksumBytes
			if err := verifyNextBytes(input, sizeBytes); err != nil {
				return err
			}
			offset += sizeBytes
		}
		return nil
	})
	if err == nil && evictsPages {
		err = s.directory.readFile(name, evictFromPageCache)
	}
	return err
}

func (s scrubber) verifyRun(ctx context.Context, saved *wire.IndexRun) error {
	pageCount := int64((saved.EntryCount + entriesPerPage - 1) / entriesPerPage)
	footerBytes := pageCount*keyBytes + int64(saved.FilterBytes) + checksumBytes
	return s.readThrottled(ctx, formatFileName(runPrefix, saved.Number), pageCount*pageBytes+footerBytes, func(input *bufio.Reader) error {
		for range pageCount {
			if err := verifyNextBytes(input, pageBytes); err != nil {
				return err
			}
		}
		return verifyNextBytes(input, footerBytes)
	})
}

// verifyNextBytes consumes sizeBytes that end with their checksum. It holds none
// of them, since a footer can take gigabytes and a damaged length can be anything.
func verifyNextBytes(input *bufio.Reader, sizeBytes int64) error {
	var checksum uint32
	for remaining := sizeBytes - checksumBytes; remaining > 0; {
		piece, err := input.Peek(int(min(remaining, sequentialBytes)))
		if err != nil {
			return err
		}
		checksum, remaining = crc32.Update(checksum, castagnoli, piece), remaining-int64(len(piece))
		_, _ = input.Discard(len(piece)) // Peek has buffered them
	}
	var stored uint32
	if err := binary.Read(input, binary.LittleEndian, &stored); err != nil || stored == checksum {
		return err
	}
	return errChecksum
}

type throttledReader struct {
	ctx     context.Context // io.Reader has no other way to take one
	input   io.Reader
	limiter *rate.Limiter
}

// Read reports the end of the input as damage: a scrub reads only listed bytes.
func (r throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if errors.Is(err, io.EOF) && count == 0 {
		return 0, errors.New("the file is corrupt: it ends inside a record or a page")
	}
	return count, cmp.Or(r.limiter.WaitN(r.ctx, count), err)
}
