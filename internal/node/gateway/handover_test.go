package gateway

import (
	"log/slog"
	"net"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// scriptedMember is a log node whose every message a test sends, on a virtual clock.
type scriptedMember struct {
	link         *transport.Link
	lastSequence uint64
	keys         []string
	tags         []uint64
	// abandonedTags has those of all messages.
	abandonedTags []uint64
}

func connectMember(r *route) *scriptedMember {
	gatewayEnd, memberEnd := net.Pipe()
	gatewayLink, member := transport.NewLink(gatewayEnd), &scriptedMember{link: transport.NewLink(memberEnd)}
	go func() {
		_ = r.serveLink("member", gatewayLink, transport.NewMemberSet(transport.Dialer{}, transport.ChannelGateway, 0, nil, nil, nil))
	}()
	go func() {
		for message := new(wire.FromGateway); member.link.Receive(message) == nil; message = new(wire.FromGateway) {
			member.lastSequence = max(member.lastSequence, message.Demand.GetSequence())
			member.abandonedTags = append(member.abandonedTags, message.AbandonedTags...)
			for _, submission := range message.Submissions {
				member.keys, member.tags = append(member.keys, submission.Request.Key), append(member.tags, submission.Tag)
			}
		}
	}()
	return member
}

func (m *scriptedMember) send(message *wire.ToGateway) {
	_ = m.link.Send(message)
	synctest.Wait()
}

func (m *scriptedMember) beginTerm(term uint64) {
	m.send(&wire.ToGateway{Leadership: &wire.Leadership{Term: term, Leading: true}, Chain: newTestChain()})
}

func (m *scriptedMember) grantCredit(refusalCode string) {
	m.send(&wire.ToGateway{Grant: newAmpleGrant(m.lastSequence, refusalCode)})
}

// acceptAll answers every submission that has not been answered.
func (m *scriptedMember) acceptAll() {
	message := &wire.ToGateway{}
	for _, tag := range m.tags {
		message.Replies = append(message.Replies, &wire.Reply{Tag: tag, Status: pb.Status_STATUS_ACCEPTED, Term: 1, Sequence: tag})
	}
	m.tags = nil
	m.send(message)
}

func (m *scriptedMember) disconnect() {
	_ = m.link.Close()
	synctest.Wait()
}

// changeLeader submits one request after each step of a leader change. It returns
// the number of refusals and the keys that reached the successor.
func changeLeader(t *testing.T, isPlanned, isSuccessorFirst bool) (refusalCount int, successorKeys []string) {
	g := New(Options{Cells: make([]config.Cell, 1), Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
	r, replies := g.listRoutes()[0], make(replyChannel, 16)
	previous, successor := connectMember(r), connectMember(r)
	defer successor.disconnect()
	steps := []func(){
		func() { previous.beginTerm(1); previous.grantCredit("") },
		func() { previous.send(&wire.ToGateway{Leadership: &wire.Leadership{Term: 1, HandedOver: isPlanned}}) },
		previous.disconnect,
		func() {
			successor.send(&wire.ToGateway{Leadership: &wire.Leadership{Term: 2, Leading: true, HandedOver: isPlanned}, Chain: newTestChain()})
		},
		func() { successor.grantCredit(pb.CodeUnavailable) }, // no dispatcher has answered it yet
		func() { // only the first stage's has
			grant := newAmpleGrant(successor.lastSequence, "")
			grant.UnavailableStages = 1 << 1
			successor.send(&wire.ToGateway{Grant: grant})
		},
		func() { successor.grantCredit("") },
	}
	if isSuccessorFirst {
		steps[1], steps[2], steps[3] = steps[3], steps[1], steps[2]
	}
	for index, step := range steps {
		step()
		message := &pb.Call{Request: &pb.Request{Stream: "team-a", Key: strconv.Itoa(index)}}
		c, cause := g.newCall(&pb.Token{Streams: []string{"*"}}, message, g.getTime())
		if cause != nil {
			t.Fatal(cause)
		}
		c.responder = replies
		r.startCalls(c)
		time.Sleep(admission.DemandInterval)
		r.handleTick()
		synctest.Wait()
	}
	return len(replies), slices.Sorted(slices.Values(successor.keys)) // resends have no order
}

func TestPlannedHandoverRefusesNothing(t *testing.T) {
	for _, isSuccessorFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			refusalCount, keys := changeLeader(t, true, isSuccessorFirst)
			require.Zero(t, refusalCount, "isSuccessorFirst=%v", isSuccessorFirst)
			require.Equal(t, []string{"0", "1", "2", "3", "4", "5", "6"}, keys)
		})
	}
}

func TestUnplannedLeaderChangeRefusesUntilTheSuccessorGrantsCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusalCount, keys := changeLeader(t, false, false)
		if expected := []string{"0", "6"}; refusalCount != 5 || !slices.Equal(keys, expected) {
			t.Errorf("%d requests were refused and the successor got %v; expected 5 and %v", refusalCount, keys, expected)
		}
	})
}

func TestOpenCallsReachASuccessorByUrgencyAndAWindowAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = maxLookupsInFlight + 100
		g := New(Options{Cells: make([]config.Cell, 1), Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
		r, replies := g.listRoutes()[0], make(replyChannel, 2*callCount)
		previous, successor := connectMember(r), connectMember(r)
		defer successor.disconnect()
		previous.beginTerm(1)
		previous.grantCredit("")
		for index := range callCount {
			deadline := time.Hour - time.Duration(index)*time.Second
			message := &pb.Call{Request: &pb.Request{Stream: "team-a", Key: strconv.Itoa(index)}, WaitForOutcome: true, DeadlineUs: deadline.Microseconds()}
			c, cause := g.newCall(&pb.Token{Streams: []string{"*"}}, message, g.getTime())
			require.Nil(t, cause)
			c.responder = replies
			r.startCalls(c)
		}
		synctest.Wait()
		previous.acceptAll()
		previous.disconnect()

		successor.beginTerm(2)
		require.Len(t, successor.keys, maxLookupsInFlight)
		successor.acceptAll()
		slices.Reverse(successor.keys)
		require.Equal(t, previous.keys, successor.keys)
	})
}

func TestOnlySubmissionsInQuickSuccessionWaitForOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Options{Cells: make([]config.Cell, 2), Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
		r, replies := g.listRoutes()[0], make(replyChannel, 16)
		leader := connectMember(r)
		defer leader.disconnect()
		leader.beginTerm(1)
		leader.grantCredit("")
		time.Sleep(g.getWriteInterval())
		for _, key := range []string{"a", "b", "c"} {
			c, cause := g.newCall(&pb.Token{Streams: []string{"*"}}, &pb.Call{Request: &pb.Request{Stream: "team-a", Key: key}}, g.getTime())
			require.Nil(t, cause)
			c.responder = replies
			r.startCalls(c)
			synctest.Wait()
			if key == "b" {
				require.Equal(t, []string{"a"}, leader.keys)
			}
		}
		time.Sleep(g.getWriteInterval())
		synctest.Wait()
		require.Equal(t, []string{"a", "b", "c"}, leader.keys)
	})
}
