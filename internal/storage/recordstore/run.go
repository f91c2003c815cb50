package recordstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/goruntime"
)

// A run file holds index entries sorted by key, with little-endian integers:
//
//	file   = page... footer
//	page   = up to 255 entries | zero padding | CRC-32C (4)      4096 bytes
//	entry  = key (8) | segment (4) | offset (4)
//	footer = first key of each page (8 each) | filter | CRC-32C (4)
const (
	pageBytes      = 4096
	entryBytes     = 16
	entriesPerPage = (pageBytes - checksumBytes) / entryBytes
	keyBytes       = 8
	// sequentialBytes is the buffer size for reading or writing a whole run.
	sequentialBytes = 256 << 10
)

// getKey returns the part of digest that the index holds. Records that share it
// are told apart by their whole digests. The first half of a digest is not
// uniform within a cell, because it selects the cell.
func getKey(digest slot.Digest) uint64 {
	return binary.LittleEndian.Uint64(digest[keyBytes:])
}

type indexEntry struct {
	key uint64
	at  location
}

// run is the immutable description of a run file.
type run struct {
	number     uint32
	entryCount uint64
	maxExpiry  time.Duration
	firstKeys  []uint64
	// filter comes from mapMemory, so it must not be used apart from its run.
	filter filter
}

// newRun returns a run with an empty filter for up to keyCount keys.
func newRun(number uint32, keyCount uint64) (r *run, err error) {
	r = &run{number: number}
	r.filter, err = r.mapMemory(measureFilter(keyCount))
	return r, err
}

// mapMemory returns zeroed memory that is valid while r is reachable. Filters grow
// with the retained records, and on the Go heap each of their bytes would let
// GOGC percent of garbage accumulate beside it.
func (r *run) mapMemory(sizeBytes int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes for a filter: %w", sizeBytes, err)
	}
	goruntime.AdviseHugePages(memory)
	runtime.AddCleanup(r, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return memory, nil
}

func (r *run) getFileName() string {
	return formatFileName(runPrefix, r.number)
}

func (r *run) describe() *wire.IndexRun {
	return &wire.IndexRun{Number: r.number, EntryCount: r.entryCount, FilterBytes: uint64(len(r.filter)), MaxExpiryUs: r.maxExpiry.Microseconds()}
}

func (d directory) loadRun(saved *wire.IndexRun) (*run, error) {
	r := &run{number: saved.Number, entryCount: saved.EntryCount, maxExpiry: time.Duration(saved.MaxExpiryUs) * time.Microsecond}
	r.firstKeys = make([]uint64, (saved.EntryCount+entriesPerPage-1)/entriesPerPage)
	return r, d.readFile(r.getFileName(), func(file vfs.File) error {
		filterOffset := len(r.firstKeys) * keyBytes
		footer, err := r.mapMemory(filterOffset + int(saved.FilterBytes) + checksumBytes)
		if err != nil {
			return err
		}
		if footer, err = readVerified(file, footer, int64(len(r.firstKeys))*pageBytes); err != nil {
			return err
		}
		r.filter = footer[filterOffset:]
		_, err = binary.Decode(footer, binary.LittleEndian, r.firstKeys)
		return err
	})
}

// writeRun fills in r, which has a number and an empty filter, while it writes
// and syncs the sorted entries.
func (d directory) writeRun(r *run, entries iter.Seq[indexEntry]) error {
	file, err := d.createFile(r.getFileName())
	if err != nil {
		return err
	}
	// output keeps its first error, which Flush returns.
	output := bufio.NewWriterSize(file, sequentialBytes)
	page := make([]byte, 0, pageBytes)
	endPage := func() {
		clear(page[len(page):pageBytes])
		_, _ = output.Write(appendChecksum(page[:pageBytes-checksumBytes], 0))
		page = page[:0]
	}
	for entry := range entries {
		if len(page) == 0 {
			r.firstKeys = append(r.firstKeys, entry.key)
		}
		page = binary.LittleEndian.AppendUint64(page, entry.key)
		page = binary.LittleEndian.AppendUint32(page, entry.at.segment)
		page = binary.LittleEndian.AppendUint32(page, entry.at.offset)
		r.filter.add(entry.key)
		if r.entryCount++; len(page) == entriesPerPage*entryBytes {
			endPage()
		}
	}
	if len(page) > 0 {
		endPage()
	}
	checksum := crc32.New(castagnoli)
	footer := io.MultiWriter(checksum, output)
	err = binary.Write(footer, binary.LittleEndian, r.firstKeys)
	// The filter is copied to output in pieces, because it can take gigabytes.
	for piece := range slices.Chunk(r.filter, sequentialBytes) {
		_, _ = footer.Write(piece)
	}
	runtime.KeepAlive(r)
	_, _ = output.Write(binary.LittleEndian.AppendUint32(nil, checksum.Sum32()))
	return errors.Join(err, output.Flush(), file.Sync(), file.Close())
}

// runReader reads the entries of a run in order, from the start of a page.
type runReader struct {
	input io.Reader
	// unreadCount is the number of entries in the pages after page.
	unreadCount uint64
	// page is the unread part of buffer.
	page   []byte
	buffer [pageBytes]byte
	err    error
}

func newRunReader(r *run, file io.ReaderAt, pageIndex, bufferBytes int) *runReader {
	pages := io.NewSectionReader(file, int64(pageIndex)*pageBytes, int64(len(r.firstKeys)-pageIndex)*pageBytes)
	return &runReader{input: bufio.NewReaderSize(pages, bufferBytes), unreadCount: r.entryCount - uint64(pageIndex)*entriesPerPage}
}

// readEntry returns false at the end of the run and after an error.
func (r *runReader) readEntry() (indexEntry, bool) {
	if len(r.page) == 0 && !r.readPage() {
		return indexEntry{}, false
	}
	entry := r.page[:entryBytes]
	r.page = r.page[entryBytes:]
	return indexEntry{
		key: binary.LittleEndian.Uint64(entry),
		at:  location{segment: binary.LittleEndian.Uint32(entry[keyBytes:]), offset: binary.LittleEndian.Uint32(entry[keyBytes+4:])},
	}, true
}

func (r *runReader) readPage() bool {
	if r.unreadCount == 0 || r.err != nil {
		return false
	}
	if _, r.err = io.ReadFull(r.input, r.buffer[:]); r.err == nil {
		_, r.err = verifyChecksum(r.buffer[:])
	}
	if r.err != nil {
		return false
	}
	entryCount := min(r.unreadCount, entriesPerPage)
	r.page, r.unreadCount = r.buffer[:entryCount*entryBytes], r.unreadCount-entryCount
	return true
}

// findLocations returns the locations of the entries of r whose key is in
// [firstKey, lastKey].
func (d directory) findLocations(r *run, firstKey, lastKey uint64) (locations []location, err error) {
	// Entries with a page's first key may begin on the page before it.
	pageIndex, _ := slices.BinarySearch(r.firstKeys, firstKey)
	err = d.readFile(r.getFileName(), func(file vfs.File) error {
		reader := newRunReader(r, file, max(pageIndex-1, 0), 0)
		for entry, ok := reader.readEntry(); ok && entry.key <= lastKey; entry, ok = reader.readEntry() {
			if entry.key >= firstKey {
				locations = append(locations, entry.at)
			}
		}
		return reader.err
	})
	return locations, err
}
