package scheduler

import (
	"encoding/binary"
	"fmt"
	"math"
	"reflect"

	"example.com/vireo/internal/core/predictor"
)

// encodingVersion must change with any record of a Summary or a Plan. Neither is stored.
const encodingVersion = 1

func appendRecord(data []byte, record any) ([]byte, error) {
	return binary.Append(data, binary.LittleEndian, record)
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

func (d *decoder) readRecord(record any) {
	if d.err != nil {
		return
	}
	var size int
	if size, d.err = binary.Decode(d.rest, binary.LittleEndian, record); d.err == nil {
		d.rest, d.err = d.rest[size:], checkFinite(reflect.ValueOf(record).Elem())
	}
}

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

// checkFinite returns an error if a floating-point field of record, at any depth,
// is not finite. Smoothing would never forget such a value.
func checkFinite(record reflect.Value) error {
	for index := range record.NumField() {
		switch field := record.Field(index); {
		case field.Kind() == reflect.Struct:
			if err := checkFinite(field); err != nil {
				return err
			}
		case field.Kind() == reflect.Float64 && (math.IsNaN(field.Float()) || math.IsInf(field.Float(), 0)):
			return fmt.Errorf("%s is %v, expected a finite number", record.Type().Field(index).Name, field.Float())
		}
	}
	return nil
}
