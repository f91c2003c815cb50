package snapshot

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// Verifier verifies the checksums inside one file of a snapshot. A chunk's checksum covers only the transfer.
type Verifier func(ctx context.Context, path string) error

// VerifyFiles skips the kept files, which an earlier round has covered.
func (verify Verifier) VerifyFiles(ctx context.Context, files []*logpb.SnapshotFile) error {
	for _, file := range files {
		if file.IsKept {
			continue
		}
		if err := verify(ctx, file.Path); err != nil {
			return err
		}
	}
	return nil
}

// ReadVerifiedChunks is ReadChunks that verifies each file just before it is sent, so that the disk is read once.
func ReadVerifiedChunks(
	ctx context.Context, filesystem vfs.FS, directory string, files []*logpb.SnapshotFile, verify Verifier, send func(*logpb.SnapshotChunk) error,
) error {
	for index := range files {
		if err := verify.VerifyFiles(ctx, files[index:index+1]); err != nil {
			return err
		}
		if err := ReadChunks(filesystem, directory, files[index:index+1], send); err != nil {
			return err
		}
	}
	return nil
}
