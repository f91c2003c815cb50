// Package importer submits the documents of a directory or a manifest to a stream, and tracks them to their outcomes.
//
// A key expires, so it cannot keep a resumed import from running a document again. A Store on the local disk does:
//
//   - A document is durably in doubt, with its first-sent time, before an attempt leaves the process.
//   - A document in doubt is only resent with that time, so the cluster does not accept it once it may have run and expired.
//   - A document that is known to be accepted is only read, by its request ID.
//
// The Store also has the fingerprint of what was sent, so other content under the same key is never reported as succeeded.
package importer

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	pb "example.com/vireo/api/vireov1"
)

// MaxDocumentCount bounds the memory of an import, which holds its list.
const MaxDocumentCount = 10_000_000

var errTooManyDocuments = fmt.Errorf("an import may have %d documents; divide it", MaxDocumentCount)

// Document is one request of an import.
type Document struct {
	Key string
	// Path is absolute or relative to Settings.BaseDirectory. If it is empty, Payload is the content.
	Path, Payload string
	// Type and Options override those of the Settings.
	Type      string
	Options   map[string]string
	SizeBytes int64
	PartCount uint32
}

// Listing is the content of a source.
type Listing struct {
	Documents []Document
	// Notes tell the user what was left out.
	Notes []string
}

// ListDirectory lists every entry below directory except subdirectories that it can read, and links to directories.
// An entry that is no readable file fails when it is submitted, and is reported then. Hidden names start with a dot.
func ListDirectory(directory, keyPrefix string, includesHidden bool) (*Listing, error) {
	listing, hiddenCount, linkCount := &Listing{}, 0, 0
	var visit func(relativePath string) error
	visit = func(relativePath string) error {
		entries, err := os.ReadDir(filepath.Join(directory, relativePath))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			path := filepath.Join(relativePath, entry.Name())
			switch {
			case len(listing.Documents) > MaxDocumentCount:
			case !includesHidden && strings.HasPrefix(entry.Name(), "."):
				hiddenCount++
			case entry.Type() == fs.ModeSymlink && isDirectory(filepath.Join(directory, path)):
				linkCount++
			case entry.Type() != fs.ModeDir || visit(path) != nil:
				listing.Documents = append(listing.Documents, Document{Key: deriveKey(keyPrefix + path), Path: path})
			}
		}
		return nil
	}
	if err := visit(""); err != nil {
		return nil, err
	}
	if len(listing.Documents) > MaxDocumentCount {
		return nil, errTooManyDocuments
	}
	if hiddenCount > 0 {
		listing.Notes = append(listing.Notes, fmt.Sprintf("Left out %d hidden files and directories; --include-hidden imports them.", hiddenCount))
	}
	if linkCount > 0 {
		listing.Notes = append(listing.Notes, fmt.Sprintf("Left out %d links to directories.", linkCount))
	}
	return listing, nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func deriveDocumentKey(keyPrefix string, document Document) string {
	if document.Path == "" {
		return deriveKey(keyPrefix + document.Payload)
	}
	return deriveKey(keyPrefix + filepath.Clean(document.Path))
}

// deriveKey returns path if every client can send it as a key. Otherwise it returns a printable prefix, "~" and a hash of path.
func deriveKey(path string) string {
	printable := strings.Trim(strings.Map(func(character rune) rune {
		if character == utf8.RuneError || unicode.IsControl(character) {
			return '_'
		}
		return character
	}, path), " ")
	if printable == path && len(path) <= pb.MaxKeyBytes {
		return path
	}
	hash := sha256.Sum256([]byte(path))
	suffix := fmt.Sprintf("~%x", hash[:16])
	return strings.ToValidUTF8(printable[:min(len(printable), pb.MaxKeyBytes-len(suffix))], "") + suffix
}
