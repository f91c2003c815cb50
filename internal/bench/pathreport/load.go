// Package pathreport merges the files of package pathtrace into the legs of each request, and says which legs and nodes made requests slow.
package pathreport

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/ops/pathtrace"
)

// process is the writer of one file.
type process struct {
	name string
	// machine is the file's directory. Processes of one machine share a clock.
	machine string
	// cell and syncs are set in a log node. syncs is sorted by log index.
	cell  uint64
	syncs []pathtrace.Event
}

type event struct {
	pathtrace.Event
	process *process
}

func (e *event) getTime() time.Duration { return time.Duration(e.UnixNanos) }

// Trace holds the events of all processes.
type Trace struct {
	// requests holds the events by sequence.
	requests map[uint64][]*event
	logNodes []*process
}

// Load reads every file of a path trace in or below directories.
func Load(directories []string) (*Trace, error) {
	t := &Trace{requests: map[uint64][]*event{}}
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, pathtrace.FileSuffix) {
				return err
			}
			return t.loadFile(path)
		})
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *Trace) loadFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	p := &process{name: strings.TrimSuffix(filepath.Base(path), pathtrace.FileSuffix), machine: filepath.Dir(path)}
	content = content[:bytes.LastIndexByte(content, '\n')+1] // the process may have been killed during a write
	for line := range bytes.Lines(content) {
		next := &event{process: p}
		if err := json.Unmarshal(line, &next.Event); err != nil {
			return fmt.Errorf("%s: decode %q: %w", path, line, err)
		}
		switch next.Kind {
		case pathtrace.Membership:
			p.cell, p.name = next.Key, fmt.Sprintf("%s(cell %d)", p.name, next.Key)
			t.logNodes = append(t.logNodes, p)
		case pathtrace.LogSync:
			p.syncs = append(p.syncs, next.Event)
		default:
			t.requests[next.Sequence] = append(t.requests[next.Sequence], next)
		}
	}
	slices.SortStableFunc(p.syncs, func(a, b pathtrace.Event) int { return cmp.Compare(a.Key, b.Key) })
	return nil
}

// findQuorumSync returns how long the write of index took at the slowest member of the fastest majority of cell.
func (t *Trace) findQuorumSync(cell, index uint64) (duration time.Duration, member *process) {
	var syncs []event
	for _, p := range t.logNodes {
		if p.cell != cell {
			continue
		}
		position, _ := slices.BinarySearchFunc(p.syncs, index, func(sync pathtrace.Event, index uint64) int { return cmp.Compare(sync.Key, index) })
		if position < len(p.syncs) {
			syncs = append(syncs, event{p.syncs[position], p})
		}
	}
	if len(syncs) == 0 {
		return 0, nil
	}
	slices.SortFunc(syncs, func(a, b event) int { return cmp.Compare(a.Size, b.Size) })
	quorum := syncs[len(syncs)/2]
	return time.Duration(quorum.Size), quorum.process
}
