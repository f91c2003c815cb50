package simstage

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

const wordBytes = 8

// EncodePayload returns the payload of a simulated document. It is at least 8
// bytes long, whatever payloadBytes is.
func EncodePayload(documentID uint64, payloadBytes int) []byte {
	payload := make([]byte, max(payloadBytes, wordBytes))
	binary.LittleEndian.PutUint64(payload, documentID)
	fillPadding(payload[wordBytes:], documentID)
	return payload
}

// countEffectBytes returns the length of effect[stageIndex].
func countEffectBytes(stageIndex int) int { return (3 + stageIndex) * wordBytes }

// countOutputBytes returns the length of output[stageIndex].
func countOutputBytes(stageIndex, payloadBytes int) int {
	return max(payloadBytes, countEffectBytes(stageIndex)-wordBytes)
}

// readDocumentID returns a payload's first word. A shorter payload, such as one
// typed by hand, is extended with zeros.
func readDocumentID(payload []byte) uint64 {
	var word [wordBytes]byte
	copy(word[:], payload)
	return binary.LittleEndian.Uint64(word[:])
}

// countNonces returns the number of nonces in an output, up to maxCount. They end where the padding that the last one seeds begins.
func countNonces(output []byte, maxCount int) int {
	readWord := func(index int) uint64 { return binary.LittleEndian.Uint64(output[index*wordBytes:]) }
	maxCount = min(maxCount, max(len(output)/wordBytes-1, 0))
	for count := 1; count < maxCount; count++ {
		var padding [wordBytes]byte
		fillPadding(padding[:], readWord(0)^readWord(count))
		if binary.LittleEndian.Uint64(padding[:]) == readWord(count+1) {
			return count
		}
	}
	return maxCount
}

// fillEffect executes the stage at stageIndex: it fills effect with the nonceCount nonces
// of input and a new one. Those of the other stages stay 0.
func fillEffect(effect, payload, input []byte, nonceCount, stageIndex int) {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(payload) // never fails
	_, _ = digest.Write(input)
	binary.LittleEndian.PutUint64(effect, readDocumentID(payload))
	binary.LittleEndian.PutUint64(effect[wordBytes:], digest.Sum64())
	nonceOffset := countEffectBytes(stageIndex) - wordBytes
	if len(input) > wordBytes {
		copy(effect[2*wordBytes:][:nonceCount*wordBytes], input[wordBytes:])
	}
	binary.LittleEndian.PutUint64(effect[nonceOffset:], rand.Uint64())
}

// fillOutput fills output with that of the execution that produced effect.
func fillOutput(output, effect []byte) {
	header := effect[wordBytes:]
	seed := binary.LittleEndian.Uint64(header) ^ binary.LittleEndian.Uint64(header[len(header)-wordBytes:])
	fillPadding(output[copy(output, header):], seed)
}

// fillPadding fills padding with the SplitMix64 sequence of seed.
func fillPadding(padding []byte, seed uint64) {
	for len(padding) > 0 {
		seed += 0x9e3779b97f4a7c15
		z := (seed ^ seed>>30) * 0xbf58476d1ce4e5b9
		z = (z ^ z>>27) * 0x94d049bb133111eb
		if z ^= z >> 31; len(padding) < wordBytes {
			copy(padding, binary.LittleEndian.AppendUint64(make([]byte, 0, wordBytes), z))
			return
		}
		binary.LittleEndian.PutUint64(padding, z)
		padding = padding[wordBytes:]
	}
}
