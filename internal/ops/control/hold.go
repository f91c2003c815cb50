package control

import (
	"errors"
	"fmt"

	pb "example.com/vireo/api/vireov1"
)

// ErrUnknownStage is the error of a SetStageHold whose name is not in the chain.
var ErrUnknownStage = errors.New("no such stage")

// SetStageHold returns the edit that holds or releases the stage called name.
func SetStageHold(name string, isHeld bool) Edit {
	return func(chain *pb.Chain) error {
		for _, stage := range chain.Stages {
			if stage.Name == name {
				stage.Held = isHeld
				return nil
			}
		}
		return fmt.Errorf("%w: %.128q is not in the chain", ErrUnknownStage, name)
	}
}
