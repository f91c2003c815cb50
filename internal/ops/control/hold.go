package control

import (
	"errors"
	"fmt"
	"slices"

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
