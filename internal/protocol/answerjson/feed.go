package answerjson

import pb "example.com/vireo/api/vireov1"

// NewFeedDocument converts a record of an outcome feed, which it aliases. Late starts as CompletedLate.
func NewFeedDocument(stream string, record *pb.Effect, stageNames []string) *Document {
	completion := record.GetCompletion()
	reply := &pb.Reply{Status: pb.Status_STATUS_FINISHED, RequestId: record.RequestId, Outcome: completion.GetOutcome(), DeadlineUs: completion.GetDeadlineUs()}
	reply.Generation, reply.LatestGeneration = completion.GetGeneration(), completion.GetGeneration()
	return NewDocument(stream, record.Key, reply, stageNames)
}
