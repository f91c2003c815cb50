package scheduler

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
)

// encodingVersion must change with any record of a Summary or a Plan. Neither is stored.
const encodingVersion = 10

// typicalStageBytes is enough for one stage in a Summary or a Plan, unless its type names are long.
const typicalStageBytes = 2048

// appendRecord appends the fields of a struct in order, as encoding/binary would. That
// package reflects on each element of an array, which takes several times as long.
func appendRecord(data []byte, record reflect.Value) []byte {
	for index := range record.NumField() { //nolint:modernize // Value.Fields also builds each StructField
		if field := record.Field(index); field.Kind() == reflect.Struct {
			data = appendRecord(data, field)
		} else {
			data, _ = binary.Append(data, binary.LittleEndian, getFixedSizeValue(field)) // it fails only for other types
		}
	}
	return data
}

// getFixedSizeValue returns a pointer to field, or a slice of it, of a type that encoding/binary handles without reflection.
func getFixedSizeValue(field reflect.Value) any {
	switch pointer := field.Addr().Interface().(type) {
	case *packedCurve:
		return pointer[:]
	case *[predictionErrorBuckets]uint64:
		return pointer[:]
	case *BusyWorkers:
		return pointer[:]
	case *[maxBlockedStreams]uint32:
		return pointer[:]
	case *[autoscale.ClassCount]float32:
		return pointer[:]
	case *route.Set:
		return (*uint32)(pointer)
	case *time.Duration:
		return (*int64)(pointer)
	default:
		return pointer
	}
}

// decoder reads the parts of a Summary or a Plan, and keeps the first error.
type decoder struct {
	rest []byte
	err  error
}

func newDecoder(data []byte) *decoder {
	if len(data) == 0 || data[0] != encodingVersion {
		return &decoder{err: fmt.Errorf("the data does not start with encoding version %d", encodingVersion)}
	}
	return &decoder{rest: data[1:]}
}

// readRecord refuses a floating-point field that is not finite, which smoothing would never forget.
func (d *decoder) readRecord(record reflect.Value) {
	for index := 0; index < record.NumField() && d.err == nil; index++ {
		field := record.Field(index)
		if field.Kind() == reflect.Struct {
			d.readRecord(field)
			continue
		}
		size, err := binary.Decode(d.rest, binary.LittleEndian, getFixedSizeValue(field))
		if d.rest = d.rest[size:]; err != nil {
			d.err = fmt.Errorf("%s: %w", record.Type().Field(index).Name, err)
		} else if field.CanFloat() && (math.IsNaN(field.Float()) || math.IsInf(field.Float(), 0)) {
			d.err = fmt.Errorf("%s is %v, expected a finite number", record.Type().Field(index).Name, field.Float())
		}
	}
}

func (d *decoder) readNumber() int64 {
	if d.err != nil {
		return 0
	}
	number, size := binary.Uvarint(d.rest)
	if size <= 0 || number > math.MaxInt64 {
		d.err = errors.New("a number is truncated, or exceeds 63 bits")
		return 0
	}
	d.rest = d.rest[size:]
	return int64(number)
}

// getFields returns the struct at pointer.
func getFields(pointer any) reflect.Value { return reflect.ValueOf(pointer).Elem() }

func (d *decoder) readCosts() (costs *predictor.StageSnapshot) {
	if d.err == nil {
		costs, d.rest, d.err = predictor.DecodeStageSnapshot(d.rest)
	}
	return costs
}

func (d *decoder) finish() error {
	if d.err == nil && len(d.rest) > 0 {
		return fmt.Errorf("%d bytes follow the last record", len(d.rest))
	}
	return d.err
}
