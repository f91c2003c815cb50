package cell

import (
	"context"
	"errors"
	"hash/maphash"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/storage/ledger"
)

const (
	// maxQueuedSubmissions bounds the gateway messages that wait for the loop. A
	// full queue blocks the links' readers, and through them the gateways.
	maxQueuedSubmissions = 1024
	// modelInterval is how often the cost model is logged. It also keeps the log
	// clock of an idle cell moving.
	modelInterval = time.Second
)

var errNotLeader = errors.New("this node does not lead the cell")

// leader serves one term. Its event loop owns the requests' log records and the
// replies to gateways, and runs the term's dispatch.Leader.
type leader struct {
	node *Node
	term uint64
	// ctx ends with the term.
	ctx    context.Context // the leader is the scope of this context
	cancel context.CancelFunc
	// publishedTable describes chain, for other goroutines.
	publishedTable  atomic.Pointer[route.Table]
	submissionSlots chan struct{}
	cancellations   cancellationLimits
	// storeIsCurrent is closed once the store holds every earlier term's outcomes.
	storeIsCurrent chan struct{}
	// isTransferring is set once Raft is asked to move the leadership.
	isTransferring atomic.Bool
	// lastSequence numbers the candidates for acceptance, so request IDs have gaps.
	lastSequence atomic.Uint64
	// movedKeys is nil or the last one that the store has applied, or that reopenMovedKeys has proposed.
	movedKeys atomic.Pointer[wire.MovedKeys]
	// clockOffset converts the node's clock to the log clock. It does not change.
	clockOffset time.Duration
	clockLags   clockLags
	// clockLostTerm is the last term that began after an outage of unknown length, or 0.
	clockLostTerm uint64

	// The remaining fields belong to the event loop.
	eventLoop
	startedAt time.Duration
	core      *dispatch.Leader
	hostLinks map[dispatch.LinkID]*peer

	chain         *pb.Chain
	streamIndexes map[string]int
	streamStatus  []*pb.StreamStatus
	// isChainChanging is set while a new chain version is proposed.
	isChainChanging bool

	retentionIncreases []*wire.RetentionIncrease
	retentionTolerance time.Duration
	// minCommitDelay is the shortest of the term, or 0 before its first commit.
	minCommitDelay time.Duration
	// isResigning stops further proposals.
	isResigning bool

	proposals  proposals
	disk       diskAccount
	index      requestIndex
	background backgroundState
	timeline   timeline.Recorder
	nodes      *nodelist.Tracker
	moveCount  uint64
	// retryWindows is indexed by stream, as far as it reaches.
	retryWindows []retryWindow
	// timings is the buffer of recordCompletion.
	timings [pb.MaxStageIDCount]pb.StageTiming

	modelLoggedAt time.Duration
	// minUploadIndex is the highest that the log holds or that this term has proposed.
	minUploadIndex uint64

	// repliedGateways have replies that wait for their message.
	repliedGateways []*gatewaySession
	fanOut          linger.FanOut
}

// newLeader returns a leader that queues its events until start is called. Both
// run on the apply goroutine.
func newLeader(node *Node, term uint64) *leader {
	l := &leader{
		node: node, term: term, submissionSlots: make(chan struct{}, maxQueuedSubmissions), startedAt: node.getTime(),
		hostLinks: map[dispatch.LinkID]*peer{}, index: requestIndex{seed: maphash.MakeSeed()},
		proposals: newProposals(), storeIsCurrent: make(chan struct{}), cancellations: newCancellationLimits(),
	}
	l.lastSequence.Store(ledger.DrawFirstSequence())
	l.minUploadIndex = node.ledger.MinUploadIndex()
	l.movedKeys.Store(node.ledger.GetMovedKeys())
	l.nodes = nodelist.NewTracker(node.ledger.GetNodeList())
	l.init(l.startedAt)
	l.setChain(node.ledger.Chain())
	l.ctx, l.cancel = context.WithCancel(node.running)
	node.clocks.updateAnchor(&node.anchors.previous)
	l.startClock(&node.anchors, node.ledger.GetClockState())
	l.proposals.open(l.now, maxEntryBytes).entry.DiskFormat = diskformat.Version // closes the first entry; see isAwaitingFirstCommit
	cellCount, partition := node.identity.describePartition(l.chain)
	l.core = dispatch.NewLeader(l.now, dispatch.LeaderConfig{
		Name: node.name, Cell: node.identity.Cell, CellCount: cellCount, Partition: partition, Term: term, Chain: l.chain,
		Model: node.ledger.Model(), ParsePolicy: node.parsePolicy, NewPart: newPart,
		// Dispatchers keep due times across terms, so theirs is the clock of the first term, which omits no known outage.
		ClockOffset: l.clockOffset + l.clockLags.find(0),
	})
	l.updateDiskBudget()
	return l
}

// start runs the term's goroutines, which end with it.
func (l *leader) start() {
	tasks := &l.node.tasks
	tasks.Go(func() { l.run(l.ctx, l) })
	tasks.Go(l.encodeProposals)
	tasks.Go(l.sweepObjects)
	tasks.Go(l.trackMovedKeys)
	tasks.Go(l.watchMembers)
	tasks.Go(l.recordTimeline)
	tasks.Go(l.trackNodes)
}

func (l *leader) getTime() time.Duration { return l.node.getTime() }

func (l *leader) finishPass() (wakeAt time.Duration) {
	wakeAt = l.carryOut(l.core.TakeOutput(l.now))
	l.updateDiskBudget()
	wakeAt = min(wakeAt, l.beginStarts(), l.propose())
	wakeAt = min(wakeAt, l.sendReplies())
	if l.now-l.modelLoggedAt >= modelInterval {
		l.logModel()
	}
	l.index.evict(l.now, l.node.ledger.StoredIndex, l.unloadQueued)
	return min(wakeAt, l.now+evictionDelay)
}

func (l *leader) carryOut(output *dispatch.LeaderOutput) (wakeAt time.Duration) {
	l.publishPartitionLoad(output.PartitionLoad)
	for _, send := range output.Sends {
		if host := l.hostLinks[send.Link]; host != nil {
			pathtrace.RecordSend(send.Message.Transfer)
			l.send(host, send.Message)
		}
	}
	for _, record := range output.Records {
		l.logRecord(record)
	}
	for _, read := range output.ProgressReads {
		l.finishRead(read)
	}
	for _, host := range output.DrainingHosts {
		l.recordDrain(getHostRole(host), host.Name)
	}
	for _, event := range output.Events {
		if l.timeline.RecordEvent(event.Kind, event.Message); event.Kind == pb.EventKind_EVENT_KIND_MOVE {
			l.moveCount++
			l.node.logger.Info(event.Message)
		}
	}
	return output.WakeAt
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
	l.publishedTable.Store(route.NewTable(chain))
	l.streamIndexes = indexStreams(chain)
	l.retentionIncreases = l.node.ledger.ListRetentionIncreases()
	l.retentionTolerance = computeRetentionTolerance(chain)
	for _, stream := range chain.Streams[len(l.streamStatus):] {
		l.streamStatus = append(l.streamStatus, &pb.StreamStatus{Name: stream.Name})
	}
}

func indexStreams(chain *pb.Chain) map[string]int {
	indexes := make(map[string]int, len(chain.GetStreams()))
	for index, stream := range chain.GetStreams() {
		indexes[stream.Name] = index
	}
	return indexes
}

func (l *leader) logModel() {
	model := l.core.EncodeModel()
	l.proposals.open(l.now, len(model)).entry.Model = model
	l.modelLoggedAt = l.now
}
