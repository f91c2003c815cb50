package raftlog

import (
	"context"
	"fmt"
	"time"

	"example.com/vireo/internal/storage/raftlog/replica"
)

// MaxEntryBytes limits a proposal, so that a message with it fits a link's frame.
const MaxEntryBytes = 48 << 20

const (
	transferPollInterval = 2 * time.Millisecond
	// successorTimeout covers an election after a failed transfer. If it passes, the other members are stopping too.
	successorTimeout = time.Second
)

// Propose appends a copy of data to the log and sends it, on the caller's goroutine.
// It waits for neither the disk nor the network. The proposals of one term commit in order
// without gaps: one is dropped only if that leadership is ending, and then all later
// ones are, and EndLeading follows. A leader with 512 MiB of uncommitted entries resigns.
func (n *Node) Propose(term uint64, data []byte) {
	if len(data) > MaxEntryBytes {
		panic(fmt.Sprintf("proposal has %d bytes, MaxEntryBytes is %d", len(data), MaxEntryBytes))
	}
	if n.lifetime.Err() == nil {
		n.withReplica(func(r *replica.Replica) { r.Propose(term, data) })
	}
}

// ReadBarrier returns nil once the state machine has applied every entry that
// was committed before the call, or ErrNotLeader if this node does not lead term.
func (n *Node) ReadBarrier(ctx context.Context, term uint64) error {
	result := make(chan error, 1)
	n.withReplica(func(r *replica.Replica) { r.RequestBarrier(term, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-n.lifetime.Done():
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TransferLeadership returns once another node leads. Proposals commit while that node prepares.
func (n *Node) TransferLeadership(ctx context.Context) error {
	ticker := time.NewTicker(transferPollInterval)
	defer ticker.Stop()
	for ledAt := time.Now(); time.Since(ledAt) < successorTimeout; {
		var status Status
		var err error
		n.withReplica(func(r *replica.Replica) {
			status = r.GetStatus()
			if status.State == StateLeader {
				ledAt, err = time.Now(), r.TransferLeadership()
			}
		})
		if err != nil || status.State != StateLeader && status.Leader != "" {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return fmt.Errorf("no other node took over the leadership: %w", ctx.Err())
		}
	}
	return fmt.Errorf("no node was elected within %v after this one stepped down", successorTimeout)
}

// Resign ends this node's leadership of term without naming a successor.
func (n *Node) Resign(term uint64) {
	n.withReplica(func(r *replica.Replica) { r.Resign(term) })
}

// ReplaceMember proposes that replacement take the place of oldName once it has
// started, on an empty directory, and caught up. The proposal can be lost; the
// call is idempotent, and is to be repeated until Status no longer lists oldName.
// If oldName leads, see Status.NeedsTransfer.
func (n *Node) ReplaceMember(oldName string, replacement Member) (err error) {
	n.withReplica(func(r *replica.Replica) { err = r.ReplaceMember(oldName, replacement) })
	return err
}

// ReplaceLostMember is described at replica.Replica.ReplaceLostMember.
func (n *Node) ReplaceLostMember(spares []Spare, zones map[string]string) (oldName, newName string) {
	n.withReplica(func(r *replica.Replica) { oldName, newName = r.ReplaceLostMember(spares, zones) })
	return oldName, newName
}

// CancelReplacement removes newName, a replacement that has no vote yet. Repeat
// the call while it returns ErrChangeInProgress.
func (n *Node) CancelReplacement(newName string) (err error) {
	n.withReplica(func(r *replica.Replica) { err = r.CancelReplacement(newName) })
	return err
}

// CheckSafeToStop returns nil if the cell keeps a working quorum when the named
// node stops, and otherwise the reason. Only the leader can tell, and its
// answer can be up to ActivityTimeout old.
func (n *Node) CheckSafeToStop(name string, stoppingNames ...string) (err error) {
	n.withReplica(func(r *replica.Replica) { err = r.CheckSafeToStop(name, stoppingNames...) })
	return err
}

// ConfirmDisk records an operator's word that the node's disk is not an old copy. For
// 10 s, a bare majority of confirmed members may then restart the cell.
func (n *Node) ConfirmDisk() { n.withReplica((*replica.Replica).ConfirmDisk) }

// IsStorageFull reports whether this node leads, and no quorum has room for new work.
func (n *Node) IsStorageFull() bool { return n.isStorageFull.Load() }

// ListDiskSpaces returns the result of replica.Replica.ListDiskSpaces at the last tick. The caller must not modify it.
func (n *Node) ListDiskSpaces() replica.DiskSpaces { return *n.diskSpaces.Load() }

// Status returns this node's view of the cell.
func (n *Node) Status() Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status := n.replica.GetStatus()
	for i := range status.Members {
		member := &status.Members[i]
		if transfer := n.transfers[member.Name]; transfer != nil {
			member.SnapshotSentBytes, member.SnapshotTotalBytes = transfer.sentBytes.Load(), transfer.totalBytes.Load()
		}
	}
	return status
}
