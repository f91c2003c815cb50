package raftlog

import (
	"fmt"
	"sync"
	"sync/atomic"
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
	// An entry of minSampleBytes or more that keeps over maxCompressedShare of its size exempts the next exemptEntryCount.
	// A node that is short of CPU has long round trips too, and compressing random payloads would add a tenth to its work.
	minSampleBytes     = 16 << 10
	maxCompressedShare = 0.75
	exemptEntryCount   = 64
)

// entryCompressor compresses an entry once for all followers, whose messages are queued one after the other.
type entryCompressor struct {
	lastIndex, lastTerm uint64
	compressLast        func() []byte
	// lastExemptIndex is set by the goroutines that compress.
	lastExemptIndex atomic.Uint64
}

// isExempt reports whether entries follow closely on one that hardly shrank.
func (c *entryCompressor) isExempt(entries []*logpb.Entry) bool {
	return c.lastExemptIndex.Load()-entries[0].Index < exemptEntryCount
}

func (c *entryCompressor) compressEntry(index uint64, data []byte) []byte {
	compressed := s2.Encode(nil, data)
	if len(data) >= minSampleBytes && float64(len(compressed)) > maxCompressedShare*float64(len(data)) {
		c.lastExemptIndex.Store(index + exemptEntryCount)
	}
	return compressed
}

// wrapEnvelope does not compress yet. The goroutine that writes a link does, so it is not done under the node's mutex.
func (c *entryCompressor) wrapEnvelope(envelope *logpb.Envelope) *compressedEnvelope {
	wrapped := &compressedEnvelope{Envelope: envelope}
	for _, entry := range envelope.Raft.Entries {
		if index, data := entry.Index, entry.Data; index != c.lastIndex || entry.Term != c.lastTerm {
			c.lastIndex, c.lastTerm = index, entry.Term
			c.compressLast = sync.OnceValue(func() []byte { return c.compressEntry(index, data) })
		}
		wrapped.compressors = append(wrapped.compressors, c.compressLast)
	}
	return wrapped
}

// compressedEnvelope is encoded with compressed entries.
type compressedEnvelope struct {
	*logpb.Envelope
	// compressors has one element per entry.
	compressors []func() []byte
}

func (e *compressedEnvelope) EstimateSize() int { return e.Envelope.SizeVT() }
func (e *compressedEnvelope) Prefetch()         {}

// SizeVT modifies the entries of the envelope, but not the data that they share with the log.
func (e *compressedEnvelope) SizeVT() int {
	e.Raft.IsCompressed = true
	for index, compress := range e.compressors {
		e.Raft.Entries[index].Data = compress()
	}
	return e.Envelope.SizeVT()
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
