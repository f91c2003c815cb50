package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/sys/pacedfs"
)

// The state file, with big-endian integers:
//
//	"VIREOLDG" | format version (4) | CRC-32C of the rest (4) | wire.LedgerState
//
// The format version also covers the keys and values of the store. All versions have this layout.
const (
	stateFileName  = "STATE"
	newFileSuffix  = ".new"
	stateFileMagic = "VIREOLDG"

	versionOffset   = len(stateFileMagic)
	checksumOffset  = versionOffset + 4
	stateHeaderSize = checksumOffset + 4
)

func computeChecksum(body []byte) uint32 {
	return crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))
}

func encodeState(state *wire.LedgerState) ([]byte, error) {
	content := make([]byte, stateHeaderSize+state.SizeVT())
	if _, err := state.MarshalToSizedBufferVT(content[stateHeaderSize:]); err != nil {
		return nil, err
	}
	copy(content, stateFileMagic)
	binary.BigEndian.PutUint32(content[versionOffset:], diskformat.Version)
	binary.BigEndian.PutUint32(content[checksumOffset:], computeChecksum(content[stateHeaderSize:]))
	return content, nil
}

func decodeState(content []byte) (*wire.LedgerState, error) {
	if len(content) < stateHeaderSize || !bytes.HasPrefix(content, []byte(stateFileMagic)) {
		return nil, errors.New("the state file is corrupt: its header is invalid")
	}
	if err := diskformat.Check("the store", int(binary.BigEndian.Uint32(content[versionOffset:]))); err != nil {
		return nil, err
	}
	body := content[stateHeaderSize:]
	if binary.BigEndian.Uint32(content[checksumOffset:]) != computeChecksum(body) {
		return nil, errors.New("the state file is corrupt: its checksum does not match")
	}
	// The copying decoder, because one request would keep the whole file in memory.
	state := &wire.LedgerState{}
	if err := state.UnmarshalVTUnsafe(bytes.Clone(body)); err != nil {
		return nil, fmt.Errorf("decode the state file: %w", err)
	}
	return state, checkFeatureLevel(state.Chain)
}

func readStateFile(fs vfs.FS, directory string) (*wire.LedgerState, error) {
	file, err := fs.Open(fs.PathJoin(directory, stateFileName))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return decodeState(content)
}

// writeStateFile replaces the file atomically. It never modifies the previous
// file, to which a snapshot may hold a hard link. If other writes take the space meanwhile,
// it returns ErrNoDiskSpace before they run out of it.
func writeStateFile(fs vfs.FS, directory string, content []byte) error {
	path := fs.PathJoin(directory, stateFileName)
	file, err := fs.Create(path+newFileSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(writeWhileRoomLasts(fs, directory, file, content), file.Close())
	if errors.Is(err, syscall.ENOSPC) {
		return cmp.Or(fs.Remove(path+newFileSuffix), ErrNoDiskSpace)
	} else if err != nil {
		return err
	}
	return renameDurably(fs, path+newFileSuffix, path)
}

// writeWhileRoomLasts also syncs file.
func writeWhileRoomLasts(fs vfs.FS, directory string, file vfs.File, content []byte) error {
	writer, remainingBytes := pacedfs.NewWriter(file), int64(len(content))
	for step := range slices.Chunk(content, pacedfs.WriteStepBytes) {
		if usage, err := fs.GetDiskUsage(directory); err == nil && int64(usage.AvailBytes) < remainingBytes+computeLogRoomBytes(usage, int64(len(content)))/2 {
			return syscall.ENOSPC
		}
		if _, err := writer.Write(step); err != nil {
			return err
		}
		remainingBytes -= int64(len(step))
	}
	return file.Sync()
}
