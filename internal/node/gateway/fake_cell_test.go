package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

const (
	everyStreamToken = "every-stream-secret"
	teamToken        = "team-a-secret"
	adminToken       = "admin-secret"
	// slowDeadline cannot be missed by a slow test machine.
	slowDeadline = time.Minute
)

func newTestChain() *pb.Chain {
	newToken := func(name, secret string, streams ...string) *pb.Token {
		hash := sha256.Sum256([]byte(secret))
		return &pb.Token{Name: name, Sha256: hash[:], Streams: streams, Admin: len(streams) == 0}
	}
	newStream := func(name string) *pb.Stream {
		return &pb.Stream{Name: name, DeadlineUs: slowDeadline.Microseconds(), MinDeadlineUs: 20_000}
	}
	return &pb.Chain{
		Version: 1,
		Stages:  []*pb.Stage{{Name: "decode"}, {Name: "index"}},
		Streams: []*pb.Stream{newStream("team-a"), newStream("team-b")},
		Tokens:  []*pb.Token{newToken("admin", adminToken), newToken("all", everyStreamToken, "*"), newToken("team-a", teamToken, "team-a")},
	}
}

// fakeCell has two members that share one perfect log. Its result is the
// payload, and the payload "fail" fails.
type fakeCell struct {
	pb.UnimplementedAdminServer
	pb.UnimplementedTimelineServer
	wire.UnimplementedCellFailuresServer
	index     int
	addresses []string

	mutex       sync.Mutex
	chain       *pb.Chain
	term        uint64
	leaderIndex int // -1 without a leader
	links       map[*transport.Link]int
	// absenceError, if set, is the reply for an absent key that fence excludes.
	absenceError  *pb.Error
	absenceStatus pb.Status
	requests      map[[2]string]*fakeRequest
	// submissionCount counts every submission and read that reached the leader.
	submissionCount int
	refusalCode     string
	// holdsOutcomes keeps new requests unfinished until finishRequests.
	holdsOutcomes bool
	// dropsReplies commits requests without answering; dropsSubmissions ignores them.
	dropsReplies, dropsSubmissions bool
	incident                       incident
	// fence is announced only with the first key that it excludes.
	fence slot.Fence
	// payloadBytes counts those of all submissions.
	payloadBytes int
	// failures is the result of every listing. afterRetry, if set, runs in each call that starts retries.
	failures   []*wire.StoredFailure
	afterRetry func()
	// maxRetryCount, if positive, is the number of retries that fit on the disk.
	maxRetryCount int
	retryCount    int
	feeds         fakeFeeds
}

type fakeRequest struct {
	id         *pb.RequestID
	submission *wire.Submission
	outcome    *pb.Outcome
	waiters    []func()
}

func startFakeCell(t testing.TB, authority *pki.Authority, index int) *fakeCell {
	credentials, err := authority.Issue(pki.RoleLog)
	require.NoError(t, err)
	cell := &fakeCell{index: index, chain: newTestChain(), term: 1, links: map[*transport.Link]int{}, requests: map[[2]string]*fakeRequest{}}
	for member := range 2 {
		mux, err := transport.Listen("127.0.0.1:0", credentials, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		cell.update(func() { cell.addresses = append(cell.addresses, mux.Addr().String()) })
		server := grpc.NewServer()
		pb.RegisterAdminServer(server, cell)
		pb.RegisterTimelineServer(server, cell)
		pb.RegisterFeedServer(server, &cell.feeds)
		wire.RegisterCellFailuresServer(server, cell)
		go func() { _ = server.Serve(mux.Listener(transport.ChannelControl)) }()
		go func() {
			listener := mux.Listener(transport.ChannelGateway)
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go cell.serveLink(transport.NewLink(connection), member)
			}
		}()
		t.Cleanup(func() { server.Stop(); _ = mux.Close() })
	}
	return cell
}

func (c *fakeCell) describe() config.Cell {
	return config.Cell{Members: []config.Member{{Address: c.addresses[0]}, {Address: c.addresses[1]}}}
}

func (c *fakeCell) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *fakeCell) countRequests() (count int) {
	c.update(func() { count = len(c.requests) })
	return count
}

func (c *fakeCell) countSubmissions() (count int) {
	c.update(func() { count = c.submissionCount })
	return count
}

// electLeader starts a new term on member, or on nobody for -1. The old leader
// announces that it has stopped only in that case, and otherwise stays silent.
func (c *fakeCell) electLeader(member int) {
	c.update(func() {
		c.leaderIndex, c.dropsReplies, c.dropsSubmissions = member, false, false
		if member >= 0 {
			c.term++
		}
		for _, request := range c.requests {
			request.waiters = nil
		}
		for link, linkMember := range c.links {
			if member < 0 || linkMember == member {
				c.announceLocked(link)
			}
		}
	})
}

func (c *fakeCell) changeChain(change func(*pb.Chain)) {
	c.update(func() {
		c.chain = proto.CloneOf(c.chain)
		c.chain.Version++
		change(c.chain)
		for link := range c.links {
			c.announceLocked(link)
		}
	})
}

func (c *fakeCell) announceLocked(link *transport.Link) {
	message := &wire.ToGateway{Leadership: &wire.Leadership{Term: c.term, Leading: c.links[link] == c.leaderIndex}}
	if message.Leadership.Leading {
		message.Chain, message.Leadership.MemberAddresses = c.chain, c.addresses
	}
	_ = link.Send(message)
}

func (c *fakeCell) serveLink(link *transport.Link, member int) {
	defer func() { _ = link.Close() }()
	c.update(func() { c.links[link] = member; c.announceLocked(link) })
	defer c.update(func() { delete(c.links, link) })
	for {
		message := &wire.FromGateway{}
		if link.Receive(message) != nil {
			return
		}
		c.update(func() {
			if member == c.leaderIndex && message.Term == c.term {
				c.handleMessageLocked(link, message)
			}
		})
	}
}

// newAmpleGrant has one class, which no backlog fills.
func newAmpleGrant(sequence uint64, refusalCode string) *wire.Grant {
	stageCount := len(newTestChain().Stages)
	zeros, unlimited := make([]float32, stageCount), slices.Repeat([]float32{1e30}, stageCount)
	tables := &wire.AccountGrant{Backlogs: zeros, BacklogLimits: unlimited, Workers: unlimited, Overloads: zeros}
	return &wire.Grant{
		Sequence: sequence, RefusalCode: refusalCode, Bytes: 1 << 40, LargePayloadBytes: 1 << 40,
		ClassDeadlinesUs: []int64{1e6}, SetupWork: zeros, Accounts: []*wire.AccountGrant{tables, tables, tables},
	}
}

func (c *fakeCell) handleMessageLocked(link *transport.Link, message *wire.FromGateway) {
	if message.Demand != nil {
		_ = link.Send(&wire.ToGateway{Grant: newAmpleGrant(message.Demand.Sequence, c.refusalCode)})
	}
	for _, submission := range message.Submissions {
		c.submissionCount++
		c.payloadBytes += len(submission.Request.Payload)
		stream, key := submission.Request.Stream, submission.Request.Key
		if !c.dropsSubmissions && c.requests[[2]string{stream, key}] == nil && c.fence.Excludes(slot.Hash(stream, key)) {
			answer := &wire.ToGateway{Chain: c.chain, MovedTags: []uint64{submission.Tag}}
			if c.absenceError != nil {
				answer.MovedTags, answer.Replies = nil, []*wire.Reply{{Tag: submission.Tag, Status: c.absenceStatus, Error: c.absenceError}}
			}
			_ = link.Send(answer)
		} else if !c.dropsSubmissions {
			c.handleSubmissionLocked(submission, func(reply *pb.Reply) {
				if reply.Tag = submission.Tag; !c.dropsReplies {
					_ = link.Send(&wire.ToGateway{Replies: []*wire.Reply{wire.PackReply(reply)}})
				}
			})
		}
	}
}

func (c *fakeCell) handleSubmissionLocked(submission *wire.Submission, send func(*pb.Reply)) {
	name := [2]string{submission.Request.Stream, submission.Request.Key}
	request, isDuplicate := c.requests[name]
	isCancel := submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_CANCEL
	isGet := isCancel || submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_GET
	switch {
	case isDuplicate && !isGet && !request.hasContentOf(submission):
		send(&pb.Reply{Status: pb.Status_STATUS_ERROR, Error: &pb.Error{Code: pb.CodeConflict, Message: "the key has other content"}})
		return
	case isDuplicate && isCancel && (submission.RequestId == nil || submission.RequestId.IsSame(request.id)):
		defer request.finish()
	case isDuplicate:
	case isGet:
		send(&pb.Reply{Status: pb.Status_STATUS_ERROR, Error: &pb.Error{Code: pb.CodeNotFound, Message: "no request has this key"}})
		return
	case submission.Mode == wire.SubmissionMode_SUBMISSION_MODE_RESEND_LOOKUP:
		send(&pb.Reply{Status: pb.Status_STATUS_UNKNOWN, Error: &pb.Error{Code: pb.CodeOverloaded, Message: "no room"}})
		return
	default:
		request = &fakeRequest{submission: submission, id: &pb.RequestID{Cell: uint32(c.index), Term: c.term, Sequence: uint64(len(c.requests))}}
		c.requests[name] = request
		if !c.holdsOutcomes {
			defer request.finish()
		}
	}
	sendState := func() {
		reply := &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: request.id, DeadlineUs: request.submission.DeadlineUs, Duplicate: isDuplicate}
		if reply.Outcome = request.outcome; reply.Outcome != nil {
			reply.Status = pb.Status_STATUS_FINISHED
		}
		send(reply)
	}
	sendState()
	if request.outcome == nil && submission.WaitForOutcome {
		request.waiters = append(request.waiters, sendState)
	}
}

func (r *fakeRequest) hasContentOf(submission *wire.Submission) bool {
	hash := ledger.HashContent(r.submission.Request)
	if submission.ContentHash != nil {
		return bytes.Equal(hash[:], submission.ContentHash)
	}
	return bytes.Equal(r.submission.Request.Payload, submission.Request.Payload)
}

func (r *fakeRequest) finish() {
	r.outcome = &pb.Outcome{Result: r.submission.Request.Payload, Stages: []*pb.StageTiming{
		{BudgetUs: 14_000, QueueUs: 1200, RunUs: 11_900, BatchSize: 13, Attempts: 1},
	}}
	if string(r.outcome.Result) == "fail" {
		r.outcome.Result, r.outcome.Error = nil, &pb.Error{Code: pb.CodeStageError, Message: "decode: not a document"}
	}
	for _, sendOutcome := range r.waiters {
		sendOutcome()
	}
	r.waiters = nil
}

func (c *fakeCell) finishRequests() {
	c.update(func() {
		c.holdsOutcomes = false
		for _, request := range c.requests {
			request.finish()
		}
	})
}

func (c *fakeCell) ApplyChain(context.Context, *pb.ApplyChainRequest) (*pb.Chain, error) {
	return nil, status.Error(codes.Aborted, "stale version")
}
