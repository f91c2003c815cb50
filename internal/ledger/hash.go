package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"math"

	"example.com/vireo/internal/wire"
)

// HashState returns a hash of everything that reads can observe. Ledgers that
// have applied the same entries have equal hashes, whatever their history of
// crashes and snapshots. It reads the whole store.
func (l *Ledger) HashState() (sum [sha256.Size]byte, err error) {
	hasher := sha256.New()
	err = l.read(func(e *engine) error {
		content, err := encodeState(e.captureState())
		if err != nil {
			return err
		}
		hasher.Write(content)
		return errors.Join(e.hashRecords(hasher), e.hashEffects(hasher))
	})
	return [sha256.Size]byte(hasher.Sum(nil)), err
}

// hashRecords covers the live index keys and record blocks.
func (e *engine) hashRecords(hasher hash.Hash) (err error) {
	stored, iterator, err := e.openIterator()
	if err != nil {
		return err
	}
	firstLive := getFirstLiveLocation(stored.clockUS)
	for iterator.SeekGE([]byte{indexPrefix}); iterator.Valid(); iterator.Next() {
		key := iterator.Key()
		if key[0] == progressPrefix {
			continue
		}
		if block := parseLocation(key); block.expiryMS >= firstLive.expiryMS && block.firstRecord < stored.recordCount {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return errors.Join(err, iterator.Close())
			}
			hasher.Write(key)
			hasher.Write(binary.AppendUvarint(nil, uint64(len(value))))
			hasher.Write(value)
		}
	}
	return iterator.Close()
}

func (e *engine) hashEffects(hasher hash.Hash) error {
	effects, err := e.readEffects(e.progress.stored.Load().feedStart, math.MaxInt)
	if err != nil {
		return err
	}
	encoded, err := (&wire.FeedBlock{Effects: effects}).MarshalVT()
	hasher.Write(encoded)
	return err
}
