package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"maps"
	"math"
	"slices"

	"example.com/vireo/internal/protocol/wire"
)

// HashState returns a hash of everything that reads can observe. Ledgers that
// have applied the same entries have equal hashes, whatever their history of
// crashes and snapshots. It reads the whole store.
func (l *Ledger) HashState() (sum [sha256.Size]byte, err error) {
	hasher := sha256.New()
	err = l.readQueues(func(e *engine) error {
		var captured *wire.LedgerState
		e.inspectState(func(s *state) { captured = s.capture() })
		content, err := encodeState(captured)
		if err != nil {
			return err
		}
		hasher.Write(content)
		return errors.Join(e.hashRecords(hasher), e.hashEffects(hasher), e.hashQueues(hasher))
	})
	return [sha256.Size]byte(hasher.Sum(nil)), err
}

func (e *engine) hashRecords(hasher hash.Hash) error {
	records, err := e.records.ListRecords(wire.FromMicroseconds(e.progress.stored.Load().clockUS))
	for _, record := range records {
		hasher.Write(binary.AppendVarint(binary.AppendVarint(record.Digest[:], int64(record.Expiry)), int64(len(record.Value))))
		hasher.Write(record.Value)
	}
	return err
}

func (e *engine) hashEffects(hasher hash.Hash) error {
	feeds := e.progress.stored.Load().feeds
	var all wire.FeedBlock
	for _, feed := range slices.Sorted(maps.Keys(feeds)) {
		starts := []uint64{feeds[feed].StartOffset}
		for _, gap := range slices.Concat(feeds[feed].Gaps, feeds[feed].ExpiredRanges) {
			starts = append(starts, gap.EndOffset)
		}
		for _, start := range starts {
			// A range is out of range if it is empty, or has left the feed.
			effects, err := e.readEffects(feed, start, math.MaxInt, math.MaxInt)
			if err != nil && !errors.Is(err, ErrOffsetOutOfRange) {
				return err
			}
			all.Effects = append(all.Effects, effects...)
		}
	}
	encoded, err := all.MarshalVT()
	hasher.Write(encoded)
	return err
}
