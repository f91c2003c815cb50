package cell

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"example.com/vireo/internal/storage/datadir"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// timeOffsetsPath is absent on a kernel without time namespaces.
	timeOffsetsPath = "/proc/self/timens_offsets"
	// maxSavedAnchorError is how far the estimate from the file may fall behind before it is written again.
	maxSavedAnchorError = 10 * time.Millisecond
)

// clockAnchors holds the anchor of the last entry's term, and the one before it. That
// one may be from an earlier process, so a restart of the whole cell has a measured length.
type clockAnchors struct {
	current, previous clockAnchor
	// lastIndex is that of the last committed entry.
	lastIndex uint64
	// saved is the last anchor that was sent to saveRequests.
	saved        clockAnchor
	saveRequests chan clockAnchor
	path         string
}

// MachineClock is a reading of a machine's monotonic clock.
type MachineClock struct {
	BootID      string        `json:"boot_id"`
	MachineTime time.Duration `json:"machine_time_ns"`
	// TimeOffsets are those of the time namespace. Two readings are comparable if this and BootID are equal.
	TimeOffsets string `json:"time_offsets,omitempty"`
	// LatestWallTime is an upper bound of the Unix time of the reading, or 0 without a synchronized clock. It outlasts a reboot.
	LatestWallTime time.Duration `json:"latest_wall_time_ns,omitempty"`
}

// anchorFile is a clockAnchor on the machine's monotonic clock, which lasts until a reboot.
type anchorFile struct {
	MachineClock
	Term  uint64        `json:"term"`
	Clock time.Duration `json:"clock_ns"`
}

// observe is clockAnchor.observe. It runs on the apply goroutine.
func (a *clockAnchors) observe(now time.Duration, term uint64, clock time.Duration, isLive bool) {
	if a.current.term != 0 && a.current.term != term {
		a.previous = a.current
	}
	a.current.observe(now, term, clock, isLive)
	estimate, isKnown := a.current.estimate(now)
	if savedEstimate, _ := a.saved.estimate(now); isKnown && (a.saved.term != term || estimate-savedEstimate > maxSavedAnchorError) {
		select {
		case a.saveRequests <- a.current:
			a.saved = a.current
		default: // the next entry tries again
		}
	}
}

// observeIndex voids the current anchor after a snapshot, in which a later term may have set the log clock back.
func (a *clockAnchors) observeIndex(index uint64) {
	if index != a.lastIndex+1 && a.current.term != 0 {
		a.current, a.previous = clockAnchor{}, a.current
	}
	a.lastIndex = index
}

// ReadMachineClock fails on a system without a boot ID. It leaves LatestWallTime to the caller.
func ReadMachineClock() (MachineClock, error) {
	content, err := os.ReadFile(bootIDPath)
	offsets, offsetsError := os.ReadFile(timeOffsetsPath)
	if !errors.Is(offsetsError, fs.ErrNotExist) {
		err = errors.Join(err, offsetsError)
	}
	var reading unix.Timespec
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading))
	return MachineClock{BootID: string(content), MachineTime: time.Duration(reading.Nano()), TimeOffsets: string(offsets)}, err
}

func getAnchorPath(dataDirectory string) string {
	return filepath.Join(datadir.GetLedgerDirectory(dataDirectory), "CLOCK")
}

// SaveRestoredAnchor lets a restored member count the time since copiedAt, when a backup already held a ledger with term and highestClock.
func SaveRestoredAnchor(dataDirectory string, term uint64, highestClock time.Duration, copiedAt MachineClock) error {
	// startClock may have set the term's clock back by maxElectionDelay.
	return anchorFile{MachineClock: copiedAt, Term: term, Clock: highestClock - maxElectionDelay}.writeFile(getAnchorPath(dataDirectory))
}

// loadAnchor must precede the first entry.
func (n *Node) loadAnchor(dataDirectory string) {
	n.anchors = clockAnchors{path: getAnchorPath(dataDirectory), saveRequests: make(chan clockAnchor, 1)}
	var saved anchorFile
	content, err := os.ReadFile(n.anchors.path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	machine, clockError := ReadMachineClock()
	if err := errors.Join(err, clockError, json.Unmarshal(content, &saved)); err != nil {
		n.logger.Warn("ignoring the saved log clock", "path", n.anchors.path, "error", err)
	} else if saved.BootID == machine.BootID && saved.TimeOffsets == machine.TimeOffsets {
		n.anchors.previous = clockAnchor{term: saved.Term, clock: saved.Clock, anchoredAt: n.getTime() - (machine.MachineTime - saved.MachineTime)}
		n.clocks.setAnchor(n.anchors.previous, nil)
	} else { // the disk may have moved to this machine, so only the time since the start of the process is proven
		n.anchors.previous = clockAnchor{term: saved.Term, clock: saved.Clock}
		n.clocks.setAnchor(n.anchors.previous, &saved)
	}
}

// saveAnchors writes the file until ctx ends, and then once more if an anchor waits.
func (n *Node) saveAnchors(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil || len(n.anchors.saveRequests) > 0; {
		select {
		case anchor := <-n.anchors.saveRequests:
			n.clocks.setAnchor(anchor, nil)
			err := n.saveAnchor(anchor)
			if err != nil && !hasFailed {
				n.logger.Warn("cannot save the log clock, so fail_late may not count a restart of the whole cell", "error", err)
			}
			hasFailed = err != nil
		case <-ctx.Done():
		}
	}
}

func (n *Node) saveAnchor(anchor clockAnchor) error {
	clock, _ := anchor.estimate(n.getTime())
	machine, err := ReadMachineClock() // read after clock, which therefore is a lower bound
	if err != nil {
		return err
	}
	machine.LatestWallTime = n.clocks.readWallClock().Latest
	return anchorFile{MachineClock: machine, Term: anchor.term, Clock: clock}.writeFile(n.anchors.path)
}

func (f anchorFile) writeFile(path string) error {
	content, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600)
}
