package control

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
)

// cellOutage makes the cells in down unavailable until endsAt, or for ever if that is zero. With isSilent they do not answer.
type cellOutage struct {
	*fakeCells
	down     []uint32
	isSilent bool
	endsAt   time.Time
}

func (c cellOutage) checkCell(ctx context.Context, cell uint32) error {
	switch {
	case !slices.Contains(c.down, cell) || !c.endsAt.IsZero() && time.Now().After(c.endsAt):
		return nil
	case c.isSilent:
		<-ctx.Done()
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.Unavailable, "no leader")
}

func (c cellOutage) GetStatus(ctx context.Context, request *pb.GetStatusRequest, _ ...grpc.CallOption) (*pb.CellStatus, error) {
	if err := c.checkCell(ctx, request.Cell); err != nil {
		return nil, err
	}
	return c.fakeCells.GetStatus(ctx, request)
}

func (c cellOutage) GetChain(ctx context.Context, request *pb.GetChainRequest, _ ...grpc.CallOption) (*pb.Chain, error) {
	if err := c.checkCell(ctx, request.Cell); err != nil {
		return nil, err
	}
	return c.fakeCells.GetChain(ctx, request)
}

func (c cellOutage) update(ctx context.Context, edit operation) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	_, err := edit(ctx, c)
	return err
}

// operation is a revocation, a hold or a release.
type operation func(context.Context, pb.AdminClient) (ChainUpdate, error)

func revokeToken(name string) operation {
	return func(ctx context.Context, admin pb.AdminClient) (ChainUpdate, error) {
		return UpdateAvailableCells(ctx, admin, RevokeToken(name))
	}
}

func sendHoldRequest(request *pb.SetStageHoldRequest) operation {
	return func(ctx context.Context, admin pb.AdminClient) (ChainUpdate, error) {
		return UpdateStageHold(ctx, admin, request)
	}
}

func setHold(isHeld bool) operation {
	return sendHoldRequest(&pb.SetStageHoldRequest{Stage: "scan", Held: isHeld})
}

func addTokens(t *testing.T, cells *fakeCells, isAdmin bool, names ...string) {
	for _, name := range names {
		_, token := config.GenerateToken(name, []string{"a"}, isAdmin)
		_, err := UpdateChain(t.Context(), cells, false, AddToken(token))
		require.NoError(t, err)
	}
}

func TestRevocationAndHoldReachTheCellsThatHaveALeader(t *testing.T) {
	for _, outage := range []cellOutage{{down: []uint32{0}}, {down: []uint32{1}}, {down: []uint32{0, 2}, isSilent: true}} {
		synctest.Test(t, func(t *testing.T) {
			cells := newFakeCells(t)
			outage.fakeCells = cells
			require.ErrorContains(t, outage.update(t.Context(), revokeToken("team")), "in effect in the cells that have a leader")
			require.ErrorContains(t, outage.update(t.Context(), revokeToken("team")), "does not exist in the cells that have a leader")
			require.Equal(t, codes.Unavailable, status.Code(outage.update(t.Context(), setHold(true))))
			for cell, chain := range cells.chains {
				isUp := !slices.Contains(outage.down, uint32(cell))
				require.Equal(t, []bool{isUp, isUp}, []bool{len(chain.Tokens) == 0, chain.Stages[0].Held}, cell)
			}
			newest, err := FetchNewestChain(t.Context(), outage)
			require.NoError(t, err)
			require.Empty(t, newest.Tokens)

			require.NoError(t, cellOutage{fakeCells: cells}.update(t.Context(), revokeToken("team")))
			cells.requireAll(t, "one chain with both changes", func(chain *pb.Chain) bool {
				return proto.Equal(chain, cells.chains[0]) && chain.PartialChange == nil && len(chain.Tokens) == 0 && chain.Stages[0].Held
			})
			require.ErrorIs(t, cellOutage{fakeCells: cells}.update(t.Context(), revokeToken("team")), errUnknownToken)
		})
	}
}

func TestRevocationDuringAFailoverReachesEveryCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outage := cellOutage{fakeCells: newFakeCells(t), down: []uint32{0}, endsAt: time.Now().Add(3 * time.Second)}
		require.NoError(t, outage.update(t.Context(), revokeToken("team")))
		outage.requireAll(t, "no token", func(chain *pb.Chain) bool { return len(chain.Tokens) == 0 && chain.PartialChange == nil })
	})
}

func TestChangesOnBothSidesOfAPartitionAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells := newFakeCells(t)
		addTokens(t, cells, false, "second")
		copied := cells.chains[1]
		addTokens(t, cells, false, "uncopied")
		cells.chains[1], cells.chains[2] = copied, copied
		first, others := cellOutage{fakeCells: cells, down: []uint32{1, 2}}, cellOutage{fakeCells: cells, down: []uint32{0}}
		for _, edit := range []operation{revokeToken("team"), setHold(true), setHold(false), setHold(true)} {
			require.Error(t, others.update(t.Context(), edit))
		}
		for _, edit := range []operation{revokeToken("second"), setHold(true), setHold(false)} {
			require.Error(t, first.update(t.Context(), edit))
		}
		merged := route.FindNewest(cells.chains)
		require.Len(t, merged.Tokens, 1)
		require.Equal(t, "uncopied", merged.Tokens[0].Name, "the versions of a partial change outrank no other change")
		require.True(t, merged.Stages[0].Held)

		require.NoError(t, cellOutage{fakeCells: cells}.update(t.Context(), setHold(false)))
		cells.requireAll(t, "the merged tokens and no hold", func(chain *pb.Chain) bool { return len(chain.Tokens) == 1 && !chain.Stages[0].Held })
	})
}

func TestAdminTokensThatRevokeEachOtherLeaveOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells := newFakeCells(t)
		addTokens(t, cells, true, "first", "second")
		require.Error(t, cellOutage{fakeCells: cells, down: []uint32{0}}.update(t.Context(), revokeToken("first")))
		require.Error(t, cellOutage{fakeCells: cells, down: []uint32{1, 2}}.update(t.Context(), revokeToken("second")))
		require.True(t, slices.ContainsFunc(route.FindNewest(cells.chains).Tokens, (*pb.Token).GetAdmin))
	})
}

func setHoldAtVersion(isHeld bool, version uint64) operation {
	return sendHoldRequest(&pb.SetStageHoldRequest{Stage: "scan", Held: isHeld, HoldVersion: &version})
}

func TestChangeThatAReturningCellOutranksFails(t *testing.T) {
	holdAndRelease := []operation{setHold(true), setHold(false)}
	for name, test := range map[string]struct {
		earlier            []operation
		edit               operation
		isResent           bool
		isHeld, isInEffect bool
	}{
		"hold":                {earlier: holdAndRelease, edit: setHold(true)},
		"release":             {earlier: []operation{setHold(true)}, edit: setHold(false), isHeld: true},
		"hold with a version": {earlier: holdAndRelease, edit: setHoldAtVersion(true, 0)},
		"resent hold":         {earlier: holdAndRelease, edit: setHoldAtVersion(true, 0), isResent: true},
		"last admin token":    {earlier: []operation{revokeToken("first")}, edit: revokeToken("second")},
		"hold that wins":      {earlier: []operation{setHold(false)}, edit: setHoldAtVersion(true, 0), isHeld: true, isInEffect: true},
		"other token":         {earlier: []operation{setHold(true)}, edit: revokeToken("second"), isHeld: true, isInEffect: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			cells := newFakeCells(t)
			addTokens(t, cells, true, "first", "second")
			for _, edit := range test.earlier {
				require.Error(t, cellOutage{fakeCells: cells, down: []uint32{0}}.update(t.Context(), edit))
			}
			outage := cellOutage{fakeCells: cells, down: []uint32{1, 2}}
			if test.isResent {
				require.Error(t, outage.update(t.Context(), test.edit))
			}
			outage.endsAt = time.Now().Add(3 * time.Second)
			if err := outage.update(t.Context(), test.edit); test.isInEffect {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, "is not in effect", name)
			}
			cells.requireAll(t, name, func(chain *pb.Chain) bool { return chain.Stages[0].Held == test.isHeld })
		})
	}
}

// startWaitingUpdate applies edit during an outage of cell 1. It returns once that has ended, before the update's next attempt.
func startWaitingUpdate(ctx context.Context, cells *fakeCells, edit operation) <-chan error {
	results := make(chan error, 1)
	outage := cellOutage{fakeCells: cells, down: []uint32{1}, endsAt: time.Now().Add(3*time.Second + retryDelay/2)}
	go func() { results <- outage.update(ctx, edit) }()
	time.Sleep(time.Until(outage.endsAt) + time.Millisecond)
	synctest.Wait()
	return results
}

func TestWaitingRevocationKeepsALaterTokenWithItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells := newFakeCells(t)
		results := startWaitingUpdate(t.Context(), cells, revokeToken("team"))
		addTokens(t, cells, false, "team")
		require.NoError(t, <-results)
		cells.requireAll(t, "the new token", func(chain *pb.Chain) bool { return findByName(chain.Tokens, "team") >= 0 })
	})
}

func TestWaitingReleaseKeepsALaterHold(t *testing.T) {
	for _, release := range []operation{setHold(false), setHoldAtVersion(false, 1)} {
		synctest.Test(t, func(t *testing.T) {
			cells := newFakeCells(t)
			require.NoError(t, cellOutage{fakeCells: cells}.update(t.Context(), setHold(true)))
			results := startWaitingUpdate(t.Context(), cells, release)
			require.NoError(t, cellOutage{fakeCells: cells}.update(t.Context(), setHold(true)))
			require.ErrorIs(t, <-results, ErrHoldChanged)
			cells.requireAll(t, "the later hold", func(chain *pb.Chain) bool { return chain.Stages[0].Held })
		})
	}
}

func TestCallThatMissedACellOutranksEveryEarlierRead(t *testing.T) {
	for _, isHeld := range []bool{true, false} {
		for _, earlier := range [][]bool{{isHeld}, {isHeld, !isHeld, isHeld}} {
			// With an outage of 0, only the call's read has missed cell 0.
			for _, outageDuration := range []time.Duration{0, 3 * time.Second} {
				synctest.Test(t, func(t *testing.T) {
					cells := newFakeCells(t)
					for _, state := range earlier {
						require.Error(t, cellOutage{fakeCells: cells, down: []uint32{1, 2}}.update(t.Context(), setHold(state)))
					}
					delayed := setHoldAtVersion(!isHeld, route.FindNewest(cells.chains).Stages[0].HoldVersion)
					outage := cellOutage{fakeCells: cells, down: []uint32{0}, endsAt: time.Now().Add(outageDuration - 1)}
					require.NoError(t, outage.update(t.Context(), setHoldAtVersion(isHeld, 0)))
					require.ErrorIs(t, outage.update(t.Context(), delayed), ErrHoldChanged)
					cells.requireAll(t, "the later call's state", func(chain *pb.Chain) bool { return chain.Stages[0].Held == isHeld })
				})
			}
		}
	}
}
