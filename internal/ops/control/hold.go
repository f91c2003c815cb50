package control

import (
	"errors"
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// ErrUnknownStage is the error of a SetStageHold whose name is neither a group nor a stage outside one.
var ErrUnknownStage = errors.New("no such stage")

// SetStageHold returns the edit that holds or releases the stage or the group called name.
func SetStageHold(name string, isHeld bool) Edit {
	return func(chain *pb.Chain) error {
		for _, unit := range route.ListUnits(chain) {
			if unit.Stage.Name == name {
				chain.Stages[unit.First].Held = isHeld
				return nil
			}
			if slices.Contains(unit.ListMemberNames(chain), name) {
				return fmt.Errorf("%w: %q is in group %q, which is held or released as a whole", ErrUnknownStage, name, unit.Stage.Name)
			}
		}
		return fmt.Errorf("%w: %.128q is not in the chain", ErrUnknownStage, name)
	}
}
