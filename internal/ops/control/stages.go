package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/feature"
)

// UpdateRegisteredStages is UpdateChain with RegisterStages. It adds no stage unless every cell would
// accept the feature level that the whole file needs.
func UpdateRegisteredStages(ctx context.Context, admin pb.AdminClient, isDryRun bool, file *pb.Chain) (ChainUpdate, error) {
	return UpdateChain(ctx, admin, isDryRun, func(chain *pb.Chain) error {
		applied, err := PreviewFile(chain, file)
		if err != nil {
			return err
		}
		level, stageCount := feature.ComputeLevel(chain, applied), len(chain.Stages)
		if err := RegisterStages(file)(chain); err != nil || len(chain.Stages) == stageCount || level <= feature.ComputeLevel(nil, chain) {
			return err
		}
		_, err = UpdateChain(ctx, admin, true, func(probe *pb.Chain) error {
			probe.FeatureLevel = max(probe.FeatureLevel, level)
			return RegisterStages(file)(probe)
		})
		return err
	})
}

// WaitForWorkers returns once each stage that file would put on a route has a worker. RegisterStages must have added them.
func WaitForWorkers(ctx context.Context, admin pb.AdminClient, file *pb.Chain, deadline time.Time) error {
	current, err := FetchChain(ctx, admin)
	if err != nil {
		return err
	}
	next, err := PreviewFile(current, file)
	if err != nil {
		return err
	}
	needed := route.FindNewlyRoutedStages(current, next)
	return waitForStages(ctx, admin, current.Version, deadline, func(index int, stage *pb.StageStatus) error {
		if needed.Contains(index) && stage.Workers == 0 {
			return fmt.Errorf("stage %q has no workers", stage.Name)
		}
		return nil
	})
}

// WaitUntilDrained returns once no unfinished request has a removed stage on its route.
func WaitUntilDrained(ctx context.Context, admin pb.AdminClient, deadline time.Time) error {
	current, err := FetchChain(ctx, admin)
	if err != nil {
		return err
	}
	return waitForStages(ctx, admin, current.Version, deadline, func(_ int, stage *pb.StageStatus) error {
		if stage.Inactive && stage.UnfinishedRequests > 0 {
			return fmt.Errorf("%d requests of one cell still need the removed stage %q", stage.UnfinishedRequests, stage.Name)
		}
		return nil
	})
}

// waitForStages waits, in each cell in turn, until check accepts every stage. It returns the first error of check after deadline.
// It ignores a status from before minChainVersion, which a deposed leader can still give.
func waitForStages(
	ctx context.Context, admin pb.AdminClient, minChainVersion uint64, deadline time.Time, check func(index int, stage *pb.StageStatus) error,
) error {
	for cell, cellCount := uint32(0), uint32(1); cell < cellCount; cell++ {
		err := RetryCall(ctx, func() error {
			cellStatus, err := admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: cell})
			if err != nil {
				return err
			}
			if cellStatus.ChainVersion < minChainVersion {
				return status.Errorf(codes.Unavailable, "cell %d reports chain version %d, expected %d", cell, cellStatus.ChainVersion, minChainVersion)
			}
			cellCount = cellStatus.CellCount
			for index, stage := range cellStatus.Stages {
				err = cmp.Or(err, check(index, stage))
			}
			if err != nil && time.Now().Before(deadline) {
				return status.Error(codes.Unavailable, err.Error())
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// describeStage returns the name of the stage at index and its state, or "" for an inactive one that nothing uses.
func describeStage(cells []*pb.CellStatus, stage *pb.StageStatus, index int) string {
	var requestCount uint64
	for _, cell := range cells {
		if index < len(cell.Stages) {
			requestCount += cell.Stages[index].UnfinishedRequests
		}
	}
	switch {
	case stage.Held:
		return stage.Name + " (held)"
	case !stage.Inactive:
		return stage.Name
	case requestCount > 0:
		return fmt.Sprintf("%s (draining %d)", stage.Name, requestCount)
	case stage.Workers > 0:
		return stage.Name + " (inactive)"
	}
	return ""
}
