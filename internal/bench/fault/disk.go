package fault

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/pacedfs"
)

// Wipe kills the node and deletes its data directory, if it has one. The space is
// freed gradually afterwards: the other nodes share this disk, and freeing
// gigabytes at once would stall their syncs, which losing a real disk does not.
func Wipe(node *localcluster.Node) error {
	if err := node.Kill(); err != nil || node.DataDirectory == "" {
		return err
	}
	discarded := node.DataDirectory + ".wiped-" + rand.Text()
	if err := os.Rename(node.DataDirectory, discarded); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	go func() {
		// A file that remains after an error only takes space.
		_ = filepath.WalkDir(discarded, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return pacedfs.New().Remove(path)
		})
		_ = os.RemoveAll(discarded)
	}()
	return nil
}

func getCopyPath(node *localcluster.Node) string { return node.DataDirectory + ".copy" }

// CopyData saves the data directory as a crash would leave it, for Rollback. The
// bulk is copied while the node runs; the node is paused only to copy the files
// that changed meanwhile.
func CopyData(node *localcluster.Node) error {
	if node.DataDirectory == "" {
		return nil
	}
	mirror, err := newMirror(node.DataDirectory, getCopyPath(node))
	if err != nil {
		return err
	}
	if err := mirror.update(); err != nil {
		return err
	}
	if !node.IsRunning() {
		return mirror.update()
	}
	if err := node.Pause(); err != nil {
		return err
	}
	return errors.Join(mirror.update(), node.Resume())
}

// Rollback kills the node and replaces its data directory by CopyData's copy.
func Rollback(node *localcluster.Node) error {
	if node.DataDirectory == "" {
		return node.Kill()
	}
	if _, err := os.Stat(getCopyPath(node)); err != nil {
		return fmt.Errorf("roll back %s: CopyData has not run: %w", node.Name, err)
	}
	if err := node.Kill(); err != nil {
		return err
	}
	mirror, err := newMirror(getCopyPath(node), node.DataDirectory)
	if err != nil {
		return err
	}
	return mirror.update()
}
