package predictor

import (
	"cmp"
	"encoding/binary"
	"errors"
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
	// maxPartClasses bounds the encoding. A further class replaces the one that was observed longest ago.
	maxPartClasses = 128
)

// PartClass describes the items that a request of one stream and type becomes at the stages between one split and its join.
type PartClass struct {
	Stream int
	Type   string
	Stages route.Set
	// Count is the mean number of items, in which a request that is not split is one. PartBytes and PartType describe an item.
	Count, PartBytes float32
	PartType         string

	requestCount float32
	observedAt   time.Duration
}

// PartTable is ordered by stream. The zero value predicts no splits.
type PartTable []PartClass

// Observe adds one request, which observed describes.
func (t *PartTable) Observe(now time.Duration, observed PartClass) {
	class := t.getClass(observed)
	class.Stages, class.observedAt, class.requestCount = observed.Stages, now, min(class.requestCount+1, partWindow)
	class.Count += (observed.Count - class.Count) / class.requestCount
	class.PartBytes += (observed.PartBytes - class.PartBytes) * min(observed.Count/(class.Count*class.requestCount), 1)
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
	if len(*t) == maxPartClasses {
		oldest := slices.Index(*t, slices.MinFunc(*t, func(a, b PartClass) int { return cmp.Compare(a.observedAt, b.observedAt) }))
		*t = slices.Delete(*t, oldest, oldest+1)
	}
	index := t.findFirst(observed.Stream)
	*t = slices.Insert(*t, index, PartClass{Stream: observed.Stream, Type: strings.Clone(observed.Type)})
	return &(*t)[index]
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

// appendBinary appends a count byte and the classes.
func (t PartTable) appendBinary(data []byte) (_ []byte, err error) {
	data = append(data, byte(len(t)))
	for _, class := range t {
		record := partRecord{uint32(class.Stream), class.Stages, class.Count, class.PartBytes, class.requestCount, uint8(len(class.Type)), uint8(len(class.PartType))}
		data, err = binary.Append(data, binary.LittleEndian, record)
		if err != nil {
			return nil, err
		}
		data = append(append(data, class.Type[:record.TypeBytes]...), class.PartType[:record.PartTypeBytes]...)
	}
	return data, nil
}

func decodePartTable(data []byte) (table PartTable, rest []byte, err error) {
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
			Type: string(data[:typeEnd]), PartType: string(data[typeEnd:end]),
		})
		data = data[end:]
	}
	return table, data, nil
}
