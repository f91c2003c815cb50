package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeData(directory string) error { return writeFile(filepath.Join(directory, "data"), nil) }

func listTree(t *testing.T, root string) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths[1:]
}

func TestExistingDirectoryIsFilledFromItsOwnFileSystem(t *testing.T) {
	for _, name := range []string{"volume", "link"} {
		root := t.TempDir()
		path := filepath.Join(root, name)
		require.NoError(t, os.MkdirAll(filepath.Join(root, "volume", lostAndFoundName), 0o700))
		require.NoError(t, os.Symlink("volume", filepath.Join(root, "link")))
		require.NoError(t, CreateDirectory(path, func(directory string) error {
			require.Equal(t, path, filepath.Dir(filepath.Dir(directory)))
			require.ErrorContains(t, CreateDirectory(path, writeData), "not empty")
			return writeData(directory)
		}))
		require.ErrorContains(t, CreateDirectory(path, writeData), "not empty")
		require.Equal(t, []string{"link", "volume", "volume/data", "volume/lost+found"}, listTree(t, root))
	}
}

func TestLinkToAnAbsentDirectoryIsRefused(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("unmounted", link))
	require.ErrorContains(t, CreateDirectory(link, writeData), "must be a writable directory")
}

func TestOnlyAbandonedStagingDirectoriesAreRemoved(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"vireo-incomplete-1/output", ".vireo-incomplete-2", "monday/vireo-incomplete-3", "vireo-incomplete-notes"} {
		require.NoError(t, writeData(filepath.Join(root, name)))
	}
	require.NoError(t, CreateDirectory(filepath.Join(root, "sunday"), func(directory string) error {
		return errors.Join(writeData(directory), CreateDirectory(filepath.Join(root, "monday"), writeData))
	}))
	expected := []string{"monday", "monday/data", "sunday", "sunday/data", "vireo-incomplete-notes", "vireo-incomplete-notes/data"}
	require.Equal(t, expected, listTree(t, root))
}

func TestIncompleteOutputIsNeverPublished(t *testing.T) {
	for name, fill := range map[string]func(string) error{
		"failed": func(directory string) error { return errors.Join(writeData(directory), errors.New("failed")) },
		"removed": func(directory string) error {
			return errors.Join(os.RemoveAll(filepath.Dir(directory)), writeData(directory))
		},
	} {
		root := t.TempDir()
		require.ErrorContains(t, CreateDirectory(filepath.Join(root, "backup"), fill), name)
		require.Empty(t, listTree(t, root))
	}
}

func TestManifestAppearsOnlyAfterEveryOtherEntry(t *testing.T) {
	path := t.TempDir()
	require.Error(t, CreateDirectory(path, func(directory string) error {
		require.NoError(t, writeData(filepath.Join(path, "objects"))) // makes the move of objects fail
		return errors.Join(writeFile(filepath.Join(directory, "manifest.json"), nil), writeData(filepath.Join(directory, "objects")))
	}))
	require.NoFileExists(t, filepath.Join(path, "manifest.json"))
}
