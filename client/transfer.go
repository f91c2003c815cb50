package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

const (
	// defaultTransferTimeout exceeds the gateway's own limit for a stalled transfer, whose error names the cause.
	defaultTransferTimeout = 12 * time.Second
	// maxTransferExtensions limits the wait behind other transfers, which a gRPC proxy may have given to other gateways.
	maxTransferExtensions = 5
	// The time in which an interrupted transfer progressed does not count toward Config.ResendTimeout, for
	// maxInterruptionCount attempts of minProgressDuration or more. That limit ends a transfer that a proxy always interrupts.
	maxInterruptionCount, minProgressDuration = 5, time.Second
	// keepaliveInterval is far below the 20 s of silence after which a gateway closes a connection.
	keepaliveInterval = 3 * time.Second
)

var errTransferStalled = errors.New("the transfer made no progress")

// transferPool holds a session's second connection, which keeps large content from delaying calls and pings.
// A load balancer can give it to another gateway than the first, so the pings say nothing about it.
type transferPool struct {
	gateway *gateway
	mutex   sync.Mutex
	// current is nil before the first transfer, and after one that stalled or found its gateway unavailable.
	current  *transferConn
	isClosed bool
}

// transferConn closes once it is not its pool's current one and has no transfer.
type transferConn struct {
	*countedConn
	transferCount  int
	openedAt       time.Time
	stopKeepalives context.CancelFunc
}

func (c *transferConn) close() {
	c.stopKeepalives()
	_ = c.Close()
}

// sendKeepalives opens and cancels an empty stream while bulk data arrives. On a slow link the gateway's
// ping waits behind that data, window updates are rare, and gRPC sends no ping while it receives.
func (c *transferConn) sendKeepalives(ctx context.Context) {
	for hasBulkData := c.newBulkDataDetector(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(keepaliveInterval):
		}
		if hasBulkData() {
			streamContext, cancel := context.WithCancel(ctx)
			_, _ = c.NewStream(streamContext, &grpc.StreamDesc{ServerStreams: true}, pb.Objects_Download_FullMethodName) // the transfers report a failure
			cancel()
		}
	}
}

func (p *transferPool) acquireConn() (*transferConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return nil, status.Error(codes.Unavailable, "the connection to the gateway was lost")
	}
	if p.current == nil {
		conn, err := p.gateway.newConn(transferWindowBytes)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(context.Background())
		p.current = &transferConn{countedConn: conn, openedAt: time.Now(), stopKeepalives: cancel}
		go p.current.sendKeepalives(ctx)
	}
	p.current.transferCount++
	return p.current, nil
}

func (p *transferPool) isCurrentConn(conn *grpc.ClientConn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && p.current.ClientConn == conn
}

func (p *transferPool) releaseConn(conn *transferConn, needsReplacement bool) {
	p.mutex.Lock()
	conn.transferCount--
	if needsReplacement && p.current == conn {
		p.current = nil
	}
	isUnused := p.current != conn && conn.transferCount == 0
	p.mutex.Unlock()
	if isUnused {
		conn.close()
	}
}

// close lets the open transfers finish.
func (p *transferPool) close() {
	p.mutex.Lock()
	conn := p.current
	p.current, p.isClosed = nil, true
	isUnused := conn != nil && conn.transferCount == 0
	p.mutex.Unlock()
	if isUnused {
		conn.close()
	}
}

// runTransfer fails transfer with Unavailable if, for the client's transferTimeout, it has not called
// recordProgress and its connection has received no bulk data, which it could be queued behind. call is nil for a feed.
func (s *session) runTransfer(ctx context.Context, call *call, transfer func(ctx context.Context, conn *grpc.ClientConn, recordProgress func()) error) error {
	conn, err := s.transfers.acquireConn()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.transferContext, func() { cancel(nil) })()
	timeout := s.client.transferTimeout
	var extensionCount atomic.Int64
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	go func() {
		for hasBulkData := conn.newBulkDataDetector(); ; timer.Reset(timeout) {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			if !hasBulkData() || extensionCount.Add(1) > maxTransferExtensions {
				cancel(errTransferStalled)
			}
		}
	}()
	startedAt := time.Now()
	var progressDuration atomic.Int64
	extendsWindow := call != nil && call.window != nil && call.interruptionCount < maxInterruptionCount
	err = transfer(ctx, conn.ClientConn, func() {
		progressDuration.Store(int64(time.Since(startedAt)))
		if extendsWindow && time.Since(startedAt) >= minProgressDuration {
			call.window.progressAt.Store(new(time.Now()))
		}
		extensionCount.Store(0)
		timer.Reset(timeout)
	})
	if call != nil && err != nil && call.interruptionCount < maxInterruptionCount && progressDuration.Load() >= int64(minProgressDuration) {
		call.interruptionCount++
		call.firstFailureAt = call.firstFailureAt.Add(time.Duration(progressDuration.Load()))
	}
	isStalled := err != nil && errors.Is(context.Cause(ctx), errTransferStalled)
	s.transfers.releaseConn(conn, isStalled || status.Code(err) == codes.Unavailable && time.Since(conn.openedAt) >= leaderlessDelay)
	if isStalled {
		return status.Errorf(codes.Unavailable, "%v for %v", errTransferStalled, timeout)
	}
	return convertProxyError(err)
}
