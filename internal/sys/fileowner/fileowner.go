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

// SwitchUser continues this process as the user who writes to directory. It does nothing unless this process is root.
func SwitchUser(directory string) error {
	info, err := os.Stat(directory)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner, err := findWriter(directory, info)
	if err != nil || owner.Uid == 0 {
		return err
	}
	groups, err := os.Getgroups()
	groups = append(groups, int(info.Sys().(*syscall.Stat_t).Gid))
	err = cmp.Or(err, syscall.Setgroups(groups), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
	if err == nil {
		_, err = os.Stat(directory)
	}
	if err != nil {
		return fmt.Errorf("run as user %d, the owner of the files in %s: %w", owner.Uid, directory, err)
	}
	return nil
}

// findWriter returns the owner of directory. If that is root and others can write there,
// as on a mounted volume, it prefers the owner of an entry.
func findWriter(directory string, info fs.FileInfo) (*syscall.Stat_t, error) {
	owner := info.Sys().(*syscall.Stat_t)
	if !isSharedByRoot(info) {
		return owner, nil
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && owner.Uid == 0 {
			owner = info.Sys().(*syscall.Stat_t)
		}
	}
	return owner, err
}

func isSharedByRoot(info fs.FileInfo) bool {
	return info.Sys().(*syscall.Stat_t).Uid == 0 && info.Mode()&0o022 != 0
}

// CheckInheritance fails if this process is root and would create directory where Inherit cannot identify the service user.
func CheckInheritance(directory string) error {
	_, ownError := os.Lstat(directory)
	parent, parentError := os.Stat(path.Dir(directory))
	if os.Geteuid() == 0 && os.IsNotExist(ownError) && parentError == nil && isSharedByRoot(parent) {
		return fmt.Errorf("the user of the nodes is unknown, because root owns %s and others can write to it; "+
			"run `install -d -m 700 -o USER %s` with that user, and repeat this command", path.Dir(directory), directory)
	}
	return nil
}

// Inherit gives each entry that root owns to the owner of its parent. It covers the entries from directory
// down to the relative path subtree, and all below that, without following links. It does nothing unless this process is root.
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
