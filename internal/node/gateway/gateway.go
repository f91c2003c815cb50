// Package gateway serves the public API, HTTP and gRPC on one port, and routes
// each call to the leader of the cell that owns its key.
//
// A gateway stores nothing that must survive it. It maintains these invariants:
//
//   - It refuses a call only before sending it to any leader, and never refuses
//     a marked resend. Once a call is sent, doubt is answered as unknown. A call
//     whose only leader has answered that its key has moved counts as not sent.
//   - It passes a cell on the way to a key's owner only on that cell's own word.
//   - It sends to the leader with the highest term, and to no other node.
//   - Every call gets one last reply, unless its client has gone.
//   - Open calls, waiting lookups, pages of feeds and bytes buffered for clients are bounded, and no stream can take all of one.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/tracing"
	"example.com/vireo/internal/protocol/grpccodec"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/bytebudget"
	"example.com/vireo/internal/sys/rawio"
)

// The defaults of the durations in Options.
const (
	DefaultCommitTimeout = 2 * time.Second
	DefaultLateMargin    = 3 * time.Millisecond
	DefaultDrainDelay    = 300 * time.Millisecond
	DefaultDrainTimeout  = 10 * time.Second
)

const (
	// maxBufferedBytes bounds what all clients together can make the gateway
	// hold by sending or reading slowly.
	maxBufferedBytes = 512 << 20
	grpcWindowBytes  = 2 << 20
	// clientTimeout is how long a client may take to send a request, read a
	// response or answer a keepalive.
	clientTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	maxStartDelay = 250 * time.Millisecond
	// minPingInterval is below any usual keepalive setting. gRPC's default of
	// 5 minutes disconnects clients that ping more often.
	minPingInterval = 100 * time.Millisecond
)

// Options configures a Gateway. A duration of 0 selects its default.
type Options struct {
	Name string
	// HasGeneratedName is that of wire.GatewayHello.
	HasGeneratedName bool
	// ClusterID, Cells and AddedCellCount are those of config.Topology.
	ClusterID      string
	Cells          []config.Cell
	AddedCellCount int
	Dialer         transport.Dialer
	// CountUnseenAdditions, if set, is that of the present config.Topology.
	CountUnseenAdditions func(cell int) int
	// GetCertificate turns TLS on, and is called for each handshake. Without it,
	// Serve accepts only a loopback listener, unless AllowPlaintext is set.
	GetCertificate func() *tls.Certificate
	AllowPlaintext bool
	// CommitTimeout is how long a call waits for a leader's first reply before
	// it is answered as unknown.
	CommitTimeout time.Duration
	// LateMargin is the time allowed for the network between an HTTP client and
	// the gateway, both ways.
	LateMargin time.Duration
	// DrainDelay is how long a draining gateway still accepts connections, so that
	// clients and load balancers can move away first.
	DrainDelay time.Duration
	// DrainTimeout is how long it then waits for the outcomes of open calls.
	DrainTimeout time.Duration
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
	// Tracer is optional. Serve runs it.
	Tracer *tracing.Tracer
	// Objects is needed once the chain has an object store.
	Objects *objectstore.Opener
	// UploadBufferBytes bounds the memory of all open uploads; 0 selects the default.
	UploadBufferBytes int64
	// RequestThreads is optional. It is called during work that would delay refusals on a single thread.
	RequestThreads func()
}

// Gateway is one gateway node.
type Gateway struct {
	options Options
	// clockID tells this process's clock from those of others.
	clockID  uint64
	hashSeed maphash.Seed
	// getTime returns the gateway's monotonic clock.
	getTime   func() time.Duration
	cells     cellStore
	gates     gateSet
	metrics   *gatewayMetrics
	catalogs  *catalogStore
	snapshots snapshotCache
	objects   *objectAccess
	// exchanges maps an exchangeKey to its open *exchange.
	exchanges sync.Map
	waits     waitSet
	// feedWaits has the calls in which the readers of feeds wait.
	feedWaits  singleflight.Group
	readBudget *bytebudget.Budget
	// bodyBuffers holds a *[]byte for each response that is encoded at one time.
	bodyBuffers sync.Pool

	bufferedBytes atomic.Int64
	// The holder of fanOutMutex locks no other.
	fanOutMutex  sync.Mutex
	fanOut       linger.FanOut
	refusalCount atomic.Int64
	isDraining   atomic.Bool
	// hasRecentRequest is set by each HTTP request during a drain.
	hasRecentRequest atomic.Bool
	// closing is closed when the gateway stops taking new calls, and expired
	// when it stops waiting for open ones.
	closing, expired chan struct{}
}

// New returns a gateway that does nothing until Serve.
func New(options Options) *Gateway {
	options.CommitTimeout = cmp.Or(options.CommitTimeout, DefaultCommitTimeout)
	options.LateMargin = cmp.Or(options.LateMargin, DefaultLateMargin)
	options.DrainDelay = cmp.Or(options.DrainDelay, DefaultDrainDelay)
	options.DrainTimeout = cmp.Or(options.DrainTimeout, DefaultDrainTimeout)
	if options.RequestThreads == nil {
		options.RequestThreads = func() {}
	}
	g := &Gateway{options: options, closing: make(chan struct{}), expired: make(chan struct{})}
	g.clockID, g.hashSeed = rand.Uint64(), maphash.MakeSeed()
	startedAt := time.Now()
	g.getTime = func() time.Duration { return time.Since(startedAt) }
	g.metrics = newMetrics()
	g.bodyBuffers.New = func() any { return new([]byte) }
	g.waits.waits, g.waits.connections = map[*replyWait]struct{}{}, newSharedLimit(maxWaitingConnections)
	g.objects = newObjectAccess(cmp.Or(options.UploadBufferBytes, DefaultUploadBufferBytes))
	g.readBudget = bytebudget.New(readBudgetBytes)
	g.catalogs = &catalogStore{metrics: g.metrics}
	g.initCells()
	g.metrics.register(options.Registerer, g)
	return g
}

// IsLoopback reports whether only this machine can connect to listener.
func IsLoopback(listener net.Listener) bool {
	address, isTCP := listener.Addr().(*net.TCPAddr)
	return isTCP && address.IP.IsLoopback()
}

// Serve serves clients on listener until ctx is cancelled, then drains.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer func() { _ = listener.Close() }()
	if g.options.GetCertificate == nil && !g.options.AllowPlaintext && !IsLoopback(listener) {
		return fmt.Errorf("%s is not a loopback address, so it needs TLS", listener.Addr())
	}
	// The links to the cells outlive ctx, because the drain needs them.
	linkContext, closeLinks := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer closeLinks()
	tasks.Go(func() { g.runRoutes(linkContext) })
	if tracer := g.options.Tracer; tracer != nil {
		tasks.Go(func() { tracer.Run(linkContext) })
	}

	rawio.ReserveDescriptors(maxConnections)
	if err := rawio.EnableTimestamps(listener); err != nil {
		g.options.Logger.Warn("the late flag of HTTP responses will omit the time that requests wait in their sockets", "error", err)
	}
	monitor, err := rawio.NewSocketMonitor()
	if err != nil {
		return err
	}
	tasks.Go(func() { monitor.Run(linkContext) })
	g.waitForLeaders(ctx)
	tasks.Go(func() { g.sweepWaits(linkContext) })
	splitter := g.newSplitter(linkContext, listener, monitor)
	httpServer, grpcServer := g.newHTTPServer(), g.newGRPCServer()
	tasks.Go(func() { _ = httpServer.Serve(splitter.http) })
	tasks.Go(func() { _ = grpcServer.Serve(splitter.grpc) })
	tasks.Go(func() { splitter.run(linkContext) })
	g.options.Logger.Info("serving clients", "address", listener.Addr(), "tls", g.options.GetCertificate != nil)

	<-ctx.Done()
	g.drain(linkContext, listener, httpServer, grpcServer)
	return nil
}

// waitForLeaders leaves the first connections in the listen queue until their calls can be
// admitted, because a proxy without health checks sends them as soon as the port is open.
func (g *Gateway) waitForLeaders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxStartDelay)
	defer cancel()
	for ctx.Err() == nil && g.getState() != pb.GatewayState_GATEWAY_STATE_SERVING {
		time.Sleep(time.Millisecond)
	}
}

func (g *Gateway) newHTTPServer() *http.Server {
	return &http.Server{
		Handler:           g.newHTTPHandler(),
		ConnContext:       addConnection,
		ReadHeaderTimeout: clientTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelWarn),
	}
}

func (g *Gateway) newGRPCServer() *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(grpccodec.Codec{}),
		grpc.UnknownServiceHandler(g.forwardControlCall),
		grpc.StaticStreamWindowSize(grpcWindowBytes),
		grpc.StaticConnWindowSize(4*grpcWindowBytes),
		grpc.MaxConcurrentStreams(256),
		grpc.ConnectionTimeout(clientTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: clientTimeout, Timeout: clientTimeout, MaxConnectionIdle: idleTimeout}),
	)
	pb.RegisterRequestsServer(server, requestsService{gateway: g})
	pb.RegisterRecoveryServer(server, recoveryService{gateway: g})
	pb.RegisterObjectsServer(server, objectsService{gateway: g})
	return server
}

// TakeRefusalCount returns the number of refusals since its previous call.
func (g *Gateway) TakeRefusalCount() int64 { return g.refusalCount.Swap(0) }

func (g *Gateway) getState() pb.GatewayState {
	if g.isDraining.Load() {
		return pb.GatewayState_GATEWAY_STATE_DRAINING
	}
	for _, route := range g.listActiveRoutes() {
		if !route.isLive.Load() {
			return pb.GatewayState_GATEWAY_STATE_NO_LEADER
		}
	}
	return pb.GatewayState_GATEWAY_STATE_SERVING
}

// computeLeaderRoundTrip returns the mean over the cells.
func (g *Gateway) computeLeaderRoundTrip() (mean time.Duration) {
	routes := g.listActiveRoutes()
	for _, route := range routes {
		route.mutex.Lock()
		mean += route.gate.RoundTrip() / time.Duration(len(routes))
		route.mutex.Unlock()
	}
	return mean
}

func (g *Gateway) isClosing() bool { return isClosed(g.closing) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
