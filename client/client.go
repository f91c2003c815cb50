// Package client is the Go SDK for submitting requests to a Vireo cluster.
//
// A Client keeps one gRPC connection to each gateway and sends concurrent calls in
// batches. Large payloads and results use a second one, and refusals a third while results queue.
// It maintains these invariants:
//
//   - Every call gets exactly one Answer.
//   - A call whose attempt may have been accepted is resent under the same key,
//     and is never reported as refused.
//   - A refusal for overload is never retried, and resends after an unknown
//     draw on one budget, so the client does not amplify an overload.
//   - An answer that names another stream or key than its call is never returned.
//   - An outcome is late unless this process's clocks prove otherwise.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

const (
	defaultResendTimeout = 30 * time.Second
	// servingGatewayTimeout is how long Dial waits for the other gateways if the first to answer is not serving.
	servingGatewayTimeout = time.Second
	// maxQueuedBytes bounds the calls that wait to be written to one gateway. The
	// wait counts against their deadlines, so a longer queue turns refusals into late results.
	maxQueuedBytes = 8 << 20
	// Once calls of largeCallBytes wait for maxQueueDelay, they get only maxSlowQueuedBytes.
	largeCallBytes     = 16 << 10
	maxQueueDelay      = 25 * time.Millisecond
	maxSlowQueuedBytes = 1 << 20
)

var errClosed = errors.New("the client is closed")

// Config describes how to reach a cluster.
type Config struct {
	// Addresses lists the gateways as "https://HOST:PORT" or "http://HOST:PORT".
	// A bare "HOST:PORT" uses TLS unless the host is loopback.
	Addresses []string
	Token     string
	// TLS configures TLS connections; nil trusts the system's roots.
	TLS *tls.Config
	// AllowPlaintext permits an "http://" address whose host is not loopback.
	AllowPlaintext bool
	// ResendTimeout limits how long a call is resent without progress before it
	// ends as StatusUnknown or StatusAccepted. 0 selects 30 s.
	ResendTimeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	gateways []*gateway
	// homeGateways has the same elements, in the order of their ranges of key slots.
	homeGateways []*gateway
	resends      *resendQueue
	nextIndex    atomic.Uint64
	lingers      lingerTable
	// transferTimeout is how long an upload or a download may make no progress.
	transferTimeout time.Duration
	layout          atomic.Pointer[pb.ClusterLayout]
	cancel          context.CancelCauseFunc
	tasks           sync.WaitGroup
}

// Dial returns once a gateway has answered, and keeps connecting to all of
// them until Close. It fails when ctx ends or a gateway rejects the token.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("no gateway address is configured")
	}
	if config.ResendTimeout == 0 {
		config.ResendTimeout = defaultResendTimeout
	}
	c := &Client{resends: newResendQueue(config.ResendTimeout), transferTimeout: defaultTransferTimeout}
	for _, address := range config.Addresses {
		gateway, err := newGateway(address, config)
		if err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, gateway)
	}
	c.homeGateways = sortByAddress(c.gateways)
	var runContext context.Context
	runContext, c.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	for _, gateway := range c.gateways {
		c.tasks.Go(func() { gateway.run(runContext, c) })
	}
	if len(c.gateways) > 1 {
		c.tasks.Go(func() { c.monitorGateways(runContext) })
	}
	c.tasks.Go(func() { c.resends.run(runContext, c.dispatch) })
	if err := c.waitForGateway(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Client) waitForGateway(ctx context.Context) error {
	for c.pickSession() == nil {
		cause := c.describeOutage()
		if cause.Code == pb.CodeUnauthenticated {
			return cause
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", cause, ctx.Err())
		case <-time.After(time.Millisecond):
		}
	}
	ctx, cancel := context.WithTimeout(ctx, servingGatewayTimeout)
	defer cancel()
	isConnecting := func(g *gateway) bool { return g.session.Load() == nil && g.lastFailure.Load() == nil }
	for ctx.Err() == nil && c.findFastestSession() == nil && slices.ContainsFunc(c.gateways, isConnecting) {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// Close answers every open call with what is known about it, and releases the
// connections. It must not be called from a Handler.
func (c *Client) Close() {
	c.cancel(errClosed)
	c.tasks.Wait()
}

// Submit sends request and waits for its answer. The error is nil for
// StatusSucceeded and for the StatusAccepted of Request.NoWait; otherwise it is
// Answer.Error or the error of ctx. The Answer is meaningful in every case.
func (c *Client) Submit(ctx context.Context, request Request) (Answer, error) {
	return c.waitForAnswer(ctx, newCall(request, false, nil))
}

// Get reads the request named by request.Stream and request.Key, and waits for
// its outcome unless request.NoWait is set. It returns as Submit does.
func (c *Client) Get(ctx context.Context, request Request) (Answer, error) {
	return c.waitForAnswer(ctx, newCall(request, true, nil))
}

// Cancel cancels the request named by request.Stream and request.Key, and waits for its
// outcome. That is StatusFailed with the code "cancelled", unless the request had an outcome
// already or a running batch gave it one. It returns as Submit does. Without an outcome the
// cancellation may be lost, so request.NoWait is ignored.
func (c *Client) Cancel(ctx context.Context, request Request) (Answer, error) {
	call := newCall(request, true, nil)
	call.isCancel, call.request.NoWait = true, false
	return c.waitForAnswer(ctx, call)
}

// SubmitAsync is Submit without blocking. It uses no goroutine or timer per call,
// except during the transfer of a large payload or result.
func (c *Client) SubmitAsync(request Request, handler Handler) {
	c.start(newCall(request, false, handler))
}

// GetAsync is Get without blocking.
func (c *Client) GetAsync(request Request, handler Handler) {
	c.start(newCall(request, true, handler))
}

func (c *Client) waitForAnswer(ctx context.Context, call *call) (Answer, error) {
	answers := make(chan Answer, 1)
	call.handler = HandlerFunc(func(answer Answer) { answers <- answer })
	call.canBeAbandoned = ctx.Done() != nil
	call.isPayloadBorrowed = call.canBeAbandoned
	startedAt := call.request.StartedAt
	c.start(call)
	select {
	case answer := <-answers:
		// This goroutine may have woken long after the session received the answer.
		answer.Elapsed = time.Since(startedAt)
		isOutcome := answer.Status == StatusSucceeded || answer.Status == StatusFailed
		answer.Late = answer.Late || isOutcome && hasPassed(answer.Deadline, startedAt, time.Now())
		if answer.Error != nil {
			return answer, answer.Error
		}
		return answer, nil
	case <-ctx.Done():
		call.isAbandoned.Store(true)
		call.upload.release()
		answer := Answer{Status: StatusUnknown, Key: call.request.Key, RequestID: call.acceptedID.Load(), StartedAt: call.getFirstAttemptTime()}
		if answer.RequestID != nil {
			answer.Status = StatusAccepted
		}
		return answer, ctx.Err()
	}
}

func (c *Client) start(call *call) {
	invalid := call.preparePayload()
	if invalid != nil {
		call.finish(Answer{Status: StatusError, Error: invalid})
		return
	}
	// An oversized message would end the stream, and with it other calls.
	if cause := pb.CheckRequestLimits(call.request.Stream, call.request.Key, call.request.Type, len(call.request.Payload)); cause != nil {
		call.finish(Answer{Status: StatusError, Error: convertError(cause)})
		return
	}
	if err := pb.CheckOptions(call.options); err != nil {
		call.finish(Answer{Status: StatusError, Error: &Error{pb.CodeInvalidRequest, err.Error()}})
		return
	}
	call.request.Traceparent, call.request.Tracestate = pb.LimitTraceContext(call.request.Traceparent, call.request.Tracestate)
	c.resends.recordCall()
	c.dispatch(call)
}

// dispatch passes call to a session, or handles the lack of one.
func (c *Client) dispatch(call *call) {
	for {
		session := c.pickSessionFor(call)
		if session == nil {
			c.handleUndeliverable(call, c.describeOutage())
			return
		}
		// The queue can fill during the copy.
		if !session.hasRoom(call) || call.copyBorrowedPayload() && !session.hasRoom(call) {
			c.handleUndeliverable(call, &Error{pb.CodeOverloaded, "the client's send queue is full"})
			return
		}
		if session.add(call) {
			return
		}
	}
}

func (c *Client) handleUndeliverable(call *call, cause *Error) {
	switch {
	case cause.Code == pb.CodeUnauthenticated:
		call.finishUnresolved(StatusError, cause)
	case call.isInDoubt || call.isRead():
		call.copyBorrowedPayload()
		c.resends.add(call, cause)
	default:
		call.finish(Answer{Status: StatusRefused, Error: cause})
	}
}

// describeOutage explains why no session is open.
func (c *Client) describeOutage() *Error {
	cause := &Error{pb.CodeUnavailable, "no gateway has answered"}
	for _, gateway := range c.gateways {
		if failure := gateway.lastFailure.Load(); failure != nil && cause.Code != pb.CodeUnauthenticated {
			cause = failure
		}
	}
	return cause
}

// newOutageError is describeOutage as a gRPC status. A rejected token is final, so callers must not retry it.
func (c *Client) newOutageError() error {
	cause := c.describeOutage()
	if cause.Code == pb.CodeUnauthenticated {
		return status.Error(codes.Unauthenticated, cause.Message)
	}
	return status.Error(codes.Unavailable, cause.Message)
}

// updateLayout ignores the layout of a gateway that has not heard of the newest stage or cell yet.
func (c *Client) updateLayout(layout *pb.ClusterLayout) {
	for {
		current := c.layout.Load()
		names := current.GetStageNames()
		lacksStage := len(layout.StageNames) < len(names) && slices.Equal(layout.StageNames, names[:len(layout.StageNames)])
		lacksCell := layout.CellCount < current.GetCellCount() && slices.Equal(layout.StageNames, names)
		if lacksStage || lacksCell || c.layout.CompareAndSwap(current, layout) {
			return
		}
	}
}

// ListStageNames returns the name for each index of Answer.Stages: the stages that the cluster was
// created with, and then those that were added. It includes the removed ones.
func (c *Client) ListStageNames() []string { return slices.Clone(c.layout.Load().GetStageNames()) }

// CountCells returns the number of cells, which control-plane requests name by index. It grows when a cell is added.
func (c *Client) CountCells() int { return int(c.layout.Load().GetCellCount()) }

// GetClusterID returns the ID that the cluster was created with. A restore keeps that, and changes restoreID, which is 0 at first.
func (c *Client) GetClusterID() (clusterID string, restoreID uint64) {
	layout := c.layout.Load()
	return layout.GetClusterId(), layout.GetRestoreId()
}

// Admin returns the control-plane service, which needs an admin token.
func (c *Client) Admin() pb.AdminClient { return pb.NewAdminClient(c.Conn()) }

// Conn returns a connection for the other generated clients of package vireov1.
// Each RPC goes to a gateway that is answering at that time.
func (c *Client) Conn() grpc.ClientConnInterface { return routedConn{c} }

type routedConn struct{ client *Client }

func (r routedConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	session := r.client.pickSession()
	if session == nil {
		return r.client.newOutageError()
	}
	return convertCallError(ctx, session.conn.Invoke(ctx, method, request, reply, options...))
}

func convertCallError(ctx context.Context, err error) error {
	if status.Code(err) == codes.Canceled && ctx.Err() == nil {
		// The session ended and closed its connection. Callers retry Unavailable.
		return status.Error(codes.Unavailable, "the connection to the gateway was lost")
	}
	return convertProxyError(err)
}

func (r routedConn) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	session := r.client.pickSession()
	if session == nil {
		return nil, r.client.newOutageError()
	}
	stream, err := session.conn.NewStream(ctx, description, method, options...)
	if err != nil {
		return nil, convertCallError(ctx, err)
	}
	return routedStream{stream, func(err error) error { return convertCallError(ctx, err) }}, nil
}

type routedStream struct {
	grpc.ClientStream
	convertError func(error) error
}

func (s routedStream) RecvMsg(message any) error {
	return s.convertError(s.ClientStream.RecvMsg(message))
}
