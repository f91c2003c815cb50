package recordstore

import (
	"encoding/binary"
	"math/bits"
)

// A key sets one bit in each 32-bit word of one block, so a probe costs one cache
// miss. At 16 bits per key, 0.13% of absent keys pass.
const (
	filterBlockBytes  = 32
	filterBytesPerKey = 2
)

// filter is a split-block Bloom filter of uniformly random keys. The high bits of
// a key choose its block, so adding sorted keys writes memory sequentially.
type filter []byte

func measureFilter(keyCount uint64) (sizeBytes int) {
	return int((keyCount*filterBytesPerKey/filterBlockBytes + 1) * filterBlockBytes)
}

func (f filter) getBlock(key uint64) *[filterBlockBytes]byte {
	index, _ := bits.Mul64(key, uint64(len(f)/filterBlockBytes))
	return (*[filterBlockBytes]byte)(f[index*filterBlockBytes:])
}

// filterMask is the bits of one key in a block, as four pairs of words.
type filterMask [filterBlockBytes / 8]uint64

// computeMask takes five of the key's low 40 bits for each word.
func computeMask(key uint64) (mask filterMask) {
	for index := range mask {
		mask[index] = 1<<(key&31) | 1<<(32+key>>5&31)
		key >>= 10
	}
	return mask
}

func (f filter) add(key uint64) {
	block := f.getBlock(key)
	for index, expected := range computeMask(key) {
		binary.LittleEndian.PutUint64(block[8*index:], binary.LittleEndian.Uint64(block[8*index:])|expected)
	}
}

// mayContain has no data-dependent branch, so the processor overlaps the cache
// misses of consecutive calls.
func (f filter) mayContain(key uint64, mask *filterMask) bool {
	block := f.getBlock(key)
	var missing uint64
	for index, expected := range mask {
		missing |= expected &^ binary.LittleEndian.Uint64(block[8*index:])
	}
	return missing == 0
}
