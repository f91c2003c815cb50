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

// SelectID returns the ID of the import below root that has the same cluster, stream, key prefix and source, or else a new one.
// documents is the content of the source, by which one that has moved is recognized. A small part of
// an earlier import gets a new ID, and Runner.Run copies its records.
func SelectID(root string, settings Settings, documents []Document) (string, error) {
	entries, err := os.ReadDir(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	var continued Directory
	isUsed := map[string]bool{}
	for _, entry := range entries {
		id := entry.Name()
		directory := Directory(filepath.Join(root, id))
		stored, err := directory.ReadSettings()
		isUsed[id] = err == nil // a damaged import is reported when it is opened
		switch isSameSource := stored.Source == settings.Source || isSameFile(stored.Source, settings.Source); {
		case stored.KeyPrefix == nil:
			if id == settings.formatLocationID() && (stored.ClusterID == settings.ClusterID || stored.ClusterID == "") {
				return id, nil
			}
		case !stored.hasSameKeySpace(settings):
		case isSameSource && stored.RestoreID == settings.RestoreID:
			return id, nil
		case isSameSource:
			continued = directory
		}
	}
	if continued == "" {
		continued = findMovedImport(root, settings, documents)
	}
	if continued != "" {
		return filepath.Base(string(continued)), continued.checkRestore(settings)
	}
	var newID string
	for number := 0; newID == "" || isUsed[newID]; number++ {
		newID = formatID(settings.Stream, settings.Source, *settings.KeyPrefix, settings.ClusterID, fmt.Sprint(number))
	}
	return newID, nil
}

// hasSameKeySpace reports whether a key names the same request in s, which is stored, and in present.
func (s Settings) hasSameKeySpace(present Settings) bool {
	return s.KeyPrefix != nil && *s.KeyPrefix == present.getKeyPrefix() && s.Stream == present.Stream && s.hasSameCluster(present)
}

// checkRestore refuses to continue the import of a restored cluster in another copy, whose backup may be of the original.
func (d Directory) checkRestore(present Settings) error {
	stored, err := d.ReadSettings()
	if err != nil || stored.RestoreID == 0 || stored.RestoreID == present.RestoreID || present.ClusterID == "" {
		return err
	}
	return fmt.Errorf("import %[1]s of these documents ran in another restore of the cluster at this location. If that was a drill, delete %[2]s and "+
		"repeat the command, which submits every document. To continue that import, run \"vireo import resume %[1]s\"", filepath.Base(string(d)), d)
}

// hasSameCluster takes a restored cluster for its original only at the same location, since elsewhere it may be a drill.
func (s Settings) hasSameCluster(other Settings) bool {
	isSameLocation := s.ClusterPath == other.ClusterPath && slices.Equal(s.listURLs(), other.listURLs())
	if s.ClusterID == "" || other.ClusterID == "" {
		return isSameLocation
	}
	return s.ClusterID == other.ClusterID && (s.RestoreID == other.RestoreID || isSameLocation)
}

func (s Settings) listURLs() []string {
	return slices.Sorted(slices.Values(strings.Fields(strings.ReplaceAll(s.URLs, ",", " "))))
}

// formatLocationID returns the ID of an import whose settings have no KeyPrefix.
func (s Settings) formatLocationID() string {
	return formatID(s.Stream, s.Source, s.getKeyPrefix(), s.ClusterPath, s.listURLs())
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
