package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/feature"
)

// A revocation or a hold cannot wait for a cell that has no leader. The other cells log it as a pb.PartialChange,
// which route.FindNewest merges with any other change, so the two sides of a network partition undo nothing.

// maxProbedCellCount ends the search for a cell with a leader, since a gateway that is down reports no last cell.
const maxProbedCellCount = 64

// UpdateAvailableCells is UpdateChain for an edit that only revokes tokens.
// If a cell has no leader until ctx ends, it returns an error, but the edit is in effect in the others.
// It also returns an error if the edit is not in effect once that cell is back. Applying it again could undo a later change.
func UpdateAvailableCells(ctx context.Context, admin pb.AdminClient, edit Edit) (ChainUpdate, error) {
	chains, err := readAvailableChains(ctx, admin)
	if err != nil {
		return ChainUpdate{}, err
	}
	missingCell := slices.Index(chains, nil)
	if missingCell < 0 {
		update, err := UpdateChain(ctx, admin, false, edit)
		if errors.Is(err, errUnknownToken) && slices.ContainsFunc(chains, func(chain *pb.Chain) bool { return edit(proto.CloneOf(chain)) == nil }) {
			err = nil // it has completed an earlier revocation
		}
		return update, err
	}
	update, err := applyDuringOutage(ctx, admin, chains, edit)
	if errors.Is(err, errUnknownToken) {
		return update, fmt.Errorf("%w in the cells that have a leader; cell %d has none", err, missingCell)
	} else if err != nil {
		return update, err
	}
	merged, err := UpdateChain(ctx, admin, true, update.checkRevocations)
	if err == nil {
		update.After = merged.After
	}
	return update, err
}

// checkRevocations returns an error if merged has a token that update has revoked.
func (update ChainUpdate) checkRevocations(merged *pb.Chain) error {
	for _, token := range update.Before.Tokens {
		isSame := func(other *pb.Token) bool { return bytes.Equal(other.Sha256, token.Sha256) }
		if !slices.ContainsFunc(update.After.Tokens, isSame) && slices.ContainsFunc(merged.Tokens, isSame) {
			return fmt.Errorf("the revocation of token %q is not in effect: another revocation has left it as the last admin token; create another one and repeat the command", token.Name)
		}
	}
	return nil
}

// applyDuringOutage applies edit to the cells that have answered, and returns once every cell has the merged chain. That may lack the edit.
func applyDuringOutage(ctx context.Context, admin pb.AdminClient, chains cellChains, edit Edit) (ChainUpdate, error) {
	update, err := applyPartialChange(ctx, admin, chains, edit)
	if err != nil {
		return update, err
	}
	if err := synchronizeCells(ctx, admin); err != nil {
		return update, status.Errorf(codes.Unavailable, "the change is in effect in the cells that have a leader, but not in cell %d; repeat the command once every cell has one: %s",
			slices.Index(chains, nil), status.Convert(err).Message())
	}
	return update, nil
}

// applyPartialChange edits the newest of chains once, and gives the result to each cell that still answers.
func applyPartialChange(ctx context.Context, admin pb.AdminClient, chains cellChains, edit Edit) (ChainUpdate, error) {
	update := ChainUpdate{Before: route.FindNewest(chains)}
	update.After = proto.CloneOf(update.Before)
	if err := edit(update.After); err != nil {
		return update, err
	}
	if err := config.ValidateChainChange(update.Before, update.After); err != nil {
		return update, err
	}
	update.After.Version++
	return update, RetryCall(ctx, func() (err error) {
		for cell, current := range chains {
			if next := update.buildPartialChain(current); next != nil {
				_, applyError := admin.ApplyChain(ctx, &pb.ApplyChainRequest{Cell: uint32(cell), Chain: next, IsCopy: true, FeatureLevel: feature.Supported})
				err = cmp.Or(err, applyError)
			}
		}
		if err == nil {
			return nil
		}
		var readError error
		chains, readError = readAvailableChains(ctx, admin)
		return cmp.Or(readError, err)
	})
}

// buildPartialChain returns the successor of current with the revocations and holds of update. It returns nil if current is nil or has them.
func (update ChainUpdate) buildPartialChain(current *pb.Chain) *pb.Chain {
	if current == nil {
		return nil
	}
	next, digests := proto.CloneOf(current), slices.Clone(current.PartialChange.GetRevokedDigests())
	for _, token := range update.Before.Tokens {
		isSame := func(digest []byte) bool { return bytes.Equal(digest, token.Sha256) }
		if findByName(update.After.Tokens, token.Name) < 0 && !slices.ContainsFunc(digests, isSame) {
			digests = append(digests, token.Sha256)
		}
	}
	route.RemoveTokens(next, digests)
	route.CopyNewerHolds(next, update.After)
	if len(digests) == len(current.PartialChange.GetRevokedDigests()) && proto.Equal(next, current) {
		return nil
	}
	next.Version, next.PartialChange = current.Version+1, &pb.PartialChange{BaseVersion: route.GetBaseVersion(current), RevokedDigests: digests}
	return next
}

// readAvailableChains has nil for each active cell that does not answer. It retries until one does.
func readAvailableChains(ctx context.Context, admin pb.AdminClient) (chains cellChains, err error) {
	timeout := optionalReadTimeout
	err = RetryCall(ctx, func() error {
		chains, err = readChainsWithin(ctx, admin, timeout)
		if status.Code(err) == codes.DeadlineExceeded {
			timeout *= 2 // every cell may only be slow
			return status.Error(codes.Unavailable, "no cell has answered")
		}
		return err
	})
	return chains, err
}

// readChainsWithin gives each call timeout. It returns an error if no cell answers.
func readChainsWithin(ctx context.Context, admin pb.AdminClient, timeout time.Duration) (cellChains, error) {
	cellCount, err := findCellCount(ctx, admin, timeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	chains, readErrors := make(cellChains, cellCount), make([]error, cellCount)
	var reads sync.WaitGroup
	for cell := range cellCount {
		reads.Go(func() { chains[cell], readErrors[cell] = admin.GetChain(ctx, &pb.GetChainRequest{Cell: cell}) })
	}
	if reads.Wait(); slices.Contains(readErrors, nil) {
		return chains, nil
	}
	return nil, cmp.Or(readErrors...)
}

// findCellCount returns the number of active cells according to the first one that answers within timeout.
func findCellCount(ctx context.Context, admin pb.AdminClient, timeout time.Duration) (cellCount uint32, firstError error) {
	for cell := uint32(0); ; cell++ {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		cellStatus, err := admin.GetStatus(callContext, &pb.GetStatusRequest{Cell: cell})
		cancel()
		if err == nil {
			return cellStatus.CellCount, nil
		}
		firstError = cmp.Or(firstError, err)
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded || ctx.Err() != nil || cell+1 >= maxProbedCellCount {
			return 0, firstError
		}
	}
}
