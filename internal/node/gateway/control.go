package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "example.com/vireo/api/vireov1"
)

// chainConfirmationTimeout bounds the delay of a control call, which must also work on a slow link and without grants.
const chainConfirmationTimeout = 500 * time.Millisecond

const chainPollInterval = 5 * time.Millisecond

// encodedMessage passes through the codec without being decoded.
type encodedMessage []byte

func (m *encodedMessage) SizeVT() int { return len(*m) }

func (m *encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, *m), nil
}

func (m *encodedMessage) UnmarshalVTUnsafe(buffer []byte) error {
	*m = buffer
	return nil
}

// forwardControlCall serves every gRPC method that the gateway does not
// implement. A method of package vireo.v1 that takes one request, with a uint32
// field "cell", is forwarded to the leader of that cell.
func (g *Gateway) forwardControlCall(_ any, downstream grpc.ServerStream) error {
	token, err := g.catalogs.authenticateStream(downstream.Context())
	if err != nil {
		return err
	}
	var request encodedMessage
	if err := downstream.RecvMsg(&request); err != nil {
		return err
	}
	method, _ := grpc.MethodFromServerStream(downstream)
	// A Get method changes nothing, and commands such as `vireo status` call several within one short timeout.
	if !strings.Contains(method, "/Get") {
		g.waitForChainConfirmation()
		if token, err = g.catalogs.authenticateStream(downstream.Context()); err != nil {
			return err
		}
	}
	if err := g.authorizeControlCall(token, method, request); err != nil {
		return err
	}
	if method == pb.Members_GetMemberStates_FullMethodName {
		return g.serveMemberStates(request, downstream)
	}
	if method == pb.Admin_ApplyChain_FullMethodName && len(g.listRoutes()) > 1 && revokesToken(request, token) {
		return status.Errorf(codes.FailedPrecondition,
			"token %q cannot revoke itself, because it could not pass the change on to the other cells; use another admin token", token.Name)
	}
	cell, err := readCellField(method, request)
	if err != nil {
		return err
	}
	conn, err := g.findControlConn(cell)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancelCause(downstream.Context())
	defer cancel(nil)
	go func() { cancel(g.catalogs.watchToken(ctx, token)) }()
	go func() {
		select {
		case <-g.closing:
			cancel(status.Error(codes.Unavailable, "the gateway has stopped"))
		case <-ctx.Done():
		}
	}()
	switch method {
	case pb.Backups_ReadBackup_FullMethodName:
		err = g.relayBackup(ctx, request, downstream)
	case pb.Feed_ReadFeed_FullMethodName:
		err = g.relayFeedRead(ctx, request, downstream)
	default:
		err = relayReplies(ctx, conn, method, &request, downstream)
	}
	switch {
	case status.Code(err) != codes.Canceled:
		return err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return status.Errorf(codes.Unavailable, "the leader of cell %d changed during the call", cell)
	}
}

// waitForChainConfirmation lets the routes read a revocation that arrived during a pause.
// It returns at once without a leader, and after chainConfirmationTimeout at the latest.
func (g *Gateway) waitForChainConfirmation() {
	receivedAt := g.getTime()
	isConfirmed := func(r *route) bool { return r.isChainConfirmed(receivedAt) }
	hasLeader := func(r *route) bool { return r.getControlConn() != nil }
	routes := g.listActiveRoutes()
	for !slices.ContainsFunc(routes, isConfirmed) && slices.ContainsFunc(routes, hasLeader) && g.getTime()-receivedAt < chainConfirmationTimeout {
		time.Sleep(chainPollInterval)
	}
}

// confirmReadAccess is checkReadAccess for content that no leader sends. It waits up to the commit timeout
// for a proof that the gateway has missed no revocation from before the time since.
func (g *Gateway) confirmReadAccess(authorization, stream string, since time.Duration) *pb.Error {
	isConfirmed := func(r *route) bool { return r.isChainConfirmed(since) }
	for endsAt := g.getTime() + g.options.CommitTimeout; ; time.Sleep(chainPollInterval) {
		wasConfirmed := slices.ContainsFunc(g.listActiveRoutes(), isConfirmed)
		if cause := g.checkReadAccess(authorization, stream); cause != nil || wasConfirmed {
			return cause
		}
		if g.getTime() >= endsAt || isClosed(g.expired) {
			return &pb.Error{Code: pb.CodeUnavailable, Message: "the gateway reaches no leader, so it may have missed a revocation of the token"}
		}
	}
}

// revokesToken reports whether request, an ApplyChainRequest, has a chain without token.
func revokesToken(request []byte, token *pb.Token) bool {
	var decoded pb.ApplyChainRequest
	isSame := func(other *pb.Token) bool { return bytes.Equal(other.Sha256, token.Sha256) }
	return proto.Unmarshal(request, &decoded) == nil && decoded.Chain != nil && !slices.ContainsFunc(decoded.Chain.Tokens, isSame)
}

func (g *Gateway) checkCell(cell uint64) error {
	if cellCount := len(g.listRoutes()); cell >= uint64(cellCount) {
		return pb.NewUnknownCellError(cell, cellCount)
	}
	return nil
}

func (g *Gateway) findControlConn(cell uint64) (*grpc.ClientConn, error) {
	if err := g.checkCell(cell); err != nil {
		return nil, err
	}
	if conn := g.listRoutes()[cell].getControlConn(); conn != nil {
		return conn, nil
	}
	return nil, status.Errorf(codes.Unavailable, "the gateway has no link to a leader of cell %d", cell)
}

// authorizeControlCall returns nil for an admin token, and for a call that only reads the outcome feed of one of token's streams.
func (g *Gateway) authorizeControlCall(token *pb.Token, method string, request []byte) error {
	denial := checkAdmin(token)
	if denial == nil {
		return nil
	}
	var decoded interface {
		proto.Message
		GetStream() string
	}
	switch method {
	case pb.Feed_ReadFeed_FullMethodName:
		decoded = &pb.ReadFeedRequest{}
	case pb.Feed_GetFeedStatus_FullMethodName:
		decoded = &pb.GetFeedStatusRequest{}
	}
	// The empty name selects the effects of all streams.
	if decoded != nil && proto.Unmarshal(request, decoded) == nil && decoded.GetStream() != "" {
		if _, cause := g.catalogs.current.Load().findStream(token, decoded.GetStream()); cause == nil {
			return nil
		} else if cause.Code == pb.CodeUnavailable {
			return status.Error(codes.Unavailable, cause.Message)
		}
	}
	return status.Error(codes.PermissionDenied, denial.Message)
}

// readCellField decodes request by the descriptor of method, "/SERVICE/NAME".
func readCellField(method string, request []byte) (uint64, error) {
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(method, "/"), "/", "."))
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	descriptor, isMethod := found.(protoreflect.MethodDescriptor)
	if !isMethod || descriptor.ParentFile().Package() != "vireo.v1" || descriptor.IsStreamingClient() {
		return 0, status.Errorf(codes.Unimplemented, "unknown method %q", method)
	}
	field := descriptor.Input().Fields().ByName("cell")
	if field == nil || field.Kind() != protoreflect.Uint32Kind {
		return 0, status.Errorf(codes.Unimplemented, "the request of method %q has no uint32 field named cell", method)
	}
	message := dynamicpb.NewMessage(descriptor.Input())
	if err := proto.Unmarshal(request, message); err != nil {
		return 0, status.Errorf(codes.InvalidArgument, "decode %s: %v", descriptor.Input().FullName(), err)
	}
	return message.Get(field).Uint(), nil
}

func relayReplies(ctx context.Context, conn *grpc.ClientConn, method string, request *encodedMessage, downstream grpc.ServerStream) error {
	upstream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return err
	}
	if err := upstream.SendMsg(request); err != nil {
		return err
	}
	for {
		var reply encodedMessage
		if err := upstream.RecvMsg(&reply); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := downstream.SendMsg(&reply); err != nil {
			return err
		}
	}
}
