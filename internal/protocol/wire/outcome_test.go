package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

func TestPackingKeepsEveryFieldOfAnOutcome(t *testing.T) {
	timing := &pb.StageTiming{BudgetUs: 1, QueueUs: 2, RunUs: 3, BatchSize: 4, Attempts: 5}
	outcome := &pb.Outcome{Result: []byte("result"), Error: &pb.Error{Code: "code"}, CompletedLate: true, Stages: []*pb.StageTiming{{}, timing}}
	outcome.ResultObject, outcome.StageOrder = &pb.Object{Name: "name"}, []uint32{1, 0}
	outcome.PartCounts, outcome.BacklogUs = &pb.PartCounts{Total: 3, Failed: 1}, 5e6
	for _, message := range []proto.Message{timing, outcome} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			if !message.ProtoReflect().Has(fields.Get(index)) && fields.Get(index).Name() != "packed_stages" {
				t.Errorf("%s is new: pack it and change the ledger's format version", fields.Get(index).FullName())
			}
		}
	}
	if actual := PackOutcome(outcome).Unpack(); !proto.Equal(actual, outcome) {
		t.Fatalf("Unpack = %v, expected %v", actual, outcome)
	}

	timing.RunUs = 1 << 31
	reply := &pb.Reply{Tag: 1, Status: pb.Status_STATUS_FINISHED, RequestId: &pb.RequestID{Cell: 2, Term: 3, Sequence: 4}, Outcome: outcome}
	var decoder ToGatewayDecoder
	require.NoError(t, decoder.UnmarshalVTUnsafe(encodeMessage(&ToGateway{Replies: []*Reply{PackReply(reply)}})))
	relayed, err := UnpackReplies(2, decoder.Message.Replies)
	require.NoError(t, err)
	require.Empty(t, relayed[0].Outcome.Stages)
	require.Empty(t, relayed[0].Outcome.ProtoReflect().GetUnknown(), "PackedOutcome has a field that Outcome lacks")
	relayed[0].Outcome = relayed[0].Outcome.WithStages()
	require.True(t, proto.Equal(reply, relayed[0]), "got %v, expected %v", relayed[0], reply)
}

func TestTimingOfALowerIDLeavesOtherCopiesUnchanged(t *testing.T) {
	shared := SetTiming(nil, 2, &pb.StageTiming{Attempts: 3})
	extended := SetTiming(shared, 1, &pb.StageTiming{Attempts: 1})
	require.Equal(t, PackTimings([]*pb.StageTiming{{}, {Attempts: 1}, {Attempts: 3}}), extended)
	require.Equal(t, PackTimings([]*pb.StageTiming{{}, {}, {Attempts: 3}}), shared)
}
