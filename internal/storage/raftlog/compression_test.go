package raftlog

import (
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
