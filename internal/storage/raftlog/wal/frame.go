package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	frameMagic  = "VLOG"
	headerBytes = 28
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// errNoFrame means that no intact frame of the segment starts at an offset.
var errNoFrame = errors.New("checksum mismatch or unexpected end of file")

type frameHeader struct {
	salt            uint64
	payloadBytes    uint32
	payloadChecksum uint32
}

// encodeFrame returns the padded frame, reusing buffer.
func encodeFrame(buffer []byte, frame *logpb.Frame, salt uint64) ([]byte, error) {
	payloadBytes := frame.SizeVT()
	buffer = resizeBlocks(buffer, int(roundUpToBlock(headerBytes+int64(payloadBytes))))
	payload := buffer[headerBytes : headerBytes+payloadBytes]
	if _, err := frame.MarshalToSizedBufferVT(payload); err != nil {
		return nil, err
	}
	clear(buffer[headerBytes+payloadBytes:])
	copy(buffer, frameMagic)
	binary.LittleEndian.PutUint32(buffer[4:], diskformat.Version)
	binary.LittleEndian.PutUint64(buffer[8:], salt)
	binary.LittleEndian.PutUint32(buffer[16:], uint32(payloadBytes))
	binary.LittleEndian.PutUint32(buffer[20:], crc32.Checksum(payload, castagnoliTable))
	binary.LittleEndian.PutUint32(buffer[24:], crc32.Checksum(buffer[:24], castagnoliTable))
	return buffer, nil
}

// segmentReader reads the frames of one segment file.
type segmentReader struct {
	blockReader
	salt uint64
}

// readSalt learns the segment's salt and checks its format version.
func (r *segmentReader) readSalt() error {
	buffer, err := r.readHeaderBytes(0)
	if err != nil {
		return err
	}
	if err := diskformat.Check("the log", int(binary.LittleEndian.Uint32(buffer[4:]))); err != nil {
		return err
	}
	r.salt = binary.LittleEndian.Uint64(buffer[8:])
	return nil
}

func (r *segmentReader) readHeaderBytes(offset int64) ([]byte, error) {
	buffer, err := r.readBytes(offset, headerBytes)
	if err != nil {
		return nil, err
	}
	if string(buffer[:4]) != frameMagic || crc32.Checksum(buffer[:24], castagnoliTable) != binary.LittleEndian.Uint32(buffer[24:]) {
		return nil, errNoFrame
	}
	return buffer, nil
}

func (r *segmentReader) readHeader(offset int64) (frameHeader, error) {
	buffer, err := r.readHeaderBytes(offset)
	if err != nil {
		return frameHeader{}, err
	}
	header := frameHeader{
		salt:            binary.LittleEndian.Uint64(buffer[8:]),
		payloadBytes:    binary.LittleEndian.Uint32(buffer[16:]),
		payloadChecksum: binary.LittleEndian.Uint32(buffer[20:]),
	}
	if header.salt != r.salt {
		return frameHeader{}, errNoFrame
	}
	return header, nil
}

// readFrame returns the frame at offset and its padded length.
func (r *segmentReader) readFrame(offset int64) (*logpb.Frame, int64, error) {
	header, err := r.readHeader(offset)
	if err != nil {
		return nil, 0, err
	}
	payload, err := r.readBytes(offset+headerBytes, int64(header.payloadBytes))
	if err != nil {
		return nil, 0, err
	}
	if crc32.Checksum(payload, castagnoliTable) != header.payloadChecksum {
		return nil, 0, errNoFrame
	}
	frame := &logpb.Frame{}
	if err := frame.UnmarshalVTUnsafe(payload); err != nil {
		return nil, 0, fmt.Errorf("%w: frame at offset %d: %w", ErrCorrupt, offset, err)
	}
	if err := checkFrame(frame); err != nil {
		return nil, 0, fmt.Errorf("%w: frame at offset %d: %w", ErrCorrupt, offset, err)
	}
	return frame, roundUpToBlock(headerBytes + int64(header.payloadBytes)), nil
}

// hasFrameAfter reports whether any later frame of the segment was begun.
func (r *segmentReader) hasFrameAfter(offset int64) (bool, error) {
	for offset += blockBytes; offset < r.fileBytes; offset += blockBytes {
		if _, err := r.readHeader(offset); !errors.Is(err, errNoFrame) {
			return err == nil, err
		}
	}
	return false, nil
}

func checkFrame(frame *logpb.Frame) error {
	if frame.State == nil {
		return errors.New("the state is missing")
	}
	lastIndex := frame.Previous.GetIndex()
	for _, entry := range frame.Entries {
		if entry.Index <= lastIndex || entry.Index != lastIndex+1 {
			return fmt.Errorf("entry %d follows entry %d", entry.Index, lastIndex)
		}
		lastIndex++
	}
	if frame.State.Commit > lastIndex {
		return fmt.Errorf("commit index %d is beyond last index %d", frame.State.Commit, lastIndex)
	}
	return nil
}
