package gateway

import (
	"cmp"
	"context"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const uploadHeartbeatInterval = time.Second

// objectsService serves pb.Objects. Its goroutines block in a stream, which only the
// return of the handler interrupts, so they outlive it.
type objectsService struct {
	pb.UnimplementedObjectsServer
	gateway *Gateway
}

func (s objectsService) Upload(stream pb.Objects_UploadServer) error {
	g, ctx := s.gateway, stream.Context()
	token, err := g.catalogs.authenticateStream(ctx)
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	message := cmp.Or(first.Call, &pb.Call{})
	message.WaitForOutcome = false
	c, cause := g.newCall(token, message, g.getTime())
	if cause == nil && (!c.isSubmission || len(message.Request.Payload) > 0 || first.PayloadBytes <= 0) {
		cause = newInvalidError("expected a submission without a payload, and payload_bytes above 0")
	}
	if first.SentAt.GetClockId() != g.clockID { // a load balancer has given the client's Exchange to another gateway
		first.SentAt = nil
	}
	if cause == nil {
		c.applySendTime(first.SentAt)
		cause = c.applyFirstSent(message.FirstSentUnixUs, g.getTime(), time.Now())
	}
	if cause != nil {
		return stream.SendAndClose(newLocalReply(message, cause))
	}

	stopHeartbeats := func() {}
	if first.WantsHeartbeats {
		stopHeartbeats = startHeartbeats(stream)
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	var lastSentAt atomic.Pointer[pb.ClockInterval]
	go func() { writer.CloseWithError(receiveParts(stream, first, writer, &lastSentAt)) }()
	timer := time.AfterFunc(clientTimeout, func() { writer.CloseWithError(os.ErrDeadlineExceeded) })
	defer timer.Stop()
	setDeadline := func(deadline time.Time) error {
		timer.Stop()
		if !deadline.IsZero() {
			timer.Reset(time.Until(deadline))
		}
		return nil
	}
	reply := g.storePayload(ctx, c, &uploadBody{
		source: reader, authorization: getAuthorization(ctx), setDeadline: setDeadline, declaredBytes: first.PayloadBytes,
	})
	if sentAt := lastSentAt.Load(); sentAt.GetClockId() == g.clockID && !c.isResend { // no resend precedes the last part
		c.sentAt = wire.FromMicroseconds(min(max(sentAt.GetEarliestUs(), 0), c.receivedAt.Microseconds()))
	}
	if reply == nil && ctx.Err() == nil { // a client that has left may have resent the request long ago
		reply = g.waitForReply(ctx, c, getAuthorization(ctx), 0)
	}
	stopHeartbeats()
	if reply == nil {
		return ctx.Err()
	}
	return g.sendUploadReply(stream, reply, c.getMinDueTime(reply))
}

// startHeartbeats lets the client tell a slow link or store from a silent gateway. stop waits for a heartbeat in progress.
func startHeartbeats(stream pb.Objects_UploadServer) (stop func()) {
	stopped := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(uploadHeartbeatInterval):
				_ = stream.SendMsg(&pb.Reply{}) // a failure ends the stream
			}
		}
	})
	return func() { close(stopped); sender.Wait() }
}

// receiveParts returns io.EOF after the last part.
func receiveParts(stream pb.Objects_UploadServer, part *pb.UploadPart, writer io.Writer, lastSentAt *atomic.Pointer[pb.ClockInterval]) (err error) {
	for err == nil {
		if _, err := writer.Write(part.Data); err != nil {
			return err
		}
		if part, err = stream.Recv(); err == nil {
			lastSentAt.Store(part.SentAt)
		}
	}
	return err
}

func (s objectsService) Download(request *pb.DownloadRequest, stream pb.Objects_DownloadServer) error {
	g := s.gateway
	token, err := g.catalogs.authenticateStream(stream.Context())
	if err != nil {
		return err
	}
	if request.Stream == "" {
		return status.Error(codes.InvalidArgument, "stream is empty")
	}
	revoked := make(chan error, 1)
	go func(token *pb.Token) { revoked <- g.catalogs.watchToken(stream.Context(), token) }(token)
	authorization := getAuthorization(stream.Context())
	if cause := g.confirmReadAccess(authorization, request.Stream, g.getTime()); cause != nil {
		return convertDownloadError(cause)
	}
	result, cause := g.openResult(stream.Context(), authorization, request.Stream, request.Object)
	if cause != nil {
		return convertDownloadError(cause)
	}
	ended, stalled := make(chan *pb.Error, 1), make(chan error, 1)
	var partCount atomic.Int64
	go func() {
		ended <- result.sendParts(func(part []byte) error {
			partCount.Add(1)
			return stream.Send(&pb.DownloadPart{Data: part})
		})
	}()
	go func() {
		stalled <- waitForStall(stream.Context(), partCount.Load, getStreamSocket(stream.Context()).getAckedBytes)
	}()
	select {
	case cause := <-ended:
		return convertDownloadError(cause)
	case err := <-revoked:
		return err
	case err := <-stalled:
		return err
	}
}

// waitForStall returns once a download has sent no part, and its client has acknowledged no bulk data, for clientTimeout. Flow control
// releases parts a MiB at a time. The data may be that of other streams, so maxPartWait limits the wait for one part.
func waitForStall(ctx context.Context, getPartCount, getAckedBytes func() int64) error {
	const pollInterval, maxPartWait, minBulkBytes = clientTimeout / 20, 6 * clientTimeout, 1 << 10
	partAt, progressAt := time.Now(), time.Now()
	for time.Since(progressAt) < clientTimeout && time.Since(partAt) < maxPartWait {
		partCount, ackedBytes := getPartCount(), getAckedBytes()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
		if now := time.Now(); getPartCount() != partCount {
			partAt, progressAt = now, now
		} else if getAckedBytes()-ackedBytes >= minBulkBytes {
			progressAt = now
		}
	}
	return status.Errorf(codes.Unavailable, "the download made no progress for %v", clientTimeout)
}

func convertDownloadError(cause *pb.Error) error {
	switch cause.GetCode() {
	case "":
		return nil
	case pb.CodeUnauthenticated:
		return status.Error(codes.Unauthenticated, cause.Message)
	case pb.CodeForbidden, pb.CodeUnknownStream:
		return status.Error(codes.PermissionDenied, cause.Message)
	case pb.CodeNotFound:
		return status.Error(codes.NotFound, cause.Message)
	case pb.CodeResultLost:
		return status.Error(codes.DataLoss, cause.Message)
	default:
		return status.Error(codes.Unavailable, cause.Message)
	}
}

// hideResultObject keeps a caller that knows nothing of objects from reading an empty result.
func (e *exchange) hideResultObject(reply *pb.Reply) *pb.Reply {
	if reply.Outcome.GetResultObject() == nil || len(metadata.ValueFromIncomingContext(e.stream.Context(), pb.AcceptsObjectsKey)) > 0 {
		return reply
	}
	return &pb.Reply{Tag: reply.Tag, Status: pb.Status_STATUS_ERROR, Error: &pb.Error{
		Code: pb.CodeResultTooLarge, Message: "the request succeeded, but its result is in the object store; read it over HTTP or with a current SDK",
	}}
}
