package httpstage

import (
	"errors"
	"fmt"
	"slices"
)

// variableSize is a dimension of any size in a model's metadata.
const variableSize = -1

// tensor is a tensor of the Open Inference Protocol, or without Data its metadata.
type tensor struct {
	Name     string `json:"name"`
	Datatype string `json:"datatype"`
	Shape    []int  `json:"shape"`
	// Data is in row-major order. It is flat, except in a response before normalize.
	Data       []any          `json:"data"`
	Parameters map[string]any `json:"parameters,omitempty"`
}

// isText reports whether each row is one string.
func (t tensor) isText() bool {
	return t.Datatype == datatypeBytes && !slices.ContainsFunc(t.Shape[min(len(t.Shape), 1):], func(size int) bool { return size != 1 })
}

// newRow returns value, a scalar or nested arrays, as a batch of one that fits the metadata t.
func (t tensor) newRow(value any) (tensor, error) {
	row := tensor{Name: t.Name, Datatype: t.Datatype, Shape: measureShape([]any{value}), Data: []any{}, Parameters: t.Parameters}
	if !appendElements(&row.Data, []any{value}, row.Shape) {
		return row, errors.New("the arrays of one level differ in length or depth")
	}
	if len(row.Shape) == 1 {
		row.Shape = slices.Repeat([]int{1}, len(t.Shape))
	}
	if !slices.EqualFunc(row.Shape, t.Shape, func(actual, expected int) bool { return actual == expected || expected == variableSize }) {
		return row, fmt.Errorf("the value has shape %v, expected %v", row.Shape[1:], t.Shape[1:])
	}
	for index, element := range row.Data {
		var isValid bool
		row.Data[index], isValid = convertElement(t.Datatype, element)
		if !isValid {
			return row, fmt.Errorf("the value is absent or has an element that is not %s", t.Datatype)
		}
	}
	return row, nil
}

// measureShape follows the first element of each level.
func measureShape(value any) (shape []int) {
	for {
		elements, isArray := value.([]any)
		if !isArray {
			return shape
		}
		if shape = append(shape, len(elements)); len(elements) == 0 {
			return shape
		}
		value = elements[0]
	}
}

// appendElements appends the scalars of value to flat, and reports whether value has shape.
func appendElements(flat *[]any, value any, shape []int) bool {
	elements, isArray := value.([]any)
	if len(shape) == 0 {
		*flat = append(*flat, value)
		return !isArray
	}
	return isArray && len(elements) == shape[0] &&
		!slices.ContainsFunc(elements, func(element any) bool { return !appendElements(flat, element, shape[1:]) })
}

func haveSameRowShape(a, b tensor) bool { return slices.Equal(a.Shape[1:], b.Shape[1:]) }

// appendRow extends each tensor of batch with the corresponding one of row.
func appendRow(batch, row []tensor) {
	for index := range batch {
		batch[index].Shape[0]++
		batch[index].Data = append(batch[index].Data, row[index].Data...)
	}
}

// normalize flattens a response's tensor, and checks that it has rowCount rows.
func (t *tensor) normalize(rowCount int) error {
	if len(t.Shape) == 0 || t.Shape[0] != rowCount {
		return fmt.Errorf("has shape %v, expected a first dimension of %d", t.Shape, rowCount)
	}
	flat := []any{}
	isRegular := appendElements(&flat, t.Data, measureShape(t.Data))
	// A float cannot overflow. arrayCount bounds what getRow allocates for a shape with a 0.
	elementCount, arrayCount := 1.0, 0.0
	for _, size := range t.Shape {
		arrayCount, elementCount = max(arrayCount, elementCount), elementCount*float64(size)
	}
	if !isRegular || slices.Min(t.Shape) < 0 || elementCount != float64(len(flat)) || arrayCount > float64(rowCount*maxResponseBytesPerItem) {
		return fmt.Errorf("has %d elements, which do not fill its shape %v", len(flat), t.Shape)
	}
	t.Data = flat
	return nil
}

// getElements returns the elements of the row at index of a normalized tensor.
func (t tensor) getElements(index int) []any {
	size := len(t.Data) / t.Shape[0]
	return t.Data[index*size:][:size]
}

// getRow returns the row at index of a normalized tensor, as a scalar or nested arrays.
func (t tensor) getRow(index int) any { return nestElements(t.getElements(index), t.Shape[1:]) }

func nestElements(flat []any, shape []int) any {
	if len(shape) == 0 {
		return flat[0]
	}
	nested := make([]any, shape[0])
	for index := range nested {
		size := len(flat) / shape[0]
		nested[index] = nestElements(flat[index*size:][:size], shape[1:])
	}
	return nested
}
