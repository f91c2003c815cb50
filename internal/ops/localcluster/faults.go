package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	osprocess "github.com/shirou/gopsutil/v4/process"

	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/sys/pacedfs"
)

// Pause sends SIGSTOP and returns once the process has stopped, which on a busy
// machine can be milliseconds later. It does nothing to a node that is down.
func (node *Node) Pause() error {
	for node.isRunning() {
		if err := node.sendSignal(syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(100 * time.Microsecond)
	}
	return nil
}

// Resume undoes Pause.
func (node *Node) Resume() error { return node.sendSignal(syscall.SIGCONT) }

// Partition silently holds all traffic between node and the other nodes. Clients
// still reach a partitioned gateway.
func (node *Node) Partition() error {
	if node.cluster.relay == nil {
		return errors.New("a partition needs Options.Partitionable")
	}
	node.cluster.relay.isolate(node.Name, node.Address)
	return nil
}

// Heal undoes Partition. Held traffic is delivered, as TCP would retransmit it.
func (node *Node) Heal() {
	if node.cluster.relay != nil {
		node.cluster.relay.reconnect(node.Name, node.Address)
	}
}

// Wipe kills the node and deletes its data directory, if it has one. The space is
// freed gradually afterwards: the other nodes share this disk, and freeing
// gigabytes at once would stall their syncs, which losing a real disk does not.
func (node *Node) Wipe() error {
	if err := node.Kill(); err != nil || node.DataDirectory == "" {
		return err
	}
	discarded := node.DataDirectory + ".wiped-" + rand.Text()
	if err := os.Rename(node.DataDirectory, discarded); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	node.cluster.deletions.Go(func() {
		// A file that remains after an error only takes space.
		_ = filepath.WalkDir(discarded, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return pacedfs.New().Remove(path)
		})
		_ = os.RemoveAll(discarded)
	})
	return nil
}

func (node *Node) getCopyPath() string { return node.cluster.getPath("copies", node.Name) }

// CopyData saves the data directory as a crash would leave it, for Rollback. The
// bulk is copied while the node runs; the node is paused only to copy the files
// that changed meanwhile.
func (node *Node) CopyData() error {
	if node.DataDirectory == "" {
		return nil
	}
	mirror, err := newMirror(node.DataDirectory, node.getCopyPath())
	if err != nil {
		return err
	}
	if err := mirror.update(); err != nil {
		return err
	}
	if !node.isRunning() {
		return mirror.update()
	}
	if err := node.Pause(); err != nil {
		return err
	}
	return errors.Join(mirror.update(), node.Resume())
}

// isRunning is false for a node that is down or paused.
func (node *Node) isRunning() bool {
	process := osprocess.Process{Pid: int32(node.PID())}
	states, err := process.Status()
	return process.Pid != 0 && err == nil && !slices.Contains(states, osprocess.Stop)
}

// Rollback kills the node and replaces its data directory by CopyData's copy.
func (node *Node) Rollback() error {
	if node.DataDirectory == "" {
		return node.Kill()
	}
	if _, err := os.Stat(node.getCopyPath()); err != nil {
		return fmt.Errorf("roll back %s: CopyData has not run: %w", node.Name, err)
	}
	if err := node.Kill(); err != nil {
		return err
	}
	mirror, err := newMirror(node.getCopyPath(), node.DataDirectory)
	if err != nil {
		return err
	}
	return mirror.update()
}

// SetSlowdown multiplies a simulated worker's batch time. Factor 1 undoes it.
func (node *Node) SetSlowdown(ctx context.Context, factor float64) error {
	return node.cluster.updateConditions(ctx, func(conditions *simstage.Conditions) {
		if conditions.Slowdowns == nil {
			conditions.Slowdowns = make(map[string]float64)
		}
		conditions.Slowdowns[node.Name] = factor
	})
}

// SetMeasurementStart tells simulated workers when the warm-up ends, from which
// they time the workload's cost events.
func (cluster *Cluster) SetMeasurementStart(ctx context.Context, start time.Time) error {
	return cluster.updateConditions(ctx, func(conditions *simstage.Conditions) { conditions.MeasurementStart = start })
}

func (cluster *Cluster) updateConditions(ctx context.Context, update func(*simstage.Conditions)) error {
	cluster.conditionsMutex.Lock()
	defer cluster.conditionsMutex.Unlock()
	update(&cluster.conditions)
	return simstage.SetConditions(ctx, cluster.Index, cluster.conditions)
}
