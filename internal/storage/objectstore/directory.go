package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"gocloud.dev/blob/fileblob"
)

// The subdirectory CLUSTER_ID distinguishes a store from an empty mount point, and nothing removes it. In a shared directory only
// Opener.PrepareStore creates it, and its absence is an outage. In a local directory the first write creates it, and
// a marker beside that directory, and so outside its volume, makes every later absence an outage too.

// LocalDirectoryName is the store of `vireo up`, in its data directory.
const LocalDirectoryName = "objects"

// abandonedFileAge is far beyond any pause of a live writer. One whose file is removed
// nevertheless fails, so a wrong clock loses nothing.
const abandonedFileAge = 10 * time.Minute

const (
	minSyncBytes, maxSyncBytes = 1 << 20, 64 << 20
	targetSyncTime             = MaxStallTimeout / 20
)

// listLocalDirectories takes DATA/cluster/ROLE, whose store is outer, or DATA/ROLE if DATA is the output of a restore.
// A path in the chain would tie a copy of DATA to the original's objects.
func listLocalDirectories(roleDirectory string) (inner, outer string) {
	return filepath.Join(roleDirectory, "..", LocalDirectoryName), filepath.Join(roleDirectory, "..", "..", LocalDirectoryName)
}

// hasLocalDirectory recognizes a node of `vireo up`, which creates that directory at each start.
func hasLocalDirectory(roleDirectory string) bool {
	inner, outer := listLocalDirectories(roleDirectory)
	_, innerError := os.Stat(inner)
	_, outerError := os.Stat(outer)
	return innerError == nil || outerError == nil
}

// openLocalDirectory uses inner only if a restore has put the cluster there. After a restore by an earlier release, a rollback looks only in outer.
func (s *Store) openLocalDirectory(roleDirectory string) error {
	inner, outer := listLocalDirectories(roleDirectory)
	directory := outer
	if mayExist(filepath.Join(inner, s.clusterID)) || mayExist(inner+"."+s.clusterID) {
		directory = inner
	}
	s.markerPath = directory + "." + s.clusterID
	return s.openDirectory(directory, true)
}

func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// needsClusterDirectory reports whether the cluster may have written an object.
func (s *Store) needsClusterDirectory() bool {
	return s.isClusterDirectoryRequired.Load() || s.markerPath != "" && mayExist(s.markerPath)
}

// requireClusterDirectory follows the creation of that directory, or the first sight of it.
func (s *Store) requireClusterDirectory() error {
	if s.markerPath != "" && !s.isClusterDirectoryRequired.Load() {
		if err := cmp.Or(os.WriteFile(s.markerPath, nil, 0o600), syncDirectory(os.Open(filepath.Dir(s.markerPath)))); err != nil {
			return err
		}
	}
	s.isClusterDirectoryRequired.Store(true)
	return nil
}

func (s *Store) openDirectory(directory string, mayCreate bool) (err error) {
	s.directory = directory
	s.bucket, err = fileblob.OpenBucket(directory, &fileblob.Options{CreateDir: mayCreate, DirFileMode: 0o700})
	if err == nil && mayCreate {
		err = syncDirectory(os.Open(filepath.Dir(directory)))
	}
	return cmp.Or(err, s.checkDirectory())
}

func (s *Store) createClusterDirectory() error {
	if err := os.Mkdir(filepath.Join(s.directory, s.clusterID), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := syncDirectory(os.Open(s.directory)); err != nil {
		return err
	}
	return s.requireClusterDirectory()
}

// useClusterDirectory calls use with a handle, which an unmount cannot redirect. It returns nil
// without that call if the cluster may never have written an object.
func (s *Store) useClusterDirectory(use func(*os.Root) error) error {
	isRequired := s.needsClusterDirectory()
	root, err := os.OpenRoot(filepath.Join(s.directory, s.clusterID))
	if errors.Is(err, fs.ErrNotExist) && !isRequired {
		return nil
	} else if err != nil {
		return fmt.Errorf("the cluster's directory is unavailable; mount the store, or create that directory if the store is unused or lost: %w", err)
	}
	defer root.Close()
	if err := s.requireClusterDirectory(); err != nil {
		return err
	}
	return use(root)
}

func (s *Store) checkDirectory() error {
	return s.useClusterDirectory(func(*os.Root) error { return nil })
}

func (s *Store) hasFile(key string) (exists bool, err error) {
	err = s.useClusterDirectory(func(root *os.Root) error {
		_, err := root.Stat(strings.TrimPrefix(key, s.clusterID+"/"))
		exists = err == nil
		return ignoreNotExist(err)
	})
	return exists, err
}

// writeFile does not use fileblob, which would fill an empty mount point, sync nothing, and let every user read the file.
func (s *Store) writeFile(ctx context.Context, key string, content io.Reader) error {
	if !s.needsClusterDirectory() {
		if err := s.createClusterDirectory(); err != nil {
			return err
		}
	}
	return s.useClusterDirectory(func(root *os.Root) error {
		name := strings.TrimPrefix(key, s.clusterID+"/")
		err := createAtomically(ctx, root, name, content)
		for name != "." && err == nil {
			name = path.Dir(name)
			err = syncDirectory(root.Open(name))
		}
		return err
	})
}

func createAtomically(ctx context.Context, root *os.Root, name string, content io.Reader) error {
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	partialName := name + "." + rand.Text() + ".tmp"
	file, err := root.OpenFile(partialName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := cmp.Or(copyAndSync(file, content), file.Close(), ctx.Err()); err != nil {
		return errors.Join(err, root.Remove(partialName))
	}
	return root.Rename(partialName, name)
}

// copyAndSync syncs in parts that take about targetSyncTime, since a single long call would look like a stall.
func copyAndSync(file syncWriter, content io.Reader) error {
	for sizeBytes := int64(minSyncBytes); ; {
		_, copyError := io.CopyN(file, content, sizeBytes)
		if copyError != nil && copyError != io.EOF { //nolint:errorlint // a failure that wraps io.EOF is not the end of the content
			return copyError
		}
		startTime := time.Now()
		if err := file.Sync(); err != nil || copyError != nil {
			return err
		}
		if time.Since(startTime) < targetSyncTime {
			sizeBytes = min(2*sizeBytes, maxSyncBytes)
		} else {
			sizeBytes = max(sizeBytes/2, minSyncBytes)
		}
	}
}

type syncWriter interface {
	io.Writer
	Sync() error
}

// syncDirectory takes the results of an Open.
func syncDirectory(directory *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// walkFiles passes the keys below prefix to visit until that returns false, and removes the partial files of
// writers that crashed. It continues after an error, and returns the first.
func (s *Store) walkFiles(ctx context.Context, prefix string, visit func(key string) bool) (firstError error) {
	err := fs.WalkDir(cancellableFS{os.DirFS(s.directory), ctx}, path.Clean(prefix), func(key string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
		case strings.HasSuffix(key, ".tmp"):
			err = callFileSystem(ctx, func() error { return removeAbandonedFile(filepath.Join(s.directory, key)) })
		case !visit(key):
			return fs.SkipAll
		}
		firstError = cmp.Or(firstError, ignoreNotExist(err))
		return ctx.Err()
	})
	return cmp.Or(err, firstError, callFileSystem(ctx, s.checkDirectory))
}

func removeAbandonedFile(partialPath string) error {
	info, err := os.Lstat(partialPath)
	if err != nil || time.Since(info.ModTime()) <= abandonedFileAge {
		return err
	}
	return os.Remove(partialPath)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
