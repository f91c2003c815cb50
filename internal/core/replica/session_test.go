package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// testSession names each link by its address.
type testSession struct{ *Session[string] }

func newTestSession(addresses ...string) testSession {
	s := testSession{NewSession[string](&wire.WorkerHello{}, []string{"seed"}, nil)}
	for _, address := range addresses {
		s.AddLink(address, address)
	}
	s.TakeSends()
	return s
}

func (s testSession) receiveClaim(link string, epoch uint64, isActive bool) {
	s.HandleMessage(0, link, &wire.ToWorker{Claim: &wire.Claim{Epoch: epoch, IsActive: isActive}})
}

func (s testSession) receiveBatch(link string, epoch, id uint64) {
	s.HandleMessage(0, link, &wire.ToWorker{Batch: &wire.Batch{Epoch: epoch, Id: id}})
}

func (s testSession) receiveDirectory(link string, version uint64, addresses ...string) {
	s.HandleMessage(0, link, &wire.ToWorker{Directory: &wire.Directory{Version: version, Addresses: addresses}})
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
		"a lower claim":               {func(s testSession) { s.receiveClaim("b", 4, true) }, false},
		"a revocation by another":     {func(s testSession) { s.HandleMessage(0, "b", &wire.ToWorker{RevokeBatch: 2}) }, false},
		"a revocation of the running": {func(s testSession) { s.HandleMessage(0, "a", &wire.ToWorker{RevokeBatch: 1}) }, false},
		"a drain":                     {func(s testSession) { s.Leave() }, false},
		"a revocation":                {func(s testSession) { s.HandleMessage(0, "a", &wire.ToWorker{RevokeBatch: 2}) }, true},
		"a higher claim":              {func(s testSession) { s.receiveClaim("b", 6, true) }, true},
		"a later epoch of the host":   {func(s testSession) { s.receiveClaim("a", 6, true) }, true},
		"the end of the claim":        {func(s testSession) { s.receiveClaim("a", 5, false) }, true},
		"the end of the link":         {func(s testSession) { s.CloseLink("a") }, true},
		"an unavailable handler":      {func(s testSession) { s.MarkUnavailable() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSession("a", "b")
			s.receiveClaim("a", 5, true)
			s.StartBatch()
			s.receiveBatch("a", 5, 1)
			s.receiveBatch("a", 5, 2)
			running, _ := s.StartBatch()
			require.EqualValues(t, 1, running.Id)

			test.interrupt(s)
			_, isStarted := s.StartBatch()
			require.Equal(t, !test.isRevoked, isStarted)
			require.Equal(t, map[bool][]uint64{true: {2}}[test.isRevoked], s.takeRevokedIDs())
		})
	}
}

func TestLinkToAFormerDispatcherStaysUntilItsRelease(t *testing.T) {
	s := newTestSession("old", "new")
	s.receiveClaim("old", 1, true)
	s.receiveDirectory("new", 2, "new")
	s.receiveClaim("new", 2, true)
	require.Equal(t, []string{"new", "old"}, s.takeSortedAddresses(), "the old host may still send batches")
	s.receiveClaim("old", 1, false)
	require.Equal(t, []string{"new", "old"}, s.takeSortedAddresses(), "the old host may still await answers")
	s.receiveClaim("old", 0, false)
	require.Equal(t, []string{"new"}, s.takeSortedAddresses())
}

func TestWorkerWithoutADispatcherAsksTheSeeds(t *testing.T) {
	s := newTestSession("a")
	s.receiveDirectory("a", 1, "a")
	s.receiveClaim("a", 1, true)
	require.Equal(t, []string{"a"}, s.takeSortedAddresses())
	s.CloseLink("a")
	require.Equal(t, []string{"a", "seed"}, s.takeSortedAddresses())
}

func TestWorkerAsksTheSeedsWhileItsHostMissesACell(t *testing.T) {
	s := newTestSession("a")
	s.receiveClaim("a", 1, true)
	s.HandleMessage(0, "a", &wire.ToWorker{Directory: &wire.Directory{Version: 1, Addresses: []string{"a"}, IsCellMissing: true}})
	require.Equal(t, []string{"a", "seed"}, s.takeSortedAddresses())
	s.receiveDirectory("a", 1, "a")
	require.Equal(t, []string{"a"}, s.takeSortedAddresses())
}

// A coordinator that is cut off can issue versions that no other node ever learns.
func TestDirectoryEndsWithItsLink(t *testing.T) {
	s := newTestSession("seed", "isolated")
	s.receiveDirectory("isolated", 9, "isolated")
	s.receiveDirectory("seed", 5, "a")
	require.Equal(t, []string{"isolated", "seed"}, s.takeSortedAddresses())
	s.CloseLink("isolated")
	require.Equal(t, []string{"a", "seed"}, s.takeSortedAddresses())
	s.CloseLink("seed")
	require.Equal(t, []string{"a"}, s.ListKnownAddresses(), "the last directory stays, in case the seeds are gone")
}

func TestWorkerLeavesOnlyOnceEveryHostThatItJoinedHasAnswered(t *testing.T) {
	s := newTestSession("old", "new", "standby")
	s.receiveClaim("old", 1, true)
	s.StartBatch()
	s.receiveClaim("new", 2, true)
	s.Leave()
	require.False(t, s.HasLeft(), "a batch of the old host may be in transit")
	s.receiveBatch("old", 1, 7)
	s.HandleMessage(0, "old", &wire.ToWorker{Drained: true})
	require.True(t, s.HasLeft())
	require.Equal(t, []uint64{7}, s.takeRevokedIDs())
}
