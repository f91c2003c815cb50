package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	// A record is overwritten in place. It is aligned, so it lies within one sector and is never torn.
	recordBytes = 64
	// A record of statesFileName has a State in its low byte, and above that the first-sent time.
	stateRecordBytes = 8
)

// record is what is stored of one document, in the order of its fields.
type record struct {
	State  State
	IsLate bool
	// IsChanged means that the source has other content under the key than was sent.
	IsChanged bool
	// IsUnlisted means that the source no longer has the key.
	IsUnlisted bool
	// Cell, Term and Sequence are the request's ID. Term is 0 while that is unknown.
	Cell           uint32
	Term, Sequence uint64
	FirstSentUs    int64
	// Fingerprint is that of the content that was sent. It is zero in a record from statesFileName.
	Fingerprint fingerprint
	// ResubmittedUs is the time of the last resubmission, which no record that was sent before it can undo.
	ResubmittedUs int64
}

func (r record) getReportedState() State {
	if r.IsChanged {
		return StateChanged
	}
	return r.State
}

func (r record) hasFingerprint() bool { return r.Fingerprint != fingerprint{} }

func (r record) getFirstSentTime() time.Time {
	if r.FirstSentUs == 0 {
		return time.Time{}
	}
	return time.UnixMicro(r.FirstSentUs)
}

func (r record) getRequestID() *pb.RequestID {
	if r.Term == 0 {
		return nil
	}
	return &pb.RequestID{Cell: r.Cell, Term: r.Term, Sequence: r.Sequence}
}

// setRequestID ignores nil.
func (r *record) setRequestID(id *pb.RequestID) {
	if id != nil {
		r.Cell, r.Term, r.Sequence = id.Cell, id.Term, id.Sequence
	}
}

// setState forgets the request of a document that becomes unsent.
func (r *record) setState(state State) {
	if state.isUnsent() {
		*r = record{IsUnlisted: r.IsUnlisted, ResubmittedUs: r.ResubmittedUs}
	}
	r.State = state
}

func encodeRecords(records []record) []byte {
	content, _ := binary.Append(nil, binary.LittleEndian, records) // every field has a fixed size
	return content
}

// readRecords returns the first count records, from statesFileName if recordsFileName is absent.
func (d Directory) readRecords(count int) ([]record, error) {
	name, sizeBytes := recordsFileName, recordBytes
	file, err := os.Open(d.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		name, sizeBytes = statesFileName, stateRecordBytes
		file, err = os.Open(d.getPath(name))
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, records := make([]byte, count*sizeBytes), make([]record, count)
	if _, err := io.ReadFull(file, content); err != nil {
		return nil, fmt.Errorf("%s is truncated: %w", name, err)
	}
	for index := range records {
		if encoded := content[index*sizeBytes:]; name == statesFileName {
			value := binary.LittleEndian.Uint64(encoded)
			records[index] = record{State: State(value & 0xff), FirstSentUs: int64(value >> 8)}
		} else {
			_, _ = binary.Decode(encoded, binary.LittleEndian, &records[index]) // the length has been checked
		}
		if records[index].State >= StateChanged {
			return nil, fmt.Errorf("record %d of %s is invalid", index, name)
		}
	}
	return records, nil
}
