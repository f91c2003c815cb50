package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
)

// A staging directory holds the output so far and a lock file. Its creator keeps that locked,
// so one that can be locked belongs to a killed process. NFS shares only the locks of files.
const (
	stagingPrefix   = "vireo-incomplete-"
	stagingLockName = "LOCK"
	// lostAndFoundName exists at the root of an empty ext4 volume.
	lostAndFoundName = "lost+found"
)

// ManifestFileName marks a backup as complete.
const ManifestFileName = "manifest.json"

// stagingPattern also matches the hidden staging directories that earlier releases left.
var stagingPattern = regexp.MustCompile(`^\.?` + stagingPrefix + `[0-9]+$`)

// CreateDirectory makes what fill writes private and durable, and then moves it to path,
// which must be absent or an empty directory. It removes what killed calls left in or beside path.
//
// An existing directory is filled instead of replaced, since it may be a mount point or the
// target of a link. Its entries then appear in the order of their names, and ManifestFileName last.
func CreateDirectory(path string, fill func(directory string) error) error {
	path = filepath.Clean(path)
	removeAbandonedStaging(filepath.Dir(path))
	removeAbandonedStaging(path)
	stagingParent, publish := path, moveEntries
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		stagingParent, publish = filepath.Dir(path), RenameDurably
		err = os.MkdirAll(stagingParent, 0o700)
	}
	if err != nil {
		return err
	}
	lock, err := createStaging(stagingParent)
	if err != nil {
		return fmt.Errorf("%s must be a writable directory: %w", stagingParent, err)
	}
	staging := filepath.Dir(lock.Name())
	defer removeStaging(lock)
	if stagingParent == path {
		// Of two calls at once, at least one sees the other's staging directory.
		if err := checkEmpty(path, filepath.Base(staging)); err != nil {
			return err
		}
	}
	output := filepath.Join(staging, "output")
	if err := writeOutput(output, fill); err != nil {
		return err
	}
	if _, err := os.Stat(lock.Name()); err != nil {
		return fmt.Errorf("another process removed part of the output: %w", err)
	}
	return publish(output, path)
}

func checkEmpty(directory, stagingName string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != stagingName && entry.Name() != lostAndFoundName {
			return fmt.Errorf("%s is not empty: it holds %s; existing credentials and data are never overwritten", directory, entry.Name())
		}
	}
	return err
}

// createStaging returns the locked file of a new staging directory.
func createStaging(parent string) (*os.File, error) {
	for {
		staging, err := os.MkdirTemp(parent, stagingPrefix)
		if err != nil {
			return nil, err
		}
		lock, err := lockStaging(staging)
		// These errors mean that another call found the directory before it was locked.
		if !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return lock, err
		}
	}
}

func lockStaging(staging string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(staging, stagingLockName), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil {
		_, err = os.Stat(lock.Name()) // the previous holder may have removed it
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// removeStaging leaves what it cannot remove to the next call of CreateDirectory.
func removeStaging(lock *os.File) {
	staging := filepath.Dir(lock.Name())
	_ = os.RemoveAll(staging)
	_ = lock.Close()
	_ = os.Remove(staging) // NFS keeps an entry for a removed file until that is closed
}

// removeAbandonedStaging skips the directories of running processes and of other users.
func removeAbandonedStaging(parent string) {
	entries, _ := os.ReadDir(parent) // parent may be absent
	for _, entry := range entries {
		if !entry.IsDir() || !stagingPattern.MatchString(entry.Name()) {
			continue
		}
		lock, err := lockStaging(filepath.Join(parent, entry.Name()))
		if err == nil {
			removeStaging(lock)
		}
	}
}

func writeOutput(directory string, fill func(directory string) error) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	if err := fill(directory); err != nil {
		return err
	}
	return filepath.WalkDir(directory, sealEntry)
}

func sealEntry(path string, entry fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	mode := fs.FileMode(0o600)
	if entry.IsDir() {
		mode = 0o700
	}
	return errors.Join(os.Chmod(path, mode), syncPath(path))
}

func moveEntries(source, target string) error {
	entries, err := os.ReadDir(source)
	if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == ManifestFileName }); index >= 0 {
		entries = slices.Concat(entries[:index], entries[index+1:], entries[index:index+1])
	}
	for _, entry := range entries {
		if err == nil {
			err = RenameDurably(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name()))
		}
	}
	return err
}

// RenameDurably is os.Rename that survives a power loss.
func RenameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncPath(filepath.Dir(newPath))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
