package ledger

import "encoding/binary"

// Pebble's keys. Integers are big-endian.
//
//	'c' stream, 0, expiry (8) term (8) sequence (8)  -> wire.FailureContent
//	'd' digest of a waiting request's key (16)       -> its 'q' key
//	'f' offset of the last effect (8)                -> wire.FeedBlock
//	'h' Unix second (8) log index (8) position (4)   -> wire.HistoryRecord.data
//	'k' stream, 0, expiry (8) term (8) sequence (8)  -> wire.StoredFailure
//	'l' stream, 0, expiry (8) term (8) sequence (8)  -> wire.StoredFailure without the error's message, once its retry has an outcome
//	'o' stream, 0, offset of the last outcome (8)    -> wire.FeedBlock
//	'p'                                              -> highest log index of any batch (8)
//	'q' stream, 0, due clock (8) term (8) sequence (8) -> the wire.Accept of a waiting request
//	'r' stream, 0, offset of an outcome (8)          -> the name of its result's object
//	's' stream                                       -> startedRange.lastHeadKey
//	'u' log index (8)                                -> a batch that undoes the entry's changes of 'd' and 'q'
//
// Within a prefix other than 'd', keys arrive in order and expire in order, so compaction rarely
// rewrites a value and one range deletion removes many.
const (
	contentPrefix  = 'c'
	digestPrefix   = 'd'
	feedPrefix     = 'f'
	historyPrefix  = 'h'
	failurePrefix  = 'k'
	retriedPrefix  = 'l'
	outcomePrefix  = 'o'
	progressPrefix = 'p'
	queuePrefix    = 'q'
	resultPrefix   = 'r'
	lastHeadPrefix = 's'
	undoPrefix     = 'u'
)

// makeFeedPrefix relies on a stream's name having no control character.
func makeFeedPrefix(feed string) []byte {
	if feed == EffectFeed {
		return []byte{feedPrefix}
	}
	return append(append([]byte{outcomePrefix}, feed...), 0)
}

func makeFeedKey(feed string, lastOffset uint64) []byte {
	return binary.BigEndian.AppendUint64(makeFeedPrefix(feed), lastOffset)
}

func makeResultKey(stream string, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{resultPrefix}, stream...), 0), offset)
}

// makeHistoryKey returns the prefix of the history keys of unixSecond.
func makeHistoryKey(unixSecond int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{historyPrefix}, uint64(max(unixSecond, 0)))
}

func makeProgressKey() []byte {
	return []byte{progressPrefix}
}
