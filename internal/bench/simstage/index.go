package simstage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/zeebo/xxh3"
)

// index is the state of the index service. The record file holds the effects;
// memory holds only each key's offset, without pointers, so that the collector
// does not scan tens of millions of keys.
type index struct {
	mutex       sync.Mutex
	file        *os.File
	sizeBytes   int64
	firstWrites map[xxh3.Uint128]int64
}

func openIndex(path string) (*index, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	x := &index{file: file, firstWrites: make(map[xxh3.Uint128]int64)}
	err = scanRecords(file, func(record encodedRecord) error {
		if record.kind() == RecordApplied {
			x.firstWrites[xxh3.Hash128(record.key())] = x.sizeBytes
		}
		x.sizeBytes += int64(len(record))
		return nil
	})
	if err == nil {
		err = file.Truncate(x.sizeBytes) // drops an incomplete last record
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return x, nil
}

// validateWrites checks that writes is a sequence of complete records, each
// asking to be applied or appended.
func validateWrites(writes []byte) error {
	for len(writes) > 0 {
		record := cutRecord(writes)
		if record == nil || (record.kind() != RecordApplied && record.kind() != RecordAppended) {
			return fmt.Errorf("malformed record %d bytes before the end of a request", len(writes))
		}
		writes = writes[len(record):]
	}
	return nil
}

// applyWrites records validated writes, marking the duplicates in place, and
// appends the first write of each duplicate to reply. After an error the index
// must not be used.
func (x *index) applyWrites(writes, reply []byte) ([]byte, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var firstOffsets []int64
	for position := 0; position < len(writes); {
		record := cutRecord(writes[position:])
		if record.kind() == RecordApplied {
			hash := xxh3.Hash128(record.key())
			if offset, isDuplicate := x.firstWrites[hash]; isDuplicate {
				record[0] = byte(RecordDuplicate)
				firstOffsets = append(firstOffsets, offset)
			} else {
				x.firstWrites[hash] = x.sizeBytes + int64(position)
			}
		}
		position += len(record)
	}
	if _, err := x.file.WriteAt(writes, x.sizeBytes); err != nil {
		return nil, err
	}
	x.sizeBytes += int64(len(writes))
	for _, offset := range firstOffsets {
		var data [maxRecordBytes]byte
		if _, err := x.file.ReadAt(data[:], offset); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		reply = append(reply, cutRecord(data[:])...)
	}
	return reply, nil
}
