package gateway

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func submitRequests(sdk *client.Client, prefix string, count int) *recorder {
	calls := &recorder{}
	for index := range count {
		sdk.SubmitAsync(client.Request{Stream: "team-a", Key: prefix + strconv.Itoa(index), Payload: []byte("x"), StartedAt: time.Now()}, calls)
	}
	return calls
}

func TestLeaderChangeAnswersEveryOpenCall(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	sdk := dialClient(t, teamToken, g)

	cell.update(func() { cell.holdsOutcomes = true })
	accepted := submitRequests(sdk, "accepted-", 50)
	accepted.waitForCounts(t, 50, 0)
	cell.update(func() { cell.dropsReplies = true })
	committed := submitRequests(sdk, "committed-", 50)
	testwait.Until(t, "the requests commit", func() bool { return cell.countRequests() == 100 })
	cell.update(func() { cell.dropsSubmissions = true })
	lost := submitRequests(sdk, "lost-", 50)
	waitForHTTP := g.postAsync("", "lost-http", "x")
	g.waitForOpenCalls(151)

	cell.electLeader(1)
	testwait.Until(t, "the lost requests are resent", func() bool { return cell.countRequests() == 151 })
	cell.finishRequests()
	for calls, term := range map[*recorder]uint64{accepted: 1, committed: 1, lost: 2} {
		for _, answer := range calls.waitForCounts(t, 50, 50) {
			if answer.Status != client.StatusSucceeded || answer.RequestID.Term != term || answer.Attempts != 1 || answer.Late {
				t.Fatalf("got %+v, expected an on-time success from term %d without a client resend", answer, term)
			}
		}
		if calls.acceptedCount != 50 {
			t.Errorf("HandleAccepted was called %d times, expected 50", calls.acceptedCount)
		}
	}
	waitForHTTP().expect(t, 200, "succeeded")
}

func TestLostProposalIsUnknownAndNeverRefused(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{CommitTimeout: 300 * time.Millisecond})
	cell.update(func() { cell.dropsSubmissions = true })
	waitForAnswer := g.postAsync("", "k", "x")
	testwait.Until(t, "the submission is sent", func() bool { return cell.countSubmissions() == 1 })
	cell.electLeader(-1)
	waitForAnswer().expect(t, 504, "unknown")
	g.post("elapsed_ms=300", "k", "x").expect(t, 504, "unknown")
	g.get("k").expect(t, 504, "unknown")
	g.waitForOpenCalls(0)
}

func TestSDKGetsTheOriginalOutcomeAfterALostReply(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{CommitTimeout: 100 * time.Millisecond})
	cell.update(func() { cell.dropsReplies = true })
	calls := submitRequests(dialClient(t, teamToken, g), "k", 1)
	testwait.Until(t, "the SDK resends", func() bool { return cell.countSubmissions() >= 2 })
	g.setRefusal(cell, pb.CodeOverloaded)
	cell.update(func() { cell.dropsReplies = false })
	answer := calls.waitForCounts(t, 1, 1)[0]
	if answer.Status != client.StatusSucceeded || !answer.Duplicate || answer.Late || cell.countRequests() != 1 {
		t.Errorf("got %+v and %d requests, expected the one original outcome", answer, cell.countRequests())
	}
}

func TestStaleLeaderIsIgnored(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.electLeader(1)
	g.post("elapsed_ms=0", "first", "x").expect(t, 200, "succeeded")
	testwait.Until(t, "both members are linked", func() (isLinked bool) {
		cell.update(func() { isLinked = len(cell.links) == 2 })
		return isLinked
	})
	cell.update(func() {
		for link, member := range cell.links {
			if member == 0 {
				_ = link.Send(&wire.ToGateway{Leadership: &wire.Leadership{Term: 1, Leading: true}, Chain: cell.chain})
			}
		}
	})
	for index := range 20 {
		time.Sleep(2 * time.Millisecond)
		g.post("elapsed_ms=0", strconv.Itoa(index), "x").expect(t, 200, "succeeded")
	}
}

func TestCellWithoutALeaderLeavesTheOthersServing(t *testing.T) {
	cluster := startCluster(t, 2)
	g := cluster.startGateway(Options{})
	sdk := dialClient(t, teamToken, g)
	expectStatus(t, submitRequests(sdk, "k", 100).waitForCounts(t, 0, 100), client.StatusSucceeded)
	secondCellCount := cluster.cells[1].countRequests()
	if secondCellCount < 30 || secondCellCount > 70 {
		t.Fatalf("the second cell holds %d of 100 requests, expected about half", secondCellCount)
	}

	cluster.cells[0].electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	g.send(http.MethodGet, "/readyz", "", "", nil).expect(t, 200, "")
	counts := map[client.Status]int{}
	for _, answer := range submitRequests(sdk, "k", 100).waitForCounts(t, 0, 100) {
		counts[answer.Status]++
	}
	if counts[client.StatusSucceeded] != secondCellCount || counts[client.StatusRefused] != 100-secondCellCount {
		t.Errorf("got %v, expected %d duplicates from the second cell and refusals for the rest", counts, secondCellCount)
	}
}

func TestDrainFinishesOpenCallsAndMovesNewOnes(t *testing.T) {
	cluster := startCluster(t, 1)
	cell := cluster.cell
	draining := cluster.startGateway(Options{DrainDelay: time.Second, DrainTimeout: testTimeout})
	other := cluster.startGateway(Options{})
	sdk := dialClient(t, teamToken, draining, other)
	cell.update(func() { cell.holdsOutcomes = true })
	calls, callCount := &recorder{}, 0
	testwait.Until(t, "both gateways have SDK calls", func() bool {
		sdk.SubmitAsync(client.Request{Stream: "team-a"}, calls)
		callCount++
		return draining.listRoutes()[0].countOpenCalls() > 0 && other.listRoutes()[0].countOpenCalls() > 0
	})
	waitForHTTP := draining.postAsync("", "http", "x")
	testwait.Until(t, "all are accepted", func() bool { return cell.countRequests() == callCount+1 })

	draining.drain()
	draining.waitForState(pb.GatewayState_GATEWAY_STATE_DRAINING)
	draining.send(http.MethodGet, "/readyz", "", "", nil).expect(t, 503, "")
	for ; !draining.isClosing(); callCount++ {
		sdk.SubmitAsync(client.Request{Stream: "team-a"}, calls)
		time.Sleep(time.Millisecond)
	}
	calls.waitForCounts(t, callCount, 0)
	cell.finishRequests()
	expectStatus(t, calls.waitForCounts(t, callCount, callCount), client.StatusSucceeded)
	if answer := waitForHTTP().expect(t, 200, "succeeded"); answer.Late {
		t.Errorf("the HTTP call got %s", answer.body)
	}
	<-draining.stopped
}

func TestDrainTimeoutReportsAcceptedAndTheSDKMovesOn(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, first := cluster.cell, cluster.startGateway(Options{})
	second := cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	calls := submitRequests(dialClient(t, teamToken, first, second), "k", 20)
	calls.waitForCounts(t, 20, 0)
	waitForHTTP := first.postAsync("", "http", "x")
	testwait.Until(t, "all are accepted", func() bool { return cell.countRequests() == 21 })
	first.get("http").expect(t, 202, "accepted")

	first.drain()
	waitForHTTP().expect(t, 202, "accepted")
	<-first.stopped
	cell.finishRequests()
	expectStatus(t, calls.waitForCounts(t, 20, 20), client.StatusSucceeded)
}

func TestWaitingCallNeverGetsTheOutcomeOfALaterRequestWithItsKey(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	waitForAnswer := g.postAsync("", "k", "first")
	testwait.Until(t, "the request commits", func() bool { return cell.countRequests() == 1 })
	// Replies arrive in order, so the POST has its accept once this read has an answer.
	firstID := g.get("k").expect(t, 202, "accepted").RequestID

	// While the gateway is cut off, the request ends, expires and is replaced.
	cell.update(func() {
		cell.requests[[2]string{"team-a", "k"}] = &fakeRequest{
			id: &pb.RequestID{Term: 2}, submission: &wire.Submission{}, outcome: &pb.Outcome{Result: []byte("second")},
		}
	})
	cell.electLeader(1)
	answer := waitForAnswer().expect(t, 202, "accepted")
	require.Equal(t, firstID, answer.RequestID)
	require.Equal(t, pb.CodeNotFound, answer.Error.Code)
}

func TestHandoverWithoutASuccessorEndsInRefusals(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	sdk := dialClient(t, teamToken, g)
	cell.update(func() {
		cell.leaderIndex = -1
		for link := range cell.links {
			_ = link.Send(&wire.ToGateway{Leadership: &wire.Leadership{Term: cell.term, HandedOver: true}})
		}
	})
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	g.waitForDuration(livenessTimeout) // the last grant outlives the leader's liveness by less than this
	expectStatus(t, submitRequests(sdk, "refused-", 10).waitForCounts(t, 0, 10), client.StatusRefused)

	cell.electLeader(1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_SERVING)
	expectStatus(t, submitRequests(sdk, "served-", 10).waitForCounts(t, 0, 10), client.StatusSucceeded)
}
