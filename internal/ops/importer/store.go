package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"example.com/vireo/internal/sys/pacedfs"
)

const (
	// A record is overwritten in place. It is aligned, so it lies within one sector and is never torn.
	recordBytes = 8
	pageBytes   = 4096
	// documentsPerMessage keeps a gob message far below its limit of 1 GB.
	documentsPerMessage = 1024
)

// Store holds the documents of one import and their states, under the lock of its Directory. A document keeps its index for good.
type Store struct {
	Directory
	Settings  Settings
	documents []Document

	lockFile, recordsFile, causesFile *os.File

	mutex sync.Mutex
	// records is the content of recordsFile, once dirtyPages are written.
	records       []byte
	counts        Counts
	dirtyPages    map[int]bool
	unsavedCauses []byte
	// nextSave covers the changes that no save has taken yet.
	nextSave *save

	saveMutex sync.Mutex
	// saveError is permanent, because a repeated sync can succeed without the data.
	saveError error
}

type save struct {
	once sync.Once
	err  error
}

// cause is a line of causesFileName. The last one with an index counts, while that document is in a failure state.
type cause struct {
	Index   int    `json:"index"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Failure is a document that has not succeeded, and will not by itself.
type Failure struct {
	Key     string `json:"key"`
	Path    string `json:"path,omitempty"`
	State   string `json:"state"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Open locks the directory, or returns ErrLocked. A new Store has no documents until Update.
func (d Directory) Open() (_ *Store, err error) {
	s := &Store{Directory: d, dirtyPages: map[int]bool{}, nextSave: &save{}}
	if s.lockFile, err = d.lock(); err != nil {
		return nil, err
	}
	if err = s.load(); err == nil {
		s.recordsFile, err = os.OpenFile(d.getPath(recordsFileName), os.O_CREATE|os.O_RDWR, 0o600)
	}
	if err == nil {
		s.causesFile, err = os.OpenFile(d.getPath(causesFileName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close does not save.
func (s *Store) Close() {
	for _, file := range []*os.File{s.recordsFile, s.causesFile, s.lockFile} {
		_ = file.Close() // it accepts nil
	}
}

// load leaves s empty if Update, which writes the settings last, has never completed.
func (s *Store) load() (err error) {
	if s.Settings, err = s.ReadSettings(); errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(s.getPath(progressFileName)); err != nil { // no document has been sent
			return nil
		}
	}
	if err == nil {
		s.documents, err = readDocuments(s.getPath(documentsFileName))
	}
	if err == nil {
		s.records, err = os.ReadFile(s.getPath(recordsFileName))
	}
	if err == nil && len(s.records) < len(s.documents)*recordBytes {
		err = fmt.Errorf("%s is truncated", recordsFileName)
	}
	for index := 0; err == nil && index < len(s.documents); index++ {
		if state := s.getRecordLocked(index).getState(); state < stateCount {
			s.counts[state]++
		} else {
			err = fmt.Errorf("record %d of %s is invalid", index, recordsFileName)
		}
	}
	if err != nil {
		return fmt.Errorf("the state in %s is damaged: %w. If you delete it and import again, each document whose key has expired runs again", s.Directory, err)
	}
	return nil
}

func readDocuments(path string) (documents []Document, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := gob.NewDecoder(bufio.NewReader(file)); ; {
		var message []Document
		if err := decoder.Decode(&message); err != nil {
			return nil, fmt.Errorf("%s: %w", documentsFileName, err)
		} else if len(message) == 0 {
			return documents, nil
		}
		documents = append(documents, message...)
	}
}

func (s *Store) writeDocuments() error {
	file, err := renameio.NewPendingFile(s.getPath(documentsFileName), renameio.WithTempDir(string(s.Directory)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	encoder := gob.NewEncoder(file)
	for message := range slices.Chunk(s.documents, documentsPerMessage) {
		err = cmp.Or(err, encoder.Encode(message))
	}
	if err := cmp.Or(err, encoder.Encode([]Document{})); err != nil { // the empty message proves that the file is complete
		return err
	}
	return file.CloseAtomicallyReplace()
}

// Update merges the present content of the source by key. It changes no document that may have been accepted, and
// takes ownership of documents.
func (s *Store) Update(settings Settings, documents []Document) error {
	oldCount := len(s.documents)
	if oldCount == 0 {
		s.documents = documents
	} else if s.mergeDocuments(documents); len(s.documents) > MaxDocumentCount {
		return errTooManyDocuments
	}
	s.Settings = settings
	s.counts[StatePending] += len(s.documents) - oldCount
	s.records = append(s.records[:oldCount*recordBytes], make([]byte, (len(s.documents)-oldCount)*recordBytes)...)
	// In this order, a crash leaves a record for every document.
	if err := cmp.Or(s.recordsFile.Truncate(int64(len(s.records))), s.Save(), s.recordsFile.Sync()); err != nil {
		return err
	}
	if err := s.writeDocuments(); err != nil {
		return err
	}
	return cmp.Or(s.writeJSON(settingsFileName, settings), pacedfs.SyncDirectory(vfs.Default, filepath.Dir(string(s.Directory))))
}

func (s *Store) mergeDocuments(documents []Document) {
	indexesByKey := make(map[string]int, len(s.documents))
	for index, document := range s.documents {
		if indexesByKey[document.Key] = index; s.getRecord(index).getState().isUnsent() {
			s.setRecord(index, record(StateRemoved))
		}
	}
	for _, document := range documents {
		if index, isKnown := indexesByKey[document.Key]; !isKnown {
			s.documents = append(s.documents, document)
		} else if s.getRecord(index).getState() == StateRemoved {
			s.documents[index] = document
			s.setRecord(index, record(StatePending))
		}
	}
}

// GetCounts includes the changes that are not saved.
func (s *Store) GetCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts
}

func (s *Store) getRecord(index int) record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getRecordLocked(index)
}

func (s *Store) getRecordLocked(index int) record {
	return record(binary.LittleEndian.Uint64(s.records[index*recordBytes:]))
}

func (s *Store) setRecord(index int, next record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[s.getRecordLocked(index).getState()]--
	s.counts[next.getState()]++
	binary.LittleEndian.PutUint64(s.records[index*recordBytes:], uint64(next))
	s.dirtyPages[index*recordBytes/pageBytes] = true
}

func (s *Store) setFailure(index int, next record, code, message string) {
	line, _ := json.Marshal(cause{index, code, message}) // it holds only strings and a number
	s.mutex.Lock()
	s.unsavedCauses = append(append(s.unsavedCauses, '\n'), line...) // the line before may be torn
	s.mutex.Unlock()
	s.setRecord(index, next)
}

// listIndexes returns the documents that are in one of states, in order.
func (s *Store) listIndexes(states ...State) (indexes []int32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.documents {
		if slices.Contains(states, s.getRecordLocked(index).getState()) {
			indexes = append(indexes, int32(index))
		}
	}
	return indexes
}

// ChangeStates moves the documents in one state to another. A document that becomes pending is submitted as a new request.
func (s *Store) ChangeStates(from, to State) {
	for _, index := range s.listIndexes(from) {
		s.setRecord(int(index), record(to))
	}
}

// Save returns once every earlier change is durable. Concurrent calls share one sync.
func (s *Store) Save() error {
	s.mutex.Lock()
	awaited := s.nextSave
	s.mutex.Unlock()
	awaited.once.Do(func() {
		s.saveMutex.Lock()
		defer s.saveMutex.Unlock()
		if s.saveError == nil {
			s.saveError = s.writeChanges()
		}
		awaited.err = s.saveError
	})
	return awaited.err
}

func (s *Store) writeChanges() (err error) {
	s.mutex.Lock()
	causes, pages := s.unsavedCauses, map[int][]byte{}
	for page := range s.dirtyPages {
		pages[page] = bytes.Clone(s.records[page*pageBytes : min((page+1)*pageBytes, len(s.records))])
	}
	clear(s.dirtyPages)
	s.unsavedCauses, s.nextSave = nil, &save{}
	s.mutex.Unlock()
	if len(causes) > 0 {
		_, err = s.causesFile.Write(causes)
		err = cmp.Or(err, s.causesFile.Sync())
	}
	for page, content := range pages {
		_, writeError := s.recordsFile.WriteAt(content, int64(page)*pageBytes)
		err = cmp.Or(err, writeError)
	}
	if len(pages) > 0 {
		err = cmp.Or(err, s.recordsFile.Sync())
	}
	return err
}

// ListFailures reads the saved failures, in the order of the documents.
func (d Directory) ListFailures() (failures []Failure, _ error) {
	s := &Store{Directory: d}
	if err := s.load(); err != nil {
		return nil, err
	}
	lines, err := os.ReadFile(d.getPath(causesFileName))
	causes := map[int]cause{}
	for line := range bytes.Lines(lines) {
		var parsed cause
		if json.Unmarshal(line, &parsed) == nil { // a crash can tear a line
			causes[parsed.Index] = parsed
		}
	}
	for index, document := range s.documents {
		if state := s.getRecordLocked(index).getState(); state.isFailure() {
			failures = append(failures, Failure{document.Key, document.Path, state.String(), causes[index].Code, causes[index].Message})
		}
	}
	return failures, err
}
