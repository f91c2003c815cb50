// Package history records what clients sent and received during a run, and the
// side effects that the run caused.
//
// A history is written as a stream and read one partition at a time, so neither
// side needs memory in proportion to the run's length. All records of one
// document belong to one partition, in every file of a run; reading the same
// partition from several files merges them.
//
// A file is the line "vireo-history 1\n" and a sequence of frames:
//
//	tag       uint16  a partition index, tagHeader, tagStatus or tagTrailer
//	length    uint32  of the body
//	checksum  uint32  CRC-32C of tag, length and body
//	body              a message of history.proto, compressed as one S2 block
//
// Integers are little-endian. The header is the first frame and the trailer is
// the last.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"
)

// PartitionCount is part of the file format.
const PartitionCount = 1 << partitionBits

const (
	formatName    = "vireo-history "
	formatLine    = formatName + "1\n"
	partitionBits = 8

	tagStatus  = 0xfffd
	tagHeader  = 0xfffe
	tagTrailer = 0xffff

	frameHeaderBytes = 10
	checksumOffset   = 6
	// maxBodyBytes bounds what a damaged length field can make a reader allocate.
	maxBodyBytes = 64 << 20
)

// getPartition spreads IDs by Fibonacci hashing, because they are often
// sequential or share their low bits.
func getPartition(documentID uint64) int {
	return int(documentID * 0x9e3779b97f4a7c15 >> (64 - partitionBits))
}

// encodeFrame returns the frame of message, in buffer if that is large enough.
func encodeFrame(buffer []byte, tag uint16, message []byte) []byte {
	if size := frameHeaderBytes + s2.MaxEncodedLen(len(message)); cap(buffer) < size {
		buffer = make([]byte, size)
	}
	body := s2.Encode(buffer[frameHeaderBytes:cap(buffer)], message)
	frame := buffer[:frameHeaderBytes+len(body)]
	binary.LittleEndian.PutUint16(frame, tag)
	binary.LittleEndian.PutUint32(frame[2:], uint32(len(body)))
	binary.LittleEndian.PutUint32(frame[checksumOffset:], computeChecksum(frame))
	return frame
}

// decodeFrame returns the message of a whole frame, in a new buffer.
func decodeFrame(frame []byte) ([]byte, error) {
	if binary.LittleEndian.Uint32(frame[checksumOffset:]) != computeChecksum(frame) {
		return nil, errors.New("checksum mismatch")
	}
	body := frame[frameHeaderBytes:]
	length, err := s2.DecodedLen(body)
	if err != nil {
		return nil, err
	}
	if length > maxBodyBytes {
		return nil, fmt.Errorf("decoded length %d exceeds %d bytes", length, maxBodyBytes)
	}
	return s2.Decode(nil, body)
}

func computeChecksum(frame []byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	return crc32.Update(crc32.Checksum(frame[:checksumOffset], table), table, frame[frameHeaderBytes:])
}
