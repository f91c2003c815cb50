package raftlog

import (
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	// minCompressedRoundTrip is the round trip from which a link's entries are compressed. A faster link has
	// no backlog, and its bytes cost less CPU than compressing them; see journal/replication-bytes.md.
	minCompressedRoundTrip = 5 * time.Millisecond
	// Compression may be what removed the backlog, so it continues for 30 s.
	compressionProbeCount = 300
)

// compressedEnvelope is encoded with compressed entries. The goroutine that writes the link
// does that, so it is not done under the node's mutex.
type compressedEnvelope struct {
	*logpb.Envelope
	once sync.Once
}

func (e *compressedEnvelope) EstimateSize() int { return e.Envelope.SizeVT() }
func (e *compressedEnvelope) Prefetch()         {}

func (e *compressedEnvelope) SizeVT() int {
	e.once.Do(func() { compressEntries(e.Raft) })
	return e.Envelope.SizeVT()
}

// compressEntries modifies the entries of message, but not the data that they share with the log.
func compressEntries(message *logpb.RaftMessage) {
	message.IsCompressed = true
	for _, entry := range message.Entries {
		entry.Data = s2.Encode(nil, entry.Data)
	}
}

// decompressEntries accepts a nil message.
func decompressEntries(message *logpb.RaftMessage) error {
	if !message.GetIsCompressed() {
		return nil
	}
	message.IsCompressed = false
	for _, entry := range message.Entries {
		// Decode reports an invalid length.
		if sizeBytes, _ := s2.DecodedLen(entry.Data); sizeBytes > transport.MaxFrameBytes {
			return fmt.Errorf("entry %d has %d bytes, limit is %d", entry.Index, sizeBytes, transport.MaxFrameBytes)
		}
		data, err := s2.Decode(nil, entry.Data)
		if err != nil {
			return fmt.Errorf("decompress entry %d: %w", entry.Index, err)
		}
		entry.Data = data
	}
	return nil
}
