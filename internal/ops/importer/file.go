package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"

	pb "example.com/vireo/api/vireov1"
)

// settleTime is how long a file must be unmodified, so that one which is being written is not taken for complete.
const settleTime = time.Second

// Without O_NONBLOCK, a named pipe would block.
const openFlags = os.O_RDONLY | syscall.O_NONBLOCK

var (
	errFileChanged  = errors.New("the file is being modified")
	errFileTooLarge = fmt.Errorf("the file exceeds the limit of %d bytes", pb.MaxObjectBytes)
)

// sourceFile fails the read of its last byte if it has changed since it was opened. A changed file is thus never accepted.
type sourceFile struct {
	*os.File
	opened fs.FileInfo
}

// openSourceFile follows a symbolic link to a file. Its errors omit the path.
func openSourceFile(path string) (*sourceFile, error) {
	file, err := os.OpenFile(path, openFlags, 0)
	for _, form := range []norm.Form{norm.NFC, norm.NFD} { // macOS and other systems spell an accent differently
		if errors.Is(err, fs.ErrNotExist) && !form.IsNormalString(path) {
			file, err = os.OpenFile(form.String(path), openFlags, 0)
		}
	}
	if err != nil {
		return nil, describeOpenError(path, err)
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir() && isLink(path):
		err = errors.New("it is a symbolic link to a directory, which is not followed")
	case info.IsDir():
		err = errors.New("it is a directory, whose files are not listed")
	case !info.Mode().IsRegular():
		err = errors.New("it is not a regular file")
	case info.Size() > pb.MaxObjectBytes:
		err = errFileTooLarge
	default:
		return &sourceFile{file, info}, nil
	}
	_ = file.Close()
	return nil, err
}

func describeOpenError(path string, err error) error {
	switch isAbsent := errors.Is(err, fs.ErrNotExist); {
	case isAbsent && isLink(path):
		return errors.New("it is a symbolic link whose target does not exist")
	case isAbsent && strings.Contains(path, `\`):
		return errors.New(`no such file; directories are separated by "/", not by "\"`)
	default:
		return errors.Unwrap(err)
	}
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// isOpenForWriting reports whether a process of this machine may still append to the file. The kernel then refuses a read lease.
// NFS and SMB also refuse one that their server has not delegated, so there the refusal proves nothing.
func (f *sourceFile) isOpenForWriting() bool {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends the lease too
	}
	var fileSystem unix.Statfs_t
	return errors.Is(err, unix.EAGAIN) && unix.Fstatfs(int(f.Fd()), &fileSystem) == nil &&
		!slices.Contains([]uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, uint32(fileSystem.Type))
}

func (f *sourceFile) newReader() *io.SectionReader { return io.NewSectionReader(f, 0, f.opened.Size()) }

func (f *sourceFile) checkUnchanged() error {
	info, err := f.Stat()
	if err == nil && (info.Size() != f.opened.Size() || !info.ModTime().Equal(f.opened.ModTime())) {
		return errFileChanged
	}
	return err
}

func (f *sourceFile) ReadAt(part []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(part, offset)
	if errors.Is(err, io.EOF) || offset+int64(count) >= f.opened.Size() {
		if err := f.checkUnchanged(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// readAll fails if the size is wrong, as it is for the files of /proc.
func (f *sourceFile) readAll() ([]byte, error) {
	content := make([]byte, f.opened.Size()+1)
	count, err := f.ReadAt(content, 0)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case int64(count) != f.opened.Size():
		return nil, errFileChanged
	}
	return content[:count], nil
}
