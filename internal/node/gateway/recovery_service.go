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

func (s recoveryService) GetStageHold(ctx context.Context, request *pb.GetStageHoldRequest) (*pb.GetStageHoldResponse, error) {
	return convertToStatus(s.gateway.getStageHold(ctx, getAuthorization(ctx), request.Stage))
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
	case pb.CodeConflict:
		code = codes.Aborted
	}
	return nil, status.Error(code, cause.Message)
}

func (g *Gateway) getStageHold(ctx context.Context, authorization, name string) (response *pb.GetStageHoldResponse, _ *pb.Error) {
	cause := g.callAdmin(ctx, authorization, func(ctx context.Context, admin pb.AdminClient) error {
		chain, err := control.FetchNewestChain(ctx, admin)
		if err != nil {
			return err
		}
		stage, err := control.FindStage(chain, name)
		response = &pb.GetStageHoldResponse{Held: stage.GetHeld(), HoldVersion: stage.GetHoldVersion()}
		return err
	})
	return response, cause
}

func (g *Gateway) setStageHold(ctx context.Context, authorization string, request *pb.SetStageHoldRequest) (response *pb.SetStageHoldResponse, _ *pb.Error) {
	cause := g.callAdmin(ctx, authorization, func(ctx context.Context, admin pb.AdminClient) error {
		update, err := control.UpdateStageHold(ctx, admin, request)
		response = &pb.SetStageHoldResponse{ChainVersion: update.After.GetVersion()}
		if err != nil || !request.Held {
			return err
		}
		return control.WaitUntilChainIsInEffect(ctx, admin)
	})
	return response, cause
}

func (g *Gateway) authorizeAdmin(authorization string) *pb.Error {
	token, cause := g.authenticateControlCall(authorization)
	if cause != nil {
		return cause
	}
	return checkAdmin(token)
}

// callAdmin runs call against the leaders, if authorization has an admin token.
func (g *Gateway) callAdmin(ctx context.Context, authorization string, call func(context.Context, pb.AdminClient) error) *pb.Error {
	if cause := g.authorizeAdmin(authorization); cause != nil {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, chainUpdateTimeout)
	defer cancel()
	err := call(ctx, pb.NewAdminClient(leaderConn{gateway: g}))
	switch code := status.Code(err); {
	case err == nil:
		return nil
	case errors.Is(err, control.ErrUnknownStage):
		return &pb.Error{Code: pb.CodeNotFound, Message: err.Error()}
	case errors.Is(err, control.ErrHoldChanged):
		return &pb.Error{Code: pb.CodeConflict, Message: err.Error()}
	case code == codes.InvalidArgument || code == codes.FailedPrecondition:
		return newInvalidError("%s", status.Convert(err).Message())
	default:
		return &pb.Error{Code: pb.CodeUnavailable, Message: status.Convert(err).Message()}
	}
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
