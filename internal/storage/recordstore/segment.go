package recordstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/slot"
)

// A segment file is a sequence of records, with little-endian integers:
//
//	value length (4) | expiry in microseconds (8) | digest (16) | value | CRC-32C (4)
const (
	expiryOffset      = 4
	digestOffset      = expiryOffset + 8
	recordHeaderBytes = digestOffset + len(slot.Digest{})

	// MaxValueBytes keeps a corrupt length from causing a huge allocation.
	MaxValueBytes = 64 << 20
	// maxSegmentBytes ends a segment. Its last record may take it past this.
	maxSegmentBytes = 128 << 20
	// writebackBytes is a multiple of the page size, so no page is written twice.
	writebackBytes = 128 << 10
	// firstReadBytes covers a typical record in one system call.
	firstReadBytes = 1024
)

// Record is a stored value.
type Record struct {
	Digest slot.Digest
	// Expiry is the first time, on the caller's clock, at which the record is absent.
	Expiry time.Duration
	Value  []byte
}

// location is a segment's number and a byte offset in it.
type location struct {
	segment, offset uint32
}

// segment describes a segment file. Only the writing goroutine changes it.
type segment struct {
	number    uint32
	length    uint32
	maxExpiry time.Duration
	file      vfs.File
	// closeAt ends a segment that fills slowly, so that it can expire.
	closeAt time.Duration
	// startedBytes is the length up to which the kernel was told to write.
	startedBytes uint32
}

// write appends data, which length already counts. Small steps of writeback leave
// little for Persist to sync, and hardly delay the Raft log's syncs on the same disk.
func (s *segment) write(data []byte) error {
	if _, err := s.file.Write(data); err != nil {
		return err
	}
	if end := s.length / writebackBytes * writebackBytes; end > s.startedBytes {
		startWriteback(s.file, int64(s.startedBytes), int64(end-s.startedBytes))
		s.startedBytes = end
	}
	return nil
}

func appendRecord(buffer []byte, record Record) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(record.Value)))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(record.Expiry.Microseconds()))
	buffer = append(append(buffer, record.Digest[:]...), record.Value...)
	return appendChecksum(buffer, start)
}

func readRecord(file io.ReaderAt, offset int64) (Record, error) {
	buffer := make([]byte, firstReadBytes)
	count, err := file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return Record{}, err
	}
	valueBytes := binary.LittleEndian.Uint32(buffer)
	if valueBytes > MaxValueBytes || count < firstReadBytes && int(valueBytes) > count {
		return Record{}, fmt.Errorf("the file is corrupt: the record at offset %d claims %d bytes", offset, valueBytes)
	}
	if size := recordHeaderBytes + int(valueBytes) + checksumBytes; size <= count {
		buffer, err = verifyChecksum(buffer[:size])
	} else {
		buffer, err = readVerified(file, make([]byte, size), offset)
	}
	if err != nil {
		return Record{}, err
	}
	return Record{
		Digest: slot.Digest(buffer[digestOffset:]),
		Expiry: time.Duration(binary.LittleEndian.Uint64(buffer[expiryOffset:])) * time.Microsecond,
		Value:  buffer[recordHeaderBytes:],
	}, nil
}

func (d directory) readRecordAt(at location) (record Record, err error) {
	err = d.readFile(formatFileName(segmentPrefix, at.segment), func(file vfs.File) error {
		record, err = readRecord(file, int64(at.offset))
		return err
	})
	return record, err
}
