package ledger

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// Only the newest generation of a key is looked up. Its accept, and later its record, holds the outcomes of the earlier ones.

// SelectGeneration returns a generation of the key of r, which is a result of Lookup, or nil if there is none.
func (r *Record) SelectGeneration(generation uint32) *Record {
	if r == nil || int(generation) == len(r.earlierGenerations)+1 {
		return r
	}
	return selectEarlierGeneration(r.earlierGenerations, generation, r.ContentHash)
}

// SelectEarlierGeneration returns a generation before that of accept, or nil if there is none.
func SelectEarlierGeneration(accept *wire.Accept, generation uint32) *Record {
	return selectEarlierGeneration(accept.Origin.GetGenerations(), generation, HashContent(accept.Request))
}

func selectEarlierGeneration(earlier []*wire.Generation, generation uint32, contentHash ContentHash) *Record {
	if generation == 0 || int(generation) > len(earlier) {
		return nil
	}
	selected := earlier[generation-1]
	return &Record{
		ID: selected.Id, ContentHash: contentHash, Outcome: selected.Outcome.Unpack(),
		Deadline: wire.FromMicroseconds(selected.DeadlineUs), DueClock: wire.FromMicroseconds(selected.DueClockUs),
		Generation: generation, LatestGeneration: uint32(len(earlier)) + 1,
	}
}

// BuildOrigin returns the origin of the generation after r, which is a result of Lookup, without its resume point.
// callID identifies the call that starts that generation.
func (r *Record) BuildOrigin(callID uint64) *wire.RetryOrigin {
	last := &wire.Generation{
		Id: r.ID, Outcome: wire.PackOutcome(r.Outcome), DeadlineUs: r.Deadline.Microseconds(), DueClockUs: r.DueClock.Microseconds(), RetryCallId: callID,
	}
	return &wire.RetryOrigin{Generations: append(slices.Clip(r.earlierGenerations), last), ExpiryClockUs: r.expiryClockUS, FailureExpiryClockUs: r.failureExpiryClockUS}
}

// FindRetryID returns the ID of the generation of r's key that the call callID has started, or nil. r is a result of Lookup.
func (r *Record) FindRetryID(callID uint64) *pb.RequestID {
	return findRetryID(r.earlierGenerations, r.ID, callID)
}

// FindRetryID is Record.FindRetryID for a key whose newest generation is accept.
func FindRetryID(accept *wire.Accept, callID uint64) *pb.RequestID {
	return findRetryID(accept.Origin.GetGenerations(), accept.Id, callID)
}

func findRetryID(earlier []*wire.Generation, newestID *pb.RequestID, callID uint64) *pb.RequestID {
	retryID := newestID
	for _, generation := range slices.Backward(earlier) {
		if generation.RetryCallId == callID {
			return retryID
		}
		retryID = generation.Id
	}
	return nil
}

// listGenerationIDs returns id and those of earlier. A retry reads outputs that were stored under any of them.
func listGenerationIDs(id *pb.RequestID, earlier []*wire.Generation) []*pb.RequestID {
	ids := []*pb.RequestID{id}
	for _, generation := range earlier {
		ids = append(ids, generation.Id)
	}
	return ids
}
