package importer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// mergeDocuments gives each stored document the row that the source has for it now, and appends the new ones.
func (s *Store) mergeDocuments(documents []Document) {
	indexesByKey, isListed := make(map[string]int, len(s.documents)), make([]bool, len(s.documents))
	for index, document := range s.documents {
		indexesByKey[document.Key] = index
	}
	var unmatched []Document
	for _, document := range documents {
		if index, isKnown := indexesByKey[document.Key]; isKnown {
			isListed[index] = true
			s.replaceDocument(index, document)
		} else {
			unmatched = append(unmatched, document)
		}
	}
	// A document can replace only one that the source no longer lists, so two files that differ only in spelling stay two.
	indexesByAlias := map[string]int{}
	for index, isListed := range isListed {
		if !isListed {
			indexesByAlias[s.Settings.formatAlias(s.documents[index])] = index
		}
	}
	for _, document := range unmatched {
		index, isKnown := indexesByAlias[s.Settings.formatAlias(document)]
		if !isKnown {
			index, isKnown = indexesByAlias[s.Settings.formatAlias(s.Settings.trimDocument(document))]
			isKnown = isKnown && (!s.getRecord(index).hasFingerprint() || s.documents[index].Path == document.Path && s.documents[index].Payload == document.Payload)
		}
		if isKnown && !isListed[index] {
			isListed[index] = true
			s.replaceDocument(index, document)
		} else {
			s.documents = append(s.documents, document)
		}
	}
	for index, isListed := range isListed {
		if !isListed {
			s.unlistDocument(index)
		}
	}
}

// replaceDocument keeps the key of a document that may have been accepted.
func (s *Store) replaceDocument(index int, document Document) {
	previous := s.documents[index]
	s.editRecord(index, func(stored *record) {
		stored.IsUnlisted = false
		if stored.State.isUnsent() {
			stored.setState(StatePending)
			return
		}
		document.Key = previous.Key
		if isSameRow(previous, document) {
			return
		}
		if !stored.hasFingerprint() && !stored.IsChanged { // previous is the row that was sent
			if sent, err := s.Settings.readFingerprint(previous, fingerprint{}); err == nil {
				stored.Fingerprint = sent
			}
		}
		stored.IsChanged = true // markChangedDocuments clears the mark if the content is the same
	})
	s.documents[index] = document
}

func isSameRow(first, second Document) bool {
	first.Path, second.Path = norm.NFC.String(filepath.Clean(first.Path)), norm.NFC.String(filepath.Clean(second.Path))
	first.PartCount = second.PartCount // it is only a hint
	return reflect.DeepEqual(first, second)
}

// unlistDocument leaves a document pending if its directory may be unmounted. Its submission then fails, and reports it.
func (s *Store) unlistDocument(index int) {
	s.editRecord(index, func(stored *record) {
		stored.IsUnlisted, stored.IsChanged = true, false
		if !stored.State.isUnsent() {
			return
		}
		stored.setState(StateRemoved)
		if s.Settings.IsDirectory && isBelowEmptyDirectory(s.Settings.resolvePath(s.documents[index].Path)) {
			stored.setState(StatePending)
		}
	})
}

// isBelowEmptyDirectory reports whether the nearest ancestor of path that exists shows no entry, as a mount point without its volume does.
func isBelowEmptyDirectory(path string) bool {
	parent := filepath.Dir(path)
	isEmpty, err := isEmptyDirectory(parent)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		return isBelowEmptyDirectory(parent)
	}
	return isEmpty || err != nil
}

func isEmptyDirectory(path string) (bool, error) {
	directory, err := os.OpenFile(path, openFlags, 0)
	if err != nil {
		return false, err
	}
	defer directory.Close()
	_, err = directory.ReadDir(1)
	return errors.Is(err, io.EOF), nil
}

// formatAlias is equal for documents whose keys differ only in their Unicode form. A derived key can have a hash of that form.
func (s Settings) formatAlias(document Document) string {
	if document.Path != "" && s.hasDerivedKey(document) {
		return norm.NFC.String(s.getKeyPrefix() + filepath.Clean(document.Path))
	} else if s.hasDerivedKey(document) {
		return document.Key // another form of a payload is another payload
	}
	return norm.NFC.String(document.Key)
}

// hasDerivedKey allows for a key that has stayed while the path has changed its form.
func (s Settings) hasDerivedKey(document Document) bool {
	return slices.ContainsFunc([]string{document.Path, norm.NFC.String(document.Path), norm.NFD.String(document.Path)}, func(path string) bool {
		return document.Key == deriveDocumentKey(s.getKeyPrefix(), Document{Path: path, Payload: document.Payload})
	})
}

// trimDocument returns document as the records of statesFileName know it: their manifests lost the spaces around each field.
func (s Settings) trimDocument(document Document) Document {
	if !s.hasDerivedKey(document) {
		return document
	}
	document.Path, document.Payload = strings.TrimSpace(document.Path), strings.ReplaceAll(strings.TrimSpace(document.Payload), "\r\n", "\n")
	document.Key = deriveDocumentKey(s.getKeyPrefix(), document)
	return document
}

func (s Settings) getKeyPrefix() string { return *cmp.Or(s.KeyPrefix, new("")) }
