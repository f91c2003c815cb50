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
func (r *Record) BuildOrigin() *wire.RetryOrigin {
	last := &wire.Generation{Id: r.ID, Outcome: wire.PackOutcome(r.Outcome), DeadlineUs: r.Deadline.Microseconds(), DueClockUs: r.DueClock.Microseconds()}
	return &wire.RetryOrigin{Generations: append(slices.Clip(r.earlierGenerations), last), ExpiryClockUs: r.expiryClockUS}
}

// listGenerationIDs returns id and those of earlier. A retry reads outputs that were stored under any of them.
func listGenerationIDs(id *pb.RequestID, earlier []*wire.Generation) []*pb.RequestID {
	ids := []*pb.RequestID{id}
	for _, generation := range earlier {
		ids = append(ids, generation.Id)
	}
	return ids
}
