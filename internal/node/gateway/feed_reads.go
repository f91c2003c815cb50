package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A reader of a feed waits without memory, in one call to the leader that all readers at its offset share.
// It then reserves a page in Gateway.readBudget, reads it, and keeps the reservation until it has sent the page.

const (
	// readBudgetBytes bounds the pages of feeds and of failures that a gateway holds.
	readBudgetBytes = 256 << 20
	// feedPageBytes ends a page with the record that reaches it.
	feedPageBytes = 1 << 20
	// maxFeedBlockBytes is about how far a cell's page can exceed the size that was asked for.
	maxFeedBlockBytes = 32<<10 + pb.MaxPayloadBytes
	// feedPollInterval is how soon a waiting call notices a new cell, a new leader or a revoked token.
	feedPollInterval = 500 * time.Millisecond
	// maxGRPCFeedWait is the limit of ReadFeedRequest.wait_us.
	maxGRPCFeedWait = 30 * time.Second
)

// waitForRecords waits for up to feedPollInterval, and reports whether the feed ends elsewhere than at position.
func (g *Gateway) waitForRecords(ctx context.Context, cell uint32, stream string, position *wire.FeedPosition) (hasRecords bool, _ error) {
	key := fmt.Sprintf("%d %d %d %s", cell, position.HistoryId, position.Offset, stream)
	results := g.feedWaits.DoChan(key, func() (any, error) {
		conn, err := g.findControlConn(uint64(cell))
		if err != nil {
			return false, err
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), feedPollInterval+feedReadTimeout)
		defer cancel()
		page, err := pb.NewFeedClient(conn).ReadFeed(ctx, &pb.ReadFeedRequest{
			Cell: cell, Stream: stream, HistoryId: position.HistoryId, Offset: position.Offset, WaitUs: feedPollInterval.Microseconds(), OmitEffects: true,
		})
		return err == nil && page.EndOffset != position.Offset, err
	})
	select {
	case result := <-results:
		return result.Val.(bool), result.Err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// relayFeedRead serves Feed.ReadFeed for a caller that may read the feed.
func (g *Gateway) relayFeedRead(ctx context.Context, encoded encodedMessage, downstream grpc.ServerStream) error {
	request := &pb.ReadFeedRequest{}
	if err := request.UnmarshalVTUnsafe(encoded); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	waitContext, cancel := context.WithTimeout(ctx, wire.FromMicroseconds(min(max(request.WaitUs, 0), maxGRPCFeedWait.Microseconds())))
	defer cancel()
	for waitContext.Err() == nil {
		hasRecords, err := g.waitForRecords(waitContext, request.Cell, request.Stream, &wire.FeedPosition{HistoryId: request.HistoryId, Offset: request.Offset})
		if hasRecords || err != nil { // the read repeats an error
			break
		}
	}
	request.WaitUs = 0

	// The codec copies what it receives.
	reservation, err := g.readBudget.Reserve(ctx, request.Stream, 2*(feedPageBytes+maxFeedBlockBytes))
	if err != nil {
		return status.FromContextError(err).Err()
	}
	defer reservation.Release()
	conn, err := g.findControlConn(uint64(request.Cell))
	if err != nil {
		return err
	}
	var page encodedMessage
	if err := conn.Invoke(ctx, pb.Feed_ReadFeed_FullMethodName, request, &page); err != nil {
		return err
	}
	reservation.Resize(int64(len(page)))
	return sendAndWait(ctx, downstream, page)
}

// sendAndWait returns once message has been written. SendMsg only queues it, for as long as the client does not read.
func sendAndWait(ctx context.Context, stream grpc.ServerStream, message []byte) error {
	if mem.IsBelowBufferPoolingThreshold(cap(message)) { // gRPC would not return it
		return stream.SendMsg(mem.BufferSlice{mem.SliceBuffer(message)})
	}
	written := make(chan struct{})
	pool := &notifyingPool{notify: sync.OnceFunc(func() { close(written) })}
	if err := stream.SendMsg(mem.BufferSlice{mem.NewBuffer(&message, pool)}); err != nil {
		return err
	}
	select {
	case <-written:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// notifyingPool calls notify when gRPC returns its only buffer.
type notifyingPool struct {
	mem.NopBufferPool
	notify func()
}

func (p *notifyingPool) Put(*[]byte) { p.notify() }
