package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Reader reads one history file. It is safe for concurrent use.
type Reader struct {
	Name    string
	Header  *Header
	Trailer *Trailer

	input    io.ReaderAt
	blocks   [PartitionCount][]extent
	statuses []extent
}

// extent locates a whole frame in the file.
type extent struct {
	offset int64
	length int
}

// ErrNotHistory means that a file does not start with a history's format line.
var ErrNotHistory = errors.New("not a history file")

// NewReader indexes the frames of input. Errors carry name.
func NewReader(name string, input io.ReaderAt) (*Reader, error) {
	r := &Reader{Name: name, Header: &Header{}, Trailer: &Trailer{}, input: input}
	if err := r.checkFormatLine(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if err := r.indexFrames(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return r, nil
}

// ReadPartition appends the file's records of one partition to block.
func (r *Reader) ReadPartition(partition int, block *Block) error {
	for _, frame := range r.blocks[partition] {
		if err := r.readMessage(frame, block); err != nil {
			return fmt.Errorf("%s: %w", r.Name, err)
		}
	}
	return nil
}

// VisitStatuses passes the file's status samples to visit, in the order of recording.
func (r *Reader) VisitStatuses(visit func(*StatusSample)) error {
	for _, frame := range r.statuses {
		sample := &StatusSample{}
		if err := r.readMessage(frame, sample); err != nil {
			return fmt.Errorf("%s: %w", r.Name, err)
		}
		visit(sample)
	}
	return nil
}

func (r *Reader) checkFormatLine() error {
	buffer := make([]byte, len(formatLine))
	if _, err := r.input.ReadAt(buffer, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	switch line := string(buffer); {
	case line == formatLine:
		return nil
	case strings.HasPrefix(line, formatName):
		return fmt.Errorf("unsupported format %q; this build reads %q", line, formatLine)
	default:
		return ErrNotHistory
	}
}

func (r *Reader) indexFrames() error {
	const firstOffset = int64(len(formatLine))
	for offset := firstOffset; ; {
		tag, frame, err := r.readFrameHeader(offset)
		if err != nil {
			return err
		}
		switch {
		case offset == firstOffset && tag == tagHeader:
			if err := r.readMessage(frame, r.Header); err != nil {
				return err
			}
		case offset != firstOffset && tag < PartitionCount:
			r.blocks[tag] = append(r.blocks[tag], frame)
		case offset != firstOffset && tag == tagStatus:
			r.statuses = append(r.statuses, frame)
		case offset != firstOffset && tag == tagTrailer:
			if count, _ := r.input.ReadAt(make([]byte, 1), offset+int64(frame.length)); count > 0 {
				return fmt.Errorf("data follows the trailer at offset %d", offset)
			}
			return r.readMessage(frame, r.Trailer)
		default:
			return fmt.Errorf("frame at offset %d: unexpected tag %#x", offset, tag)
		}
		offset += int64(frame.length)
	}
}

func (r *Reader) readFrameHeader(offset int64) (tag uint16, frame extent, err error) {
	var header [frameHeaderBytes]byte
	if _, err := r.input.ReadAt(header[:], offset); errors.Is(err, io.EOF) {
		return 0, extent{}, errors.New("the file ends before its trailer: it is truncated, or the run did not finish")
	} else if err != nil {
		return 0, extent{}, err
	}
	length := binary.LittleEndian.Uint32(header[2:])
	if length > maxBodyBytes {
		return 0, extent{}, fmt.Errorf("frame at offset %d: length %d exceeds %d bytes", offset, length, maxBodyBytes)
	}
	return binary.LittleEndian.Uint16(header[:]), extent{offset, frameHeaderBytes + int(length)}, nil
}

// readMessage merges a frame's message into target, which then refers to the
// decoded buffer.
func (r *Reader) readMessage(frame extent, target interface{ UnmarshalVTUnsafe([]byte) error }) error {
	buffer := make([]byte, frame.length)
	_, err := r.input.ReadAt(buffer, frame.offset)
	if err == nil {
		buffer, err = decodeFrame(buffer)
	}
	if err == nil {
		err = target.UnmarshalVTUnsafe(buffer)
	}
	if err != nil {
		return fmt.Errorf("frame at offset %d: %w", frame.offset, err)
	}
	return nil
}
