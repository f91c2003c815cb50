package cell

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/node/dispatcher"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/protocol/grpccodec"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/bytebudget"
	"example.com/vireo/internal/sys/wallclock"
)

const (
	// transferTimeout bounds a leadership transfer.
	transferTimeout = 15 * time.Second
	// successorStartTime is how long a new leader takes to clear its backlog. Until
	// then it needs both followers, and no flush or restart on a disk that they share.
	successorStartTime = 500 * time.Millisecond
	chainPollInterval  = 100 * time.Millisecond
)

// Options configures a log node.
type Options struct {
	Cluster       *config.Node
	Name          string
	DataDirectory string
	// ListenAddress defaults to the node's address in Cluster.
	ListenAddress string
	// MemoryLimitBytes is the memory that the process may use, or 0 for no limit.
	MemoryLimitBytes uint64
	// WitnessDirectory is described in raftlog.Options.
	WitnessDirectory string
	Dialer           transport.Dialer
	Logger           *slog.Logger
	// Spare is nil unless the node is one, and has been through WaitForCell.
	Spare *SpareOptions
	// ParsePolicy defaults to scheduler.ParsePolicy.
	ParsePolicy scheduler.PolicyParser
	// ReadWallClock defaults to wallclock.Read.
	ReadWallClock func() wallclock.Interval
}

// Node is a running log node.
type Node struct {
	// unseenAdditionCount is the highest result of config.Topology.CountUnseenAdditions, for the node's file and those of its gateways.
	unseenAdditionCount atomic.Uint32

	name        string
	identity    identity
	logger      *slog.Logger
	parsePolicy scheduler.PolicyParser
	// memoryLimitBytes is 0 for no limit.
	memoryLimitBytes uint64
	// openedAt is the origin of the node's clock.
	openedAt time.Time

	mux    *transport.Mux
	dialer transport.Dialer
	log    *raftlog.Node
	ledger *ledger.Ledger
	peers  peerRegistry
	host   *dispatcher.Host
	spares spareOffers
	// offerAsSpare is nil unless the node is a spare. Its cell may cancel the replacement, or replace it in turn.
	offerAsSpare func(context.Context)
	// objects is opened when a leader first needs it.
	objects *objectstore.Opener
	// objectsHeldUntil is the time on the node's clock before which a backup may need any object.
	objectsHeldUntil atomic.Int64
	clocks           clockExchange
	clockReadings    clockReadingCache
	// leader is nil unless this node leads. Only the apply goroutine sets it.
	leader atomic.Pointer[leader]

	// running ends when the node stops, and stop ends it with the cause.
	running context.Context // the parent of each term's context
	stop    context.CancelCauseFunc
	// tasks counts the goroutines that may use the ledger.
	tasks sync.WaitGroup

	// These belong to the apply goroutine. recovery is nil unless the node prepares to lead.
	anchors  clockAnchors
	recovery *recovery
}

// Open opens the node's data and its listener. The caller must call Run.
func Open(options Options) (*Node, error) {
	id, member, err := loadIdentity(options)
	if err != nil {
		return nil, err
	}
	n := &Node{
		name: options.Name, identity: id, logger: options.Logger, parsePolicy: options.ParsePolicy, memoryLimitBytes: options.MemoryLimitBytes, openedAt: time.Now(),
		peers: peerRegistry{peers: map[int]*peer{}, leadership: &wire.Leadership{}, partition: id.getPartition()}, dialer: options.Dialer,
	}
	pathtrace.Record(pathtrace.Event{Kind: pathtrace.Membership, Key: uint64(id.Cell)})
	n.spares.byLink, n.spares.loadListed = map[*transport.Link]receivedOffer{}, options.Cluster.ReloadSpares
	if options.Spare != nil {
		n.offerAsSpare = func(ctx context.Context) {
			sendOffers(ctx, options, id.Cell, func() bool { return true }, func(*wire.SpareReply) {})
		}
	}
	n.objects = objectstore.NewOpener(options.Cluster.ClusterID, options.Cluster.Directory)
	if n.parsePolicy == nil {
		n.parsePolicy = scheduler.ParsePolicy
	}
	address := cmp.Or(options.ListenAddress, transport.ChooseListenAddress(member.Address))
	announced := &wire.LogNodeIdentity{Name: n.name, Cell: uint32(id.Cell), HistoryId: id.HistoryID, Partition: uint32(id.getPartition())}
	n.mux, err = transport.ListenAsNode(announced, n.dialer.Zone, address, options.Cluster.Credentials, n.logger)
	if err != nil {
		return nil, err
	}
	n.ledger, err = ledger.Open(datadir.GetLedgerDirectory(options.DataDirectory), ledger.Options{
		Logger: n.logger, OnCommit: n.observeCommit, MemoryLimitBytes: options.MemoryLimitBytes,
		SnapshotRoot: filepath.Join(datadir.GetLogDirectory(options.DataDirectory), raftlog.SnapshotRootName),
	})
	if err != nil {
		return nil, errors.Join(err, n.mux.Close())
	}
	n.raiseUnseenAdditionCount(uint32(options.Cluster.CountUnseenAdditions(id.Cell)))
	n.enforceFeatureLevel()
	n.clocks = clockExchange{name: n.name, getTime: n.getTime, readWallClock: wallclock.Read, listVoterNames: n.listVoterNames}
	if options.ReadWallClock != nil {
		n.clocks.readWallClock = options.ReadWallClock
	}
	n.loadAnchor(options.DataDirectory)
	n.log, err = raftlog.Open(raftlog.Options{
		Directory: datadir.GetLogDirectory(options.DataDirectory), ClusterID: id.getGroupID(), Name: n.name, Members: id.listRaftSeeds(),
		HistoryID: id.HistoryID, Mux: n.mux, Dialer: options.Dialer, StateMachine: n.ledger, Observer: termObserver{n}, Clocks: &n.clocks, Logger: n.logger,
		WitnessDirectory: options.WitnessDirectory, StateDirectory: datadir.GetLedgerDirectory(options.DataDirectory),
		FirstCandidate: id.Cell, GetDiskSpace: n.ledger.GetDiskSpace, CountClients: func() int { return len(n.peers.listGateways()) },
	})
	if err != nil {
		return nil, errors.Join(err, n.ledger.Close(), n.mux.Close())
	}
	hostDialer := options.Dialer
	hostDialer.LogNode = announced
	n.host = dispatcher.New(dispatcher.Options{
		Name: n.name, Address: member.Address, OwnCell: id.Cell, Partition: id.getPartition(),
		Cells: options.Cluster.Cells, AddedCellCount: options.Cluster.AddedCellCount,
		Mux: n.mux, Dialer: hostDialer, ParsePolicy: n.parsePolicy, Logger: n.logger, HandleReports: n.handleWorkerReports,
	})
	return n, nil
}

// Run serves until ctx ends or the node fails. When ctx ends, the node first gives up
// its stages and its leadership.
func (n *Node) Run(ctx context.Context) error {
	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	n.running, n.stop = running, stop
	control := n.newControlServer()
	n.tasks.Go(func() { stop(n.log.Run(running)) })
	n.tasks.Go(func() { stop(control.Serve(n.mux.Listener(transport.ChannelControl))) })
	n.tasks.Go(func() { stop(n.mux.ServeLinks(running, transport.ChannelGateway, n.serveGateway)) })
	n.tasks.Go(func() {
		stop(n.mux.ServeHostLinks(running, transport.ChannelDispatch, n.dialer.LoadHistoryID, n.serveDispatcher))
	})
	n.tasks.Go(func() { stop(n.mux.ServeLinks(running, transport.ChannelSpare, n.serveSpare)) })
	if n.offerAsSpare != nil {
		n.tasks.Go(func() { n.offerAsSpare(running) })
	}
	n.tasks.Go(func() { stop(n.host.Run(running)) })
	n.tasks.Go(func() { n.announceMembers(running) })
	n.tasks.Go(func() { n.saveAnchors(running) })
	n.logger.Info("the log node is listening", "address", n.mux.Addr().String(), "cell", n.identity.Cell)

	var err error
	select {
	case <-running.Done():
		err = context.Cause(running)
	case <-ctx.Done():
		n.mux.AnnounceStop()
		n.host.Leave()
		n.waitForOpenIntents(running)
		n.giveUpLeadership(running)
		n.host.Drain(running)
		stop(nil)
	}
	control.Stop()
	err = errors.Join(err, n.mux.Close())
	n.tasks.Wait()
	if err == nil {
		// The next process then replays nothing, and so regains its vote sooner.
		if err = n.ledger.Flush(); errors.Is(err, ledger.ErrNoDiskSpace) {
			err = nil // the log has every entry
		}
	}
	return errors.Join(err, n.ledger.Close())
}

func (n *Node) newControlServer() *grpc.Server {
	server := grpc.NewServer(grpc.WaitForHandlers(true), grpc.ForceServerCodecV2(grpccodec.Codec{}))
	budget := bytebudget.New(readBudgetBytes)
	feeds := &feedService{node: n, budget: budget}
	pb.RegisterFeedServer(server, feeds)
	wire.RegisterCellFeedsServer(server, feeds)
	wire.RegisterCellFailuresServer(server, budgetedFailuresService{&failuresService{node: n}, budget})
	pb.RegisterAdminServer(server, &adminService{node: n})
	pb.RegisterTimelineServer(server, &timelineService{node: n})
	pb.RegisterMembersServer(server, &membersService{node: n})
	pb.RegisterBackupsServer(server, &backupService{node: n})
	return server
}

// giveUpLeadership leaves the node a follower. It keeps voting for successorStartTime, and
// transfers the leadership again if it returns meanwhile. It does not wait after that:
// the successor is then stopping too, and the two would keep choosing each other.
func (n *Node) giveUpLeadership(ctx context.Context) {
	for _, votingTime := range []time.Duration{successorStartTime, 0} {
		l := n.leader.Load()
		if l == nil || len(n.identity.Members) == 1 {
			return
		}
		if err := l.transferLeadership(ctx); err != nil {
			n.logger.Warn("stopping without a leadership transfer", "error", err)
			return
		}
		time.Sleep(votingTime)
	}
}

// getTime reads the node's monotonic clock.
func (n *Node) getTime() time.Duration { return time.Since(n.openedAt) }

// WaitForReservedRate returns the requests per second that the chain reserves in
// this cell, once the node has a chain. It returns 0 if ctx ends first.
func (n *Node) WaitForReservedRate(ctx context.Context) (rate float64) {
	chain := n.waitForChain(ctx)
	return chain.SumReservedRates() / float64(n.identity.countSharingCells(chain))
}

// waitForChain returns nil if ctx ends first.
func (n *Node) waitForChain(ctx context.Context) *pb.Chain {
	for n.ledger.Chain() == nil && ctx.Err() == nil {
		time.Sleep(chainPollInterval)
	}
	return n.ledger.Chain()
}
