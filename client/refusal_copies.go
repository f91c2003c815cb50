package client

import (
	"context"
	"time"

	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/grpccodec"
)

const (
	// backlogResultBytes is half of the batch that a gateway sends while it has a backlog of results.
	backlogResultBytes = 64 << 10
	// watchRetryDelay limits the connections if a load balancer gives them to other gateways.
	watchRetryDelay = time.Second
)

// watchRefusalsBehind opens a connection for the refusals of e once replies suggest that they could wait behind results.
func (s *session) watchRefusalsBehind(e *exchange, replies []*pb.Reply) {
	resultBytes := 0
	for _, reply := range replies {
		resultBytes += len(reply.Outcome.GetResult())
	}
	if resultBytes < backlogResultBytes || e.countOpenCalls() == 0 || !e.isWatched.CompareAndSwap(false, true) {
		return
	}
	s.tasks.Go(func() {
		defer e.isWatched.Store(false)
		ctx := e.stream.Context()
		_ = s.receiveRefusalCopies(ctx, e) // the exchange delivers every refusal too
		select {
		case <-ctx.Done():
		case <-time.After(watchRetryDelay):
		}
	})
}

func (s *session) receiveRefusalCopies(ctx context.Context, e *exchange) error {
	conn, err := s.gateway.newConn(callWindowBytes)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	stream, err := pb.NewRequestsClient(conn).WatchRefusals(ctx, &pb.WatchRefusalsRequest{ExchangeId: e.id}, grpc.ForceCodecV2(grpccodec.Codec{}))
	if err != nil {
		return err
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, reply := range batch.Replies {
			if call := e.takeCall(reply.Tag); call != nil {
				s.handleRefusal(call, convertError(reply.Error))
			}
		}
	}
}

// takeCall releases the call with tag. It returns nil if the exchange has answered that call or passed it on.
func (e *exchange) takeCall(tag uint64) *call {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isEnded {
		return nil
	}
	call := e.sent.find(tag)
	e.sent.remove(tag)
	return call
}
