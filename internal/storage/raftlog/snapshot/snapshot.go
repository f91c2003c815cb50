// Package snapshot copies a directory tree as a stream of checksummed chunks.
// A copy that WriteChunks accepts is complete and durable.
package snapshot

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/pacedfs"
)

// ChunkBytes is the largest chunk. A link encodes one in a pooled buffer, whereas a
// much larger one would be garbage for the leader to collect.
const ChunkBytes = 256 << 10

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ListFiles returns the files under directory, in a fixed order.
func ListFiles(filesystem vfs.FS, directory string) ([]*logpb.SnapshotFile, error) {
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var files []*logpb.SnapshotFile
	for _, name := range names {
		info, err := filesystem.Stat(filesystem.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			files = append(files, &logpb.SnapshotFile{Path: name, SizeBytes: info.Size()})
			continue
		}
		children, err := ListFiles(filesystem, filesystem.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			child.Path = path.Join(name, child.Path)
		}
		files = append(files, children...)
	}
	return files, nil
}

// ReadChunks passes the content of the files that are not kept to send, which must
// not retain a chunk.
func ReadChunks(filesystem vfs.FS, directory string, files []*logpb.SnapshotFile, send func(*logpb.SnapshotChunk) error) error {
	var buffer []byte
	for _, file := range files {
		if file.IsKept {
			continue
		}
		buffer = slices.Grow(buffer, int(min(file.SizeBytes, ChunkBytes)))
		if err := readFile(filesystem, filesystem.PathJoin(directory, file.Path), file.SizeBytes, buffer, send); err != nil {
			return fmt.Errorf("send snapshot file %q: %w", file.Path, err)
		}
	}
	return nil
}

func readFile(filesystem vfs.FS, filePath string, sizeBytes int64, buffer []byte, send func(*logpb.SnapshotChunk) error) error {
	file, err := filesystem.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	var checksum uint32
	for sizeBytes > 0 {
		data := buffer[:min(sizeBytes, ChunkBytes)]
		if _, err := io.ReadFull(file, data); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, castagnoliTable, data)
		if err := send(&logpb.SnapshotChunk{Data: data, Checksum: checksum}); err != nil {
			return err
		}
		sizeBytes -= int64(len(data))
	}
	return nil
}

// WriteChunks creates files under directory from the chunks that receive returns.
// Of the files that are already there, it leaves only those marked as kept.
func WriteChunks(filesystem vfs.FS, directory string, files []*logpb.SnapshotFile, receive func() (*logpb.SnapshotChunk, error)) error {
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := removeStaleFiles(filesystem, directory, files); err != nil {
		return err
	}
	parents := []string{"."}
	for _, file := range files {
		if !fs.ValidPath(file.Path) || file.Path == "." || file.SizeBytes < 0 {
			return fmt.Errorf("snapshot file %q of %d bytes is invalid", file.Path, file.SizeBytes)
		}
		for parent := path.Dir(file.Path); !slices.Contains(parents, parent); parent = path.Dir(parent) {
			parents = append(parents, parent)
		}
		if file.IsKept {
			continue
		}
		if err := writeFile(filesystem, filesystem.PathJoin(directory, file.Path), file.SizeBytes, receive); err != nil {
			return fmt.Errorf("receive snapshot file %q: %w", file.Path, err)
		}
	}
	for _, parent := range parents {
		if err := pacedfs.SyncDirectory(filesystem, filesystem.PathJoin(directory, parent)); err != nil {
			return err
		}
	}
	return nil
}

func removeStaleFiles(filesystem vfs.FS, directory string, files []*logpb.SnapshotFile) error {
	missingSizes := map[string]int64{}
	for _, file := range files {
		if file.IsKept {
			missingSizes[file.Path] = file.SizeBytes
		}
	}
	existing, err := ListFiles(filesystem, directory)
	if err != nil {
		return err
	}
	for _, file := range existing {
		if size, isKept := missingSizes[file.Path]; isKept && size == file.SizeBytes {
			delete(missingSizes, file.Path)
		} else if err := filesystem.Remove(filesystem.PathJoin(directory, file.Path)); err != nil {
			return err
		}
	}
	if len(missingSizes) > 0 {
		return fmt.Errorf("%d kept snapshot files were not received earlier", len(missingSizes))
	}
	return nil
}

func writeFile(filesystem vfs.FS, filePath string, sizeBytes int64, receive func() (*logpb.SnapshotChunk, error)) (err error) {
	if err := filesystem.MkdirAll(filesystem.PathDir(filePath), 0o700); err != nil {
		return err
	}
	file, err := filesystem.Create(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var checksum uint32
	for output := pacedfs.NewWriter(file); sizeBytes > 0; {
		chunk, err := receive()
		if err != nil {
			return err
		}
		if len(chunk.Data) == 0 || int64(len(chunk.Data)) > sizeBytes {
			return fmt.Errorf("a chunk has %d bytes, expected 1 to %d", len(chunk.Data), sizeBytes)
		}
		if checksum = crc32.Update(checksum, castagnoliTable, chunk.Data); checksum != chunk.Checksum {
			return errors.New("checksum mismatch")
		}
		if _, err := output.Write(chunk.Data); err != nil {
			return err
		}
		sizeBytes -= int64(len(chunk.Data))
	}
	return file.Sync()
}
