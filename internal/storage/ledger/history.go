package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"example.com/vireo/internal/protocol/wire"
)

// History is diagnostic and no promise depends on it, so it expires by the
// wall-clock seconds of newer records and is not part of the state hash.
const (
	historyRetentionSeconds = 7 * 24 * 3600
	historyTrimSeconds      = 3600
)

func (e *encoder) encodeHistory(batch *pebble.Batch, index uint64, records []*wire.HistoryRecord) error {
	for position, record := range records {
		key := binary.BigEndian.AppendUint64(makeHistoryKey(record.UnixSecond), index)
		if err := batch.Set(binary.BigEndian.AppendUint32(key, uint32(position)), record.Data, nil); err != nil {
			return err
		}
		if start := record.UnixSecond - historyRetentionSeconds; start >= e.historyStart+historyTrimSeconds {
			if err := batch.DeleteRange(makeHistoryKey(e.historyStart), makeHistoryKey(start), nil); err != nil {
				return err
			}
			e.historyStart = start
		}
	}
	return nil
}

// ReadHistory returns the data of the history records whose Unix second is in
// [fromSecond, toSecond], ordered by second and then by log position. It stops
// after the record with which their size reaches maxBytes.
func (l *Ledger) ReadHistory(fromSecond, toSecond int64, maxBytes int) (records [][]byte, err error) {
	end := makeHistoryKey(min(toSecond, math.MaxInt64-1) + 1)
	err = l.read(func(e *engine) error {
		iterator, err := e.db.NewIter(&pebble.IterOptions{UpperBound: end})
		if err != nil {
			return err
		}
		for iterator.SeekGE(makeHistoryKey(fromSecond)); iterator.Valid() && maxBytes > 0; iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return errors.Join(err, iterator.Close())
			}
			records = append(records, bytes.Clone(value))
			maxBytes -= len(value)
		}
		return iterator.Close()
	})
	return records, err
}
