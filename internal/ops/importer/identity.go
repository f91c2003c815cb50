package importer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// maxSampleCount is the number of documents by which a source is recognized at another path.
const maxSampleCount = 16

// SetSource resolves path, which names a directory or a manifest, as the kernel does: ".." after a symbolic link leaves the link's target.
func (s *Settings) SetSource(path string, namesDirectory bool) error {
	workingDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	absolutePath := joinPath(workingDirectory, path)
	directory, name := filepath.Split(absolutePath)
	if namesDirectory {
		directory, name = absolutePath, ""
	}
	if s.BaseDirectory, err = filepath.EvalSymlinks(directory); err != nil {
		return err
	}
	// The user's spelling names the import and its keys, unless it means another file.
	s.Source, s.IsDirectory = filepath.Clean(absolutePath), namesDirectory
	if !isSameFile(s.Source, absolutePath) {
		s.Source = filepath.Join(s.BaseDirectory, name)
	}
	return nil
}

// joinPath keeps "..", which filepath.Join would resolve without regard to links.
func joinPath(directory, path string) string {
	if filepath.IsAbs(path) || directory == "" {
		return path
	}
	return strings.TrimSuffix(directory, "/") + "/" + path
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}

// FindID returns the ID of the import below root that has the same cluster, stream, key prefix and source, or else an unused one.
// documents is the content of the source, by which one that has moved is recognized.
func FindID(root string, settings Settings, documents []Document) (string, error) {
	entries, err := os.ReadDir(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	var otherSourceIDs []string
	isUsed := map[string]bool{}
	for _, entry := range entries {
		id := entry.Name()
		stored, err := Directory(filepath.Join(root, id)).ReadSettings()
		isUsed[id] = err == nil // a damaged import is reported when it is opened
		switch isSameCluster := stored.ClusterID == settings.ClusterID; {
		case stored.KeyPrefix == nil:
			if id == settings.formatLocationID() && (isSameCluster || stored.ClusterID == "") {
				return id, nil
			}
		case !isSameCluster || stored.Stream != settings.Stream || *stored.KeyPrefix != *settings.KeyPrefix:
		case stored.Source == settings.Source || isSameFile(stored.Source, settings.Source):
			return id, nil
		case isAbsent(stored.Source):
			otherSourceIDs = append(otherSourceIDs, id)
		}
	}
	for _, id := range otherSourceIDs {
		if Directory(filepath.Join(root, id)).hasSentSample(settings, documents) {
			return id, nil
		}
	}
	for number := 0; ; number++ {
		if id := formatID(settings.Stream, settings.Source, *settings.KeyPrefix, settings.ClusterID, fmt.Sprint(number)); !isUsed[id] {
			return id, nil
		}
	}
}

// formatLocationID returns the ID of an import whose settings have no KeyPrefix.
func (s Settings) formatLocationID() string {
	urls := slices.Sorted(slices.Values(strings.Fields(strings.ReplaceAll(s.URLs, ",", " "))))
	return formatID(s.Stream, s.Source, s.getKeyPrefix(), s.ClusterPath, urls)
}

func formatID(values ...any) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q", values...))
	return fmt.Sprintf("%x", hash[:5])
}

// isAbsent also holds for an empty mount point.
func isAbsent(path string) bool {
	isEmpty, err := isEmptyDirectory(path)
	return isEmpty || errors.Is(err, fs.ErrNotExist)
}

// hasSentSample reports whether most of the first documents that share a key with this import have the content that it sent.
func (d Directory) hasSentSample(settings Settings, documents []Document) bool {
	s := &Store{Directory: d}
	if s.load(documentsPerMessage) != nil {
		return false
	}
	digestsByKey := map[string][16]byte{}
	for _, index := range s.selectIndexes(record.hasFingerprint) {
		digestsByKey[s.documents[index].Key] = s.records[index].Fingerprint.Digest
	}
	sampleCount, matchCount := 0, 0
	for _, document := range documents {
		if digest, isSent := digestsByKey[document.Key]; isSent && sampleCount < maxSampleCount {
			sampleCount++
			if present, err := settings.readFingerprint(document, fingerprint{}); err == nil && present.Digest == digest {
				matchCount++
			}
		}
	}
	return 2*matchCount > sampleCount
}
