package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/testfuzz"
)

func FuzzOutputEncoding(f *testing.F) {
	object := &pb.Object{Name: "name", SizeBytes: 1}
	testfuzz.AddMutations(f, EncodeOutput(nil, object))
	testfuzz.AddMutations(f, EncodePartList(&PartList{JoinStep: 2, Parts: []*Part{{Object: object, ResumePoint: &Checkpoint{InputObject: object}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := EncodeOutput(data, nil)
		require.NoError(t, ValidateOutput(encoded))
		point := NewResumePoint(1, encoded)
		require.True(t, bytes.Equal(data, point.Input) && point.InputObject == nil && point.PartList == nil, "content has become %v", point)
		require.True(t, bytes.Equal(encoded, point.EncodeInput()))

		_ = ValidateOutput(data)
		NewResumePoint(1, data).ListObjects()
	})
}

// requireSameDecoding compares the decoder that reserves columns with the generated one.
func requireSameDecoding[Message interface {
	ReserveColumns([]byte)
	UnmarshalVTUnsafe([]byte) error
	MarshalVT() ([]byte, error)
}](t *testing.T, reserved, plain Message, data []byte) (isValid bool) {
	reserved.ReserveColumns(data)
	isValid = reserved.UnmarshalVTUnsafe(data) == nil
	require.Equal(t, isValid, plain.UnmarshalVTUnsafe(data) == nil)
	if isValid {
		require.Equal(t, encodeMessage(plain), encodeMessage(reserved))
	}
	return isValid
}

func FuzzMessageFromWorker(f *testing.F) {
	result := newTestGroupResult()
	result.SetResumeInput(1, []byte("input"))
	result.SetSkipTarget(0, "stage")
	testfuzz.AddMutations(f, encodeMessage(&FromWorker{Result: result}))
	f.Fuzz(func(t *testing.T, data []byte) { requireSameDecoding(t, &FromWorker{}, &FromWorker{}, data) })
}

func FuzzMessageToWorker(f *testing.F) {
	batch := NewBatch(1, 1, 0, 2)
	batch.AddItem([]byte("accept"), nil, 0, 1)
	batch.AddItem([]byte("accept"), []byte("input"), 0, 1)
	batch.IsTransactional = []bool{true}
	transfer := &Transfer{Items: []*Item{{Route: []uint32{0, 1}}, {Route: []uint32{0}}}}
	batch.Forwardings = []*Forwarding{{Transfer: transfer, Indexes: []uint32{0, 1}, QueueUs: []uint32{1, 2}}}
	testfuzz.AddMutations(f, encodeMessage(&ToWorker{Batch: batch}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message := &ToWorker{}
		if !requireSameDecoding(t, message, &ToWorker{}, data) || message.Batch == nil || !message.Batch.HasEqualColumns() {
			return
		}
		result := NewGroupResult(len(message.Batch.Accepts), message.Batch.CountMembers())
		for item := range result.EnteredStages {
			result.EnteredStages[item] = uint32(message.Batch.CountMembers())
		}
		for _, forwarding := range message.Batch.TakeForwardings(result) {
			message.Batch.Forward(forwarding, result)
		}
	})
}

func FuzzGatewayMessages(f *testing.F) {
	outcome := &pb.Outcome{Result: []byte("result"), Stages: []*pb.StageTiming{{Attempts: 1}}}
	testfuzz.AddMutations(f, encodeMessage(&ToGateway{Replies: []*Reply{PackReply(&pb.Reply{Status: pb.Status_STATUS_FINISHED, Outcome: outcome}), {Tag: 2}}}))
	testfuzz.AddMutations(f, encodeMessage(&FromGateway{Submissions: []*Submission{{Request: &pb.Request{Key: "key"}}, {}}}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_ = new(FromGatewayDecoder).UnmarshalVTUnsafe(data)
		if decoder := new(ToGatewayDecoder); decoder.UnmarshalVTUnsafe(data) == nil {
			_, _ = UnpackReplies(0, decoder.Message.Replies)
		}
	})
}
