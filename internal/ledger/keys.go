package ledger

import (
	"encoding/binary"

	"example.com/vireo/internal/slot"
)

// The store's keys. Integers are big-endian.
//
//	'f' last offset (8)            -> wire.FeedBlock
//	'h' second (8) entry (8+4)     -> wire.HistoryRecord.data
//	'i' digest (16) location (12)  -> empty
//	'p'                            -> log index of the last batch (8)
//	'r' location (12)              -> wire.RecordBlock
//
// An entry is a log index and a position within that entry.
//
// A location is an expiry in log-clock milliseconds (6) and the number of the
// block's first record (6). Only index keys arrive in random order, and they are
// small. Blocks arrive in key order, so compaction rarely rewrites them, and
// expired ones form a prefix of their range.
//
// The location is in the index key, not in its value, so that expiry can delete
// the key without reading it even if the digest has a newer record by then.
const (
	feedPrefix     = 'f'
	historyPrefix  = 'h'
	indexPrefix    = 'i'
	progressPrefix = 'p'
	recordPrefix   = 'r'

	locationSize = 12
	// indexPrefixSize is the part of an index key that Bloom filters cover.
	indexPrefixSize = 1 + len(slot.Digest{})
	indexKeySize    = indexPrefixSize + locationSize
	recordKeySize   = 1 + locationSize
	feedKeySize     = 1 + 8
)

type location struct {
	expiryMS    uint64
	firstRecord uint64
}

// getFirstLiveLocation returns the least location that has not expired at clockUS.
func getFirstLiveLocation(clockUS int64) location {
	return location{expiryMS: uint64(clockUS)/1000 + 1}
}

func (l location) appendTo(key []byte) []byte {
	key = binary.BigEndian.AppendUint64(key, l.expiryMS<<16|l.firstRecord>>32)
	return binary.BigEndian.AppendUint32(key, uint32(l.firstRecord))
}

// parseLocation returns the location that ends an index key or a record key.
func parseLocation(key []byte) location {
	suffix := key[len(key)-locationSize:]
	high := binary.BigEndian.Uint64(suffix)
	return location{expiryMS: high >> 16, firstRecord: high&0xffff<<32 | uint64(binary.BigEndian.Uint32(suffix[8:]))}
}

func appendIndexKey(key, digest []byte, l location) []byte {
	return l.appendTo(append(append(key, indexPrefix), digest...))
}

func makeRecordKey(l location) []byte {
	return l.appendTo(append(make([]byte, 0, recordKeySize), recordPrefix))
}

func makeFeedKey(lastOffset uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, feedKeySize), feedPrefix), lastOffset)
}

// makeHistoryKey returns the prefix of the history keys of unixSecond.
func makeHistoryKey(unixSecond int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{historyPrefix}, uint64(max(unixSecond, 0)))
}

func makeProgressKey() []byte {
	return []byte{progressPrefix}
}
