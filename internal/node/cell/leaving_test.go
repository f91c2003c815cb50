package cell_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// findFirst returns the first of members on whose link isFound reads the expected message.
func findFirst(members []*testCell, dial func(*testCell) *transport.Link, isFound func(*transport.Link) (bool, error)) *testCell {
	found := make(chan *testCell, len(members))
	for _, member := range members {
		link := dial(member)
		defer link.Close()
		go func() {
			isExpected, err := isFound(link)
			for !isExpected && err == nil {
				isExpected, err = isFound(link)
			}
			if isExpected {
				found <- member
			}
		}()
	}
	return <-found
}

func waitForLeader(members []*testCell) *testCell {
	return findFirst(members, func(member *testCell) *transport.Link {
		return member.dial(pki.RoleGateway, transport.ChannelGateway, &wire.FromGateway{Hello: &wire.GatewayHello{CellCount: 1}})
	}, func(link *transport.Link) (bool, error) {
		message := new(wire.ToGateway)
		err := link.Receive(message)
		return message.Leadership.GetLeading(), err
	})
}

// waitForDispatcher returns a member that is not the leader, once stage-0 is placed on it.
func waitForDispatcher(members []*testCell, leader *testCell) *testCell {
	return findFirst(without(members, leader), func(member *testCell) *transport.Link { return member.dialWorker("stage-0", 0).link },
		func(link *transport.Link) (bool, error) {
			message := new(wire.ToWorker)
			err := link.Receive(message)
			return message.Directory.GetRole() == wire.ShardRole_SHARD_ROLE_ACTIVE, err
		})
}

func without(members []*testCell, removed *testCell) []*testCell {
	return slices.DeleteFunc(slices.Clone(members), func(member *testCell) bool { return member == removed })
}

// handOver stops leader, and returns its successor.
func handOver(members []*testCell, leader *testCell) *testCell {
	go leader.stop()
	return waitForLeader(without(members, leader))
}

func TestSuccessorTakesTheResultOfABatchThatStartedBeforeItsTerm(t *testing.T) {
	for _, effect := range []string{"none", "at_most_once"} {
		t.Run(effect, func(t *testing.T) {
			members := startMembers(t, 3, effect)
			leader := waitForLeader(members)
			leader.connectGateway().submit("k", "payload")
			worker := waitForDispatcher(members, leader).connectWorker("stage-0")
			batch := worker.receiveBatch("k")
			gateway := handOver(members, leader).connectGateway()
			worker.sendResult(batch, "", "result")
			requireResult(t, "result", gateway.call(modeGet, "k", ""))
		})
	}
}

func TestStoppingMemberMovesItsStageAndAwaitsAnAtMostOnceBatch(t *testing.T) {
	members := startMembers(t, 3, "at_most_once")
	leader := waitForLeader(members)
	gateway, host := leader.connectGateway(), waitForDispatcher(members, leader)
	slow, worker := gateway.submit("slow", "payload"), host.connectWorker("stage-0")
	batch := worker.receiveBatch("slow")
	go host.stop()

	next := gateway.submit("next", "payload")
	waitForDispatcher(without(members, host), leader).connectWorker("stage-0").runBatch("next", "from the new host")
	requireResult(t, "from the new host", gateway.receiveLastReply(next))
	worker.sendResult(batch, "", "from the old host")
	requireResult(t, "from the old host", gateway.receiveLastReply(slow))
}

func TestSuccessorKnowsTheKeysOfFinishedAndWaitingRequests(t *testing.T) {
	members := startMembers(t, 3, "none")
	leader := waitForLeader(members)
	gateway, worker := leader.connectGateway(), waitForDispatcher(members, leader).connectWorker("stage-0")
	finished := gateway.submit("finished", "payload")
	worker.runBatch("finished", "result")
	requireResult(t, "result", gateway.receiveLastReply(finished))
	_ = worker.link.Close()
	gateway.submit("waiting", "payload")

	gateway = handOver(members, leader).connectGateway()
	requireResult(t, "result", gateway.call(modeAccept, "finished", "payload"))
	require.Equal(t, pb.CodeConflict, gateway.call(modeAccept, "waiting", "other").Error.GetCode())
}

func TestTwoStoppingMembersDoNotKeepHandingOverToEachOther(t *testing.T) {
	members := startMembers(t, 3, "none")
	leader := waitForLeader(members)
	firstTerm := leader.connectGateway().term
	successor := handOver(members, leader)
	// The third member is down, so that the two have no other choice.
	members[slices.IndexFunc(members, func(member *testCell) bool { return member != leader && member != successor })].stop()
	successor.stop()
	leader.stop()
	for _, member := range members {
		member.start()
	}
	// Each makes two handovers at most. The rest is for the restart and for unplanned elections.
	require.Less(t, waitForLeader(members).connectGateway().term, firstTerm+20)
}

func TestStoppingMajorityAwaitsAnAtMostOnceBatch(t *testing.T) {
	members := startMembers(t, 3, "at_most_once")
	leader := waitForLeader(members)
	leader.connectGateway().submit("slow", "payload")
	worker := waitForDispatcher(members, leader).connectWorker("stage-0")
	batch := worker.receiveBatch("slow")
	var stops sync.WaitGroup
	for _, member := range members {
		stops.Go(member.stop)
	}
	time.Sleep(3 * time.Second) // the batch outlasts the stop of a member that hosts no stage
	worker.sendResult(batch, "", "result")
	stops.Wait()
	for _, member := range members {
		member.start()
	}
	requireResult(t, "result", waitForLeader(members).connectGateway().call(modeGet, "slow", ""))
}

func TestReadIsLeftToTheNextLeaderOnceTheTermHasEnded(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	require.False(t, c.node.AnswersReadOfEndedTerm())
}
