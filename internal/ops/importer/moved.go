package importer

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A source is recognized at another path by maxSampleCount documents, among the last maxMovedCandidates imports whose source is gone.
const maxSampleCount, maxMovedCandidates = 64, 16

// loadMovedCandidates yields the imports below root whose documents may have moved to the source of settings, the last used first.
func loadMovedCandidates(root string, settings Settings) iter.Seq[*Store] {
	lastUseTimes := map[Directory]time.Time{}
	entries, _ := os.ReadDir(root) // SelectID reports the error
	for _, entry := range entries {
		directory := Directory(filepath.Join(root, entry.Name()))
		if stored, _ := directory.ReadSettings(); stored.hasSameKeySpace(settings) && isAbsent(stored.Source) {
			if info, err := os.Stat(directory.getPath(progressFileName)); err == nil {
				lastUseTimes[directory] = info.ModTime()
			}
		}
	}
	candidates := slices.SortedFunc(maps.Keys(lastUseTimes), func(a, b Directory) int { return lastUseTimes[b].Compare(lastUseTimes[a]) })
	return func(yield func(*Store) bool) {
		for _, directory := range candidates[:min(len(candidates), maxMovedCandidates)] {
			if earlier := (&Store{Directory: directory}); earlier.load() == nil && !yield(earlier) {
				return
			}
		}
	}
}

// sharedDocument has the indexes of one key in a list of documents and in an earlier import.
type sharedDocument struct{ index, earlierIndex int }

// listSharedDocuments returns the documents whose keys s has, and the count of the keys that the last source of s listed.
func (s *Store) listSharedDocuments(documents []Document) (shared []sharedDocument, listedCount int) {
	indexesByKey := make(map[string]int32, len(s.documents))
	for index, document := range s.documents {
		indexesByKey[document.Key] = int32(index)
		if !s.records[index].IsUnlisted {
			listedCount++
		}
	}
	for index, document := range documents {
		if earlierIndex, isShared := indexesByKey[document.Key]; isShared {
			shared = append(shared, sharedDocument{index, int(earlierIndex)})
		}
	}
	return shared, listedCount
}

// hasSameContent reports whether most of a sample of shared has the content that s sent.
// The sample is pseudorandom, since changes follow the order of a source.
func (s *Store) hasSameContent(settings Settings, documents []Document, shared []sharedDocument) bool {
	sampleCount, matchCount := 0, 0
	for _, position := range rand.New(rand.NewPCG(0, 0)).Perm(len(shared)) {
		if sent := s.records[shared[position].earlierIndex]; sent.hasFingerprint() && sampleCount < maxSampleCount {
			sampleCount++
			if present, err := settings.readFingerprint(documents[shared[position].index], sent.Fingerprint); err == nil && present.Digest == sent.Fingerprint.Digest {
				matchCount++
			}
		}
	}
	return 2*matchCount > sampleCount
}

// findMovedImport returns the import with the most documents in common, among those that have most of theirs in documents, or "".
func findMovedImport(root string, settings Settings, documents []Document) (moved Directory) {
	maxSharedCount := 0
	for earlier := range loadMovedCandidates(root, settings) {
		shared, listedCount := earlier.listSharedDocuments(documents)
		shared = slices.DeleteFunc(shared, func(pair sharedDocument) bool { return earlier.records[pair.earlierIndex].IsUnlisted })
		if len(shared) > max(maxSharedCount, listedCount/2) && earlier.hasSameContent(settings, documents, shared) {
			moved, maxSharedCount = earlier.Directory, len(shared)
		}
		if maxSharedCount == len(documents) {
			break
		}
	}
	return moved
}

// copyMovedRecords gives the listed documents from firstIndex on their records from the imports that they have moved from,
// so that a source can arrive in any number of parts. Those imports keep their records, and their other documents.
func (s *Store) copyMovedRecords(firstIndex int) error {
	isArriving := func(index int) bool { return index >= firstIndex && !s.records[index].IsUnlisted }
	arrivingCount := 0
	for index := range s.documents {
		if isArriving(index) {
			arrivingCount++
		}
	}
	if arrivingCount == 0 {
		return nil
	}
	for earlier := range loadMovedCandidates(filepath.Dir(string(s.Directory)), s.Settings) {
		if earlier.Directory == s.Directory {
			continue
		}
		shared, listedCount := earlier.listSharedDocuments(s.documents)
		// Only a copy has the same first-sent time, so an earlier part has already been recognized.
		hasCopiedRecord := slices.ContainsFunc(shared, func(pair sharedDocument) bool {
			sentUs := s.records[pair.index].FirstSentUs
			return sentUs != 0 && sentUs == earlier.records[pair.earlierIndex].FirstSentUs
		})
		shared = slices.DeleteFunc(shared, func(pair sharedDocument) bool { return !isArriving(pair.index) })
		if hasCopiedRecord || 2*len(shared) > min(listedCount, arrivingCount) && earlier.hasSameContent(s.Settings, s.documents, shared) {
			if err := s.copyRecords(earlier, shared); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyRecords replaces a record of s only if it is unsent, or if earlier has sent other content since.
func (s *Store) copyRecords(earlier *Store, shared []sharedDocument) error {
	shared = slices.DeleteFunc(shared, func(pair sharedDocument) bool {
		own, other := s.records[pair.index], earlier.records[pair.earlierIndex]
		isSuperseded := other.FirstSentUs > own.FirstSentUs && other.Fingerprint.Digest != own.Fingerprint.Digest
		return other.State.isUnsent() || !own.State.isUnsent() && !isSuperseded
	})
	if len(shared) == 0 {
		return nil
	}
	causes, err := earlier.readCauses()
	if err := cmp.Or(err, earlier.checkRestore(s.Settings)); err != nil {
		return err
	}
	for _, pair := range shared {
		document, copied := s.documents[pair.index], earlier.records[pair.earlierIndex]
		s.documents[pair.index] = earlier.documents[pair.earlierIndex]
		s.editRecord(pair.index, func(stored *record) { *stored = copied })
		s.replaceDocument(pair.index, document)
		if reason, hasCause := causes[pair.earlierIndex]; hasCause {
			s.setFailure(pair.index, copied.State, reason.Code, reason.Message)
		}
	}
	return os.Chtimes(earlier.getPath(progressFileName), time.Time{}, time.Now()) // it stays a candidate for the next part
}
