package ledger

import (
	"context"
	"sync/atomic"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// view is an immutable summary of the state at one log index. It bounds what a
// read may see of the store.
type view struct {
	index   uint64
	term    uint64
	clockUS int64
	chain   *pb.Chain
	// feeds has the effect feed, and each outcome feed under its stream's name.
	feeds map[string]FeedStatus
	// minAddedCellCount is that of the state.
	minAddedCellCount uint32
	// backlogBytes is the disk space that finishing the unfinished requests is expected to take.
	// guessedBytes adds the outputs of streams that have had none yet.
	backlogBytes, guessedBytes uint64
	// unfinishedBytes is about the size that a state file would have.
	unfinishedBytes int64
	queues          []*wire.QueueState
	// queueOutputBytes has the disk space of a mean outcome for each of queues.
	queueOutputBytes map[string]int64
	doubtTerm        uint64
	// superseded is closed when a newer view replaces this one as progress.stored.
	superseded chan struct{}
}

// progress is what the storage goroutines publish. It outlives an engine.
type progress struct {
	stored          atomic.Pointer[view]
	durable         atomic.Pointer[view]
	isDiskFull      atomic.Bool
	diskSpace       atomic.Pointer[logpb.DiskSpace]
	diskMarginBytes atomic.Int64
	keptSpace       atomic.Pointer[KeptSpace]
	// indexMemoryRatioBits holds a float64.
	indexMemoryRatioBits atomic.Uint64
	// urgentSignals ends the writer's pause.
	urgentSignals chan struct{}
	// failure is cancelled with the first storage error, or with ErrClosed.
	failure context.Context
	fail    context.CancelCauseFunc
}

func (p *progress) getError() error {
	return context.Cause(p.failure)
}

func (p *progress) publishStored(next *view) {
	next.superseded = make(chan struct{})
	if previous := p.stored.Swap(next); previous != nil {
		close(previous.superseded)
	}
}

func (p *progress) waitUntil(ctx context.Context, condition func(*view) bool) error {
	for {
		current := p.stored.Load()
		if condition(current) {
			return nil
		}
		select {
		case <-current.superseded:
		case <-p.failure.Done():
			return p.getError()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
