package importer

import (
	"bufio"
	"bytes"
	"cmp"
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

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/pacedfs"
)

const (
	recordsPerPage = 4096 / recordBytes
	// documentsPerMessage keeps a gob message far below its limit of 1 GB.
	documentsPerMessage = 1024
)

// Store holds the documents of one import and their states, under the lock of its Directory. A document keeps its index for good.
type Store struct {
	Directory
	Settings  Settings
	documents []Document
	// awaitedDigests has what other imports have sent for an unsent document whose file was absent, incomplete or different at the start of the run.
	awaitedDigests map[int][][16]byte
	// hasUncopiedRecord means the same of a sent document, of which another import has a newer record.
	hasUncopiedRecord bool

	lockFile, recordsFile, causesFile *os.File

	mutex sync.Mutex
	// records is the content of recordsFile, once dirtyPages are written.
	records       []record
	counts        Counts
	lateCount     int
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
		err = s.convertStates()
	}
	if err == nil {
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

// convertStates replaces statesFileName, which an earlier release would otherwise take for the present state.
func (s *Store) convertStates() error {
	if _, err := os.Stat(s.getPath(statesFileName)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := s.writeFile(recordsFileName, encodeRecords(s.records)); err != nil {
		return err
	}
	return cmp.Or(os.Remove(s.getPath(statesFileName)), pacedfs.SyncDirectory(vfs.Default, string(s.Directory)))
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
		s.records, err = s.readRecords(len(s.documents))
	}
	for _, stored := range s.records {
		s.countRecordLocked(stored, 1)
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

// Update merges the present content of the source by key. It makes no document pending that may have been accepted, and
// takes ownership of documents.
func (s *Store) Update(settings Settings, documents []Document) error {
	oldCount := len(s.documents)
	if settings.Source != s.Settings.Source {
		if err := s.writeFile(movedFileName, nil); err != nil {
			return err
		}
	}
	s.Settings = settings
	if oldCount == 0 {
		s.documents = documents
	} else if s.mergeDocuments(documents); len(s.documents) > MaxDocumentCount {
		return errTooManyDocuments
	}
	s.counts[StatePending] += len(s.documents) - oldCount
	s.records = append(s.records, make([]record, len(s.documents)-oldCount)...)
	// In this order, a crash leaves a record for every document.
	if err := cmp.Or(s.recordsFile.Truncate(int64(len(s.records))*recordBytes), s.Save(), s.recordsFile.Sync()); err != nil {
		return err
	}
	if err := s.writeDocuments(); err != nil {
		return err
	}
	return cmp.Or(s.SaveSettings(), pacedfs.SyncDirectory(vfs.Default, filepath.Dir(string(s.Directory))))
}

// SaveSettings makes Settings durable.
func (s *Store) SaveSettings() error { return s.writeJSON(settingsFileName, s.Settings) }

// GetProgress has only the counts. They include the changes that are not saved.
func (s *Store) GetProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Progress{Counts: s.counts, LateCount: s.lateCount}
}

// GetCounts includes the changes that are not saved.
func (s *Store) GetCounts() Counts { return s.GetProgress().Counts }

func (s *Store) getRecord(index int) record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records[index]
}

func (s *Store) countRecordLocked(stored record, increment int) {
	s.counts[stored.getReportedState()] += increment
	if stored.IsLate && stored.getReportedState() == StateSucceeded {
		s.lateCount += increment
	}
}

func (s *Store) editRecord(index int, edit func(*record)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.records[index]
	edit(&s.records[index])
	if s.records[index] != previous {
		s.countRecordLocked(previous, -1)
		s.countRecordLocked(s.records[index], 1)
		s.dirtyPages[index/recordsPerPage] = true
	}
}

func (s *Store) setState(index int, state State) {
	s.editRecord(index, func(stored *record) { stored.setState(state) })
}

func (s *Store) setFailure(index int, state State, code, message string) {
	line, _ := json.Marshal(cause{index, code, message}) // it holds only strings and a number
	s.mutex.Lock()
	s.unsavedCauses = append(append(s.unsavedCauses, '\n'), line...) // the line before may be torn
	s.mutex.Unlock()
	s.setState(index, state)
}

// selectIndexes returns the documents whose records match, in order.
func (s *Store) selectIndexes(matches func(record) bool) (indexes []int32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, stored := range s.records {
		if matches(stored) {
			indexes = append(indexes, int32(index))
		}
	}
	return indexes
}

// listIndexes returns the documents whose requests are in one of states, in order.
func (s *Store) listIndexes(states ...State) []int32 {
	return s.selectIndexes(func(stored record) bool { return slices.Contains(states, stored.State) })
}

// ChangeStates moves the documents that are reported in one state to another. One that becomes pending is submitted as a new request.
func (s *Store) ChangeStates(from, to State) {
	for _, index := range s.selectIndexes(func(stored record) bool { return stored.getReportedState() == from }) {
		s.setState(int(index), to)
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
		pages[page] = encodeRecords(s.records[page*recordsPerPage : min((page+1)*recordsPerPage, len(s.records))])
	}
	clear(s.dirtyPages)
	s.unsavedCauses, s.nextSave = nil, &save{}
	s.mutex.Unlock()
	if len(causes) > 0 {
		_, err = s.causesFile.Write(causes)
		err = cmp.Or(err, s.causesFile.Sync())
	}
	for page, content := range pages {
		_, writeError := s.recordsFile.WriteAt(content, int64(page)*recordsPerPage*recordBytes)
		err = cmp.Or(err, writeError)
	}
	if len(pages) > 0 {
		err = cmp.Or(err, s.recordsFile.Sync())
	}
	return err
}

func (d Directory) readCauses() (map[int]cause, error) {
	lines, err := os.ReadFile(d.getPath(causesFileName))
	causes := map[int]cause{}
	for line := range bytes.Lines(lines) {
		var parsed cause
		if json.Unmarshal(line, &parsed) == nil { // a crash can tear a line
			causes[parsed.Index] = parsed
		}
	}
	return causes, err
}

// ListFailures reads the documents that have ended without success, in their order.
func (d Directory) ListFailures() (failures []Failure, _ error) {
	s := &Store{Directory: d}
	if err := s.load(); err != nil {
		return nil, err
	}
	causes, err := d.readCauses()
	for index, document := range s.documents {
		state, reason := s.records[index].getReportedState(), causes[index]
		switch state {
		case StatePending, StateSent, StateAccepted, StateSucceeded:
			continue
		case StateCancelled:
			reason = cause{Code: pb.CodeCancelled, Message: "it was cancelled"}
		case StateRemoved:
			reason = cause{Code: pb.CodeNotFound, Message: "it left the source before it was accepted"}
		case StateChanged:
			reason = cause{Code: pb.CodeConflict, Message: "the key was sent with another payload, type or options than it has now; " +
				"--resubmit changed runs the present ones once the key has passed the stream's retention"}
			if !s.records[index].hasFingerprint() {
				reason.Message = "an earlier release sent the key from a file that is gone, so its content cannot be compared; " +
					"give the row a new key to run it, or remove the row"
			}
		default:
		}
		failures = append(failures, Failure{document.Key, document.Path, state.String(), reason.Code, reason.Message})
	}
	return failures, err
}
