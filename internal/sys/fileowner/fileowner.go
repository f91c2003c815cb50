// Package fileowner keeps what a command writes as root usable by the service user.
package fileowner

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
)

// SwitchUser continues this process as the owner of directory. It does nothing unless this process is root.
func SwitchUser(directory string) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	err = cmp.Or(syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
	if err == nil {
		_, err = os.Stat(directory)
	}
	if err != nil {
		return fmt.Errorf("run as user %d, the owner of %s: %w", owner.Uid, directory, err)
	}
	return nil
}

// Inherit gives each entry that root owns to the owner of its parent. It covers the entries from directory
// down to the relative path subtree, and all below that. It does nothing unless this process is root.
func Inherit(directory, subtree string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case isWithin(name, subtree) || isWithin(subtree, name):
			return inheritFromParent(root, name)
		case entry.IsDir():
			return fs.SkipDir
		}
		return nil
	})
}

func isWithin(name, ancestor string) bool {
	return strings.HasPrefix(name+"/", ancestor+"/")
}

func inheritFromParent(root *os.Root, name string) error {
	own, err := readStatus(root, name)
	if err != nil || own.Uid != 0 {
		return err
	}
	parent, err := readStatus(root, path.Dir(name))
	if err != nil || parent.Uid == 0 {
		return err
	}
	return root.Lchown(name, int(parent.Uid), int(parent.Gid))
}

func readStatus(root *os.Root, name string) (*syscall.Stat_t, error) {
	info, err := root.Lstat(name)
	if err != nil {
		return nil, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}
