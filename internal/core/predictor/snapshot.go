package predictor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

// Logs hold both versions of the encoding. In the first, one list of type names precedes all records.
const (
	sharedNamesVersion = 1
	encodingVersion    = 2
)

// StageSnapshot is an immutable copy of one stage's primary profile.
type StageSnapshot struct {
	typeNames [typeSlotCount]string
	record    profileRecord
}

// profileRecord has exported fields for encoding/binary.
type profileRecord struct {
	Curve        curve
	Noise        noise
	Observations uint64
}

// IsWarm reports whether the profile has enough observations to be trusted.
func (s *StageSnapshot) IsWarm() bool { return s.record.Observations >= warmObservations }

// SetupCost returns the run time that a batch takes regardless of its items.
func (s *StageSnapshot) SetupCost() time.Duration { return time.Duration(s.record.Curve.Setup) }

func (s *StageSnapshot) findTypeSlot(documentType string) uint8 {
	return uint8(max(slices.Index(s.typeNames[:], documentType), 0))
}

// AppendBinary appends the type names, with one length byte each, and one
// fixed-size little-endian record.
func (s *StageSnapshot) AppendBinary(data []byte) ([]byte, error) {
	for _, name := range s.typeNames {
		data = append(append(data, byte(len(name))), name...)
	}
	return binary.Append(data, binary.LittleEndian, &s.record)
}

// DecodeStageSnapshot reads what AppendBinary wrote, and returns the bytes after it.
func DecodeStageSnapshot(data []byte) (snapshot *StageSnapshot, rest []byte, err error) {
	snapshot = new(StageSnapshot)
	if data, err = snapshot.decodeTypeNames(data); err != nil {
		return nil, nil, err
	}
	rest, err = snapshot.decodeRecord(data)
	return snapshot, rest, err
}

func (s *StageSnapshot) decodeTypeNames(data []byte) (rest []byte, err error) {
	for slot := range s.typeNames {
		if len(data) == 0 || len(data) <= int(data[0]) {
			return nil, errors.New("cost model is truncated in its type names")
		}
		end := 1 + int(data[0])
		s.typeNames[slot], data = string(data[1:end]), data[end:]
	}
	return data, nil
}

func (s *StageSnapshot) decodeRecord(data []byte) (rest []byte, err error) {
	size, err := binary.Decode(data, binary.LittleEndian, &s.record)
	if err != nil {
		return nil, fmt.Errorf("cost model is truncated in a stage record: %w", err)
	}
	if !s.record.Curve.isValid() || !s.record.Noise.isValid() {
		return nil, errors.New("cost model has a parameter out of range")
	}
	return data[size:], nil
}

// Snapshot holds the profiles of a chain, and is immutable. The zero value is
// cold and predicts a cost of 0 for every stage.
type Snapshot struct {
	stages []*StageSnapshot
}

// NewSnapshot returns the snapshot of the chain of stages.
func NewSnapshot(stages ...*StageSnapshot) Snapshot { return Snapshot{slices.Clone(stages)} }

// StageCount returns the number of stages that the snapshot describes.
func (s Snapshot) StageCount() int { return len(s.stages) }

// Stage returns the profile at index, which is below StageCount.
func (s Snapshot) Stage(index int) *StageSnapshot { return s.stages[index] }

// IsWarm reports whether every stage has enough observations to be trusted.
func (s Snapshot) IsWarm() bool {
	return len(s.stages) > 0 && !slices.ContainsFunc(s.stages, func(stage *StageSnapshot) bool { return !stage.IsWarm() })
}

// IsWarmOn reports whether every stage of a route has enough observations to be trusted.
func (s Snapshot) IsWarmOn(stages route.Set) bool {
	for stage := range stages.All() {
		if stage >= len(s.stages) || !s.stages[stage].IsWarm() {
			return false
		}
	}
	return true
}

// SetupCost returns the run time that a batch of stage takes regardless of its items.
func (s Snapshot) SetupCost(stage int) time.Duration {
	if stage >= len(s.stages) {
		return 0
	}
	return s.stages[stage].SetupCost()
}

// ItemCost returns the run time that a document adds to a batch of stage,
// without padding.
func (s Snapshot) ItemCost(stage int, sizeBytes int64, documentType string) time.Duration {
	if stage >= len(s.stages) {
		return 0
	}
	profile := s.stages[stage]
	return time.Duration(max(profile.record.Curve.itemCost(newDocument(sizeBytes, profile.findTypeSlot(documentType))), 1))
}

// MarshalBinary encodes a version byte and each stage.
func (s Snapshot) MarshalBinary() (data []byte, err error) {
	data = []byte{encodingVersion}
	for _, stage := range s.stages {
		if data, err = stage.AppendBinary(data); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// UnmarshalBinary replaces s by the decoded data, or leaves it unchanged on an error.
func (s *Snapshot) UnmarshalBinary(data []byte) (err error) {
	if len(data) == 0 || (data[0] != encodingVersion && data[0] != sharedNamesVersion) {
		return fmt.Errorf("cost model does not start with encoding version %d or %d", sharedNamesVersion, encodingVersion)
	}
	version, data := data[0], data[1:]
	var stages []*StageSnapshot
	var stage StageSnapshot
	for len(data) > 0 {
		if version == encodingVersion || len(stages) == 0 {
			data, err = stage.decodeTypeNames(data)
		}
		if err == nil {
			data, err = stage.decodeRecord(data)
		}
		if err != nil {
			return fmt.Errorf("stage %d: %w", len(stages), err)
		}
		decoded := stage
		stages = append(stages, &decoded)
	}
	s.stages = stages
	return nil
}
