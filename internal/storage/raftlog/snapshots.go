package raftlog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

// snapshotBytesPerSecond leaves most of a disk and a 10 Gbit/s link to the log.
const snapshotBytesPerSecond = 256 << 20

// snapshotSpaceInterval is the time between two checks of the disk space that an outgoing snapshot keeps.
const snapshotSpaceInterval = 20 * time.Millisecond

// SnapshotRootName is the directory in Options.Directory that holds the snapshots in use.
const SnapshotRootName = "snapshots"

type snapshotTransfer struct {
	member                Member
	id                    uint64
	cancel                context.CancelFunc
	sentBytes, totalBytes atomic.Int64
}

func (n *Node) getSnapshotRoot() string {
	return n.options.FS.PathJoin(n.options.Directory, SnapshotRootName)
}

// UseSnapshot calls use with a snapshot of the state machine, and then removes that.
func (n *Node) UseSnapshot(use func(directory string, index uint64) error) error {
	filesystem := n.options.FS
	if err := filesystem.MkdirAll(n.getSnapshotRoot(), 0o700); err != nil {
		return err
	}
	directory := filesystem.PathJoin(n.getSnapshotRoot(), "local-"+rand.Text())
	index, err := n.options.StateMachine.Snapshot(directory)
	if err == nil {
		err = use(directory, index)
	}
	return errors.Join(err, filesystem.RemoveAll(directory))
}

// startSnapshotLocked cancels any transfer to the same member that an earlier
// term began, or that is addressed to an earlier process.
func (n *Node) startSnapshotLocked(member Member, id uint64) {
	if earlier := n.transfers[member.Name]; earlier != nil {
		earlier.cancel()
	}
	ctx, cancel := context.WithCancel(n.lifetime)
	transfer := &snapshotTransfer{member: member, id: id, cancel: cancel}
	n.transfers[member.Name] = transfer
	n.goroutines.Go(func() {
		defer cancel()
		directory := n.options.FS.PathJoin(n.getSnapshotRoot(), "outgoing-"+rand.Text())
		installedIndex, err := n.sendSnapshot(ctx, transfer, directory)
		if err := errors.Join(err, n.options.FS.RemoveAll(directory)); err != nil {
			n.options.Logger.Warn("a snapshot was not delivered", "member", member.Name, "error", err)
		}
		n.withReplica(func(r *replica.Replica) {
			if n.transfers[member.Name] == transfer {
				delete(n.transfers, member.Name)
				r.FinishSnapshot(id, installedIndex)
				if isNoRoomError(err) {
					r.RecordLackOfRoom(id)
				}
			}
		})
	})
}

func (n *Node) sendSnapshot(ctx context.Context, transfer *snapshotTransfer, root string) (installedIndex uint64, err error) {
	filesystem := n.options.FS
	if err := filesystem.MkdirAll(root, 0o700); err != nil {
		return 0, err
	}
	connection, err := n.options.Dialer.Dial(ctx, transfer.member.Address, transport.ChannelSnapshot)
	if err != nil {
		return 0, err
	}
	sender := newSnapshotSender(connection, transfer)
	defer sender.link.Close()
	defer context.AfterFunc(ctx, func() { _ = sender.link.Close() })()
	source := snapshot.Source{
		FS: filesystem, Root: root, MaxLogBytes: n.options.Limits.MaxLogBytes,
		TakeSnapshot: n.options.StateMachine.Snapshot, IsSameFile: snapshot.IsHardLink,
	}
	for {
		round, err := source.PrepareRound()
		if err != nil {
			return 0, err
		}
		var header *logpb.SnapshotHeader
		if n.withReplica(func(r *replica.Replica) { header, err = r.BeginSnapshotRound(transfer.id, round) }); err != nil {
			return 0, err
		}
		transfer.totalBytes.Add(round.SentBytes)
		n.options.Logger.Info("sending a snapshot", "member", transfer.member.Name, "index", round.Index, "round", round.Number, "bytes", round.SentBytes)
		stopChecks := n.startSpaceChecks(ctx, transfer, round.Directory)
		err = sender.sendRound(ctx, filesystem, header, round.Directory, n.options.StateMachine.NewSnapshotVerifier(round.Directory, true))
		if err == nil && !round.HasSuccessor {
			err = <-sender.replies
		}
		if spaceError := stopChecks(); err != nil {
			return 0, cmp.Or(spaceError, err)
		}
		if !round.HasSuccessor {
			return round.Index, nil
		}
	}
}

// startSpaceChecks cancels transfer if the deleted files that directory keeps are about to fill the disk. stop returns that reason, or nil.
func (n *Node) startSpaceChecks(ctx context.Context, transfer *snapshotTransfer, directory string) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var checks errgroup.Group
	checks.Go(func() error {
		for ticks := time.Tick(snapshotSpaceInterval); ; {
			select {
			case <-ctx.Done():
				return nil
			case <-ticks:
			}
			if n.leadsMinimalQuorum() {
				continue
			}
			if err := n.options.StateMachine.CheckTransferSpace(directory); err != nil {
				transfer.cancel()
				return err
			}
		}
	})
	return func() error {
		cancel()
		return checks.Wait()
	}
}

// leadsMinimalQuorum reports whether this node leads at most one other active voter. The cell then waits for room on its disk.
func (n *Node) leadsMinimalQuorum() bool {
	return len(n.ListDiskSpaces().Active) <= 2 && n.Status().State == StateLeader
}

// snapshotSender reads its link throughout a transfer. The receiver's keepalives would
// otherwise fill the socket in a few hours, and the receiver would close the link.
type snapshotSender struct {
	link     *transport.Link
	transfer *snapshotTransfer
	// replies ends with an error. At most one reply before it can be left unread.
	replies chan error
}

func newSnapshotSender(connection net.Conn, transfer *snapshotTransfer) snapshotSender {
	s := snapshotSender{link: transport.NewLink(connection), transfer: transfer, replies: make(chan error, 2)}
	go func() {
		for err := error(nil); err == nil; s.replies <- err {
			err = receiveSnapshotReply(s.link)
		}
	}()
	return s
}

func (s snapshotSender) sendRound(ctx context.Context, filesystem vfs.FS, header *logpb.SnapshotHeader, directory string, verify snapshot.Verifier) error {
	if err := errors.Join(s.link.Write(header), <-s.replies); err != nil {
		return err
	}
	limiter := rate.NewLimiter(snapshotBytesPerSecond, 16*snapshot.ChunkBytes)
	return snapshot.ReadVerifiedChunks(ctx, filesystem, directory, header.Files, verify, func(chunk *logpb.SnapshotChunk) error {
		if err := limiter.WaitN(ctx, len(chunk.Data)); err != nil {
			return err
		}
		s.transfer.sentBytes.Add(int64(len(chunk.Data)))
		return s.link.Write(chunk)
	})
}

func receiveSnapshotReply(link *transport.Link) error {
	reply := &logpb.SnapshotReply{}
	if err := link.Receive(reply); err != nil {
		return err
	}
	if reply.Error == "" {
		return nil
	}
	err := fmt.Errorf("the receiver answered: %s", reply.Error)
	if reply.LacksRoom {
		return noRoomError{err}
	}
	return err
}

func (n *Node) receiveSnapshot(link *transport.Link) error {
	header, reply := &logpb.SnapshotHeader{}, &logpb.SnapshotReply{}
	if err := link.Receive(header); err != nil {
		return err
	}
	if err := n.installSnapshot(link, header); err != nil {
		n.options.Logger.Warn("a snapshot was not installed", "error", err)
		reply.Error, reply.LacksRoom = err.Error(), isNoRoomError(err)
	}
	return link.Write(reply)
}

func (n *Node) installSnapshot(link *transport.Link, header *logpb.SnapshotHeader) (err error) {
	if !n.receiveMutex.TryLock() {
		// An earlier leader's transfer can take hours. A refusal before its end would
		// make the sender take another snapshot every second.
		n.receiveMutex.Lock()
		defer n.receiveMutex.Unlock()
		return errors.New("another snapshot was being received")
	}
	defer n.receiveMutex.Unlock()
	installed := make(chan struct{})
	directory := n.options.FS.PathJoin(n.getSnapshotRoot(), "incoming")
	err = n.receiveRound(link, header, directory)
	for err == nil && header.HasSuccessor {
		header = &logpb.SnapshotHeader{}
		if err = link.Receive(header); err == nil {
			err = n.receiveRound(link, header, directory)
		}
	}
	if err == nil {
		n.withReplica(func(r *replica.Replica) { err = r.InstallSnapshot(header, directory, func() { close(installed) }) })
	}
	if err == nil {
		select {
		case <-installed:
			n.options.Logger.Info("installed a snapshot", "index", header.Position.Index)
		case <-n.lifetime.Done():
			// Restore may be using the directory. Open removes it.
			return n.lifetime.Err()
		}
	}
	return errors.Join(err, n.options.FS.RemoveAll(directory))
}

func (n *Node) receiveRound(link *transport.Link, header *logpb.SnapshotHeader, directory string) (err error) {
	if n.withReplica(func(r *replica.Replica) { err = r.CheckSnapshot(header) }); err != nil {
		return err
	}
	if err := n.makeRoom(header, directory); err != nil {
		return err
	}
	if err := link.Write(&logpb.SnapshotReply{}); err != nil {
		return err
	}
	err = snapshot.WriteChunks(n.options.FS, directory, header.Files, func() (*logpb.SnapshotChunk, error) {
		chunk := &logpb.SnapshotChunk{}
		return chunk, link.Receive(chunk)
	})
	if err != nil {
		return err
	}
	return n.options.StateMachine.NewSnapshotVerifier(directory, false).VerifyFiles(n.lifetime, header.Files)
}
