package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/grpccodec"
)

// maxPageResultBytes ends a page of a feed. Its last result may take it past this.
const maxPageResultBytes = 16 << 20

// downloadObject relies on the gateway to verify the content.
func (s *session) downloadObject(ctx context.Context, call *call, stream string, object *pb.Object) ([]byte, error) {
	var content []byte
	err := s.runTransfer(ctx, call, func(ctx context.Context, conn *grpc.ClientConn, recordProgress func()) error {
		request := &pb.DownloadRequest{Stream: stream, Object: object}
		parts, err := pb.NewObjectsClient(conn).Download(ctx, request, grpc.ForceCodecV2(grpccodec.Codec{}))
		for err == nil {
			var part *pb.DownloadPart
			if part, err = parts.Recv(); err != nil {
				break
			} else if call != nil && call.isAbandoned.Load() {
				return status.Error(codes.Canceled, "the caller's context has ended")
			} else if content == nil {
				content = make([]byte, 0, object.SizeBytes)
			}
			content = append(content, part.GetData()...)
			recordProgress()
		}
		return err
	})
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if int64(len(content)) != object.SizeBytes {
		return nil, status.Errorf(codes.Unavailable, "the download ended after %d of %d bytes", len(content), object.SizeBytes)
	}
	return content, nil
}

func (s *session) startDownload(call *call, reply *pb.Reply) {
	reply = proto.CloneOf(reply) // the next batch overwrites it
	s.tasks.Go(func() { s.downloadResult(call, reply) })
}

// downloadResult ends call with the outcome in reply. After a failure, the call reads the outcome again.
func (s *session) downloadResult(call *call, reply *pb.Reply) {
	var err error
	if !call.isAbandoned.Load() && !call.request.NoDownload {
		reply.Outcome.Result, err = s.downloadObject(s.transferContext, call, call.request.Stream, reply.Outcome.ResultObject)
	}
	switch status.Code(err) {
	case codes.OK:
		call.finishWithOutcome(reply, &s.client.lingers)
	case codes.DataLoss:
		call.finish(Answer{Status: StatusError, Error: &Error{pb.CodeResultLost, status.Convert(err).Message()}})
	default:
		s.client.resends.add(call, s.gateway.describeFailure(err))
	}
}

// DownloadResult makes one attempt to read the ResultObject of a record of this feed. It fails with DataLoss if that is missing or damaged.
func (f Feed) DownloadResult(ctx context.Context, object *pb.Object) ([]byte, error) {
	session := f.client.pickSession()
	if session == nil {
		return nil, f.client.newOutageError()
	}
	stream, _ := pb.SplitFeedName(f.stream)
	return session.downloadObject(ctx, nil, stream, object)
}

// loadResult replaces the record's ResultObject, if it has one, by the content. It retries
// through outages of the gateways and of the object store.
func (f Feed) loadResult(ctx context.Context, record *pb.Effect) error {
	outcome := record.GetCompletion().GetOutcome()
	for outcome.GetResultObject() != nil && !f.skipsDownloads {
		var err error
		outcome.Result, err = f.DownloadResult(ctx, outcome.ResultObject)
		if code := status.Code(err); code == codes.OK {
			outcome.ResultObject = nil
		} else if code != codes.Unavailable && code != codes.Canceled {
			return fmt.Errorf("read the result at offset %d: %w", record.Offset, f.explainDownloadError(ctx, record.Offset, err))
		} else if err := waitForRetry(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// explainDownloadError replaces DataLoss by OutOfRange if the record at offset has expired since its page was read.
func (f Feed) explainDownloadError(ctx context.Context, offset uint64, err error) error {
	if status.Code(err) == codes.DataLoss {
		if _, readError := f.readRawPage(ctx, offset, 0); status.Code(readError) == codes.OutOfRange {
			return readError
		}
	}
	return err
}

// loadResults is loadResult for a page, which it shortens to bound its memory.
func (f Feed) loadResults(ctx context.Context, page *pb.ReadFeedResponse) error {
	loadedBytes := int64(0)
	for index, record := range page.Effects {
		if loadedBytes >= maxPageResultBytes {
			page.Effects = page.Effects[:index]
			break
		}
		loadedBytes += record.GetCompletion().GetOutcome().GetResultObject().GetSizeBytes()
		if err := f.loadResult(ctx, record); err != nil {
			return err
		}
	}
	return nil
}
