package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/sys/bytebudget"
)

const (
	// failurePageTime is how long a call continues to fill its page.
	failurePageTime = time.Second
	// cellCallTimeout ends a call that a paused or isolated leader holds.
	cellCallTimeout = 4 * time.Second
)

// failureCursor names the failures after position in cell, and those of all later cells.
type failureCursor struct {
	cell     int
	position []byte
}

func parsePageToken(token string, cellCount int) (failureCursor, *pb.Error) {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	switch {
	case token == "":
		return failureCursor{}, nil
	case err != nil || len(decoded) != 2 && len(decoded) != 2+ledger.FailurePositionBytes || int(binary.BigEndian.Uint16(decoded)) >= cellCount:
		return failureCursor{}, newInvalidError("page_token is %.60q; expected the next_page_token of the previous page", token)
	}
	return failureCursor{cell: int(binary.BigEndian.Uint16(decoded)), position: decoded[2:]}, nil
}

// formatPageToken returns "" for nil, which follows the last failure.
func (c *failureCursor) formatPageToken() string {
	if c == nil {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint16(nil, uint16(c.cell)), c.position...))
}

// failureQuery is what ListFailuresRequest and RetryFailuresRequest have in common.
type failureQuery interface {
	GetFilter() *pb.FailureFilter
	GetPageSize() uint32
	GetPageToken() string
}

// failureScan reads one page of a query, cell by cell.
type failureScan struct {
	gateway       *Gateway
	authorization string
	stream        *streamEntry
	filter        *pb.FailureFilter
	// callID is 0, or selects the retried failures that the scan includes.
	callID uint64
	// cursor is nil once the last cell has been read.
	cursor *failureCursor
	// remainingCount and remainingBytes are the room in the page, which also ends at endsAt.
	remainingCount, remainingBytes int
	reservation                    *bytebudget.Reservation
	endsAt                         time.Duration
}

// startFailureScan checks the query and the caller's access to its stream. The caller releases the scan's reservation.
func (g *Gateway) startFailureScan(ctx context.Context, authorization string, query failureQuery) (*failureScan, *pb.Error) {
	token, cause := g.authenticateControlCall(authorization)
	if cause != nil {
		return nil, cause
	}
	filter := query.GetFilter()
	switch {
	case filter.GetStream() == "":
		return nil, newInvalidError("the filter names no stream")
	case query.GetPageSize() > pb.MaxFailurePageSize:
		return nil, newInvalidError("page_size is %d; expected at most %d", query.GetPageSize(), pb.MaxFailurePageSize)
	case token.Admin:
		token = &pb.Token{Streams: []string{config.AllStreams}}
	}
	stream, cause := g.catalogs.current.Load().findStream(token, filter.Stream)
	if cause != nil {
		return nil, cause
	}
	cursor, cause := parsePageToken(query.GetPageToken(), len(g.listRoutes()))
	if cause != nil {
		return nil, cause
	}
	// A page of retries lasts for seconds, so it has another owner than the stream's feed. The last read can double a page.
	reservation, err := g.readBudget.Reserve(ctx, "failures of "+stream.Name, 2*pageCopyCount*ledger.FailurePageBytes)
	if err != nil {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: "the call has ended"}
	}
	return &failureScan{
		reservation: reservation, remainingBytes: ledger.FailurePageBytes,
		gateway: g, authorization: authorization, stream: stream, filter: filter, cursor: &cursor,
		remainingCount: int(cmp.Or(query.GetPageSize(), pb.MaxFailurePageSize)), endsAt: g.getTime() + failurePageTime,
	}, nil
}

// authenticateControlCall first lets the routes read a revocation that arrived during a pause.
func (g *Gateway) authenticateControlCall(authorization string) (*pb.Token, *pb.Error) {
	if _, cause := g.catalogs.authenticate(authorization); cause != nil {
		return nil, cause
	}
	g.waitForChainConfirmation()
	return g.catalogs.authenticate(authorization)
}

// checkAccess precedes each start of retries, because a page can outlast its token.
func (s *failureScan) checkAccess() *pb.Error {
	s.gateway.waitForChainConfirmation()
	return s.gateway.checkReadAccess(s.authorization, s.stream.Name)
}

func (s *failureScan) isPageComplete() bool {
	return s.cursor == nil || s.remainingCount == 0 || s.remainingBytes <= 0 || s.gateway.getTime() >= s.endsAt
}

// readFailures returns the next failures of the cursor's cell, and moves the cursor past them.
func (s *failureScan) readFailures(ctx context.Context) ([]*wire.StoredFailure, *pb.Error) {
	request := &wire.ListCellFailuresRequest{Filter: s.filter, CallId: s.callID, Position: s.cursor.position, MaxCount: uint32(s.remainingCount)}
	page, cause := callCell(ctx, s.gateway, s.cursor.cell, func(ctx context.Context, cell wire.CellFailuresClient) (*wire.ListCellFailuresResponse, error) {
		return cell.ListCellFailures(ctx, request)
	})
	cause = cmp.Or(s.gateway.checkReadAccess(s.authorization, s.stream.Name), cause)
	switch cellCount := len(s.gateway.listActiveRoutes()); {
	case cause != nil:
		return nil, cause
	case int(page.CellCount) > cellCount:
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: fmt.Sprintf(
			"cell %d knows of %d cells and this gateway of %d, so the list could be incomplete; repeat the call", s.cursor.cell, page.CellCount, cellCount)}
	case len(page.NextPosition) > 0:
		s.cursor = &failureCursor{cell: s.cursor.cell, position: page.NextPosition}
	case s.cursor.cell+1 < cellCount:
		s.cursor = &failureCursor{cell: s.cursor.cell + 1}
	default:
		s.cursor = nil
	}
	s.remainingCount -= len(page.Failures)
	s.remainingBytes -= page.SizeVT()
	return page.Failures, nil
}

// checkKeepsFailures keeps a query whose whole result is empty from suggesting that nothing has failed.
func (s *failureScan) checkKeepsFailures(query failureQuery, resultCount int) *pb.Error {
	if s.stream.KeepFailedUs > 0 || resultCount > 0 || s.cursor != nil || query.GetPageToken() != "" {
		return nil
	}
	return newInvalidError("stream %q keeps no failures; set keep_failed for it in the cluster file", s.stream.Name)
}

func callCell[Reply any](ctx context.Context, g *Gateway, cell int, call func(context.Context, wire.CellFailuresClient) (Reply, error)) (reply Reply, _ *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, cellCallTimeout)
	defer cancel()
	conn, err := g.findControlConn(uint64(cell))
	if err == nil {
		reply, err = call(ctx, wire.NewCellFailuresClient(conn))
	}
	if err != nil {
		return reply, &pb.Error{Code: pb.CodeUnavailable, Message: fmt.Sprintf("cell %d: %s; repeat the call", cell, status.Convert(err).Message())}
	}
	return reply, nil
}

func (g *Gateway) listFailures(ctx context.Context, authorization string, request *pb.ListFailuresRequest) (*pb.ListFailuresResponse, *pb.Error) {
	scan, cause := g.startFailureScan(ctx, authorization, request)
	if cause != nil {
		return nil, cause
	}
	defer scan.reservation.Release()
	response := &pb.ListFailuresResponse{}
	for !scan.isPageComplete() {
		failures, cause := scan.readFailures(ctx)
		if cause != nil {
			return nil, cause
		}
		for _, stored := range failures {
			response.Failures = append(response.Failures, stored.Failure)
		}
	}
	response.NextPageToken = scan.cursor.formatPageToken()
	return response, scan.checkKeepsFailures(request, len(response.Failures))
}
