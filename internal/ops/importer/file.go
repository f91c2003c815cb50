package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/text/unicode/norm"

	pb "example.com/vireo/api/vireov1"
)

// settleTime is how long a file must be unmodified, so that one which is being written is not taken for complete.
const settleTime = time.Second

var errFileChanged = errors.New("the file is being modified")

// sourceFile fails the read of its last byte if it has changed since it was opened. A changed file is thus never accepted.
type sourceFile struct {
	*os.File
	opened fs.FileInfo
}

// openSourceFile follows a symbolic link to a file. Its errors omit the path.
func openSourceFile(path string) (*sourceFile, error) {
	const flags = os.O_RDONLY | syscall.O_NONBLOCK // a named pipe would block
	file, err := os.OpenFile(path, flags, 0)
	for _, form := range []norm.Form{norm.NFC, norm.NFD} { // macOS and other systems spell an accent differently
		if errors.Is(err, fs.ErrNotExist) && !form.IsNormalString(path) {
			file, err = os.OpenFile(form.String(path), flags, 0)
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
		err = fmt.Errorf("the file exceeds the limit of %d bytes", pb.MaxObjectBytes)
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

// getSettleDelay returns the rest of settleTime. A modification time in the future is that of another clock, and gives 0.
func (f *sourceFile) getSettleDelay() time.Duration {
	if age := time.Since(f.opened.ModTime()); age.Abs() < settleTime {
		return min(settleTime-age, settleTime)
	}
	return 0
}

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
