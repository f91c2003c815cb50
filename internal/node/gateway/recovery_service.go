package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
)

// chainUpdateTimeout leaves a caller the time to receive the error.
const chainUpdateTimeout = 4 * time.Second

// recoveryService serves pb.Recovery.
type recoveryService struct {
	pb.UnimplementedRecoveryServer
	gateway *Gateway
}

func (s recoveryService) ListFailures(ctx context.Context, request *pb.ListFailuresRequest) (*pb.ListFailuresResponse, error) {
	return convertToStatus(s.gateway.listFailures(ctx, getAuthorization(ctx), request))
}

func (s recoveryService) RetryFailures(ctx context.Context, request *pb.RetryFailuresRequest) (*pb.RetryFailuresResponse, error) {
	return convertToStatus(s.gateway.retryFailures(ctx, getAuthorization(ctx), request))
}

func (s recoveryService) SetStageHold(ctx context.Context, request *pb.SetStageHoldRequest) (*pb.SetStageHoldResponse, error) {
	return convertToStatus(s.gateway.setStageHold(ctx, getAuthorization(ctx), request))
}

func convertToStatus[Response any](response *Response, cause *pb.Error) (*Response, error) {
	code := codes.InvalidArgument
	switch cause.GetCode() {
	case "":
		return response, nil
	case pb.CodeUnavailable:
		code = codes.Unavailable
	case pb.CodeUnauthenticated:
		code = codes.Unauthenticated
	case pb.CodeForbidden:
		code = codes.PermissionDenied
	case pb.CodeUnknownStream, pb.CodeNotFound:
		code = codes.NotFound
	}
	return nil, status.Error(code, cause.Message)
}

func (g *Gateway) setStageHold(ctx context.Context, authorization string, request *pb.SetStageHoldRequest) (*pb.SetStageHoldResponse, *pb.Error) {
	token, cause := g.authenticateControlCall(authorization)
	if cause == nil {
		cause = checkAdmin(token)
	}
	if cause != nil {
		return nil, cause
	}
	ctx, cancel := context.WithTimeout(ctx, chainUpdateTimeout)
	defer cancel()
	update, err := control.UpdateChain(ctx, pb.NewAdminClient(leaderConn{gateway: g}), false, control.SetStageHold(request.Stage, request.Held))
	if errors.Is(err, control.ErrUnknownStage) {
		return nil, &pb.Error{Code: pb.CodeNotFound, Message: err.Error()}
	} else if code := status.Code(err); code == codes.InvalidArgument || code == codes.FailedPrecondition {
		return nil, newInvalidError("%s", status.Convert(err).Message())
	} else if err != nil {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: status.Convert(err).Message()}
	}
	return &pb.SetStageHoldResponse{ChainVersion: update.After.Version}, nil
}

// leaderConn sends each unary call to the leader of the cell that its request names.
type leaderConn struct {
	grpc.ClientConnInterface
	gateway *Gateway
}

func (c leaderConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	conn, err := c.gateway.findControlConn(uint64(request.(interface{ GetCell() uint32 }).GetCell())) // every request of pb.Admin has one
	if err != nil {
		return err
	}
	return conn.Invoke(ctx, method, request, reply, options...)
}
