package importer

import (
	"cmp"
	"context"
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

// movedFileName exists from a change of Settings.Source until the newer records of other imports are copied, which needs their files.
const movedFileName = "moved"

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
// A continued import keeps all of its records, so each of its sent documents needs a transferable one.
func findMovedImport(root string, settings Settings, documents []Document) (moved Directory) {
	maxSharedCount := 0
	for earlier := range loadMovedCandidates(root, settings) {
		if slices.ContainsFunc(earlier.records, func(stored record) bool { return !stored.State.isUnsent() && !stored.isTransferable() }) {
			continue
		}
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

// isTransferable reports whether r can stand for a document of another source, provided that the document has its digest.
// A cancellation applies only to the import that it has ended.
func (r record) isTransferable() bool { return r.hasFingerprint() && r.State != StateCancelled }

// copyMovedRecords gives the unsent documents their records from the imports that they have moved from, so that a source and
// its files can arrive in any number of parts. Those imports keep their records, and their other documents.
func (s *Store) copyMovedRecords(ctx context.Context) error {
	s.awaitedDigests, s.hasUncopiedRecord = map[int][][16]byte{}, false
	_, err := os.Stat(s.getPath(movedFileName))
	hasMoved := err == nil
	arrivingIndexes := s.selectIndexes(func(stored record) bool { return !stored.IsUnlisted && (hasMoved || stored.State.isUnsent()) })
	if err := s.copyArrivingRecords(ctx, arrivingIndexes); err != nil || !hasMoved || s.hasUncopiedRecord || ctx.Err() != nil {
		return err
	}
	if err := s.Save(); err != nil {
		return err
	}
	return os.Remove(s.getPath(movedFileName))
}

// copyArrivingRecords offers the records of every candidate to arrivingIndexes, which is sorted.
func (s *Store) copyArrivingRecords(ctx context.Context, arrivingIndexes []int32) error {
	if len(arrivingIndexes) == 0 {
		return nil
	}
	for earlier := range loadMovedCandidates(filepath.Dir(string(s.Directory)), s.Settings) {
		if earlier.Directory == s.Directory {
			continue
		}
		shared, listedCount := earlier.listSharedDocuments(s.documents)
		// Only a copy has the same first-sent time, so an earlier part has already been recognized.
		hasCopiedRecord := slices.ContainsFunc(shared, func(pair sharedDocument) bool {
			sentUs := s.getRecord(pair.index).FirstSentUs
			return sentUs != 0 && sentUs == earlier.records[pair.earlierIndex].FirstSentUs
		})
		shared = slices.DeleteFunc(shared, func(pair sharedDocument) bool {
			_, isArriving := slices.BinarySearch(arrivingIndexes, int32(pair.index))
			return !isArriving
		})
		// A few shared rows are no move, and their payloads may be references to content that has changed.
		if hasCopiedRecord || 2*len(shared) > min(listedCount, len(arrivingIndexes)) {
			if err := s.copyRecords(ctx, earlier, shared); err != nil {
				return err
			}
		}
	}
	return nil
}

// isSupersededBy reports whether other, of another import, is newer than r. A success stands for as long as the content does.
func (r record) isSupersededBy(other record) bool {
	switch {
	case r.State.isUnsent():
		return other.FirstSentUs > r.ResubmittedUs || r.ResubmittedUs == 0
	case other.Fingerprint.Digest != r.Fingerprint.Digest:
		return other.FirstSentUs > r.FirstSentUs
	case r.State == StateSucceeded:
		return false
	default:
		return other.FirstSentUs > r.FirstSentUs || other.FirstSentUs == r.FirstSentUs && other.State == StateSucceeded
	}
}

// copyRecords copies a record of earlier only to a document that has its digest, and whose own record it supersedes.
func (s *Store) copyRecords(ctx context.Context, earlier *Store, shared []sharedDocument) error {
	var positions []int32
	for position, pair := range shared {
		if other := earlier.records[pair.earlierIndex]; other.isTransferable() && s.getRecord(pair.index).isSupersededBy(other) {
			positions = append(positions, int32(position))
		}
	}
	fingerprints := make([]fingerprint, len(shared))
	consumeQueue(ctx, maxOpenFiles, newClosedQueue(positions), func(position int) {
		pair := shared[position]
		if present, err := s.Settings.readFingerprint(s.documents[pair.index], earlier.records[pair.earlierIndex].Fingerprint); err == nil {
			fingerprints[position] = present
		}
	})
	positions = slices.DeleteFunc(positions, func(position int32) bool {
		pair := shared[position]
		digest := earlier.records[pair.earlierIndex].Fingerprint.Digest
		isDifferent := fingerprints[position].Digest != digest
		if isDifferent && s.getRecord(pair.index).State.isUnsent() {
			s.awaitedDigests[pair.index] = append(s.awaitedDigests[pair.index], digest)
		} else if isDifferent {
			s.hasUncopiedRecord = true
		}
		return isDifferent
	})
	if len(positions) == 0 {
		return nil
	}
	causes, err := earlier.readCauses()
	if err := cmp.Or(err, earlier.checkRestore(s.Settings)); err != nil {
		return err
	}
	for _, position := range positions {
		pair := shared[position]
		copied := earlier.records[pair.earlierIndex]
		copied.Fingerprint, copied.IsChanged, copied.IsUnlisted = fingerprints[position], false, false
		s.editRecord(pair.index, func(stored *record) { *stored = copied })
		if reason, hasCause := causes[pair.earlierIndex]; hasCause {
			s.setFailure(pair.index, copied.State, reason.Code, reason.Message)
		}
	}
	return os.Chtimes(earlier.getPath(progressFileName), time.Time{}, time.Now()) // it stays a candidate for the next part
}
