package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	units "example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
)

// catalog indexes one version of the chain. It is immutable.
type catalog struct {
	chain      *pb.Chain
	stageNames []string
	streams    map[string]*streamEntry
	// tokens is keyed by SHA-256, so lookup time reveals nothing about a token.
	tokens map[string]*pb.Token
	// replaced is closed when another version is installed.
	replaced    chan struct{}
	hasLiveCell func() bool
}

const staleCatalogMessage = "the gateway reaches no leader, or only over a slow link, so it may have missed a new token, stream or limit"

// confirmDenial returns the error for something that the chain lacks, which is final only while a leader would have announced a change.
func (c *catalog) confirmDenial(code, message string) *pb.Error {
	if !c.hasLiveCell() || c.isReplaced() {
		return &pb.Error{Code: pb.CodeUnavailable, Message: staleCatalogMessage}
	}
	return &pb.Error{Code: code, Message: message}
}

func (c *catalog) isReplaced() bool {
	select {
	case <-c.replaced:
		return true
	default:
		return false
	}
}

func (g *Gateway) hasLiveCell() bool {
	return slices.ContainsFunc(g.listActiveRoutes(), func(r *route) bool {
		return r.isLive.Load() && r.isChainConfirmed(g.getTime())
	})
}

type streamEntry struct {
	*pb.Stream
	index   int
	metrics *streamMetrics
	usage   *streamUsage
}

// catalogStore holds the newest of the cells' current chains. A forced recovery can make that an older one.
type catalogStore struct {
	metrics      *gatewayMetrics
	installMutex sync.Mutex
	// cellChains has what each cell's leader has last announced, or nil.
	cellChains []*pb.Chain
	current    atomic.Pointer[catalog] // nil until the first leader is reached
}

func (s *catalogStore) install(cell int, announced *pb.Chain, hasLiveCell func() bool) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	for len(s.cellChains) <= cell {
		s.cellChains = append(s.cellChains, nil)
	}
	s.cellChains[cell] = announced
	previous, chain := s.current.Load(), units.FindNewest(s.cellChains)
	if previous != nil && proto.Equal(chain, previous.chain) {
		return
	}
	next := &catalog{chain: chain, streams: map[string]*streamEntry{}, tokens: map[string]*pb.Token{}, replaced: make(chan struct{})}
	next.hasLiveCell = hasLiveCell
	for _, stage := range chain.Stages {
		next.stageNames = append(next.stageNames, stage.Name)
	}
	for index, stream := range chain.Streams {
		usage := &streamUsage{}
		if previous != nil && previous.streams[stream.Name] != nil {
			usage = previous.streams[stream.Name].usage
		}
		next.streams[stream.Name] = &streamEntry{Stream: stream, index: index, metrics: s.metrics.newStreamMetrics(stream.Name), usage: usage}
	}
	for _, token := range chain.Tokens {
		next.tokens[string(token.Sha256)] = token
	}
	s.current.Store(next)
	if previous != nil {
		close(previous.replaced)
	}
}

// WaitForReservedRate returns the requests/s that all streams reserve, or 0 if ctx ends before a leader has sent the chain.
func (g *Gateway) WaitForReservedRate(ctx context.Context) float64 {
	const pollInterval = 50 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		if current := g.catalogs.current.Load(); current != nil {
			return current.chain.SumReservedRates()
		}
	}
	return 0
}

// authenticate returns the token in the value of an Authorization header.
func (s *catalogStore) authenticate(authorization string) (*pb.Token, *pb.Error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, &pb.Error{Code: pb.CodeUnauthenticated, Message: `expected the header "Authorization: Bearer TOKEN"`}
	}
	current := s.current.Load()
	if current == nil {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: "the gateway has not reached a leader since it started; `vireo member status --gateway-dir` shows why"}
	}
	hash := sha256.Sum256([]byte(strings.TrimSpace(secret)))
	if token := current.tokens[string(hash[:])]; token != nil {
		return token, nil
	}
	return nil, current.confirmDenial(pb.CodeUnauthenticated, "the token is unknown or revoked")
}

// authenticateStream is authenticate for a gRPC call.
func (s *catalogStore) authenticateStream(ctx context.Context) (*pb.Token, error) {
	token, cause := s.authenticate(getAuthorization(ctx))
	switch cause.GetCode() {
	case "":
		return token, nil
	case pb.CodeUnavailable:
		return nil, status.Error(codes.Unavailable, cause.Message)
	default:
		return nil, status.Error(codes.Unauthenticated, cause.Message)
	}
}

func getAuthorization(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ",")
}

// watchToken returns a gRPC status once token is revoked or changed, or the
// cause for which ctx ended.
func (s *catalogStore) watchToken(ctx context.Context, token *pb.Token) error {
	for {
		current := s.current.Load()
		switch latest := current.tokens[string(token.Sha256)]; {
		case latest == nil:
			return status.Error(codes.Unauthenticated, "the token is revoked")
		case !proto.Equal(latest, token):
			return status.Error(codes.Unavailable, "the token's permissions changed; reconnect")
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// findStream checks the permission first, so that a token learns nothing about
// the streams of other teams.
func (c *catalog) findStream(token *pb.Token, name string) (*streamEntry, *pb.Error) {
	if !slices.Contains(token.Streams, config.AllStreams) && !slices.Contains(token.Streams, name) {
		return nil, &pb.Error{Code: pb.CodeForbidden, Message: fmt.Sprintf("token %q may not use stream %q", token.Name, name)}
	}
	if stream := c.streams[name]; stream != nil {
		return stream, nil
	}
	return nil, c.confirmDenial(pb.CodeUnknownStream, fmt.Sprintf("stream %q does not exist", name))
}

// findCallStream is findStream, except that an admin token may read the requests, the feed and the results of every stream.
func (c *catalog) findCallStream(token *pb.Token, name string, isRead bool) (*streamEntry, *pb.Error) {
	if isRead && token.Admin {
		token = &pb.Token{Streams: []string{config.AllStreams}}
	}
	return c.findStream(token, name)
}

func checkAdmin(token *pb.Token) *pb.Error {
	if token.Admin {
		return nil
	}
	return &pb.Error{Code: pb.CodeForbidden, Message: fmt.Sprintf("token %q is not an admin token", token.Name)}
}
