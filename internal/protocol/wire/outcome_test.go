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
	outcome.PartCounts = &pb.PartCounts{Total: 3, Failed: 1}
	for _, message := range []proto.Message{timing, outcome} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			if !message.ProtoReflect().Has(fields.Get(index)) {
				t.Errorf("%s is new: pack it and change the ledger's format version", fields.Get(index).FullName())
			}
		}
	}
	if actual := PackOutcome(outcome).Unpack(); !proto.Equal(actual, outcome) {
		t.Fatalf("Unpack = %v, expected %v", actual, outcome)
	}
}

func TestTimingOfALowerIDLeavesOtherCopiesUnchanged(t *testing.T) {
	shared := SetTiming(nil, 2, &pb.StageTiming{Attempts: 3})
	extended := SetTiming(shared, 1, &pb.StageTiming{Attempts: 1})
	require.Equal(t, PackTimings([]*pb.StageTiming{{}, {Attempts: 1}, {Attempts: 3}}), extended)
	require.Equal(t, PackTimings([]*pb.StageTiming{{}, {}, {Attempts: 3}}), shared)
}
