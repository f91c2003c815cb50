package simstage

import "encoding/binary"

const wordBytes = 8

// EncodePayload returns the payload of a simulated document. It is at least 8
// bytes long, whatever payloadBytes is.
func EncodePayload(documentID uint64, payloadBytes int) []byte {
	payload := make([]byte, max(payloadBytes, wordBytes))
	binary.LittleEndian.PutUint64(payload, documentID)
	fillPadding(payload[wordBytes:], documentID)
	return payload
}

// fillPadding fills padding with the SplitMix64 sequence of seed.
func fillPadding(padding []byte, seed uint64) {
	for len(padding) > 0 {
		seed += 0x9e3779b97f4a7c15
		z := (seed ^ seed>>30) * 0xbf58476d1ce4e5b9
		z = (z ^ z>>27) * 0x94d049bb133111eb
		var word [wordBytes]byte
		binary.LittleEndian.PutUint64(word[:], z^z>>31)
		padding = padding[copy(padding, word[:]):]
	}
}
