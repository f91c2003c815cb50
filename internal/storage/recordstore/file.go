package recordstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/sys/pacedfs"
)

const (
	segmentPrefix = "records-"
	runPrefix     = "index-"
	checksumBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var errChecksum = errors.New("the file is corrupt: a checksum does not match")

// directory names and accesses the store's files.
type directory struct {
	fs   vfs.FS
	path string
}

func formatFileName(prefix string, number uint32) string {
	return fmt.Sprintf("%s%010d", prefix, number)
}

func (d directory) getPath(name string) string {
	return d.fs.PathJoin(d.path, name)
}

// createFile returns a file whose writes wait for the disk to keep up.
func (d directory) createFile(name string) (vfs.File, error) {
	file, err := d.fs.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return pacedfs.NewWriter(file), nil
}

// readFile opens a file for one call of read. Most lookups read no file, so
// keeping tens of thousands of them open would gain little.
func (d directory) readFile(name string, read func(vfs.File) error) error {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return err
	}
	if err := errors.Join(read(file), file.Close()); err != nil {
		// A file shrinks once it is removed, which is no damage.
		if _, statError := d.fs.Stat(d.getPath(name)); errors.Is(statError, fs.ErrNotExist) {
			return statError
		}
		return fmt.Errorf("read %s: %w", d.getPath(name), err)
	}
	return nil
}

// appendChecksum appends the CRC-32C of buffer[start:].
func appendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// verifyChecksum returns buffer without the checksum that ends it.
func verifyChecksum(buffer []byte) ([]byte, error) {
	end := len(buffer) - checksumBytes
	if end < 0 || crc32.Checksum(buffer[:end], castagnoli) != binary.LittleEndian.Uint32(buffer[end:]) {
		return nil, errChecksum
	}
	return buffer[:end], nil
}

// readVerified fills buffer from offset and verifies its checksum.
func readVerified(file io.ReaderAt, buffer []byte, offset int64) ([]byte, error) {
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return nil, fmt.Errorf("%d of %d bytes at offset %d: %w", count, len(buffer), offset, err)
	}
	return verifyChecksum(buffer)
}
