package simstage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
)

// RecordKind is what the index service did with a write.
type RecordKind byte

// The record kinds of the package comment.
const (
	RecordApplied RecordKind = 1 + iota
	RecordDuplicate
	RecordAppended
)

const (
	recordHeaderBytes = 3
	maxRecordBytes    = recordHeaderBytes + 2*math.MaxUint8
)

// Record is one attempted write.
type Record struct {
	Kind   RecordKind
	Key    string
	Effect []byte
}

// encodedRecord is a complete record in the file's format.
type encodedRecord []byte

func (r encodedRecord) kind() RecordKind { return RecordKind(r[0]) }
func (r encodedRecord) key() []byte      { return r[recordHeaderBytes:][:r[1]] }
func (r encodedRecord) effect() []byte   { return r[recordHeaderBytes+int(r[1]):] }

func appendRecord(buffer []byte, kind RecordKind, key string, effect []byte) []byte {
	buffer = append(buffer, byte(kind), byte(len(key)), byte(len(effect)))
	return append(append(buffer, key...), effect...)
}

// cutRecord returns the first record of data, or nil if it is incomplete.
func cutRecord(data []byte) encodedRecord {
	if len(data) < recordHeaderBytes {
		return nil
	}
	sizeBytes := recordHeaderBytes + int(data[1]) + int(data[2])
	if len(data) < sizeBytes {
		return nil
	}
	return encodedRecord(data[:sizeBytes])
}

// ReadRecords calls visit for each record of a record file. Record.Effect is
// valid only during the call.
func ReadRecords(path string, visit func(Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return scanRecords(file, func(record encodedRecord) error {
		return visit(Record{Kind: record.kind(), Key: string(record.key()), Effect: record.effect()})
	})
}

func scanRecords(file *os.File, visit func(encodedRecord) error) error {
	reader := bufio.NewReaderSize(file, 1<<20)
	for {
		data, err := reader.Peek(maxRecordBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		record := cutRecord(data)
		if record == nil {
			return nil
		}
		if record.kind() < RecordApplied || record.kind() > RecordAppended {
			return fmt.Errorf("%s is not a record file: a record has kind %d", file.Name(), record.kind())
		}
		if err := visit(record); err != nil {
			return err
		}
		_, _ = reader.Discard(len(record)) // the bytes are buffered
	}
}
