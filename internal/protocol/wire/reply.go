package wire

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/protofield"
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

// These are the numbers of PackedOutcome.timings, ToGateway.replies and FromGateway.submissions.
const (
	timingsFieldNumber     = 4
	repliesFieldNumber     = 3
	submissionsFieldNumber = 3
)

// ToGatewayDecoder receives each ToGateway of a link. A message overwrites the previous one, and its Replies.
type ToGatewayDecoder struct {
	Message ToGateway
	replies protofield.Slab[Reply, *Reply]
}

// UnmarshalVTUnsafe implements transport.Unmarshaler.
func (d *ToGatewayDecoder) UnmarshalVTUnsafe(data []byte) error {
	d.Message.Reset()
	replies, err := d.replies.Decode(data, repliesFieldNumber, &d.Message, nil)
	d.Message.Replies = replies
	return err
}

// FromGatewayDecoder receives one FromGateway, whose submissions share their allocations.
type FromGatewayDecoder struct {
	Message FromGateway
}

// UnmarshalVTUnsafe implements transport.Unmarshaler.
func (d *FromGatewayDecoder) UnmarshalVTUnsafe(data []byte) error {
	var slab protofield.Slab[Submission, *Submission]
	submissions, err := slab.Decode(data, submissionsFieldNumber, &d.Message, func(submissions []*Submission) {
		requests := make([]pb.Request, len(submissions))
		for index, submission := range submissions {
			submission.Request = &requests[index]
		}
	})
	d.Message.Submissions = submissions
	return err
}

// UnpackReplies reverses PackReply for the replies of one cell, except that each outcome has PackedStages. The result aliases their bytes.
func UnpackReplies(cell int, packed []*Reply) ([]*pb.Reply, error) {
	replies, storage, ids := make([]*pb.Reply, len(packed)), make([]pb.Reply, len(packed)), make([]pb.RequestID, len(packed))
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
			// The other fields of a PackedOutcome are those of an Outcome.
			outcome := &pb.Outcome{}
			err := protofield.Split(source.Outcome, timingsFieldNumber, outcome, func(timings []byte) error {
				outcome.PackedStages = timings
				return nil
			})
			if err != nil {
				return nil, fmt.Errorf("decode the outcome of request %s: %w", id.Format(), err)
			}
			reply.Outcome = outcome
		}
		replies[index] = reply
	}
	return replies, nil
}
