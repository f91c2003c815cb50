package objectstore

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
)

// abandonedFileAge is far beyond any pause of a live writer. One whose file is removed
// nevertheless fails, so a wrong clock loses nothing.
const abandonedFileAge = 10 * time.Minute

func (s *Store) openDirectory(directory string, mayCreate bool) (err error) {
	s.directory = directory
	// NoTempDir keeps a partial file on the store's file system, where List finds it after a crash.
	s.bucket, err = fileblob.OpenBucket(directory, &fileblob.Options{
		CreateDir: mayCreate, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite,
	})
	if err != nil || !mayCreate {
		return err
	}
	return syncDirectory(filepath.Dir(directory))
}

// syncParents makes the directory entries that lead to name durable, which fileblob does not.
func (s *Store) syncParents(name string) (err error) {
	for s.directory != "" && name != "." && err == nil {
		name = path.Dir(name)
		err = syncDirectory(filepath.Join(s.directory, name))
	}
	return err
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// isAbandonedFile recognizes the partial file of a writer that crashed.
func (s *Store) isAbandonedFile(listed *blob.ListObject) bool {
	return s.directory != "" && strings.HasSuffix(listed.Key, ".tmp") && time.Since(listed.ModTime) > abandonedFileAge
}
