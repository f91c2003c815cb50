package pacedfs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyAFileWithoutNamesShrinks(t *testing.T) {
	content := bytes.Repeat([]byte("x"), 3*deleteStepBytes)
	for name, unlink := range map[string]func(path string) error{
		"remove": New().Remove,
		"rename": func(path string) error {
			require.NoError(t, os.WriteFile(path+".new", nil, 0o600))
			return New().Rename(path+".new", path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
			require.NoError(t, os.WriteFile(first, content, 0o600))
			require.NoError(t, os.Link(first, second))
			file, err := os.Open(first)
			require.NoError(t, err)
			defer file.Close()
			expectSize := func(expected int) {
				info, err := file.Stat()
				require.NoError(t, err)
				require.EqualValues(t, expected, info.Size())
			}
			require.NoError(t, unlink(first))
			expectSize(len(content))
			require.NoError(t, unlink(second))
			expectSize(deleteStepBytes)
		})
	}
}

// recordingFile lists the offsets of its calls of SyncTo.
type recordingFile struct {
	vfs.File
	offsets []int64
}

func (f *recordingFile) SyncTo(offset int64) (bool, error) {
	f.offsets = append(f.offsets, offset)
	return false, nil
}

func TestWriterStartsEachStep(t *testing.T) {
	disk := vfs.NewMem()
	file, err := disk.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	recorder, content := &recordingFile{File: file}, bytes.Repeat([]byte("abcde"), WriteStepBytes/2)
	count, err := NewWriter(recorder).Write(bytes.Clone(content)) // a vfs.File may modify its argument
	require.NoError(t, err)
	require.Len(t, content, count)
	require.Equal(t, []int64{WriteStepBytes, 2 * WriteStepBytes}, recorder.offsets)
	stored, err := disk.UnsafeGetFileDataBuffer("file")
	require.NoError(t, err)
	require.Equal(t, content, stored)
}
