// Package slot maps a request's stream and key to a digest, a slot and a cell.
//
// The mapping is part of the disk and wire formats: every gateway must route a
// duplicate to the cell that holds its original, so it can never change. A slot
// is the first two bytes of the digest, which every stored outcome carries. The cells
// that a cluster is created with get contiguous ranges of slots, and each added
// cell takes an equal share of the slots of every earlier one.
//
// An earlier cell logs a fence, after which it accepts no new key in those slots, and keeps the requests that it has. While it holds
// moved keys, a gateway asks it first, without the payload, and the new owner only if the key is not there. That lasts until its last such request
// has finished and every outcome that it had by then has expired. A retry of a moved key or a raised retention prolongs it.
package slot

import (
	"crypto/sha256"
	"encoding/binary"
)

// Count is the number of slots.
const Count = 1 << 16

// Digest identifies a stream and key. It is a truncated SHA-256, so a client
// cannot construct a key that collides with a key of another stream.
type Digest [16]byte

// Hash returns the digest of stream and key.
func Hash(stream, key string) Digest {
	var buffer [192]byte
	// The length prefix separates ("ab", "c") from ("a", "bc").
	input := binary.AppendUvarint(buffer[:0], uint64(len(stream)))
	input = append(append(input, stream...), key...)
	sum := sha256.Sum256(input)
	return Digest(sum[:])
}

// Slot returns the slot that the digest belongs to.
func (d Digest) Slot() uint16 {
	return binary.BigEndian.Uint16(d[:])
}

// FindCell returns the index, in [0, cellCount), of the first owner of the digest's slot in a cluster
// that was created with cellCount cells.
func (d Digest) FindCell(cellCount int) int {
	return int(d.Slot()) * cellCount / Count
}
