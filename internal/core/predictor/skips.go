package predictor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

const (
	// A class's skip probabilities are estimated from about its last skipWindow requests, once it has had minSkipRequests.
	skipWindow, minSkipRequests = 256, 4
	// A SkipSnapshot has the maxListedSkips classes that differ most from their type, by at least minSkipDifference.
	maxListedSkips    = 128
	minSkipDifference = skipScale / 100
	// A probability of 1 is encoded as skipScale. A stage is off a class's usual route from minUsualSkip.
	skipScale    = math.MaxUint8
	minUsualSkip = skipScale - minSkipDifference + 1
	// Builds below feature.StageChanges read only the encoding with narrowShareCount stages.
	narrowShareCount, wideSharesMarker = 12, math.MaxUint8
)

// SkipTable learns, for each stream and type, how often a request skips each stage of its route.
type SkipTable struct {
	types typeTable
	// classes is indexed by classKey, and nil for a class without requests.
	classes []*skipClass
	// typeShares is the median over the streams whose route has the stage.
	typeShares [typeSlotCount]skipShares
	hasSkips   bool
}

type skipClass struct {
	stages       route.Set
	requestCount float32
	shares       [pb.MaxStageIDCount]float32
	// isRestored means that the class comes from a snapshot, which lists only those that are unlike their type.
	isRestored bool
}

// skipShares is indexed by stage, in units of 1/skipScale.
type skipShares [pb.MaxStageIDCount]uint8

// NewSkipTable continues from saved, without its streams from streamCount on.
func NewSkipTable(saved *SkipSnapshot, streamCount int) *SkipTable {
	table := &SkipTable{types: newTypeTable()}
	if saved == nil {
		return table
	}
	table.types.names, table.typeShares, table.hasSkips = saved.typeNames, saved.typeShares, true
	for _, record := range saved.records {
		if record.Key.getStream() < streamCount {
			class := table.getClass(record.Key)
			class.stages, class.requestCount = record.Stages, minSkipRequests
			class.isRestored = true
			for stage, share := range record.Shares {
				class.shares[stage] = float32(share) / skipScale
			}
		}
	}
	return table
}

func (t *SkipTable) getClass(key classKey) *skipClass {
	if missing := int(key) + 1 - len(t.classes); missing > 0 {
		t.classes = append(t.classes, make([]*skipClass, missing)...)
	}
	if t.classes[key] == nil {
		t.classes[key] = &skipClass{}
	}
	return t.classes[key]
}

// Observe takes a request that has succeeded on the route stages, and ran at the visited ones.
func (t *SkipTable) Observe(stream int, documentType string, stages, visited route.Set) {
	slot, reassigned := t.types.recordUse(documentType)
	for key := int(slot); reassigned && key < len(t.classes); key += typeSlotCount {
		t.classes[key] = nil
	}
	if reassigned {
		t.typeShares[slot] = skipShares{}
	}
	class, skipped := t.getClass(newClassKey(stream, slot)), stages&^visited
	class.stages, class.requestCount = stages, min(class.requestCount+1, skipWindow)
	class.isRestored = false
	t.hasSkips = t.hasSkips || skipped != 0
	if !t.hasSkips {
		return
	}
	for stage := range stages.All() {
		sample := max(float32(skipped>>stage&1), 0.1/skipScale) // a decay to 0 would reach subnormal numbers
		class.shares[stage] += (sample - class.shares[stage]) / class.requestCount
	}
}

// TakeSnapshot returns nil if no request has skipped a stage.
func (t *SkipTable) TakeSnapshot() *SkipSnapshot {
	if !t.hasSkips {
		return nil
	}
	var records []skipRecord
	var samples [typeSlotCount][pb.MaxStageIDCount][]uint8
	for key, class := range t.classes {
		if class == nil || class.requestCount < minSkipRequests {
			continue
		}
		record := skipRecord{Key: classKey(key), Stages: class.stages}
		typeSamples := &samples[record.Key.getTypeSlot()]
		for stage := range class.stages.All() {
			record.Shares[stage] = uint8(class.shares[stage]*skipScale + 0.5)
			if !class.isRestored {
				typeSamples[stage] = append(typeSamples[stage], record.Shares[stage])
			}
		}
		records = append(records, record)
	}
	for slot := range samples {
		for stage, shares := range samples[slot] {
			if len(shares) > 0 {
				t.typeShares[slot][stage] = findMedian(shares)
			}
		}
	}
	records = slices.DeleteFunc(records, func(record skipRecord) bool { return t.computeDifference(&record) < minSkipDifference })
	slices.SortFunc(records, func(a, b skipRecord) int { return t.computeDifference(&b) - t.computeDifference(&a) })
	records = slices.Clone(records[:min(len(records), maxListedSkips)])
	slices.SortFunc(records, func(a, b skipRecord) int { return cmp.Compare(a.Key, b.Key) })
	return &SkipSnapshot{t.types.names, t.typeShares, records}
}

func (t *SkipTable) computeDifference(record *skipRecord) (largest int) {
	for stage := range record.Stages.All() {
		difference := int(record.Shares[stage]) - int(t.typeShares[record.Key.getTypeSlot()][stage])
		largest = max(largest, difference, -difference)
	}
	return largest
}

// findMedian returns the lower median of values, which it sorts.
func findMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// SkipSnapshot is an immutable copy of a SkipTable. A nil one predicts no skips.
type SkipSnapshot struct {
	typeNames  typeNames
	typeShares [typeSlotCount]skipShares
	// records is ordered by key.
	records []skipRecord
}

type skipRecord struct {
	Key    classKey
	Stages route.Set
	Shares skipShares
}

func (s *SkipSnapshot) findShares(stream int, documentType string) skipShares {
	if s == nil {
		return skipShares{}
	}
	slot := s.typeNames.findSlot(documentType)
	compareKey := func(record skipRecord, key classKey) int { return cmp.Compare(record.Key, key) }
	if index, found := slices.BinarySearchFunc(s.records, newClassKey(stream, slot), compareKey); found && stream != AnyStream {
		return s.records[index].Shares
	}
	return s.typeShares[slot]
}

// FindUsualSkips returns the stages that over 99% of a stream's documents of one type skip.
func (s *SkipSnapshot) FindUsualSkips(stream int, documentType string) (skipped route.Set) {
	for stage, share := range s.findShares(stream, documentType) {
		if share >= minUsualSkip {
			skipped |= 1 << stage
		}
	}
	return skipped
}

// ListTypes returns the types of which stream has had minSkipRequests. The empty one stands for all rare types.
func (t *SkipTable) ListTypes(stream int) (documentTypes []string) {
	for slot, name := range t.types.names {
		key := int(newClassKey(stream, uint8(slot)))
		if key < len(t.classes) && t.classes[key] != nil && t.classes[key].requestCount >= minSkipRequests {
			documentTypes = append(documentTypes, name)
		}
	}
	return documentTypes
}

// AppendBinary appends 0 for a nil snapshot. Otherwise it appends 1 plus the record count, the type names, their shares and the records.
// Shares cover narrowShareCount stages, unless wideSharesMarker precedes all that.
func (s *SkipSnapshot) AppendBinary(data []byte) (_ []byte, err error) {
	if s == nil {
		return append(data, 0), nil
	}
	shareCount := narrowShareCount
	if slices.ContainsFunc(s.typeShares[:], skipShares.isWide) || slices.ContainsFunc(s.records, func(r skipRecord) bool { return r.Shares.isWide() }) {
		data, shareCount = append(data, wideSharesMarker), pb.MaxStageIDCount
	}
	data = s.typeNames.appendBinary(append(data, byte(1+len(s.records))))
	for _, field := range s.listFields(shareCount) {
		data, err = binary.Append(data, binary.LittleEndian, field)
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (s skipShares) isWide() bool { return slices.Max(s[narrowShareCount:]) > 0 }

// listFields returns what follows the type names in the encoding.
func (s *SkipSnapshot) listFields(shareCount int) []any {
	fields := make([]any, 0, len(s.typeShares)+3*len(s.records))
	for slot := range s.typeShares {
		fields = append(fields, s.typeShares[slot][:shareCount])
	}
	for index := range s.records {
		record := &s.records[index]
		fields = append(fields, &record.Key, &record.Stages, record.Shares[:shareCount])
	}
	return fields
}

// DecodeSkipSnapshot reads what AppendBinary wrote, and returns the bytes after it.
func DecodeSkipSnapshot(data []byte) (snapshot *SkipSnapshot, rest []byte, err error) {
	shareCount := narrowShareCount
	if len(data) > 0 && data[0] == wideSharesMarker {
		data, shareCount = data[1:], pb.MaxStageIDCount
	}
	if len(data) == 0 {
		return nil, nil, errors.New("cost model is truncated before its skip probabilities")
	}
	if data[0] == 0 {
		return nil, data[1:], nil
	}
	snapshot = &SkipSnapshot{records: make([]skipRecord, data[0]-1)}
	data, err = snapshot.typeNames.decode(data[1:])
	if err != nil {
		return nil, nil, err
	}
	rest, err = decodeFields(data, snapshot.listFields(shareCount)...)
	return snapshot, rest, err
}
