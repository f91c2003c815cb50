package cell_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/wallclock"
)

const (
	streamName = "team"
	// deadline is never reached by a test, and linkTimeout only by a failing one.
	deadline    = time.Hour
	linkTimeout = time.Minute
)

// testCell runs one log node of a cell in the test's process. A test acts as its
// gateways and workers, and so decides every message that the node receives.
type testCell struct {
	// zone takes effect at the next start.
	zone string

	// readWallClock may be nil.
	readWallClock func() wallclock.Interval
	t             *testing.T
	layout        provision.Layout
	name, address string
	stop          func()
	node          *cell.Node
}

// startCell starts a cell of one member.
func startCell(t *testing.T, effects ...string) *testCell { return startMembers(t, 1, effects...)[0] }

// startMembers starts a chain with one stage per effect mode, named stage-0 and so on.
func startMembers(t *testing.T, memberCount int, effects ...string) (members []*testCell) {
	t.Parallel()
	content := fmt.Sprintf("streams: [{name: %s, deadline: %v}]\nstages:\n", streamName, deadline)
	for index, effect := range effects {
		content += fmt.Sprintf("- {name: stage-%d, effect: %s, timeout: %v}\n", index, effect, linkTimeout)
	}
	file, err := config.Parse([]byte(content))
	require.NoError(t, err)
	ports, layout, cells := new(localcluster.PortSet), provision.Layout(filepath.Join(t.TempDir(), "cluster")), make([]config.Cell, 1)
	t.Cleanup(ports.ReleaseAll)
	for index := range memberCount {
		c := &testCell{t: t, layout: layout, name: fmt.Sprintf("log-%d", index)}
		c.address, err = ports.ReserveAny()
		require.NoError(t, err)
		members, cells[0].Members = append(members, c), append(cells[0].Members, config.Member{Name: c.name, Address: c.address})
	}
	require.NoError(t, provision.Create(layout, provision.Options{Chain: file.Chain(), Cells: cells}))
	for _, c := range members {
		c.start()
		t.Cleanup(func() { c.stop() })
	}
	return members
}

func (c *testCell) loadRole(role pki.Role) *config.Node {
	node, err := config.LoadNode(c.layout.GetRoleDirectory(role))
	require.NoError(c.t, err)
	return node
}

func (c *testCell) start() {
	cluster := c.loadRole(pki.RoleLog)
	node, err := cell.Open(cell.Options{
		Cluster: cluster, Name: c.name, DataDirectory: c.layout.GetDataDirectory(c.name), ReadWallClock: c.readWallClock,
		Dialer: transport.Dialer{Credentials: cluster.Credentials, Name: c.name, Zone: c.zone},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
	})
	require.NoError(c.t, err)
	c.node = node
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	c.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; !errors.Is(err, cell.ErrAborted) {
			assert.NoError(c.t, err)
		}
	})
}

// restart begins a new term from the disk alone: a lone member has no successor.
func (c *testCell) restart() {
	c.stop()
	c.start()
}

func (c *testCell) dial(role pki.Role, channel transport.Channel, hello transport.Message) *transport.Link {
	connection, err := transport.Dialer{Credentials: c.loadRole(role).Credentials}.Dial(c.t.Context(), c.address, channel)
	require.NoError(c.t, err)
	link := transport.NewLink(connection)
	timer := time.AfterFunc(linkTimeout, func() { _ = link.Close() })
	c.t.Cleanup(func() {
		timer.Stop()
		_ = link.Close()
	})
	require.NoError(c.t, link.Write(hello))
	return link
}

type testGateway struct {
	t       *testing.T
	link    *transport.Link
	term    uint64
	lastTag uint64
	// unread holds, by tag, the replies that have arrived, oldest first.
	unread map[uint64][]*pb.Reply
}

func (c *testCell) connectGateway() *testGateway {
	hello := &wire.FromGateway{Hello: &wire.GatewayHello{Name: "gateway", CellCount: 1}}
	g := &testGateway{t: c.t, link: c.dial(pki.RoleGateway, transport.ChannelGateway, hello), unread: map[uint64][]*pb.Reply{}}
	for g.term == 0 {
		g.receiveMessage()
	}
	return g
}

func (g *testGateway) receiveMessage() {
	var message wire.ToGateway
	require.NoError(g.t, g.link.Receive(&message))
	if message.Leadership.GetLeading() {
		g.term = message.Leadership.Term
	}
	replies, err := wire.UnpackReplies(0, message.Replies)
	for _, reply := range replies {
		reply.Outcome = reply.Outcome.WithStages()
	}
	require.NoError(g.t, err)
	for _, reply := range replies {
		g.unread[reply.Tag] = append(g.unread[reply.Tag], reply)
	}
}

func (g *testGateway) newSubmission(mode wire.SubmissionMode, key, payload string) *wire.Submission {
	g.lastTag++
	return &wire.Submission{
		Tag: g.lastTag, Mode: mode, WaitForOutcome: true, DeadlineUs: deadline.Microseconds(), RemainingUs: deadline.Microseconds(),
		Request: &pb.Request{Stream: streamName, Key: key, Payload: []byte(payload)},
	}
}

func (g *testGateway) send(submissions ...*wire.Submission) {
	require.NoError(g.t, g.link.Write(&wire.FromGateway{Term: g.term, Submissions: submissions}))
}

func (g *testGateway) receiveReply(submission *wire.Submission) *pb.Reply {
	for len(g.unread[submission.Tag]) == 0 {
		g.receiveMessage()
	}
	replies := g.unread[submission.Tag]
	g.unread[submission.Tag] = replies[1:]
	return replies[0]
}

// receiveLastReply skips the accept.
func (g *testGateway) receiveLastReply(submission *wire.Submission) *pb.Reply {
	for {
		if reply := g.receiveReply(submission); reply.Status != pb.Status_STATUS_ACCEPTED {
			return reply
		}
	}
}

// submit returns once key is accepted.
func (g *testGateway) submit(key, payload string) *wire.Submission {
	submission := g.newSubmission(modeAccept, key, payload)
	g.send(submission)
	require.Equal(g.t, pb.Status_STATUS_ACCEPTED, g.receiveReply(submission).Status)
	return submission
}

func (g *testGateway) call(mode wire.SubmissionMode, key, payload string) *pb.Reply {
	submission := g.newSubmission(mode, key, payload)
	g.send(submission)
	return g.receiveLastReply(submission)
}

type testWorker struct {
	t           *testing.T
	link        *transport.Link
	stage       string
	incarnation uint64
}

// connectWorker joins the member, once the stage is placed on it.
func (c *testCell) connectWorker(stage string) *testWorker {
	w := c.dialWorker(stage, rand.Uint64())
	w.receiveUntil(func(message *wire.ToWorker) bool {
		return message.Directory.GetRole() == wire.ShardRole_SHARD_ROLE_ACTIVE
	})
	w.send(&wire.FromWorker{Join: &wire.Join{Epoch: 1}})
	return w
}

func (c *testCell) dialWorker(stage string, incarnation uint64) *testWorker {
	hello := &wire.FromWorker{Hello: &wire.WorkerHello{Name: "worker", Stages: []*wire.HostedStage{{Name: stage}}, Incarnation: incarnation}}
	return &testWorker{t: c.t, link: c.dial(pki.RoleWorker, transport.ChannelWorker, hello), stage: stage, incarnation: incarnation}
}

func (w *testWorker) send(message *wire.FromWorker) { require.NoError(w.t, w.link.Write(message)) }

func (w *testWorker) receiveUntil(isExpected func(*wire.ToWorker) bool) *wire.ToWorker {
	for {
		message := new(wire.ToWorker)
		require.NoError(w.t, w.link.Receive(message))
		if message.IsPing {
			w.send(&wire.FromWorker{IsPingAnswer: true})
		}
		if isExpected(message) {
			return message
		}
	}
}

// receiveBatch requires the next batch to hold only the request called key. A worker answers pings only while
// the test waits for it, so the host may have released it as silent. It then joins again, as a real one does.
func (w *testWorker) receiveBatch(key string) *wire.Batch {
	w.t.Helper()
	batch := w.receiveUntil(func(message *wire.ToWorker) bool {
		if message.ReleasedEpoch != 0 {
			w.send(&wire.FromWorker{Join: &wire.Join{Epoch: message.ReleasedEpoch + 1}})
		}
		return message.Batch != nil
	}).Batch
	require.Len(w.t, batch.Accepts, 1)
	accept, err := new(wire.AcceptDecoder).Decode(batch.Accepts[0])
	require.NoError(w.t, err)
	require.Equal(w.t, key, accept.Request.Key)
	return batch
}

// sendResult returns one successful item per output, each with effect.
func (w *testWorker) sendResult(batch *wire.Batch, effect string, outputs ...string) {
	result := wire.NewBatchResult(len(outputs))
	result.Epoch, result.Id, result.RunUs = batch.Epoch, batch.Id, 1000
	for index, output := range outputs {
		result.Outputs[index], result.Effects[index] = []byte(output), []byte(effect)
	}
	w.send(&wire.FromWorker{Result: result})
}

func (w *testWorker) runBatch(key, output string) {
	w.t.Helper()
	w.sendResult(w.receiveBatch(key), "", output)
}
