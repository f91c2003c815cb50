package control

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/feature"
)

const retryDelay = 50 * time.Millisecond

// Edit modifies a private copy of the current chain. It is called again after
// a conflict with another editor.
type Edit func(chain *pb.Chain) error

// ChainUpdate holds cell 0's chain before and after an edit.
type ChainUpdate struct {
	Before, After *pb.Chain
}

// UpdateChain applies edit to every cell, once all of them have accepted it in a dry
// run. It retries through leader changes until ctx ends.
func UpdateChain(ctx context.Context, admin pb.AdminClient, isDryRun bool, edit Edit) (ChainUpdate, error) {
	cellCount, err := FetchCellCount(ctx, admin, 0)
	if err != nil {
		return ChainUpdate{}, err
	}
	if !isDryRun {
		if err := propagateChain(ctx, admin, cellCount); err != nil {
			return ChainUpdate{}, fmt.Errorf("complete an earlier change: %w", err)
		}
	}
	result, err := editFirstCell(ctx, admin, cellCount, isDryRun, edit)
	if err != nil || isDryRun {
		return result, err
	}
	if len(result.After.AddedCells) > 0 { // one may have become active meanwhile
		cellCount, err = FetchCellCount(ctx, admin, 0)
	}
	if err == nil {
		err = propagateChain(ctx, admin, cellCount)
	}
	if err != nil {
		return result, fmt.Errorf("the change has reached only some cells; repeat the command to complete it: %w", err)
	}
	return result, nil
}

// FetchCellCount returns the number of active cells in cell's chain.
func FetchCellCount(ctx context.Context, admin pb.AdminClient, cell uint32) (uint32, error) {
	cellStatus, err := fetchStatus(ctx, admin, cell)
	return cellStatus.GetCellCount(), err
}

func fetchStatus(ctx context.Context, admin pb.AdminClient, cell uint32) (cellStatus *pb.CellStatus, err error) {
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

func editFirstCell(ctx context.Context, admin pb.AdminClient, cellCount uint32, isDryRun bool, edit Edit) (result ChainUpdate, err error) {
	err = RetryCall(ctx, func() error {
		current, err := admin.GetChain(ctx, &pb.GetChainRequest{})
		if err != nil || proto.Equal(current, result.After) {
			return err // nil: an attempt whose reply was lost has committed
		}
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
		if err := checkOtherCells(ctx, admin, cellCount, next); err != nil {
			return err
		}
		_, err = admin.ApplyChain(ctx, &pb.ApplyChainRequest{Chain: next, DryRun: isDryRun})
		return err
	})
	return result, err
}

func checkOtherCells(ctx context.Context, admin pb.AdminClient, cellCount uint32, next *pb.Chain) error {
	for cell := uint32(1); cell < cellCount; cell++ {
		current, err := admin.GetChain(ctx, &pb.GetChainRequest{Cell: cell})
		if err != nil {
			return err
		}
		if err := replaceChain(ctx, admin, cell, current, next, true); err != nil {
			return err
		}
	}
	return nil
}

func propagateChain(ctx context.Context, admin pb.AdminClient, cellCount uint32) error {
	for cell := uint32(1); cell < cellCount; cell++ {
		err := RetryCall(ctx, func() error {
			// Reading the target before the source means that the swap can never
			// replace a newer copy by an older one.
			current, err := admin.GetChain(ctx, &pb.GetChainRequest{Cell: cell})
			if err != nil {
				return err
			}
			source, err := admin.GetChain(ctx, &pb.GetChainRequest{})
			if err != nil {
				return err
			}
			return replaceChain(ctx, admin, cell, current, source, false)
		})
		if err != nil {
			return fmt.Errorf("cell %d: %w", cell, err)
		}
	}
	return nil
}

// replaceChain gives cell the content of source, unless current already has it.
func replaceChain(ctx context.Context, admin pb.AdminClient, cell uint32, current, source *pb.Chain, isDryRun bool) error {
	next := proto.CloneOf(source)
	next.Version = current.GetVersion()
	next.FeatureLevel = max(next.FeatureLevel, current.GetFeatureLevel())
	if proto.Equal(next, current) {
		return nil
	}
	next.Version++
	_, err := admin.ApplyChain(ctx, &pb.ApplyChainRequest{Cell: cell, Chain: next, DryRun: isDryRun})
	return err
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
