package raftlog

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

func TestFollowersShareTheCompressionOfTheSameEntryOnly(t *testing.T) {
	var compressor entryCompressor
	compress := func(term uint64, data string) *logpb.RaftMessage {
		message := &logpb.RaftMessage{Entries: []*logpb.Entry{{Index: 7, Term: term, Data: []byte(data)}}}
		compressor.wrapEnvelope(&logpb.Envelope{Raft: message}).SizeVT()
		return message
	}
	first, second, replaced := compress(1, "original"), compress(1, "original"), compress(2, "replaced")
	require.Same(t, &first.Entries[0].Data[0], &second.Entries[0].Data[0])
	for message, expected := range map[*logpb.RaftMessage]string{first: "original", second: "original", replaced: "replaced"} {
		require.NoError(t, decompressEntries(message))
		require.Equal(t, expected, string(message.Entries[0].Data))
	}
}

func TestAnIncompressibleEntryExemptsTheNextOnes(t *testing.T) {
	var compressor entryCompressor
	compress := func(index uint64, data []byte) {
		compressor.wrapEnvelope(&logpb.Envelope{Raft: &logpb.RaftMessage{Entries: []*logpb.Entry{{Index: index, Data: data}}}}).SizeVT()
	}
	isExempt := func(index uint64) bool { return compressor.isExempt([]*logpb.Entry{{Index: index}}) }
	data := make([]byte, minSampleBytes)
	compress(1, data)
	require.False(t, isExempt(2), "zeros shrink")
	_, _ = rand.Read(data)
	compress(2, data[:100])
	require.False(t, isExempt(3), "a small entry is no sample")
	compress(3, data)
	require.True(t, isExempt(4))
	require.True(t, isExempt(3+exemptEntryCount))
	require.False(t, isExempt(4+exemptEntryCount))
}
