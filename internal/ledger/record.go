package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	pb "example.com/vireo/api/vireov1"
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
	contentHash := HashContent(accept.Request)
	stored.ContentHash = append(stored.ContentHash[:0], contentHash[:]...)
	stored.Cell, stored.Term, stored.Sequence = accept.Id.GetCell(), accept.Id.GetTerm(), accept.Id.GetSequence()
	stored.DeadlineUs = accept.DeadlineUs
	stored.Result, stored.Error, stored.CompletedLate = outcome.GetResult(), outcome.GetError(), outcome.GetCompletedLate()
	stored.Timings = stored.Timings[:0]
	for _, timing := range outcome.GetStages() {
		stored.Timings = append(stored.Timings, timing.BudgetUs, timing.QueueUs, timing.RunUs, timing.BatchSize, timing.Attempts)
	}
}

// decodeRecord returns a Record that aliases value.
func decodeRecord(value []byte) (*Record, error) {
	var stored wire.StoredRecord
	if err := stored.UnmarshalVTUnsafe(value); err != nil {
		return nil, fmt.Errorf("decode a record: %w", err)
	}
	if len(stored.ContentHash) != len(ContentHash{}) || len(stored.Timings)%timingFieldCount != 0 {
		return nil, fmt.Errorf("a record has a content hash of %d bytes and %d timing fields", len(stored.ContentHash), len(stored.Timings))
	}
	outcome := &pb.Outcome{Result: stored.Result, Error: stored.Error, CompletedLate: stored.CompletedLate}
	for fields := range slices.Chunk(stored.Timings, timingFieldCount) {
		outcome.Stages = append(outcome.Stages, &pb.StageTiming{
			BudgetUs: fields[0], QueueUs: fields[1], RunUs: fields[2], BatchSize: fields[3], Attempts: fields[4],
		})
	}
	return &Record{
		ID:          &pb.RequestID{Cell: stored.Cell, Term: stored.Term, Sequence: stored.Sequence},
		ContentHash: ContentHash(stored.ContentHash),
		Deadline:    toDuration(stored.DeadlineUs),
		Outcome:     outcome,
	}, nil
}
