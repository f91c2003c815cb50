package ledger

import "encoding/binary"

// Pebble's keys. Integers are big-endian.
//
//	'f' offset of the last effect (8)                -> wire.FeedBlock
//	'h' Unix second (8) log index (8) position (4)   -> wire.HistoryRecord.data
//	'p'                                              -> log index of the last batch (8)
//
// Within a prefix, keys arrive in order and expire in order, so compaction rarely
// rewrites a value and one range deletion removes many.
const (
	feedPrefix     = 'f'
	historyPrefix  = 'h'
	progressPrefix = 'p'
)

func makeFeedKey(lastOffset uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{feedPrefix}, lastOffset)
}

// makeHistoryKey returns the prefix of the history keys of unixSecond.
func makeHistoryKey(unixSecond int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{historyPrefix}, uint64(max(unixSecond, 0)))
}

func makeProgressKey() []byte {
	return []byte{progressPrefix}
}
