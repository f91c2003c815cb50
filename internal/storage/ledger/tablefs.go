package ledger

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFS names a table that is shorter than Pebble's manifest says. Pebble returns the bare io.EOF of such a read.
type tableFS struct{ vfs.FS }

func (fs tableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	return tableFile{file, path}, nil
}

type tableFile struct {
	vfs.File
	path string
}

func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	readBytes, err := f.File.ReadAt(buffer, offset)
	if readBytes < len(buffer) && errors.Is(err, io.EOF) {
		err = fmt.Errorf("the store is corrupt: %s ends before offset %d", f.path, offset+int64(len(buffer)))
	}
	return readBytes, err
}
