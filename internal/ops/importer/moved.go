package importer

import (
	"math/rand/v2"
)

// sharedDocument is a document of a source, and the index of its key in an earlier import.
type sharedDocument struct {
	Document
	index int
}

// listSharedDocuments returns the documents whose keys the last source of s listed, and the count of all its keys.
func (s *Store) listSharedDocuments(documents []Document) (shared []sharedDocument, listedCount int) {
	indexesByKey := map[string]int32{}
	for _, index := range s.selectIndexes(func(stored record) bool { return !stored.IsUnlisted }) {
		indexesByKey[s.documents[index].Key] = index
	}
	for _, document := range documents {
		if index, isShared := indexesByKey[document.Key]; isShared {
			shared = append(shared, sharedDocument{document, int(index)})
		}
	}
	return shared, len(indexesByKey)
}

// hasSameContent reports whether most of a sample of shared has the content that s sent.
// The sample is pseudorandom, since changes follow the order of a source.
func (s *Store) hasSameContent(settings Settings, shared []sharedDocument) bool {
	sampleCount, matchCount := 0, 0
	for _, position := range rand.New(rand.NewPCG(0, 0)).Perm(len(shared)) {
		if sent := s.records[shared[position].index]; sent.hasFingerprint() && sampleCount < maxSampleCount {
			sampleCount++
			if present, err := settings.readFingerprint(shared[position].Document, sent.Fingerprint); err == nil && present.Digest == sent.Fingerprint.Digest {
				matchCount++
			}
		}
	}
	return 2*matchCount > sampleCount
}

// copyDocuments creates an import in target with the states of shared, so that it neither repeats them nor cancels the other documents of s.
func (s *Store) copyDocuments(target Directory, settings Settings, shared []sharedDocument) error {
	causes, err := s.readCauses()
	if err != nil {
		return err
	}
	created, err := target.Open()
	if err != nil {
		return err
	}
	defer created.Close()
	if len(created.documents) > 0 { // a concurrent command has created it
		return nil
	}
	created.Settings = settings
	for index, document := range shared {
		created.documents, created.records = append(created.documents, document.Document), append(created.records, s.records[document.index])
		created.dirtyPages[index/recordsPerPage] = true
		if reason, hasCause := causes[document.index]; hasCause {
			created.setFailure(index, created.records[index].State, reason.Code, reason.Message)
		}
	}
	return created.saveSource()
}
