package predictor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
)

// Logs hold every version of the encoding. In the first, one list of type names precedes
// all records. The first two have no skips, type slopes or classes, and the first three no MaxItemCount.
const (
	sharedNamesVersion = 1
	classesVersion     = 3
	// Before ungroupedVersion, a profile could describe a whole group of stages.
	ungroupedVersion = 4
	encodingVersion  = 4
	// The blocks of a PartTable precede the version, and each starts with partsMarker.
	partsMarker = 255
)

// AnyStream selects the costs that all streams share.
const AnyStream = -1

// StageSnapshot is an immutable copy of one stage's primary profile.
type StageSnapshot struct {
	typeNames typeNames
	record    profileRecord
	// classes is ordered by key.
	classes []classRecord
}

type profileRecord struct {
	Curve        curve
	Noise        noise
	Observations uint64
	MaxItemCount uint32
}

// IsWarm reports whether the profile has enough observations to be trusted.
func (s *StageSnapshot) IsWarm() bool { return s.record.Observations >= warmObservations }

// SetupCost returns the run time that a batch takes regardless of its items.
func (s *StageSnapshot) SetupCost() time.Duration { return time.Duration(s.record.Curve.Setup) }

// HasOnlyLoneItems reports whether the profile is warm, but no batch has had two items. SetupCost is then a guess.
func (s *StageSnapshot) HasOnlyLoneItems() bool { return s.IsWarm() && s.record.MaxItemCount == 1 }

// GetVariances returns the squared coefficients of variation of a batch's run time and of an item's cost.
func (s *StageSnapshot) GetVariances() (batch, item float64) {
	return s.record.Noise.Batch, s.record.Noise.Item
}

func (s *StageSnapshot) findClass(stream int, typeSlot uint8) classRecord {
	if stream == AnyStream || len(s.classes) == 0 {
		return classRecord{Factor: 1}
	}
	// This search has no branch that depends on the key. Leaders and gateways run it for each request and stage.
	key, first := newClassKey(stream, typeSlot), 0
	for count := len(s.classes); count > 1; count -= count / 2 {
		isAtMost := int((int64(s.classes[first+count/2].Key) - int64(key) - 1) >> 63)
		first += count / 2 & isAtMost
	}
	if s.classes[first].Key != key {
		return classRecord{Factor: 1}
	}
	return s.classes[first]
}

// AppendBinary appends the type names, with one length byte each, the profile's record, a
// count byte and the records of the classes. Records are little-endian and of fixed size.
func (s *StageSnapshot) AppendBinary(data []byte) ([]byte, error) {
	data = s.typeNames.appendBinary(data)
	for _, field := range append(s.record.listFields(encodingVersion), uint8(len(s.classes)), s.classes) {
		var err error
		data, err = binary.Append(data, binary.LittleEndian, field)
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// listFields returns references to what version of the encoding holds, in its order.
func (r *profileRecord) listFields(version byte) []any {
	fields := []any{&r.Curve.baseCurve, &r.Noise, &r.Observations}
	if version >= classesVersion {
		fields = append(fields, r.Curve.TypeSlope[:])
	}
	if version == encodingVersion {
		fields = append(fields, &r.MaxItemCount)
	}
	return fields
}

// DecodeStageSnapshot reads what AppendBinary wrote, and returns the bytes after it.
func DecodeStageSnapshot(data []byte) (snapshot *StageSnapshot, rest []byte, err error) {
	snapshot = new(StageSnapshot)
	data, err = snapshot.typeNames.decode(data)
	if err != nil {
		return nil, nil, err
	}
	rest, err = snapshot.decodeRecords(data, encodingVersion)
	return snapshot, rest, err
}

func (n *typeNames) appendBinary(data []byte) []byte {
	for _, name := range n {
		data = append(append(data, byte(len(name))), name...)
	}
	return data
}

func (n *typeNames) decode(data []byte) (rest []byte, err error) {
	for slot := range n {
		if len(data) == 0 || len(data) <= int(data[0]) {
			return nil, errors.New("cost model is truncated in its type names")
		}
		end := 1 + int(data[0])
		n[slot], data = string(data[1:end]), data[end:]
	}
	return data, nil
}

func (s *StageSnapshot) decodeRecords(data []byte, version byte) (rest []byte, err error) {
	var classCount uint8
	fields := s.record.listFields(version)
	if version >= classesVersion {
		fields = append(fields, &classCount)
	}
	s.classes = nil
	data, err = decodeFields(data, fields...)
	if err == nil && classCount > 0 {
		s.classes = make([]classRecord, classCount)
		data, err = decodeFields(data, s.classes)
	}
	if err != nil {
		return nil, err
	}
	hasInvalidClass := slices.ContainsFunc(s.classes, func(record classRecord) bool { return !record.isValid() })
	if !s.record.Curve.isValid() || !s.record.Noise.isValid() || hasInvalidClass {
		return nil, errors.New("cost model has a parameter out of range")
	}
	return data, nil
}

func decodeFields(data []byte, fields ...any) (rest []byte, err error) {
	for _, field := range fields {
		size, err := binary.Decode(data, binary.LittleEndian, field)
		if err != nil {
			return nil, fmt.Errorf("cost model is truncated in a record: %w", err)
		}
		data = data[size:]
	}
	return data, nil
}

// Snapshot holds the profiles of a chain, and is immutable. The zero value is
// cold and predicts a cost of 0 for every stage.
type Snapshot struct {
	stages []*StageSnapshot
	Skips  *SkipSnapshot
	Parts  PartTable
	// MayDescribeGroups means that the snapshot was decoded from a release that had one profile for each group of stages.
	MayDescribeGroups bool
}

// NewSnapshot returns the snapshot of the chain of stages.
func NewSnapshot(stages ...*StageSnapshot) Snapshot { return Snapshot{stages: slices.Clone(stages)} }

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

// ItemCost returns the mean run time that a document of stream adds to a batch of stage,
// without padding.
func (s Snapshot) ItemCost(stage, stream int, sizeBytes int64, documentType string) time.Duration {
	if stage >= len(s.stages) {
		return 0
	}
	profile := s.stages[stage]
	slot := profile.typeNames.findSlot(documentType)
	class := profile.findClass(stream, slot)
	return time.Duration(class.computeMeanCost(profile.record.Curve.itemCost(new(newDocument(sizeBytes, slot)))))
}

// VisitProbability returns the share of a stream's documents of one type that run at
// stage, if that is on their route. It is 1 until requests have skipped the stage.
func (s Snapshot) VisitProbability(stage, stream int, documentType string) float64 {
	return 1 - float64(s.Skips.findShares(stream, documentType)[stage])/skipScale
}

// MarshalBinary encodes the parts, a version byte, the skips and each stage.
func (s Snapshot) MarshalBinary() (data []byte, err error) {
	data, err = s.Parts.appendBinary(nil)
	if err != nil {
		return nil, err
	}
	data, err = s.Skips.AppendBinary(append(data, encodingVersion))
	if err != nil {
		return nil, err
	}
	for _, stage := range s.stages {
		if data, err = stage.AppendBinary(data); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// UnmarshalBinary replaces s by the decoded data, or leaves it unchanged on an error.
func (s *Snapshot) UnmarshalBinary(data []byte) (err error) {
	var parts PartTable
	for len(data) > 0 && data[0] == partsMarker {
		parts, data, err = decodePartBlock(parts, data[1:])
		if err != nil {
			return err
		}
	}
	if len(data) == 0 || data[0] < sharedNamesVersion || data[0] > encodingVersion {
		return fmt.Errorf("cost model does not start with an encoding version from %d to %d", sharedNamesVersion, encodingVersion)
	}
	version, data := data[0], data[1:]
	var skips *SkipSnapshot
	if version >= classesVersion {
		skips, data, err = DecodeSkipSnapshot(data)
		if err != nil {
			return err
		}
	}
	var stages []*StageSnapshot
	var stage StageSnapshot
	for len(data) > 0 {
		if version != sharedNamesVersion || len(stages) == 0 {
			data, err = stage.typeNames.decode(data)
		}
		if err == nil {
			data, err = stage.decodeRecords(data, version)
		}
		if err != nil {
			return fmt.Errorf("stage %d: %w", len(stages), err)
		}
		decoded := stage
		stages = append(stages, &decoded)
	}
	*s = Snapshot{stages: stages, Skips: skips, Parts: parts, MayDescribeGroups: version < ungroupedVersion}
	return nil
}
