package gateway

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/sys/coalesce"
)

// A refusal cannot overtake the results that its stream and its socket already hold. A client can therefore
// get a copy on another connection. The original is always sent, so a copy may be lost.

// exchangeKey names an exchange in Gateway.exchanges. Only its own token can find it.
type exchangeKey struct{ tokenHash, id string }

// registerExchange lets WatchRefusals find e, if its client has named it.
func (g *Gateway) registerExchange(ctx context.Context, e *exchange) {
	key := exchangeKey{string(e.token.Sha256), strings.Join(metadata.ValueFromIncomingContext(ctx, pb.ExchangeIDKey), ",")}
	if key.id == "" {
		return
	}
	e.ended = ctx.Done()
	g.exchanges.Store(key, e)
	context.AfterFunc(ctx, func() { g.exchanges.CompareAndDelete(key, e) })
}

// WatchRefusals implements pb.RequestsServer. It ends with the exchange, and thus at a revocation or a drain.
func (s requestsService) WatchRefusals(request *pb.WatchRefusalsRequest, stream pb.Requests_WatchRefusalsServer) error {
	g := s.gateway
	token, err := g.catalogs.authenticateStream(stream.Context())
	if err != nil {
		return err
	}
	found, isFound := g.exchanges.Load(exchangeKey{string(token.Sha256), request.ExchangeId})
	if !isFound {
		return status.Error(codes.NotFound, "this gateway has no open Exchange with that exchange_id and token")
	}
	e, copies := found.(*exchange), coalesce.NewQueue[*pb.Reply](g.getWriteInterval())
	e.refusalCopies.Store(copies)
	defer e.refusalCopies.CompareAndSwap(copies, nil)
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	failed := make(chan error, 1)
	go func() { failed <- sendRefusalCopies(stream, copies) }()
	select {
	case err := <-failed:
		return err
	case <-e.ended:
		return nil
	}
}

func sendRefusalCopies(stream pb.Requests_WatchRefusalsServer, copies *coalesce.Queue[*pb.Reply]) error {
	for {
		replies, err := copies.Take(stream.Context(), maxReplyBatchBytes)
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.ReplyBatch{Replies: replies}); err != nil {
			return err
		}
	}
}

// copyRefusal omits CodeUnavailable, after which a client needs the gateway's state from the exchange to choose another.
func (e *exchange) copyRefusal(refusal *pb.Reply) {
	copies := e.refusalCopies.Load()
	if copies != nil && refusal.Error.GetCode() != pb.CodeUnavailable && copies.GetByteCount() < minUnreadBytes {
		copies.Push(&pb.Reply{Tag: refusal.Tag, Status: refusal.Status, Error: refusal.Error}, replyOverheadBytes)
	}
}
