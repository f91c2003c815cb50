package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/wire"
)

// timingFieldCount is the number of fields of pb.StageTiming.
const timingFieldCount = 5

// ContentHash tells a resend from a different request with the same key. It need
// not resist collisions: only the stream's own clients can construct one.
type ContentHash [16]byte

// HashContent returns the hash of the request's payload, size and type.
func HashContent(request *pb.Request) ContentHash {
	var buffer [96]byte
	payloadHash := xxh3.Hash128(request.GetPayload()).Bytes()
	input := binary.BigEndian.AppendUint64(append(buffer[:0], payloadHash[:]...), uint64(request.GetSizeBytes()))
	return xxh3.Hash128(append(input, request.GetType()...)).Bytes()
}

// Record is a retained outcome.
type Record struct {
	ID          *pb.RequestID
	ContentHash ContentHash
	Deadline    time.Duration
	Outcome     *pb.Outcome
}

// fillStoredRecord overwrites stored, reusing its slices.
func fillStoredRecord(stored *wire.StoredRecord, finished finishedRequest) {
	accept, outcome := finished.accept, finished.outcome
	digest := slot.Hash(accept.Request.GetStream(), accept.Request.GetKey())
	contentHash := HashContent(accept.Request)
	stored.Digest = append(stored.Digest[:0], digest[:]...)
	stored.ContentHash = append(stored.ContentHash[:0], contentHash[:]...)
	stored.Cell, stored.Term, stored.Sequence = accept.Id.GetCell(), accept.Id.GetTerm(), accept.Id.GetSequence()
	stored.DeadlineUs = accept.DeadlineUs
	stored.Result, stored.Error, stored.CompletedLate = outcome.GetResult(), outcome.GetError(), outcome.GetCompletedLate()
	stored.Timings = stored.Timings[:0]
	for _, timing := range outcome.GetStages() {
		stored.Timings = append(stored.Timings, timing.BudgetUs, timing.QueueUs, timing.RunUs, timing.BatchSize, timing.Attempts)
	}
}

// decodeRecordBlock returns records that alias value.
func decodeRecordBlock(value []byte) ([]*wire.StoredRecord, error) {
	var block wire.RecordBlock
	if err := block.UnmarshalVTUnsafe(value); err != nil {
		return nil, fmt.Errorf("decode a record block: %w", err)
	}
	for index, stored := range block.Records {
		if len(stored.Digest) != len(slot.Digest{}) || len(stored.ContentHash) != len(ContentHash{}) || len(stored.Timings)%timingFieldCount != 0 {
			return nil, fmt.Errorf("record %d of a record block has a field of invalid length", index)
		}
	}
	return block.Records, nil
}

// copyRecord returns a Record that shares no memory with stored.
func copyRecord(stored *wire.StoredRecord) *Record {
	outcome := &pb.Outcome{Result: bytes.Clone(stored.Result), CompletedLate: stored.CompletedLate}
	if stored.Error != nil {
		outcome.Error = &pb.Error{Code: strings.Clone(stored.Error.Code), Message: strings.Clone(stored.Error.Message)}
	}
	for fields := range slices.Chunk(stored.Timings, timingFieldCount) {
		outcome.Stages = append(outcome.Stages, &pb.StageTiming{
			BudgetUs: fields[0], QueueUs: fields[1], RunUs: fields[2], BatchSize: fields[3], Attempts: fields[4],
		})
	}
	return &Record{
		ID:          &pb.RequestID{Cell: stored.Cell, Term: stored.Term, Sequence: stored.Sequence},
		ContentHash: ContentHash(stored.ContentHash),
		Deadline:    time.Duration(stored.DeadlineUs) * time.Microsecond,
		Outcome:     outcome,
	}
}
