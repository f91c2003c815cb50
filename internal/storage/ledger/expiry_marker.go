package ledger

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/recordstore"
	"example.com/vireo/internal/sys/pacedfs"
)

// expiryMarkerFormat names an empty file, which needs no disk space. It has the index of the state file, and a
// log clock in microseconds. The record files of that state that had expired by then may have been deleted.
const expiryMarkerFormat = "EXPIRED-%d-%d"

// expiryMarkers lets expired outcomes leave the disk while no new state file fits on it.
type expiryMarkers struct {
	fs        vfs.FS
	directory string
	names     []string
	// clockUS is the latest among the markers of the present state file.
	clockUS int64
}

// loadExpiryMarkers removes from saved the record files that the markers in directory cover.
func loadExpiryMarkers(fs vfs.FS, directory string, saved *wire.LedgerState) (*expiryMarkers, error) {
	m := &expiryMarkers{fs: fs, directory: directory}
	names, err := fs.List(directory)
	for _, name := range names {
		var index uint64
		var clockUS int64
		if _, err := fmt.Sscanf(name, expiryMarkerFormat, &index, &clockUS); err != nil {
			continue
		}
		if m.names = append(m.names, name); index == saved.Index {
			m.clockUS = max(m.clockUS, clockUS)
		}
	}
	recordstore.OmitExpiredSegments(saved.Records, wire.FromMicroseconds(m.clockUS))
	return m, err
}

// write adds a durable marker, and then removes the others.
func (m *expiryMarkers) write(stateIndex uint64, clockUS int64) error {
	if clockUS <= m.clockUS {
		return nil
	}
	name := fmt.Sprintf(expiryMarkerFormat, stateIndex, clockUS)
	file, err := m.fs.Create(m.fs.PathJoin(m.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), pacedfs.SyncDirectory(m.fs, m.directory)); err != nil {
		return err
	}
	err = m.removeAll()
	m.names, m.clockUS = []string{name}, clockUS
	return err
}

func (m *expiryMarkers) removeAll() (err error) {
	for _, name := range m.names {
		err = errors.Join(err, m.fs.Remove(m.fs.PathJoin(m.directory, name)))
	}
	m.names, m.clockUS = nil, 0
	return err
}
