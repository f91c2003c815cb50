package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

func TestEntryBuilderMatchesTheGeneratedEncoder(t *testing.T) {
	var builder EntryBuilder
	for _, recordCount := range []int{3, 0, 1} {
		rest := &LogEntry{ClockUs: 7, Model: []byte("model"), Retries: []*Retry{{Step: 2}}}
		expected := proto.CloneOf(rest)
		for index := range recordCount {
			id := &pb.RequestID{Term: 1, Sequence: uint64(index)}
			accept, checkpoint := &Accept{Id: id}, &Checkpoint{Id: id, Input: make([]byte, 200*index)}
			completion := &Completion{Id: id, Outcome: &PackedOutcome{Timings: []uint32{1, 300}}}
			builder.AddCompletion(completion)
			builder.AddAccept(EncodeAccept(accept))
			builder.AddCheckpoint(checkpoint)
			expected.Accepts, expected.Checkpoints = append(expected.Accepts, accept), append(expected.Checkpoints, checkpoint)
			expected.Completions = append(expected.Completions, completion)
		}
		data, err := builder.Finish(rest)
		require.NoError(t, err)
		var decoded LogEntry
		require.NoError(t, proto.Unmarshal(data, &decoded))
		decoded.LeadingRecordBytes = 0
		require.True(t, proto.Equal(expected, &decoded), "decoded %v", &decoded)

		withoutRecords, err := SkipLeadingRecords(data)
		require.NoError(t, err)
		require.Equal(t, encodeMessage(rest), withoutRecords)
	}
}

func TestSkipLeadingRecordsRejectsATruncatedEntry(t *testing.T) {
	var builder EntryBuilder
	builder.AddAccept(make([]byte, 10))
	data, err := builder.Finish(&LogEntry{})
	require.NoError(t, err)
	_, err = SkipLeadingRecords(data[:len(data)-1])
	require.ErrorContains(t, err, "leading_record_bytes is 12")
}
