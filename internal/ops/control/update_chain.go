package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/feature"
)

const retryDelay = 50 * time.Millisecond

// Edit modifies a private copy of the current chain. It is called again after
// a conflict with another editor.
type Edit func(chain *pb.Chain) error

// ChainUpdate holds the cluster's chain before and after an edit.
type ChainUpdate struct {
	Before, After *pb.Chain
}

// describeRemedy says how to complete the update. A repeated "vireo token create" has another secret, so it cannot.
func (update ChainUpdate) describeRemedy() string {
	for _, token := range update.After.GetTokens() {
		if findByName(update.Before.GetTokens(), token.Name) < 0 {
			return fmt.Sprintf("revoke token %q and create it again", token.Name)
		}
	}
	return "repeat the command to complete it"
}

// UpdateChain applies edit to every cell, once all of them have accepted it in a dry
// run. It retries through leader changes until ctx ends.
func UpdateChain(ctx context.Context, admin pb.AdminClient, isDryRun bool, edit Edit) (ChainUpdate, error) {
	result, err := editFirstCell(ctx, admin, isDryRun, edit)
	if err != nil || isDryRun {
		return result, err
	}
	if err := synchronizeCells(ctx, admin); err != nil {
		return result, fmt.Errorf("the change has reached only some cells; %s: %w", result.describeRemedy(), err)
	}
	return result, nil
}

func synchronizeCells(ctx context.Context, admin pb.AdminClient) error {
	return RetryCall(ctx, func() error {
		chains, err := readChains(ctx, admin)
		if err != nil {
			return err
		}
		return chains.synchronize(ctx, admin)
	})
}

// FetchCellCount returns the number of active cells in cell's chain.
func FetchCellCount(ctx context.Context, admin pb.AdminClient, cell uint32) (uint32, error) {
	cellStatus, err := FetchStatus(ctx, admin, cell)
	return cellStatus.GetCellCount(), err
}

// FetchStatus retries through leader changes until ctx ends.
func FetchStatus(ctx context.Context, admin pb.AdminClient, cell uint32) (cellStatus *pb.CellStatus, err error) {
	err = RetryCall(ctx, func() error {
		cellStatus, err = admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: cell})
		return err
	})
	return cellStatus, err
}

// FetchChain returns cell 0's chain.
func FetchChain(ctx context.Context, admin pb.AdminClient) (chain *pb.Chain, err error) {
	err = RetryCall(ctx, func() error {
		chain, err = admin.GetChain(ctx, &pb.GetChainRequest{})
		return err
	})
	return chain, err
}

// FetchNewestChain returns the chain that gateways obey: the newest among the active cells that answer.
func FetchNewestChain(ctx context.Context, admin pb.AdminClient) (*pb.Chain, error) {
	chains, err := readAvailableChains(ctx, admin)
	return route.FindNewest(chains), err
}

func editFirstCell(ctx context.Context, admin pb.AdminClient, isDryRun bool, edit Edit) (result ChainUpdate, err error) {
	err = RetryCall(ctx, func() error {
		chains, err := readChains(ctx, admin)
		if err != nil || proto.Equal(chains[0], result.After) {
			return err // nil: an attempt whose reply was lost has committed
		}
		if !isDryRun {
			if err := chains.synchronize(ctx, admin); err != nil {
				return fmt.Errorf("complete an earlier change: %w", err)
			}
		}
		current := route.FindNewest(chains)
		next := proto.CloneOf(current)
		if err := edit(next); err != nil {
			return err
		}
		result = ChainUpdate{Before: current, After: next}
		if proto.Equal(next, current) {
			return nil
		}
		next.Version++
		next.FeatureLevel = feature.ComputeLevel(current, next)
		if err := config.ValidateChainChange(current, next); err != nil {
			return err
		}
		for cell, chain := range slices.Backward(chains) {
			request := &pb.ApplyChainRequest{Cell: uint32(cell), Chain: buildCopy(chain, next), DryRun: isDryRun || cell > 0, FeatureLevel: feature.Supported}
			if _, err := admin.ApplyChain(ctx, request); err != nil {
				return err
			}
		}
		return nil
	})
	return result, err
}

// RetryCall repeats attempt while it fails with a missing leader or a conflict, until ctx ends.
func RetryCall(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if code := status.Code(err); code != codes.Unavailable && code != codes.Aborted {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryDelay):
		}
	}
}
