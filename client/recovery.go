package client

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// The methods of this file repeat a call while a cell has no reachable leader, until their
// context ends. They return other failures as gRPC status errors.

// ListFailures yields the kept failures of all cells that match filter and have not been retried.
// The stream needs keep_failed. It stops after an error.
func (c *Client) ListFailures(ctx context.Context, filter *pb.FailureFilter) iter.Seq2[*pb.Failure, error] {
	return func(yield func(*pb.Failure, error) bool) {
		for request := (&pb.ListFailuresRequest{Filter: filter}); ; {
			page, err := callLeader(ctx, Feed{client: c}, 0, pb.NewRecoveryClient(c.Conn()).ListFailures, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, failure := range page.Failures {
				if !yield(failure, nil) {
					return
				}
			}
			if page.NextPageToken == "" {
				return
			}
			request.PageToken = page.NextPageToken
		}
	}
}

// RetryFailures starts the next generation of each failure that request selects, and yields a page about
// once a second. It retries only while it is iterated, and waits while admission refuses. It stops after an error.
//
// Repeating it retries nothing twice. Each retry that it starts is in one page, also after an outage.
func (c *Client) RetryFailures(ctx context.Context, request *pb.RetryFailuresRequest) iter.Seq2[*pb.RetryFailuresResponse, error] {
	return func(yield func(*pb.RetryFailuresResponse, error) bool) {
		next := proto.CloneOf(request)
		next.CallId = cmp.Or(next.CallId, rand.Uint64(), 1)
		for {
			page, err := callLeader(ctx, Feed{client: c}, pb.MaxRetryPageTime, c.retryPage, next)
			if !yield(page, err) || page.GetNextPageToken() == "" {
				return
			}
			next.PageToken = page.NextPageToken
		}
	}
}

// retryPage uses a connection of its own. That of a session closes after a silence of failoverTicks, which would interrupt the page.
func (c *Client) retryPage(ctx context.Context, request *pb.RetryFailuresRequest, options ...grpc.CallOption) (*pb.RetryFailuresResponse, error) {
	session := c.pickSession()
	if session == nil {
		return nil, c.newOutageError()
	}
	conn, err := session.gateway.newConn(callWindowBytes)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	page, err := pb.NewRecoveryClient(conn).RetryFailures(ctx, request, options...)
	return page, convertCallError(ctx, err)
}

// HoldStage makes requests wait before a stage until ReleaseStage. It needs an admin token.
func (c *Client) HoldStage(ctx context.Context, stage string) error {
	return c.setStageHold(ctx, stage, true)
}

// ReleaseStage ends a hold. It needs an admin token.
func (c *Client) ReleaseStage(ctx context.Context, stage string) error {
	return c.setStageHold(ctx, stage, false)
}

// setStageHold names the version that it has seen, so that an attempt which it has given up cannot undo a later call.
func (c *Client) setStageHold(ctx context.Context, stage string, isHeld bool) error {
	service := pb.NewRecoveryClient(c.Conn())
	seen, err := callLeader(ctx, Feed{client: c}, 0, service.GetStageHold, &pb.GetStageHoldRequest{Stage: stage})
	if err == nil {
		_, err = callLeader(ctx, Feed{client: c}, 0, service.SetStageHold, &pb.SetStageHoldRequest{Stage: stage, Held: isHeld, HoldVersion: &seen.HoldVersion})
	}
	return err
}
