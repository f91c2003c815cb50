// Package raftlog is a cell's replicated log. It runs the deterministic core in
// package replica on real goroutines, links and files.
//
// A mutex guards the core, and whichever goroutine has an input runs it, so a
// commit involves no event-loop hop. Nothing blocks under that mutex: each lane
// of disk work has a goroutine of its own, and messages are written, without
// blocking, once the mutex is released.
package raftlog

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/wal"
	"example.com/vireo/internal/sys/pacedfs"
	"example.com/vireo/internal/sys/stall"
)

const defaultSegmentBytes = 64 << 20

// TailBytes is the size of the newest entries, which a node keeps in memory.
const TailBytes = 64 << 20

// Options configures a node.
type Options struct {
	Directory string
	// ClusterID identifies the Raft group. Nodes of other groups are refused.
	ClusterID string
	Name      string
	// HistoryID is described in replica.Config.
	HistoryID uint64
	// Members are the nodes that a recovering node contacts besides those in its log.
	Members      []Member
	Mux          *transport.Mux
	Dialer       transport.Dialer
	StateMachine StateMachine
	Observer     Observer
	Logger       *slog.Logger
	// WitnessDirectory is memory-backed, or "" for a node that recovers at each start.
	WitnessDirectory string
	// StateDirectory, if set, holds the state machine's files, whose space a snapshot may take.
	StateDirectory string
	// FirstCandidate is described in replica.Config.
	FirstCandidate int
	// CountClients, if set, returns the number of gateways that are connected to the
	// node. It must not block.
	CountClients func() int
	// GetDiskSpace, if set, returns nil or the state machine's last measurement. It must not block.
	GetDiskSpace func() *logpb.DiskSpace
	// Clocks, if set, supplies and receives the clock of each link's Hello.
	Clocks ClockExchange
	// FS holds Directory and the state machine's snapshots; nil is the disk.
	FS vfs.FS
	// Limits bounds the log's memory and disk space; zero selects the defaults.
	Limits replica.Limits
	// AdjustHealth, if set, changes each measurement before its use. Tests remove the load of their machine with it.
	AdjustHealth func(*replica.Health)
}

// Node is one member of a cell's Raft group. It is safe for concurrent use.
type Node struct {
	options Options
	storage replica.Storage
	witness *witnessFile
	stalls  stall.Monitor
	steal   stall.StealMonitor
	// isStorageFull and diskSpaces are the replica's answers at the last tick.
	isStorageFull atomic.Bool
	diskSpaces    atomic.Pointer[replica.DiskSpaces]
	peers         *peerLinks
	lanes         [replica.LaneCount]chan replica.Task
	// lifetime ends when the node stops or fails.
	lifetime   context.Context // methods outside Run must see the node stop
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// receiveMutex admits one incoming snapshot at a time.
	receiveMutex sync.Mutex

	mutex   sync.Mutex
	replica *replica.Replica
	// unflushedLinks have messages from the present holder of mutex.
	unflushedLinks []*transport.Link
	// While isApplyClaimed, an urgent task goes to claimedTask instead of its lane.
	isApplyClaimed bool
	claimedTask    replica.Task
	// transfers holds the outgoing snapshots by the receiver's name.
	transfers map[string]*snapshotTransfer
}

// Open verifies and locks the log. The caller must call Run, which closes it. An
// empty directory gives a node that waits to be rebuilt by the other members.
func Open(options Options) (*Node, error) {
	options.Dialer.LoadHistoryID = nil // members of different histories must exchange reports, which stop the superseded ones
	options.FS = cmp.Or[vfs.FS](options.FS, pacedfs.New())
	options.Limits = cmp.Or(options.Limits, replica.Limits{
		TailBytes: TailBytes, ReadBytes: 4 << 20, SegmentBytes: defaultSegmentBytes,
		MinLogBytes: 512 << 20, MaxLogBytes: 32 << 30, ExpiryPeriod: 20 * time.Minute,
	})
	log, contents, err := wal.Open(options.FS, options.Directory, options.Limits.SegmentBytes)
	if err != nil {
		return nil, addRepairAdvice(err)
	}
	n := &Node{
		options:   options,
		storage:   replica.Storage{Log: log, StateMachine: options.StateMachine, Observer: options.Observer},
		transfers: map[string]*snapshotTransfer{},
	}
	n.peers = newPeerLinks(n)
	n.diskSpaces.Store(&replica.DiskSpaces{})
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	for lane := range n.lanes {
		n.lanes[lane] = make(chan replica.Task, 1)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	index, term := options.StateMachine.DurablePosition()
	n.replica, err = replica.New(replica.Config{
		ClusterID: options.ClusterID, Name: options.Name, HistoryID: options.HistoryID, Seeds: options.Members, Limits: options.Limits,
		FirstCandidate: options.FirstCandidate, WitnessedWrite: n.attachWitness(),
		Random: rand.New(rand.NewChaCha8(seed)), Logger: options.Logger,
	}, environment{n}, contents, &logpb.Position{Index: index, Term: term})
	if err == nil {
		err = options.FS.RemoveAll(n.getSnapshotRoot())
	}
	if err != nil {
		return nil, errors.Join(addRepairAdvice(fmt.Errorf("%s: %w", options.Directory, err)), log.Close(), n.witness.Close())
	}
	return n, nil
}

// attachWitness returns the last witnessed write. A node works without a witness.
func (n *Node) attachWitness() (write replica.WriteID) {
	if n.options.WitnessDirectory == "" {
		return write
	}
	var err error
	if n.witness, write, err = openWitness(n.options.WitnessDirectory, n.options.ClusterID, n.options.Name); err != nil {
		n.options.Logger.Warn("running without a witness, so a restart costs this node its vote until a quorum of others readmits it", "error", err)
	} else {
		n.storage.Witness = n.witness
	}
	return write
}

func addRepairAdvice(err error) error {
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, replica.ErrSuperseded) {
		return fmt.Errorf("%w. Move the node's data directory aside and start it again: the other members rebuild it", err)
	}
	return err
}

// Run serves until ctx ends, and then returns nil, or until the node fails. A
// leader's Observer gets EndLeading before Run returns.
func (n *Node) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { n.stop(nil) })()
	observer := &pairedObserver{Observer: n.storage.Observer}
	n.storage.Observer = observer
	for _, tasks := range n.lanes {
		n.goroutines.Go(func() { n.runLane(tasks) })
	}
	n.goroutines.Go(n.runTicker)
	n.goroutines.Go(func() { n.steal.Run(n.lifetime) })
	n.goroutines.Go(func() { n.acceptLinks(transport.ChannelSnapshot, n.receiveSnapshot) })
	n.peers.start()
	n.goroutines.Wait()
	observer.endTerm()
	err := context.Cause(n.lifetime)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(addRepairAdvice(err), n.storage.Log.Close(), n.witness.Close())
}

// pairedObserver remembers an open term, so that a stopping node can end it.
type pairedObserver struct {
	Observer
	term uint64
}

func (o *pairedObserver) BeginLeading(term uint64) {
	o.term = term
	o.Observer.BeginLeading(term)
}

func (o *pairedObserver) EndLeading(uint64) { o.endTerm() }

func (o *pairedObserver) endTerm() {
	if o.term != 0 {
		o.Observer.EndLeading(o.term)
		o.term = 0
	}
}

// withReplica runs use under the mutex, and then writes the messages that it caused.
func (n *Node) withReplica(use func(*replica.Replica)) {
	var storage [8]*transport.Link
	n.mutex.Lock()
	use(n.replica)
	links := append(storage[:0], n.unflushedLinks...)
	n.unflushedLinks = slices.Delete(n.unflushedLinks, 0, len(links))
	n.mutex.Unlock()
	for _, link := range links {
		link.TryFlush()
	}
}

// withReplicaAndApply is withReplica for an input that can commit entries. The caller
// then applies them itself, since waking the apply lane could take longer. It does
// so only once, so that a slow state machine cannot occupy it for good.
func (n *Node) withReplicaAndApply(use func(*replica.Replica)) {
	var task replica.Task
	n.withReplica(func(r *replica.Replica) {
		n.isApplyClaimed = true
		use(r)
		task, n.claimedTask, n.isApplyClaimed = n.claimedTask, nil, false
	})
	if task != nil && n.runTask(task) {
		n.withReplica(func(r *replica.Replica) { r.FinishTask(task) })
	}
}

// runTask stops the node if task fails.
func (n *Node) runTask(task replica.Task) (hasSucceeded bool) {
	if n.lifetime.Err() != nil {
		return false
	}
	err := task.Run(n.storage)
	if err != nil {
		n.stop(err)
	}
	return err == nil
}

func (n *Node) runLane(tasks <-chan replica.Task) {
	for {
		select {
		case <-n.lifetime.Done():
			return
		case task := <-tasks:
			if n.runTask(task) {
				n.withReplicaAndApply(func(r *replica.Replica) { r.FinishTask(task) })
			}
		}
	}
}

func (n *Node) runTicker() {
	var roundTrips map[string]time.Duration
	tickCount := 0
	n.stalls.Run(n.lifetime, replica.TickInterval, func() {
		if tickCount%probeTicks == 0 {
			roundTrips = n.peers.probeLinks()
		}
		tickCount++
		var contacts []Member
		storedIndex, health := n.options.StateMachine.StoredIndex(), n.measureHealth(roundTrips)
		n.withReplica(func(r *replica.Replica) {
			r.SetHealth(health)
			r.Tick(storedIndex)
			n.isStorageFull.Store(r.IsStorageFull())
			n.diskSpaces.Store(new(r.ListDiskSpaces()))
			contacts = r.ListContacts()
		})
		n.peers.setContacts(contacts)
	})
}

func (n *Node) measureHealth(roundTrips map[string]time.Duration) replica.Health {
	health := replica.Health{
		IsStorageFull: n.options.StateMachine.IsStorageFull(),
		StallRatio:    n.stalls.GetRatio(), StealRatio: n.steal.GetRatio(), RoundTrips: roundTrips,
	}
	if n.options.GetDiskSpace != nil {
		if space := n.options.GetDiskSpace(); space != nil {
			logBytes := n.storage.Log.CountBytes()
			health.DiskSpace = &logpb.DiskSpace{
				Index: space.Index, FreeBytes: space.FreeBytes, ReclaimableBytes: space.ReclaimableBytes + logBytes, CapacityBytes: space.CapacityBytes + logBytes,
				MarginBytes: space.MarginBytes,
			}
		}
	}
	if n.options.CountClients != nil {
		health.ClientCount = n.options.CountClients()
	}
	if n.options.AdjustHealth != nil {
		n.options.AdjustHealth(&health)
	}
	return health
}

// acceptLinks runs serve for each connection of channel, until the node stops.
func (n *Node) acceptLinks(channel transport.Channel, serve func(*transport.Link) error) {
	n.stop(n.options.Mux.ServeLinks(n.lifetime, channel, serve))
}

// environment connects the replica to its node. It is called under the mutex.
type environment struct{ node *Node }

// Send drops envelope if there is no link. Raft and the recovery protocol repeat
// whatever matters.
func (e environment) Send(name string, envelope *logpb.Envelope) {
	n := e.node
	link := n.peers.queueEnvelope(name, envelope)
	if link != nil && !slices.Contains(n.unflushedLinks, link) {
		n.unflushedLinks = append(n.unflushedLinks, link)
	}
}

func (e environment) StartTask(task replica.Task) {
	if n := e.node; n.isApplyClaimed && replica.IsUrgent(task) {
		n.claimedTask = task
	} else {
		n.lanes[task.GetLane()] <- task
	}
}

func (e environment) SendSnapshot(member Member, id uint64) { e.node.startSnapshotLocked(member, id) }
func (e environment) Fail(err error)                        { e.node.stop(err) }
