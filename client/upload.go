package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/grpccodec"
)

// With its header, a part fits gRPC's pooled buffer of 32 KiB. The next size is 1 MiB.
const uploadPartBytes = 32<<10 - 16

// maxRedirectDelay keeps an upload that has waited for a silent object store from waiting twice.
const maxRedirectDelay = 3 * time.Second

var (
	errAbandoned = errors.New("the caller has returned")
	// errUnavailableReply tells runTransfer of a reply with CodeUnavailable.
	errUnavailableReply = status.Error(codes.Unavailable, "the gateway has replied with the code unavailable")
)

// largePayload is a payload that goes to the object store. Each attempt reads it again.
type largePayload struct {
	sizeBytes int64
	mutex     sync.Mutex
	// source is nil once the caller may have reused it.
	source io.ReaderAt
}

func (p *largePayload) readPart(part []byte, offset int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.source == nil {
		return errAbandoned
	}
	count, err := p.source.ReadAt(part, offset)
	if count < len(part) {
		return fmt.Errorf("read the payload at byte %d of %d: %w", offset+int64(count), p.sizeBytes, err)
	}
	return nil
}

// release ends all use of the source. p may be nil.
func (p *largePayload) release() {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.source = nil
	}
}

// preparePayload leaves a small payload in request.Payload, and a large one in upload.
func (c *call) preparePayload() *Error {
	request := &c.request
	if request.PayloadReader == nil && len(request.Payload) <= pb.MaxPayloadBytes {
		return nil
	}
	payload := &largePayload{sizeBytes: int64(len(request.Payload)), source: bytes.NewReader(request.Payload)}
	if request.PayloadReader != nil {
		if len(request.Payload) > 0 {
			return &Error{pb.CodeInvalidRequest, "both Payload and PayloadReader are set"}
		}
		payload = &largePayload{sizeBytes: request.PayloadReader.Size(), source: request.PayloadReader}
		request.SizeBytes = cmp.Or(request.SizeBytes, payload.sizeBytes)
	}
	if payload.sizeBytes > pb.MaxPayloadBytes {
		request.Payload, c.upload = nil, payload
		return nil
	}
	request.Payload = make([]byte, payload.sizeBytes)
	if err := payload.readPart(request.Payload, 0); err != nil {
		return &Error{pb.CodeInvalidRequest, err.Error()}
	}
	return nil
}

// needsUpload reports whether the next attempt sends a large payload.
func (c *call) needsUpload() bool { return c.upload != nil && !c.isRead() }

// uploadPayload makes one attempt of call, which continues as a read once it is accepted.
func (s *session) uploadPayload(call *call) {
	if call.window != nil && call.failureCount > 0 {
		release, isReady := call.window.waitForUpload(s.ctx, call)
		if !isReady {
			s.client.resends.add(call, call.lastCause)
			return
		}
		defer release()
	}
	call.attemptCount++
	startedAt := time.Now()
	var reply *pb.Reply
	var usedConn *grpc.ClientConn
	err := s.runTransfer(s.transferContext, call, func(ctx context.Context, conn *grpc.ClientConn, recordProgress func()) (err error) {
		usedConn = conn
		if reply, err = s.exchangeParts(ctx, conn, call, recordProgress); err == nil && reply.Error.GetCode() == pb.CodeUnavailable {
			return errUnavailableReply
		}
		return err
	})
	if call.window != nil && err == nil && reply.Status != pb.Status_STATUS_UNKNOWN {
		call.window.progressAt.Store(new(time.Now())) // before the next upload leaves the window's queue
	}
	if errors.Is(err, errUnavailableReply) {
		// Behind a load balancer, the next connection can lead to a gateway that is serving.
		if err = nil; reply.Status == pb.Status_STATUS_REFUSED && !call.isRedirected && time.Since(startedAt) < maxRedirectDelay && !s.transfers.isCurrentConn(usedConn) {
			call.isRedirected = true
			s.client.dispatch(call)
			return
		}
	}
	s.handleReply(call, s.convertUploadResult(call, reply, err))
}

// convertUploadResult turns a failure into the reply that says what is known after it.
func (s *session) convertUploadResult(call *call, reply *pb.Reply, err error) *pb.Reply {
	if err == nil && !call.matchesReply(reply) {
		err = errWrongAnswer
	}
	if status.Code(err) == codes.Unimplemented { // a gateway without this service has no store
		return &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: pb.NewPayloadTooLargeError()}
	} else if err != nil {
		cause := s.gateway.describeFailure(err)
		return &pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{Code: cause.Code, Message: cause.Message}}
	}
	return reply
}

// exchangeParts sends the payload while it receives the gateway's heartbeats, and then its reply.
func (s *session) exchangeParts(ctx context.Context, conn *grpc.ClientConn, call *call, recordProgress func()) (*pb.Reply, error) {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	// With a retry buffer, gRPC can replay the stream after SendMsg has failed, and the gateway gets a truncated payload.
	stream, err := conn.NewStream(ctx, description, pb.Objects_Upload_FullMethodName, grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxRetryRPCBufferSize(0))
	if err != nil {
		return nil, err
	}
	reply := &pb.Reply{}
	receiver.Go(func() {
		defer cancel()
		for err == nil && reply.Status == pb.Status_STATUS_UNSPECIFIED {
			if err = stream.RecvMsg(reply); err == nil {
				recordProgress()
			}
		}
	})
	if err := s.sendParts(stream, call, recordProgress); err != nil {
		return &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: &pb.Error{Code: pb.CodeInvalidRequest, Message: err.Error()}}, nil
	}
	_ = stream.CloseSend() // never fails
	receiver.Wait()
	return reply, err
}

// sendParts returns only the payload's errors. After a failed Send, the stream holds the reply or the cause.
func (s *session) sendParts(stream grpc.ClientStream, call *call, recordProgress func()) error {
	payload, message := call.upload, &pb.Call{Request: &pb.Request{}, TransitUs: s.roundTripUs.Load()}
	now := time.Now()
	call.encode(message, now)
	first := &pb.UploadPart{Call: message, PayloadBytes: payload.sizeBytes, WantsHeartbeats: true, SentAt: s.convertTime(now)}
	isOpen := stream.SendMsg(first) == nil
	buffer := make([]byte, uploadPartBytes) // Send encodes before it returns
	for offset := int64(0); isOpen && offset < payload.sizeBytes; offset += uploadPartBytes {
		part := &pb.UploadPart{Data: buffer[:min(uploadPartBytes, payload.sizeBytes-offset)]}
		if err := payload.readPart(part.Data, offset); err != nil {
			return err
		}
		if offset+uploadPartBytes >= payload.sizeBytes {
			part.SentAt = s.convertTime(time.Now())
		}
		if isOpen = stream.SendMsg(part) == nil; isOpen {
			recordProgress()
		}
	}
	return nil
}

// convertTime returns nil until a pong has carried the gateway's clock.
func (s *session) convertTime(now time.Time) *pb.ClockInterval {
	if clock := s.gatewayClock.Load(); clock != nil {
		return clock.convertTime(now.Sub(s.openedAt))
	}
	return nil
}
