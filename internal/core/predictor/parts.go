package predictor

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

const (
	// A class's means are those of about its last partWindow requests.
	partWindow = 32
	// A class's Count is at most maxPartCountRatio times what it would be without its largest request.
	maxPartCountRatio = 4
	// maxExtraPartClasses bounds the classes besides each stream's first one at a split.
	maxExtraPartClasses = 128
	// maxPartBlockClasses is the most classes in one block of the encoding.
	maxPartBlockClasses = math.MaxUint8
)

// PartClass describes the items that a request of one stream and type becomes at the stages between one split and its join.
type PartClass struct {
	Stream int
	Type   string
	Stages route.Set
	// Count is the mean number of items, in which a request that is not split is one. PartBytes and PartType describe an item.
	Count, PartBytes float32
	PartType         string

	// meanCount is Count without its limit, and largestShare the largest part of it that one request has added.
	meanCount, largestShare float32
	requestCount            float32
	observedAt              time.Duration
}

// PartTable is ordered by stream. The zero value predicts no splits.
type PartTable []PartClass

// Observe adds one request, which observed describes.
func (t *PartTable) Observe(now time.Duration, observed PartClass) {
	class := t.getClass(observed)
	class.Stages, class.observedAt, class.requestCount = observed.Stages, now, min(class.requestCount+1, partWindow)
	class.meanCount += (observed.Count - class.meanCount) / class.requestCount
	class.largestShare = max(class.largestShare*(1-1/class.requestCount), observed.Count/class.requestCount)
	class.Count = max(min(class.meanCount, maxPartCountRatio*(class.meanCount-class.largestShare)), 1)
	class.PartBytes += (observed.PartBytes - class.PartBytes) * min(observed.Count/(class.meanCount*class.requestCount), 1)
	if class.PartType != observed.PartType {
		class.PartType = strings.Clone(observed.PartType) // it may alias a message
	}
}

// getClass adds a class without requests if none matches observed.
func (t *PartTable) getClass(observed PartClass) *PartClass {
	for index := t.findFirst(observed.Stream); index < len(*t) && (*t)[index].Stream == observed.Stream; index++ {
		if class := &(*t)[index]; class.Type == observed.Type && class.Stages&observed.Stages != 0 {
			return class
		}
	}
	*t = slices.Insert(*t, t.findFirst(observed.Stream), PartClass{Stream: observed.Stream, Type: strings.Clone(observed.Type), Stages: observed.Stages})
	t.evictExtraClass()
	return &(*t)[t.findFirst(observed.Stream)]
}

// evictExtraClass enforces maxExtraPartClasses. Of the stream that has the most, it removes the one that was observed longest ago.
func (t *PartTable) evictExtraClass() {
	var totalCount, largestCount, evicted int
	for index := 0; index < len(*t); {
		var coveredStages route.Set
		var extraCount, oldest int
		for stream := (*t)[index].Stream; index < len(*t) && (*t)[index].Stream == stream; index++ {
			class := &(*t)[index]
			if class.Stages&coveredStages != 0 {
				if extraCount == 0 || class.observedAt <= (*t)[oldest].observedAt {
					oldest = index
				}
				extraCount++
			}
			coveredStages |= class.Stages
		}
		totalCount += extraCount
		if extraCount > largestCount {
			largestCount, evicted = extraCount, oldest
		}
	}
	if totalCount > maxExtraPartClasses {
		*t = slices.Delete(*t, evicted, evicted+1)
	}
}

func (t PartTable) findFirst(stream int) int {
	return sort.Search(len(t), func(index int) bool { return t[index].Stream >= stream })
}

// Find returns the class of a stream's documents of one type at stage, or else the stream's newest class there, or nil.
func (t PartTable) Find(stage, stream int, documentType string) (found *PartClass) {
	for index := t.findFirst(stream); index < len(t) && t[index].Stream == stream; index++ {
		if class := &t[index]; class.Stages.Contains(stage) && (found == nil || class.Type == documentType) {
			found = class
		}
	}
	return found
}

// partRecord is the fixed part of a class's encoding, which its two types follow.
type partRecord struct {
	Stream                         uint32
	Stages                         route.Set
	Count, PartBytes, RequestCount float32
	TypeBytes, PartTypeBytes       uint8
}

// appendBinary appends blocks, each of partsMarker, a count byte and that many classes.
func (t PartTable) appendBinary(data []byte) (_ []byte, err error) {
	for index, class := range t {
		if index%maxPartBlockClasses == 0 {
			data = append(data, partsMarker, byte(min(len(t)-index, maxPartBlockClasses)))
		}
		record := partRecord{uint32(class.Stream), class.Stages, class.Count, class.PartBytes, class.requestCount, uint8(len(class.Type)), uint8(len(class.PartType))}
		data, err = binary.Append(data, binary.LittleEndian, record)
		if err != nil {
			return nil, err
		}
		data = append(append(data, class.Type[:record.TypeBytes]...), class.PartType[:record.PartTypeBytes]...)
	}
	return data, nil
}

// decodePartBlock appends to table the classes of one block, which data holds without its marker.
func decodePartBlock(table PartTable, data []byte) (_ PartTable, rest []byte, err error) {
	var classCount uint8
	data, err = decodeFields(data, &classCount)
	if err != nil {
		return nil, nil, err
	}
	for range classCount {
		var record partRecord
		data, err = decodeFields(data, &record)
		if err != nil {
			return nil, nil, err
		}
		typeEnd, end := int(record.TypeBytes), int(record.TypeBytes)+int(record.PartTypeBytes)
		isValid := record.Count > 0 && record.Count <= 2*pb.MaxPartCount && record.PartBytes >= 0 && record.RequestCount >= 1
		if len(data) < end || !isValid {
			return nil, nil, errors.New("cost model has a truncated or invalid class of parts")
		}
		table = append(table, PartClass{
			Stream: int(record.Stream), Stages: record.Stages, Count: record.Count, PartBytes: record.PartBytes, requestCount: record.RequestCount,
			meanCount: record.Count, Type: string(data[:typeEnd]), PartType: string(data[typeEnd:end]),
		})
		data = data[end:]
	}
	return table, data, nil
}
