package ledger

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// ContentHash tells a resend from a different request with the same key. It need
// not resist collisions: only the stream's own clients can construct one.
type ContentHash [16]byte

// HashContent returns the hash of the request's payload, size, type and options.
func HashContent(request *pb.Request) ContentHash {
	var buffer [96]byte
	payloadHash := xxh3.Hash128(request.GetPayload()).Bytes()
	if object := request.GetPayloadObject(); object != nil {
		copy(payloadHash[:], object.Checksum) // the same function of the content
	}
	input := binary.BigEndian.AppendUint64(append(buffer[:0], payloadHash[:]...), uint64(request.GetSizeBytes()))
	hash := xxh3.Hash128(append(input, request.GetType()...)).Bytes()
	if len(request.GetOptions()) > 0 {
		return hashOptions(hash, request.Options)
	}
	return hash
}

// hashOptions extends hash by options, in the order of their names. Its seed separates the result from that of any request without options.
func hashOptions(hash ContentHash, options []*pb.Option) ContentHash {
	const seed = 1
	input := hash[:]
	for _, option := range pb.NewOptions(pb.MergeOptions(nil, options)) {
		input = protowire.AppendString(protowire.AppendString(input, option.Name), option.Value)
	}
	return xxh3.Hash128Seed(input, seed).Bytes()
}

// Record is a retained outcome.
type Record struct {
	ID          *pb.RequestID
	ContentHash ContentHash
	Deadline    time.Duration
	Outcome     *pb.Outcome
	// DueClock is the log clock at which Deadline ends, or 0 if it was not stored.
	DueClock time.Duration
	// Generation and LatestGeneration are 0 unless the key has been retried.
	Generation, LatestGeneration uint32

	payloadNameHash    uint64
	earlierGenerations []*wire.Generation
	// As in wire.StoredRecord.
	expiryClockUS, failureExpiryClockUS int64
}

// fillStoredRecord overwrites stored, which then aliases finished.
func fillStoredRecord(stored *wire.StoredRecord, finished *finishedRequest) {
	id := finished.completion.Id
	stored.Cell, stored.Term, stored.Sequence = id.GetCell(), id.GetTerm(), id.GetSequence()
	stored.ContentHash, stored.DeadlineUs, stored.Outcome = finished.contentHash[:], finished.deadlineUS, finished.completion.Outcome
	stored.PayloadNameHash = finished.payloadNameHash
	stored.DueClockUs = finished.dueClockUS
	stored.EarlierGenerations, stored.ExpiryClockUs, stored.FailureExpiryClockUs = nil, 0, 0
	if details := finished.details; details != nil {
		stored.EarlierGenerations, stored.ExpiryClockUs, stored.FailureExpiryClockUs = details.earlierGenerations, details.expiryClockUS, details.failureExpiryClockUS
	}
}

// decodeRecord returns a Record that aliases value.
func decodeRecord(value []byte) (*Record, error) {
	var stored wire.StoredRecord
	var outcome wire.PackedOutcome
	err := stored.UnmarshalVTUnsafe(value)
	if err == nil {
		err = outcome.UnmarshalVTUnsafe(stored.Outcome)
	}
	if err != nil {
		return nil, fmt.Errorf("decode a record: %w", err)
	}
	if len(stored.ContentHash) != len(ContentHash{}) {
		return nil, fmt.Errorf("a record has a content hash of %d bytes", len(stored.ContentHash))
	}
	var generation uint32
	if len(stored.EarlierGenerations) > 0 {
		generation = uint32(len(stored.EarlierGenerations)) + 1
	}
	return &Record{
		ID:          &pb.RequestID{Cell: stored.Cell, Term: stored.Term, Sequence: stored.Sequence},
		ContentHash: ContentHash(stored.ContentHash),
		Deadline:    wire.FromMicroseconds(stored.DeadlineUs),
		Outcome:     outcome.Unpack(),
		DueClock:    wire.FromMicroseconds(stored.DueClockUs),
		Generation:  generation, LatestGeneration: generation,

		payloadNameHash: stored.PayloadNameHash, earlierGenerations: stored.EarlierGenerations,
		expiryClockUS: stored.ExpiryClockUs, failureExpiryClockUS: stored.FailureExpiryClockUs,
	}, nil
}
