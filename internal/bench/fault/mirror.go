package fault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// timestampResolution covers the coarse clock that file systems stamp files with.
const timestampResolution = 20 * time.Millisecond

// mirror keeps a copy of a directory tree, recopying only modified files.
type mirror struct {
	source, target string
	// copies is keyed by relative path.
	copies map[string]fileCopy
}

type fileCopy struct {
	source   fs.FileInfo
	copiedAt time.Time
}

// newMirror deletes target.
func newMirror(source, target string) (*mirror, error) {
	return &mirror{source: source, target: target}, os.RemoveAll(target)
}

// update makes target equal to source, provided that source does not change
// during the call. A file that disappears meanwhile is skipped.
func (mirror *mirror) update() error {
	copies := make(map[string]fileCopy)
	err := fs.WalkDir(os.DirFS(mirror.source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			var copied fileCopy
			if copied, err = mirror.updateEntry(path, entry); err == nil {
				copies[path] = copied
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	for path := range mirror.copies {
		if _, exists := copies[path]; !exists {
			err = errors.Join(err, os.RemoveAll(filepath.Join(mirror.target, path)))
		}
	}
	mirror.copies = copies
	return err
}

func (mirror *mirror) updateEntry(path string, entry fs.DirEntry) (fileCopy, error) {
	target := filepath.Join(mirror.target, path)
	if entry.IsDir() {
		return fileCopy{}, os.MkdirAll(target, 0o700)
	}
	now := time.Now()
	info, err := entry.Info()
	if err != nil {
		return fileCopy{}, err
	}
	previous := mirror.copies[path]
	if os.SameFile(previous.source, info) && info.ModTime().Before(previous.copiedAt.Add(-timestampResolution)) {
		return previous, nil
	}
	return fileCopy{source: info, copiedAt: now}, copyFile(filepath.Join(mirror.source, path), target)
}

func copyFile(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	// A new inode: ext4 flushes a file that is truncated and rewritten when it
	// is closed, which would lengthen the node's pause.
	if err := os.RemoveAll(targetPath); err != nil {
		return err
	}
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
