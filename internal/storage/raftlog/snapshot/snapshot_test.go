package snapshot

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/sys/pacedfs"
)

func buildContents() map[string][]byte {
	return map[string][]byte{"empty": nil, "large": bytes.Repeat([]byte("abc"), ChunkBytes), "a/b/nested": []byte("nested")}
}

func readSource(t *testing.T) (files []*logpb.SnapshotFile, chunks []*logpb.SnapshotChunk) {
	source := vfs.NewMem()
	require.NoError(t, source.MkdirAll("/source/a/b", 0o700))
	for name, data := range buildContents() {
		file, err := source.Create("/source/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	files, err := ListFiles(source, "/source")
	require.NoError(t, err)
	require.NoError(t, ReadChunks(source, "/source", files, func(chunk *logpb.SnapshotChunk) error {
		chunks = append(chunks, proto.CloneOf(chunk))
		return nil
	}))
	return files, chunks
}

func writeCopy(disk vfs.FS, files []*logpb.SnapshotFile, chunks []*logpb.SnapshotChunk) error {
	return WriteChunks(disk, "/copy", files, func() (*logpb.SnapshotChunk, error) {
		if len(chunks) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		chunk := chunks[0]
		chunks = chunks[1:]
		return chunk, nil
	})
}

func TestCopySurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	files, chunks := readSource(t)
	require.NoError(t, errors.Join(writeCopy(disk, files, chunks), pacedfs.SyncDirectory(disk, "/")))
	survivor := disk.CrashClone(vfs.CrashCloneCfg{})
	for name, expected := range buildContents() {
		if actual, err := survivor.UnsafeGetFileDataBuffer("/copy/" + name); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("file %q has %d bytes and error %v, expected its %d bytes", name, len(actual), err, len(expected))
		}
	}
}

func TestDamagedStreamIsRefused(t *testing.T) {
	type chunkList = []*logpb.SnapshotChunk
	for name, damage := range map[string]func(chunkList) chunkList{
		"flipped bit":   func(chunks chunkList) chunkList { chunks[2].Data[7] ^= 1; return chunks },
		"swapped":       func(chunks chunkList) chunkList { slices.Reverse(chunks[1:]); return chunks },
		"missing chunk": func(chunks chunkList) chunkList { return slices.Delete(chunks, 2, 3) },
		"cut short":     func(chunks chunkList) chunkList { return chunks[:len(chunks)-1] },
	} {
		if files, chunks := readSource(t); writeCopy(vfs.NewMem(), files, damage(chunks)) == nil {
			t.Errorf("%s: WriteChunks succeeded", name)
		}
	}
}

func FuzzWriteChunksStaysInsideDirectory(f *testing.F) {
	for _, filePath := range []string{"a/b", "../outside", "/outside", "a/../../outside", ""} {
		f.Add(filePath, int64(4), []byte("data"))
	}
	f.Fuzz(func(t *testing.T, filePath string, sizeBytes int64, data []byte) {
		disk := vfs.NewMem()
		writeErr := writeCopy(disk, []*logpb.SnapshotFile{{Path: filePath, SizeBytes: sizeBytes}},
			[]*logpb.SnapshotChunk{{Data: data, Checksum: crc32.Checksum(data, castagnoliTable)}})
		files, err := ListFiles(disk, "/")
		require.NoError(t, err)
		for _, file := range files {
			if !strings.HasPrefix(file.Path, "copy/") || writeErr == nil && file.SizeBytes != sizeBytes {
				t.Fatalf("wrote %d bytes to %q for a file %q of %d bytes", file.SizeBytes, file.Path, filePath, sizeBytes)
			}
		}
	})
}

func TestLaterRoundSendsOnlyNewFiles(t *testing.T) {
	root := t.TempDir()
	linked, target := filepath.Join(root, "linked"), filepath.Join(root, "copy")
	require.NoError(t, os.WriteFile(linked, []byte("linked"), 0o600))
	versions := []fstest.MapFS{
		{"replaced": {Data: []byte("old")}, "removed": {Data: []byte("x")}},
		{"replaced": {Data: []byte("new")}, "added": {Data: []byte("added")}},
	}
	source := Source{FS: vfs.Default, Root: root, MaxLogBytes: 9 * lastRoundsPerLog, IsSameFile: IsHardLink}
	source.TakeSnapshot = func(directory string) (uint64, error) {
		version := versions[0]
		versions = versions[1:]
		return 1, errors.Join(os.CopyFS(directory, version), os.Link(linked, filepath.Join(directory, "linked")))
	}
	sendRound := func(round Round, target string) (sent string, err error) {
		var chunks []*logpb.SnapshotChunk
		require.NoError(t, ReadChunks(vfs.Default, round.Directory, round.Files, func(chunk *logpb.SnapshotChunk) error {
			chunks, sent = append(chunks, proto.CloneOf(chunk)), sent+string(chunk.Data)
			return nil
		}))
		return sent, WriteChunks(vfs.Default, target, round.Files, func() (chunk *logpb.SnapshotChunk, _ error) {
			chunk, chunks = chunks[0], chunks[1:]
			return chunk, nil
		})
	}
	var round Round
	for index, expected := range []string{"linkedxold", "addednew"} {
		var err error
		round, err = source.PrepareRound()
		require.NoError(t, err)
		require.Equal(t, index == 0, round.HasSuccessor)
		sent, err := sendRound(round, target)
		require.NoError(t, err)
		require.Equal(t, expected, sent)
	}
	for name, expected := range map[string]string{"linked": "linked", "replaced": "new", "added": "added", "removed": ""} {
		if content, _ := os.ReadFile(filepath.Join(target, name)); string(content) != expected {
			t.Errorf("file %s holds %q, expected %q", name, content, expected)
		}
	}
	if _, err := sendRound(round, filepath.Join(root, "empty")); err == nil {
		t.Fatal("a receiver without the kept file accepted the round")
	}
}
