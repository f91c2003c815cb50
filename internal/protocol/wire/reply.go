package wire

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
)

// PackReply returns the form of reply that a leader sends.
func PackReply(reply *pb.Reply) *Reply {
	packed := &Reply{
		Tag: reply.Tag, Status: reply.Status, Term: reply.RequestId.GetTerm(), Sequence: reply.RequestId.GetSequence(),
		Error: reply.Error, DeadlineUs: reply.DeadlineUs, Duplicate: reply.Duplicate, Late: reply.Overdue,
		Generation: reply.Generation, LatestGeneration: reply.LatestGeneration, Progress: reply.Progress,
	}
	if reply.Outcome != nil {
		packed.Outcome = PackOutcome(reply.Outcome).Encode()
	}
	return packed
}

// UnpackReplies reverses PackReply for the replies of one cell, which the result aliases.
func UnpackReplies(cell int, packed []*Reply) ([]*pb.Reply, error) {
	replies, storage, ids := make([]*pb.Reply, len(packed)), make([]pb.Reply, len(packed)), make([]pb.RequestID, len(packed))
	var outcome PackedOutcome
	for index, source := range packed {
		reply, id := &storage[index], &ids[index]
		reply.Tag, reply.Status, reply.Error = source.Tag, source.Status, source.Error
		reply.DeadlineUs, reply.Duplicate = source.DeadlineUs, source.Duplicate
		reply.Overdue, reply.Progress = source.Late, source.Progress
		reply.Generation, reply.LatestGeneration = source.Generation, source.LatestGeneration
		if source.Term != 0 {
			reply.RequestId, id.Cell, id.Term, id.Sequence = id, uint32(cell), source.Term, source.Sequence
		}
		if source.Status == pb.Status_STATUS_FINISHED {
			outcome = PackedOutcome{Timings: outcome.Timings[:0]}
			if err := outcome.UnmarshalVTUnsafe(source.Outcome); err != nil {
				return nil, fmt.Errorf("decode the outcome of request %s: %w", id.Format(), err)
			}
			reply.Outcome = outcome.Unpack()
		}
		replies[index] = reply
	}
	return replies, nil
}
