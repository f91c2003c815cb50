package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"example.com/vireo/internal/sys/pacedfs"
)

// The files of a Directory.
const (
	settingsFileName  = "settings.json"
	documentsFileName = "documents.gob"
	recordsFileName   = "records"
	// statesFileName is what release 2752578e has in place of recordsFileName. Open converts it.
	statesFileName   = "states"
	causesFileName   = "causes.jsonl"
	controlFileName  = "control.json"
	progressFileName = "progress.json"
	lockFileName     = "lock"
)

// ErrLocked means that another process has opened the Store.
var ErrLocked = errors.New("another command is running this import")

// Directory is the path of one import's files. Its methods need no lock.
type Directory string

// Settings are the arguments of an import.
type Settings struct {
	Stream string `json:"stream"`
	// Source is the absolute path of the directory or the manifest.
	Source        string `json:"source"`
	IsDirectory   bool   `json:"is_directory,omitempty"`
	BaseDirectory string `json:"base_directory"`
	// KeyPrefix is absent from the settings of release 2752578e, and ClusterID also with its gateways.
	KeyPrefix *string           `json:"key_prefix,omitempty"`
	ClusterID string            `json:"cluster_id,omitempty"`
	RestoreID uint64            `json:"restore_id,omitempty"`
	Type      string            `json:"type,omitempty"`
	Options   map[string]string `json:"options,omitempty"`
	// At most one of Deadline and FinishBy is set.
	Deadline time.Duration `json:"deadline_ns,omitempty"`
	FinishBy time.Time     `json:"finish_by,omitzero"`
	// These locate the cluster. No token is stored.
	URLs          string `json:"urls,omitempty"`
	ClusterPath   string `json:"cluster,omitempty"`
	AuthorityPath string `json:"ca_file,omitempty"`
}

// Control is what other commands ask of the one that runs the import.
type Control struct {
	IsPaused    bool `json:"paused"`
	IsCancelled bool `json:"cancelled"`
	// HoldsStream means that the import may have a hold on its stream.
	HoldsStream bool `json:"holds_stream"`
	// HasPausedStream means that release 2752578e has set the stream's paused in place of a hold.
	HasPausedStream bool `json:"paused_stream,omitempty"`
}

// ReadSettings fails with os.ErrNotExist if there is no import.
func (d Directory) ReadSettings() (settings Settings, _ error) {
	err := d.readJSON(settingsFileName, &settings)
	return settings, err
}

// ReadControl returns the zero value until the first WriteControl.
func (d Directory) ReadControl() (control Control, _ error) {
	if err := d.readJSON(controlFileName, &control); !errors.Is(err, os.ErrNotExist) {
		return control, err
	}
	return control, nil
}

// WriteControl is durable. A running import stops within a second if control pauses or cancels it.
func (d Directory) WriteControl(control Control) error { return d.writeJSON(controlFileName, control) }

// ReadProgress returns what the holder of the Store last published.
func (d Directory) ReadProgress() (progress Progress, _ error) {
	err := d.readJSON(progressFileName, &progress)
	return progress, err
}

// IsLocked reports whether a command has opened the Store.
func (d Directory) IsLocked() bool {
	file, err := d.lock()
	_ = file.Close() // it accepts nil
	return errors.Is(err, ErrLocked)
}

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d Directory) readJSON(name string, value any) error {
	content, err := os.ReadFile(d.getPath(name))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s is damaged: %w", d.getPath(name), err)
	}
	return nil
}

func (d Directory) writeJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return d.writeFile(name, content)
}

func (d Directory) writeFile(name string, content []byte) error {
	if err := renameio.WriteFile(d.getPath(name), content, 0o600, renameio.WithTempDir(string(d))); err != nil {
		return err
	}
	return pacedfs.SyncDirectory(vfs.Default, string(d))
}

// lock lasts until the file is closed, or the process ends.
func (d Directory) lock() (*os.File, error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(d.getPath(lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return file, nil
	}
	_ = file.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrLocked
	}
	return nil, err
}
