package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

// ErrClosed is returned by calls on a closed Ledger.
var ErrClosed = errors.New("the ledger is closed")

// Ledger implements raftlog.StateMachine.
//
// Apply, SetLeading, Restore, Discard, Clock, GetClockState, MinUploadIndex, GetMovedKeys, GetNodeList, Model,
// HashState and Close must be called by one goroutine at a time. The other methods
// are safe for concurrent use.
type Ledger struct {
	directory string
	options   Options
	lock      io.Closer

	// head is the last entry passed to Apply. The writer may be behind it.
	head      position
	isLeading bool
	// chain and retentionIncreases are those of head.
	chain              atomic.Pointer[pb.Chain]
	retentionIncreases atomic.Pointer[[]*wire.RetentionIncrease]

	// engineMutex is held for writing only while Restore or Close replaces
	// engine, which is nil after Close or a failed Restore.
	engineMutex sync.RWMutex
	engine      *engine

	progress progress
}

// position is the part of the state that Apply maintains by itself.
type position struct {
	index   uint64
	term    uint64
	clockUS int64
	chain   *pb.Chain
	model   []byte
	// clockLostTerm is the term of the last entry with ClockLost, and clockLagTerm that of the last with ClockLags.
	clockLostTerm, clockLagTerm uint64
	// clockDeficitUS is clockUS minus the clock of the last entry that had one.
	clockDeficitUS int64
	// maxClockTerm is at least the term of the last entry that had a clock.
	maxClockTerm uint64
	// clockLags is immutable.
	clockLags []*wire.ClockLag
	// minUploadIndex is the highest MinUploadIndex of any entry.
	minUploadIndex uint64
	// movedKeys is nil or that of the last entry that had one.
	movedKeys *wire.MovedKeys
	// nodeList is nil or that of the last entry that had one, since the last restore.
	nodeList []byte
	// diskFormat is the highest DiskFormat of any entry.
	diskFormat uint32
	// retentionIncreases is immutable.
	retentionIncreases []*wire.RetentionIncrease
}

// findClockLagTerm returns the earliest term that can have measured the lags of entry. An entry
// with a model only repeats them, for a member that missed them while it ran an older release.
func findClockLagTerm(entryTerm uint64, entry *wire.LogEntry) (term uint64) {
	if len(entry.Model) == 0 {
		return entryTerm
	}
	for _, lag := range entry.ClockLags {
		term = max(term, lag.MaxTerm+1)
	}
	return term
}

func (p position) advance(index, term uint64, entry *wire.LogEntry) position {
	p.index, p.term = index, term
	if entry.ClockUs != 0 {
		p.clockUS, p.maxClockTerm = max(p.clockUS, entry.ClockUs), term
		p.clockDeficitUS = p.clockUS - entry.ClockUs
	}
	isSameLag := func(a, b *wire.ClockLag) bool { return a.MaxTerm == b.MaxTerm && a.LagUs == b.LagUs }
	if len(entry.ClockLags) > 0 && !slices.EqualFunc(entry.ClockLags, p.clockLags, isSameLag) { // later terms repeat them
		p.clockLags, p.clockLagTerm = entry.ClockLags, max(p.clockLagTerm, findClockLagTerm(term, entry))
	}
	p.minUploadIndex = max(p.minUploadIndex, entry.MinUploadIndex)
	p.diskFormat = max(p.diskFormat, entry.DiskFormat)
	if entry.Chain != nil && entry.Chain.Version == p.chain.GetVersion()+1+entry.SkippedVersionCount {
		p.retentionIncreases = p.listIncreasesAfter(entry.Chain)
		if entry.Chain.RestoreId != p.chain.GetRestoreId() { // a restored cluster has its own nodes
			p.nodeList = nil
		}
		p.chain = entry.Chain
	}
	if entry.MovedKeys != nil {
		p.movedKeys = entry.MovedKeys
	}
	if len(entry.NodeList) > 0 {
		p.nodeList = entry.NodeList
	}
	if entry.ClockLost {
		p.clockLostTerm = term
	}
	if len(entry.Model) > 0 {
		p.model = entry.Model
	}
	return p
}

// Open opens the ledger in directory, or creates an empty one.
func Open(directory string, options Options) (*Ledger, error) {
	l := &Ledger{directory: directory, options: options.withDefaults()}
	l.progress.failure, l.progress.fail = context.WithCancelCause(context.Background())
	l.progress.urgentSignals = make(chan struct{}, 1)
	var err error
	if l.lock, err = lockDirectory(l.options.FS, directory); err != nil {
		return nil, fmt.Errorf("lock the ledger in %s, which another process may be using: %w", directory, err)
	}
	if err = l.prepareStore(); err == nil {
		err = l.startEngine()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the ledger in %s: %w", directory, err), l.lock.Close())
	}
	return l, nil
}

func (l *Ledger) startEngine() error {
	engine, head, err := openEngine(l.options.FS.PathJoin(l.directory, storeName), l.options, &l.progress)
	if err != nil {
		return err
	}
	l.engine, l.head = engine, head
	l.publishChain()
	return nil
}

func (l *Ledger) publishChain() {
	l.retentionIncreases.Store(new(l.head.retentionIncreases))
	l.chain.Store(l.head.chain)
}

func (l *Ledger) stopEngine() error {
	engine := l.engine
	if engine == nil {
		return nil
	}
	l.engine = nil
	return engine.close()
}

// Close releases the ledger without advancing DurablePosition.
func (l *Ledger) Close() error {
	l.progress.fail(ErrClosed)
	l.engineMutex.Lock()
	defer l.engineMutex.Unlock()
	if l.lock == nil {
		return nil
	}
	err := errors.Join(l.stopEngine(), l.lock.Close())
	l.lock = nil
	return err
}

// Apply applies consecutive committed entries and retains their Data. It blocks
// only while the writer's queue is full.
func (l *Ledger) Apply(entries []raftlog.Entry) error {
	if err := l.progress.getError(); err != nil {
		return err
	}
	work := task{changes: make([]change, 0, len(entries)), isLeading: l.isLeading}
	for _, entry := range entries {
		header, err := l.decodeNextHeader(entry)
		if err != nil {
			// head may be ahead of the writer, which can no longer catch up.
			l.progress.fail(err)
			return err
		}
		l.head = l.head.advance(entry.Index, entry.Term, header)
		if header.Chain != nil {
			l.publishChain()
		}
		l.options.OnCommit(entry, wire.FromMicroseconds(header.ClockUs))
		work.changes = append(work.changes, change{position: l.head, data: entry.Data})
		work.byteCount += int64(len(entry.Data)) + entryOverheadBytes
	}
	l.engine.submit(work)
	return l.progress.getError()
}

// SetLeading lets Apply run far ahead of the writer while isLeading is true.
func (l *Ledger) SetLeading(isLeading bool) {
	l.isLeading = isLeading
}

func (l *Ledger) decodeNextHeader(entry raftlog.Entry) (*wire.LogEntry, error) {
	if entry.Index != l.head.index+1 {
		return nil, fmt.Errorf("the ledger expected log index %d and received %d", l.head.index+1, entry.Index)
	}
	header, err := decodeHeader(entry.Data)
	if err == nil {
		err = checkFeatureLevel(header.Chain)
	}
	if err != nil {
		return nil, fmt.Errorf("decode log entry %d: %w", entry.Index, err)
	}
	return header, nil
}

// checkFeatureLevel stops a build that would ignore part of a record, and so diverge from the other members.
func checkFeatureLevel(chain *pb.Chain) error {
	return feature.CheckSupport("this build", feature.Supported, chain.GetFeatureLevel())
}

// Flush advances DurablePosition to the last applied index.
func (l *Ledger) Flush() error {
	return l.read(func(e *engine) error { return e.flush(func() error { return nil }) })
}

// Clock returns the highest log clock of any applied entry.
func (l *Ledger) Clock() time.Duration {
	return wire.FromMicroseconds(l.head.clockUS)
}

// ClockState is what a new term continues from.
type ClockState struct {
	// LastClock is that of the last entry. It is below Ledger.Clock until a term that set the clock back has caught up.
	LastClock time.Duration
	// MaxClock is Ledger.Clock, and MaxTerm is at least the term of the last entry that had a clock.
	MaxClock time.Duration
	MaxTerm  uint64
	// LostTerm is the term of the last entry with ClockLost or ClockLags, or 0.
	LostTerm uint64
	// Lags are the last logged ones, which the caller must not modify.
	Lags []*wire.ClockLag
}

// GetClockState returns the state as of the last applied entry.
func (l *Ledger) GetClockState() ClockState {
	return ClockState{
		LastClock: wire.FromMicroseconds(l.head.clockUS - l.head.clockDeficitUS), LostTerm: max(l.head.clockLostTerm, l.head.clockLagTerm), Lags: l.head.clockLags,
		MaxClock: l.Clock(), MaxTerm: l.head.maxClockTerm,
	}
}

// GetNodeList returns the last logged pb.NodeList in its encoding, or nil.
func (l *Ledger) GetNodeList() []byte { return l.head.nodeList }

// Model returns the last logged cost model, or nil.
func (l *Ledger) Model() []byte {
	return l.head.model
}

// Chain returns the current chain, which the caller must not modify. It is nil
// until the first chain has been applied.
func (l *Ledger) Chain() *pb.Chain {
	return l.chain.Load()
}

// StoredIndex returns the log index up to which reads see every entry.
func (l *Ledger) StoredIndex() uint64 {
	return l.progress.stored.Load().index
}

// WaitUntilStored blocks until StoredIndex is at least index.
func (l *Ledger) WaitUntilStored(ctx context.Context, index uint64) error {
	if l.StoredIndex() < index {
		sendSignal(l.progress.urgentSignals)
	}
	return l.progress.waitUntil(ctx, func(v *view) bool { return v.index >= index })
}

// DurablePosition returns the index and term of the entry up to which the state
// survives power loss.
func (l *Ledger) DurablePosition() (index, term uint64) {
	durable := l.progress.durable.Load()
	return durable.index, durable.term
}

// read calls function with an engine that stays open until it returns.
func (l *Ledger) read(function func(*engine) error) error {
	l.engineMutex.RLock()
	defer l.engineMutex.RUnlock()
	if err := l.progress.getError(); err != nil {
		return err
	}
	return function(l.engine)
}
