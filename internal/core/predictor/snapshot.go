package predictor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

const encodingVersion = 1

// Snapshot is an immutable copy of a model's curves. The zero value is cold
// and predicts a cost of 0 for every stage.
type Snapshot struct {
	typeNames [typeSlotCount]string
	stages    []stageSnapshot
}

type stageSnapshot struct {
	Curve        curve
	Noise        noise
	Observations uint64
}

// StageCount returns the number of stages that the snapshot describes.
func (s Snapshot) StageCount() int { return len(s.stages) }

// IsWarm reports whether every stage has enough observations to be trusted.
func (s Snapshot) IsWarm() bool {
	for i := range s.stages {
		if s.stages[i].Observations < warmObservations {
			return false
		}
	}
	return len(s.stages) > 0
}

// SetupCost returns the run time that a batch of stage takes regardless of its items.
func (s Snapshot) SetupCost(stage int) time.Duration {
	if stage >= len(s.stages) {
		return 0
	}
	return time.Duration(s.stages[stage].Curve.Setup)
}

// ItemCost returns the run time that a document adds to a batch of stage,
// without padding.
func (s Snapshot) ItemCost(stage int, sizeBytes int64, documentType string) time.Duration {
	if stage >= len(s.stages) {
		return 0
	}
	slot := max(slices.Index(s.typeNames[:], documentType), 0)
	return time.Duration(max(s.stages[stage].Curve.itemCost(newDocument(sizeBytes, uint8(slot))), 1))
}

// MarshalBinary encodes a version byte, the type names with one length byte
// each, and one fixed-size little-endian record per stage.
func (s Snapshot) MarshalBinary() ([]byte, error) {
	data := []byte{encodingVersion}
	for _, name := range s.typeNames {
		data = append(append(data, byte(len(name))), name...)
	}
	return binary.Append(data, binary.LittleEndian, s.stages)
}

// UnmarshalBinary replaces s by the decoded data, or leaves it unchanged on an error.
func (s *Snapshot) UnmarshalBinary(data []byte) error {
	if len(data) == 0 || data[0] != encodingVersion {
		return fmt.Errorf("cost model does not start with encoding version %d", encodingVersion)
	}
	data = data[1:]
	var decoded Snapshot
	for slot := range decoded.typeNames {
		if len(data) == 0 || len(data) <= int(data[0]) {
			return errors.New("cost model is truncated in its type names")
		}
		end := 1 + int(data[0])
		decoded.typeNames[slot], data = string(data[1:end]), data[end:]
	}
	recordSize := binary.Size(stageSnapshot{})
	if len(data)%recordSize != 0 {
		return fmt.Errorf("cost model has %d bytes of stage records, expected a multiple of %d", len(data), recordSize)
	}
	decoded.stages = make([]stageSnapshot, len(data)/recordSize)
	if _, err := binary.Decode(data, binary.LittleEndian, decoded.stages); err != nil {
		return fmt.Errorf("decode cost model: %w", err)
	}
	for i, stage := range decoded.stages {
		if !stage.Curve.isValid() || !stage.Noise.isValid() {
			return fmt.Errorf("cost model of stage %d has a parameter out of range", i)
		}
	}
	*s = decoded
	return nil
}
