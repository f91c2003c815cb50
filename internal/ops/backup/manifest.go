// Package backup copies the cells of a running cluster to a directory, and creates a
// cluster from such a copy.
//
// A backup is manifest.json and, for each cell N, the files of a ledger's snapshot in
// cell-N. The manifest appears only once the rest is complete and durable. A backup holds
// results, effects and the hashes of tokens, but no certificate or private key.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	manifestFileName = "manifest.json"
	formatVersion    = 1
)

// Manifest describes a backup.
type Manifest struct {
	Version   int        `json:"version"`
	ClusterID string     `json:"cluster_id"`
	Cells     []CellCopy `json:"cells"`
	// AddedCellCount is that of config.Topology.
	AddedCellCount int `json:"added_cell_count,omitempty"`
}

// CellCopy describes the copy of one cell.
type CellCopy struct {
	// The copy covers every answer that the cell gave before StartedAt.
	StartedAt time.Time `json:"started_at"`
	Member    string    `json:"member"`
	Index     uint64    `json:"index"`
	Files     []File    `json:"files"`
}

// File is one file of a cell.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	CRC32C    uint32 `json:"crc32c"`
}

// CountBytes returns the size of the copy.
func (c CellCopy) CountBytes() (sizeBytes int64) {
	for _, file := range c.Files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}

func getCellDirectory(directory string, cell int) string {
	return filepath.Join(directory, fmt.Sprintf("cell-%d", cell))
}

// Backup is a directory that Take has completed.
type Backup struct {
	Manifest
	directory string
}

// Open reads the manifest in directory.
func Open(directory string) (*Backup, error) {
	path := filepath.Join(directory, manifestFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("expected a directory from `vireo backup`: %w", err)
	}
	opened := &Backup{directory: directory}
	err = json.Unmarshal(content, &opened.Manifest)
	if err == nil {
		err = opened.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return opened, nil
}

// GetID distinguishes the backup from all others.
func (b *Backup) GetID() string {
	return b.ClusterID + "@" + b.Cells[0].StartedAt.Format(time.RFC3339Nano)
}

func (m Manifest) validate() error {
	if m.Version != formatVersion {
		return fmt.Errorf("version is %d, and this build supports %d", m.Version, formatVersion)
	}
	if m.ClusterID == "" || len(m.Cells) == 0 {
		return errors.New("cluster_id and cells are required")
	}
	if m.AddedCellCount < 0 || m.AddedCellCount >= len(m.Cells) {
		return fmt.Errorf("added_cell_count is %d, expected 0 to %d", m.AddedCellCount, len(m.Cells)-1)
	}
	for _, cell := range m.Cells {
		for _, file := range cell.Files {
			if !filepath.IsLocal(file.Name) || filepath.Base(file.Name) != file.Name {
				return fmt.Errorf("%q is not the name of a file", file.Name)
			}
		}
	}
	return nil
}
