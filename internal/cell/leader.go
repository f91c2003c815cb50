package cell

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/admission"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/timeline"
)

const (
	// eventQueueLength bounds the events that wait for the loop. A full queue
	// blocks the links' readers, and through them the senders.
	eventQueueLength = 4096
	// maxEventsPerPass bounds the delay of a scheduling decision under load.
	maxEventsPerPass = 32
	// modelInterval is how often the cost model is logged. It also keeps the log
	// clock of an idle cell moving.
	modelInterval = time.Second
)

var errNotLeader = errors.New("this node does not lead the cell")

// leader schedules one term. Only its event loop may use the fields below events.
type leader struct {
	node *Node
	term uint64
	// ctx ends with the term.
	ctx    context.Context //nolint:containedctx // the leader is the scope of this context
	cancel context.CancelFunc
	// publishedChain is chain, for other goroutines.
	publishedChain atomic.Pointer[pb.Chain]
	events         chan func()

	// now is the node's clock at the start of the current event.
	now       time.Duration
	startedAt time.Duration
	// clockOffset converts the node's clock to the log clock.
	clockOffset time.Duration

	chain         *pb.Chain
	streamIndexes map[string]int
	streamStatus  []*pb.StreamStatus
	// isChainChanging is set while a new chain version is proposed.
	isChainChanging bool

	scheduler *scheduler.Scheduler
	admission *admission.Controller
	proposals proposals
	outbox    outbox
	index     requestIndex
	timeline  timeline.Recorder

	sequence        uint64
	unfinishedCount int
	unfinishedBytes int64
	modelLoggedAt   time.Duration

	// repliedGateways lists the gateways with replies to send after this pass.
	repliedGateways []*gatewaySession
	// exposedBatches counts the at_most_once batches with an intent and no result.
	exposedBatches int
	isHandingOver  bool
}

// newLeader builds a term's leader from the ledger, on the apply goroutine.
func newLeader(node *Node, term uint64) (*leader, error) {
	chain := node.ledger.Chain()
	core, err := scheduler.New(scheduler.Config{Chain: chain, CellCount: node.identity.CellCount, Model: node.ledger.Model()})
	if err != nil {
		return nil, fmt.Errorf("start the scheduler of term %d: %w", term, err)
	}
	l := &leader{
		node: node, term: term, events: make(chan func(), eventQueueLength),
		now: node.getTime(), scheduler: core, admission: admission.NewController(chain, node.identity.CellCount),
		proposals: newProposals(), outbox: newOutbox(),
		index: requestIndex{byDigest: map[slot.Digest]*request{}},
	}
	l.ctx, l.cancel = context.WithCancel(node.running)
	l.startedAt = l.now
	l.setChain(chain)
	clock, isClockKnown := node.anchor.estimate(l.now)
	l.clockOffset = max(clock, node.ledger.Clock()) - l.now
	// Unfinished also waits until the store holds every earlier term's outcomes.
	l.recoverRequests(node.ledger.Unfinished(), isClockKnown)
	return l, nil
}

// run is the event loop.
func (l *leader) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return
		case event := <-l.events:
			l.now = l.node.getTime()
			event()
			l.handleQueuedEvents()
		case <-timer.C:
		}
		l.now = l.node.getTime()
		scheduleAt := l.dispatch()
		l.logModel()
		proposeAt := l.propose()
		l.sendReplies()
		l.flushOutbox()
		l.index.evict(l.now, l.node.ledger.StoredIndex)
		timer.Reset(min(scheduleAt, proposeAt, l.now+evictionDelay) - l.now)
	}
}

func (l *leader) handleQueuedEvents() {
	for range min(len(l.events), maxEventsPerPass) {
		(<-l.events)()
	}
}

// post runs event on the loop, unless the term ends first.
func (l *leader) post(event func()) {
	select {
	case l.events <- event:
	case <-l.ctx.Done():
	}
}

// call runs start on the loop and waits until it calls finish, which may be
// later, from another event. After an error from ctx or errNotLeader, start may
// or may not have run.
func call[T any](ctx context.Context, l *leader, start func(finish func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	l.post(func() { start(func(value T, err error) { results <- result{value, err} }) })
	var zero T
	select {
	case finished := <-results:
		return finished.value, finished.err
	case <-ctx.Done():
		return zero, ctx.Err()
	case <-l.ctx.Done():
		return zero, errNotLeader
	}
}

func (l *leader) setChain(chain *pb.Chain) {
	l.chain = chain
	l.publishedChain.Store(chain)
	l.streamIndexes = make(map[string]int, len(chain.Streams))
	for index, stream := range chain.Streams {
		l.streamIndexes[stream.Name] = index
		if index == len(l.streamStatus) {
			l.streamStatus = append(l.streamStatus, &pb.StreamStatus{Name: stream.Name})
		}
	}
}

func (l *leader) logModel() {
	if l.now-l.modelLoggedAt >= modelInterval {
		l.modelLoggedAt = l.now
		l.proposals.open(l.now, 0).entry.Model = l.scheduler.EncodeModel()
	}
}
