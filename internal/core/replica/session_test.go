package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

const none, standby, active = wire.ShardRole_SHARD_ROLE_NONE, wire.ShardRole_SHARD_ROLE_STANDBY, wire.ShardRole_SHARD_ROLE_ACTIVE

// testSession names each link by its address.
type testSession struct{ *Session[string] }

func newTestSession(addresses ...string) testSession {
	s := testSession{NewSession[string](&wire.WorkerHello{}, []string{"seed"})}
	for _, address := range addresses {
		s.AddLink(address, address)
	}
	s.TakeSends()
	return s
}

func (s testSession) receiveClaim(link string, exemptAddresses ...string) {
	s.HandleMessage(0, link, &wire.ToWorker{Claim: &wire.Claim{ExemptAddresses: exemptAddresses}})
}

func (s testSession) receiveRedirect(link string, epoch uint64, address string) {
	s.HandleMessage(0, link, &wire.ToWorker{Redirect: &wire.Redirect{Epoch: epoch, Address: address}})
}

// takeJoin returns the link on which the worker joins once it is idle, or "".
func (s testSession) takeJoin() string {
	s.TakeSends()
	s.StartBatch(0)
	for _, send := range s.TakeSends() {
		if send.Message.Join != nil {
			return send.Link
		}
	}
	return ""
}

func (s testSession) receiveBatch(link string, epoch, id uint64) {
	s.HandleMessage(0, link, &wire.ToWorker{Batch: &wire.Batch{Epoch: epoch, Id: id}})
}

func (s testSession) receiveDirectory(link string, role wire.ShardRole, addresses ...string) {
	s.HandleMessage(0, link, &wire.ToWorker{Directory: &wire.Directory{Role: role, Addresses: addresses}})
}

func (s testSession) takeSortedAddresses() []string {
	return slices.Compact(slices.Sorted(slices.Values(s.TakeAddresses())))
}

func (s testSession) takeRevokedIDs() (ids []uint64) {
	for _, send := range s.TakeSends() {
		if id := send.Message.RevokedBatch; id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestQueuedBatchRunsOrIsRevokedButNeverBoth(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(testSession)
		isRevoked bool
	}{
		"a claim":                     {func(s testSession) { s.receiveClaim("b") }, false},
		"a redirect":                  {func(s testSession) { s.receiveRedirect("a", 1, "b") }, false},
		"a revocation by another":     {func(s testSession) { s.HandleMessage(0, "b", &wire.ToWorker{RevokeBatch: 2}) }, false},
		"a revocation of the running": {func(s testSession) { s.HandleMessage(0, "a", &wire.ToWorker{RevokeBatch: 1}) }, false},
		"a drain":                     {func(s testSession) { s.Leave() }, false},
		"a revocation":                {func(s testSession) { s.HandleMessage(0, "a", &wire.ToWorker{RevokeBatch: 2}) }, true},
		"the end of the link":         {func(s testSession) { s.CloseLink("a") }, true},
		"an unavailable handler":      {func(s testSession) { s.MarkUnavailable(0) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSession("a", "b")
			s.receiveClaim("a")
			s.StartBatch(0)
			s.receiveBatch("a", 1, 1)
			s.receiveBatch("a", 1, 2)
			running, _ := s.StartBatch(0)
			require.EqualValues(t, 1, running.Id)

			test.interrupt(s)
			_, isStarted := s.StartBatch(0)
			require.Equal(t, !test.isRevoked, isStarted)
			require.Equal(t, map[bool][]uint64{true: {2}}[test.isRevoked], s.takeRevokedIDs())
		})
	}
}

func TestWorkerChangesItsShardOnlyForACause(t *testing.T) {
	closing := &wire.ToWorker{Directory: &wire.Directory{IsClosing: true}}
	for name, test := range map[string]struct {
		change   func(testSession)
		expected string
	}{
		"another active shard":           {func(s testSession) { s.receiveDirectory("b", active) }, ""},
		"a claim that exempts the shard": {func(s testSession) { s.receiveClaim("b", "a") }, ""},
		"a redirect of another epoch":    {func(s testSession) { s.receiveRedirect("a", 2, "b") }, ""},
		"a redirect by another host":     {func(s testSession) { s.receiveRedirect("b", 1, "b") }, ""},
		"a claim":                        {func(s testSession) { s.receiveClaim("b", "c") }, "b"},
		"a redirect":                     {func(s testSession) { s.receiveRedirect("a", 1, "b") }, "b"},
		"a redirect without a link":      {func(s testSession) { s.receiveRedirect("a", 1, "c") }, "a"},
		"the loss of the role":           {func(s testSession) { s.receiveDirectory("a", none) }, "b"},
		"a closing shard":                {func(s testSession) { s.HandleMessage(0, "a", closing) }, "b"},
		"a closed link":                  {func(s testSession) { s.CloseLink("a") }, "b"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSession("a", "b")
			s.receiveDirectory("b", standby)
			s.receiveDirectory("a", active)
			require.Equal(t, "a", s.takeJoin())
			test.change(s)
			require.Equal(t, test.expected, s.takeJoin())
		})
	}
}

func TestHealthTravelsWithTheWorker(t *testing.T) {
	s := newTestSession("a", "b")
	s.receiveClaim("a")
	s.takeJoin()
	for _, status := range []wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_RETRYABLE, wire.ItemStatus_ITEM_STATUS_FAILED, wire.ItemStatus_ITEM_STATUS_IN_DOUBT} {
		s.receiveBatch("a", 1, 1)
		batch, _ := s.StartBatch(0)
		s.FinishBatch(0, 0, batch, &wire.BatchResult{Statuses: []wire.ItemStatus{status}})
	}
	s.receiveClaim("b")
	s.TakeSends()
	s.StartBatch(0)
	join := s.TakeSends()[0].Message.Join
	require.Equal(t, []uint32{3, 1}, []uint32{join.CompletedBatches, join.FailedBatches})
}

func TestLinkToAFormerShardStaysUntilItsRelease(t *testing.T) {
	s := newTestSession("old", "new")
	s.receiveClaim("old")
	s.takeJoin()
	s.receiveDirectory("new", active, "new")
	require.Equal(t, []string{"new", "old", "seed"}, s.takeSortedAddresses(), "the old host may still send batches")
	s.HandleMessage(0, "old", &wire.ToWorker{ReleasedEpoch: 1})
	require.Equal(t, []string{"new", "seed"}, s.takeSortedAddresses())
}

func TestWorkerAsksTheSeedsUnlessAShardHearsEveryCell(t *testing.T) {
	s := newTestSession("a")
	s.SetSeeds([]string{"backup", "seed"})
	s.HandleMessage(0, "a", &wire.ToWorker{Directory: &wire.Directory{Role: active, Addresses: []string{"a"}, IsCellMissing: true}})
	require.Equal(t, []string{"a", "backup", "seed"}, s.takeSortedAddresses())
	s.receiveDirectory("a", active, "a")
	require.Equal(t, []string{"a", "backup"}, s.takeSortedAddresses())
	s.CloseLink("a")
	require.Equal(t, []string{"a", "backup", "seed"}, s.takeSortedAddresses())
}

// A host that is cut off must not hide the shards that the others use.
func TestWorkerFollowsTheDirectoriesOfAllOpenLinks(t *testing.T) {
	s := newTestSession("seed", "isolated")
	s.receiveDirectory("isolated", none, "isolated")
	s.receiveDirectory("seed", none, "a")
	require.Equal(t, []string{"a", "isolated", "seed"}, s.takeSortedAddresses())
	s.CloseLink("isolated")
	require.Equal(t, []string{"a", "seed"}, s.takeSortedAddresses())
	s.CloseLink("seed")
	require.Equal(t, []string{"a"}, s.ListKnownAddresses(), "the last directory stays, in case the seeds are gone")
}

func TestWorkerLeavesOnlyOnceEveryHostThatItJoinedHasAnswered(t *testing.T) {
	s := newTestSession("old", "new", "standby")
	s.receiveClaim("old")
	s.takeJoin()
	s.receiveClaim("new")
	s.Leave()
	require.False(t, s.HasLeft(), "a batch of the old host may be in transit")
	s.receiveBatch("old", 1, 7)
	s.HandleMessage(0, "old", &wire.ToWorker{ReleasedEpoch: 1})
	require.True(t, s.HasLeft())
	require.Equal(t, []uint64{7}, s.takeRevokedIDs())
}

func TestLeaderIsDialledOnlyWhileItGetsReports(t *testing.T) {
	s := newTestSession("a")
	s.receiveDirectory("a", active, "a")
	s.takeJoin()
	require.Equal(t, []string{"a", "seed"}, s.takeSortedAddresses())
	finishBatch := func(now time.Duration, forwardings ...*wire.Forwarding) {
		s.HandleMessage(now, "a", &wire.ToWorker{Batch: &wire.Batch{Epoch: 1, Id: 1, Accepts: [][]byte{nil}, IsTransactional: []bool{false}, Forwardings: forwardings}})
		batch, _ := s.StartBatch(0)
		result := wire.NewBatchResult(1)
		result.Statuses[0] = wire.ItemStatus_ITEM_STATUS_RETRYABLE
		s.FinishBatch(now, now, batch, result)
	}
	transfer := &wire.Transfer{Items: []*wire.Item{{Route: []uint32{0}}}}
	finishBatch(0, &wire.Forwarding{Address: "leader", IsToLeader: true, Transfer: transfer, Indexes: []uint32{0}, QueueUs: []uint32{0}})
	require.Equal(t, []string{"a", "leader", "seed"}, s.takeSortedAddresses())
	require.True(t, s.IsOptional("leader"))
	require.False(t, s.IsOptional("a"))
	finishBatch(leaderLinkTime + time.Second)
	require.Equal(t, []string{"a", "seed"}, s.takeSortedAddresses())
}

func TestLeaderIsToldOfStagesOnlyOnceItIsAShard(t *testing.T) {
	s := testSession{NewSession[string](&wire.WorkerHello{Stages: []*wire.HostedStage{{Name: "first"}, {Name: "second"}}}, nil)}
	takeToldLinks := func() (links []string) {
		for _, send := range s.TakeSends() {
			if send.Message.SlotStatus != nil {
				links = append(links, send.Link)
			}
		}
		return links
	}
	s.AddLink("a", "a")
	s.receiveDirectory("a", active, "a")
	s.markLeaderUsed(0, "leader")
	s.AddLink("leader", "leader")
	s.TakeSends()
	s.HandleMessage(0, "a", &wire.ToWorker{Claim: &wire.Claim{Stage: 1}})
	require.Equal(t, []string{"a"}, takeToldLinks())
	s.receiveDirectory("a", active, "a", "leader")
	require.Equal(t, []string{"leader"}, takeToldLinks())
}

func TestRecoveredHandlerDoesNotEndADrain(t *testing.T) {
	for isDraining, expectedLink := range map[bool]string{false: "a", true: ""} {
		s := newTestSession("a")
		s.receiveDirectory("a", active)
		require.Equal(t, "a", s.takeJoin())
		if s.MarkUnavailable(0); isDraining {
			s.Leave()
		}
		s.MarkAvailable(0)
		require.Equal(t, expectedLink, s.takeJoin())
	}
}
