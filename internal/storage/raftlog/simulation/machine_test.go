package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/wal"
)

const logDirectory = "/data/raft"

// machine is a named node with its disk.
type machine struct {
	replica.Member
	world *world
	disk  *vfs.MemFS
	// backups are earlier copies of the disk.
	backups []host
	// witnessed is in the machine's memory.
	witnessed replica.WriteID
	// previousHost is what the node left on the host that it last moved from.
	previousHost *host
	// isLost keeps the machine from starting.
	isLost bool
	// lacksRoom makes it refuse every snapshot.
	lacksRoom bool
	// process is nil while the machine is down.
	process          *process
	isDecommissioned bool
	// isDamaged is set when the disk loses data, at damagedAt, until it durably
	// holds an entry that was proposed later and no longer reports a lack of data.
	isDamaged bool
	damagedAt time.Duration
	// promisedTerm is the highest term of a vote or an acknowledgement that the
	// disk has to remember.
	promisedTerm uint64
}

type host struct {
	disk      *vfs.MemFS
	witnessed replica.WriteID
}

// process is one start of a node. It is the replica's Environment, Observer,
// StateMachine and Witness.
type process struct {
	*ledger.Ledger
	machine *machine
	world   *world
	log     *wal.Log
	replica *replica.Replica

	isPaused bool
	deferred []func()
	// diskBusyUntil delays the tasks of a stuck disk.
	diskBusyUntil time.Duration
	// operationsUntilCrash, if positive, counts down the log's file operations.
	operationsUntilCrash int
	// stuckStoredIndex, if not 0, imitates a ledger whose writer is behind.
	stuckStoredIndex uint64
	// onExit holds what a closed connection would tell other nodes.
	onExit []func()
	// incoming is the snapshot transfer that this process is receiving, if any.
	incoming *transfer
	// diskBeforeLastWrite is what a crash leaves under defects.acknowledgesBeforeSync.
	diskBeforeLastWrite *vfs.MemFS

	appliedIndex, leadingTerm uint64
	preparedTerm              uint64
	proposalCount             uint64
	hasReplayed               bool
}

func (w *world) addMachine() *machine {
	name := fmt.Sprintf("log-%d", len(w.machines))
	m := &machine{Member: replica.Member{Name: name, Address: name}, world: w, disk: vfs.NewCrashableMem()}
	w.machines = append(w.machines, m)
	return m
}

func (w *world) bootstrap() {
	for range w.memberCount {
		w.addMachine()
	}
	for _, m := range w.machines {
		frame, err := replica.BuildBootstrapFrame(clusterID, m.Name, w.listMembers(), encodeChainEntry(w))
		w.check(err)
		log, _, err := wal.Open(m.disk, logDirectory, w.limits.SegmentBytes)
		w.check(err)
		w.check(errors.Join(log.Append(frame), log.Close()))
		w.takeBackup(m)
		m.start()
	}
}

// cloneDisk keeps none or all of the unsynced data. MemFS would choose a part in
// map order, which no seed controls; package wal tests torn writes.
func cloneDisk(disk *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (m *machine) start() {
	w := m.world
	if m.process != nil || m.isDecommissioned || m.isLost {
		return
	}
	m.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	p := &process{machine: m, world: w}
	log, contents, err := wal.Open(errorfs.Wrap(m.disk, errorfs.InjectorFunc(p.countOperation)), logDirectory, w.limits.SegmentBytes)
	w.check(err)
	p.log = log
	p.Ledger, err = ledger.Open("/data/ledger", ledger.Options{FS: m.disk, Synchronous: true, PersistBytes: w.persistBytes})
	w.check(err)
	m.process = p
	index, term := p.DurablePosition()
	p.appliedIndex, p.hasReplayed = index, index > 0
	if index < contents.Terms.GetBaseIndex() {
		w.counters["started without a state"]++
	} else if !contents.Terms.Contains(&logpb.Position{Index: index, Term: term}) {
		w.counters["state ahead of the log"]++
	}
	p.replica, err = replica.New(replica.Config{
		ClusterID: clusterID, Name: m.Name, Seeds: w.listMembers(), Limits: w.limits, WitnessedWrite: m.witnessed, FirstCandidate: w.firstCandidate,
		Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Logger: w.newLogger().With("node", m.Name),
	}, p, contents, &logpb.Position{Index: index, Term: term})
	w.check(err)
	p.checkTerm(m.promisedTerm)
	w.schedule(w.drawDelay(replica.TickInterval), p.tick)
}

func (w *world) newLogger() *slog.Logger {
	return slog.New(&countingHandler{Handler: w.logHandler, world: w})
}

// stop ends the process as SIGKILL does: unsynced data stays in the page cache.
func (m *machine) stop() {
	if p := m.process; p != nil {
		m.process = nil
		p.operationsUntilCrash = 0
		m.world.check(errors.Join(p.log.Close(), p.Close()))
		for _, notify := range p.onExit {
			notify()
		}
	}
}

func (p *process) countOperation(errorfs.Op) error {
	if p.operationsUntilCrash--; p.operationsUntilCrash == 0 {
		return errorfs.ErrInjected
	}
	return nil
}

func (p *process) Record(write replica.WriteID) error {
	err := p.countOperation(errorfs.Op{})
	if err == nil && !p.world.lacksWitnesses {
		p.machine.witnessed = write
	}
	return err
}

func (p *process) knowsOfMissingData() bool {
	status := p.replica.GetStatus()
	return status.IsIncomplete || status.IsRolledBack
}

// runOrDefer runs step now, after a pause, or never if the process has ended.
func (p *process) runOrDefer(step func()) {
	switch {
	case p.machine.process != p:
	case p.isPaused:
		p.deferred = append(p.deferred, step)
	default:
		step()
	}
}

func (p *process) schedule(delay time.Duration, step func()) {
	p.world.schedule(delay, func() { p.runOrDefer(step) })
}

func (p *process) resume() {
	deferred := p.deferred
	p.isPaused, p.deferred = false, nil
	for _, step := range deferred {
		p.runOrDefer(step)
	}
}

func (p *process) tick() {
	p.runOrDefer(func() {
		p.replica.Tick(cmp.Or(p.stuckStoredIndex, p.StoredIndex()))
		p.world.schedule(replica.TickInterval, p.tick)
	})
}

func (p *process) Send(name string, envelope *logpb.Envelope) {
	p.world.send(p.machine, name, envelope)
}
func (p *process) Fail(err error) { p.world.check(err) }

// StartTask runs a task and reports it in two events, so that a crash can fall
// before, inside or after the work.
func (p *process) StartTask(task replica.Task) {
	w, m := p.world, p.machine
	repairsDisk := task.GetLane() == replica.LaneWrite && m.isDamaged && w.history.getProposalTime(p.appliedIndex) > m.damagedAt &&
		!p.knowsOfMissingData()
	if task.GetLane() == replica.LaneRead {
		w.counters["read from disk"]++
	}
	p.schedule(max(p.diskBusyUntil-w.now, 0)+w.drawDelay(w.maxDiskDelay), func() {
		if w.defects.acknowledgesBeforeSync && task.GetLane() == replica.LaneWrite {
			p.diskBeforeLastWrite = cloneDisk(m.disk, 0)
		}
		err := task.Run(replica.Storage{Log: p.log, StateMachine: p, Observer: p, Witness: p})
		if errors.Is(err, errorfs.ErrInjected) {
			w.counters["crash inside a task"]++
			w.crash(m)
			return
		}
		w.check(err)
		m.isDamaged = m.isDamaged && !repairsDisk
		p.schedule(w.drawDelay(w.maxDiskDelay/4), func() { p.replica.FinishTask(task) })
	})
}

// countingHandler counts the replica's log messages, which name its rare paths.
type countingHandler struct {
	slog.Handler
	world *world
}

func (h *countingHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h *countingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &countingHandler{h.Handler.WithAttrs(attributes), h.world}
}

func (h *countingHandler) Handle(ctx context.Context, record slog.Record) error {
	h.world.counters[record.Message]++
	record.Time = time.Unix(0, 0).UTC().Add(h.world.now)
	return h.Handler.Handle(ctx, record)
}
