package wal

import (
	"errors"
	"io"
	"unsafe"
)

const (
	// blockBytes aligns frames, so that a write never touches a block that holds
	// synced data. It also aligns buffers and reads for direct I/O.
	blockBytes = 4096
	// windowBytes is the size of a read, since direct I/O has no read-ahead.
	windowBytes = 256 << 10
)

func roundUpToBlock(sizeBytes int64) int64 {
	return (sizeBytes + blockBytes - 1) / blockBytes * blockBytes
}

// resizeBlocks returns an aligned buffer of sizeBytes, which is buffer if it fits.
func resizeBlocks(buffer []byte, sizeBytes int) []byte {
	if cap(buffer) < sizeBytes {
		buffer = make([]byte, max(sizeBytes, 2*cap(buffer))+blockBytes)
		buffer = buffer[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%blockBytes:]
	}
	return buffer[:sizeBytes]
}

// blockReader reads a file through a window of aligned blocks.
type blockReader struct {
	file         io.ReaderAt
	fileBytes    int64
	window       []byte
	windowOffset int64
}

// readBytes returns errNoFrame if the range is not inside the file.
func (r *blockReader) readBytes(offset, sizeBytes int64) ([]byte, error) {
	if offset+sizeBytes > r.fileBytes {
		return nil, errNoFrame
	}
	data := make([]byte, sizeBytes)
	for rest := data; len(rest) > 0; {
		if offset < r.windowOffset || offset >= r.windowOffset+int64(len(r.window)) {
			if err := r.moveWindow(offset); err != nil {
				return nil, err
			}
		}
		count := copy(rest, r.window[offset-r.windowOffset:])
		rest, offset = rest[count:], offset+int64(count)
	}
	return data, nil
}

func (r *blockReader) moveWindow(offset int64) error {
	r.windowOffset = offset / blockBytes * blockBytes
	expectedBytes := min(windowBytes, r.fileBytes-r.windowOffset)
	r.window = resizeBlocks(r.window, int(roundUpToBlock(expectedBytes)))
	count, err := r.file.ReadAt(r.window, r.windowOffset)
	if r.window = r.window[:count]; int64(count) >= expectedBytes {
		return nil
	}
	return errors.Join(io.ErrUnexpectedEOF, err)
}
