// Package backup copies the cells of a running cluster to a directory, and creates a
// cluster from such a copy.
//
// A backup is manifest.json and, for each cell N, the files of a ledger's snapshot in
// cell-N. The directory objects is an object store with what those refer to.
// The manifest appears only once the rest is complete and durable. A backup holds
// results, effects and the hashes of tokens, but no certificate or private key.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/storage/ledger"
)

const manifestFileName = provision.ManifestFileName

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
	Partition int       `json:"partition,omitempty"`
	// ObjectCount and ObjectBytes describe the cell's objects in the backup.
	ObjectCount int   `json:"object_count,omitempty"`
	ObjectBytes int64 `json:"object_bytes,omitempty"`
	// LostObjects has the sorted names of those that the object store had lost.
	LostObjects []string `json:"lost_objects,omitempty"`
	// CopiedAt was read after the copy, on the machine of the command. Earlier releases omit it.
	CopiedAt cell.MachineClock `json:"copied_at,omitzero"`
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
	return sizeBytes + c.ObjectBytes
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
	if err == nil && opened.AddedCellCount == 0 {
		err = opened.readAddedCellCount()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return opened, nil
}

// readAddedCellCount takes the count from the stored chains, because the command of an earlier release omits it.
func (b *Backup) readAddedCellCount() error {
	for cell := range b.Cells {
		state, err := ledger.ReadSnapshotState(getCellDirectory(b.directory, cell))
		if err != nil {
			return fmt.Errorf("%s: %w", getCellDirectory(b.directory, cell), err)
		}
		b.AddedCellCount = max(b.AddedCellCount, state.Chain.CountActiveAddedCells())
		if minCellCount := max(b.AddedCellCount+1, int(state.MovedKeys.GetFinishedCellCount())); len(b.Cells) < minCellCount {
			return fmt.Errorf("the backup has %d cells, but its cluster had at least %d", len(b.Cells), minCellCount)
		}
	}
	return nil
}

// FillPartitions returns cells in the partitions of the backup, unless they name others.
func (b *Backup) FillPartitions(cells []config.Cell) ([]config.Cell, error) {
	var partitions []int
	for _, copied := range b.Cells {
		partitions = append(partitions, copied.Partition)
	}
	return config.FillPartitions(cells, partitions)
}

// GetID distinguishes the backup from all others.
func (b *Backup) GetID() string {
	return b.ClusterID + "@" + b.Cells[0].StartedAt.Format(time.RFC3339Nano)
}

func (m Manifest) countLostObjects() (lostCount int) {
	for _, copied := range m.Cells {
		lostCount += len(copied.LostObjects)
	}
	return lostCount
}

func (m Manifest) validate() error {
	if err := diskformat.Check("the backup", m.Version); err != nil {
		return err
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
