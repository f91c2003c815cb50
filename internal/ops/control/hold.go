package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

var (
	// ErrUnknownStage is the error of a FindStage or a SetStageHold whose name is not in the chain.
	ErrUnknownStage = errors.New("no such stage")
	// ErrHoldChanged is the error of a SetStageHold that another one outranks: a later one, or one in a cell that had no leader.
	ErrHoldChanged = errors.New("another call has changed the hold")
)

// FindStage returns the stage of chain that is called name.
func FindStage(chain *pb.Chain, name string) (*pb.Stage, error) {
	if index := findByName(chain.GetStages(), name); index >= 0 {
		return chain.Stages[index], nil
	}
	return nil, fmt.Errorf("%w: %.128q is not in the chain", ErrUnknownStage, name)
}

// UpdateStageHold applies request at once in the cells that have a leader, and otherwise fails as UpdateAvailableCells does.
//
// The two sides of an outage assign versions independently. A call therefore succeeds only by raising the version that all cells
// have, also if the stage is as requested already. No call that has read a version before can then undo it.
func UpdateStageHold(ctx context.Context, admin pb.AdminClient, request *pb.SetStageHoldRequest) (ChainUpdate, error) {
	chains, err := readAvailableChains(ctx, admin)
	if err != nil {
		return ChainUpdate{}, err
	}
	isPartial := slices.Contains(chains, nil)
	if isPartial {
		if update, err := applyDuringOutage(ctx, admin, chains, SetStageHold(request)); err != nil {
			return update, err
		}
	}
	return UpdateChain(ctx, admin, false, func(chain *pb.Chain) error {
		stage, err := FindStage(chain, request.Stage)
		if err != nil {
			return err
		}
		// After a partial change, the other state is that of a call which outranks this one.
		if stage.Held != request.Held && (isPartial || !matchesHoldVersion(request, stage)) {
			return newHoldChangedError(stage)
		}
		stage.Held, stage.HoldVersion = request.Held, stage.HoldVersion+1
		return nil
	})
}

func matchesHoldVersion(request *pb.SetStageHoldRequest, stage *pb.Stage) bool {
	return request.HoldVersion == nil || *request.HoldVersion == stage.HoldVersion
}

// SetStageHold returns the edit for a partial change. A resent request does not raise the version again, or it could outrank a later call.
func SetStageHold(request *pb.SetStageHoldRequest) Edit {
	return func(chain *pb.Chain) error {
		stage, err := FindStage(chain, request.Stage)
		switch {
		case err != nil:
			return err
		case matchesHoldVersion(request, stage):
			stage.Held, stage.HoldVersion = request.Held, stage.HoldVersion+1
		case stage.Held != request.Held:
			return newHoldChangedError(stage)
		}
		return nil
	}
}

func newHoldChangedError(stage *pb.Stage) error {
	return fmt.Errorf("%w: stage %q has held %v at hold_version %d; this call is not in effect, so repeat it if it is still needed",
		ErrHoldChanged, stage.Name, stage.Held, stage.HoldVersion)
}

// WaitUntilChainIsInEffect returns once no dispatcher of any cell can start a batch under an earlier chain than its cell's.
func WaitUntilChainIsInEffect(ctx context.Context, admin pb.AdminClient) error {
	for cell, cellCount := uint32(0), uint32(1); cell < cellCount; cell++ {
		err := RetryCall(ctx, func() error {
			cellStatus, err := admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: cell})
			cellCount = max(cellCount, cellStatus.GetCellCount())
			if err == nil && !cellStatus.IsChainInEffect {
				return status.Errorf(codes.Unavailable, "a dispatcher of cell %d has not confirmed the change yet", cell)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// SetStreamHold returns the edit that adds or removes the hold of the import importID on the stream called name.
func SetStreamHold(name, importID string, isHeld bool) Edit {
	return func(chain *pb.Chain) error {
		index := findByName(chain.Streams, name)
		if index < 0 {
			return fmt.Errorf("stream %q does not exist", name)
		}
		switch stream := chain.Streams[index]; {
		case !isHeld:
			stream.Holds = slices.DeleteFunc(stream.Holds, func(id string) bool { return id == importID })
		case !stream.IsBackground():
			return errors.New("only a stream with class: background holds accepted requests")
		case !slices.Contains(stream.Holds, importID):
			stream.Holds = append(stream.Holds, importID)
		}
		return nil
	}
}
