package httpstage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"unicode/utf8"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

// inferenceProtocol calls a model server with the HTTP form of the Open Inference Protocol.
// The first dimension of every tensor counts the items.
type inferenceProtocol struct {
	send    string
	mapping optionMapping
	// configured takes precedence over the server's metadata.
	configured modelMetadata
	// inputs and outputs are the model's tensors, as of the last readiness check. outputs may omit any.
	inputs, outputs []tensor
	// isInputAssumed is set if neither the server nor configured declares an input.
	isInputAssumed bool
}

type inferenceRequest struct {
	Inputs     []tensor            `json:"inputs"`
	Outputs    []map[string]string `json:"outputs,omitempty"`
	Parameters map[string]any      `json:"parameters,omitempty"`
}

func newInferenceProtocol(service config.Service) (*inferenceProtocol, error) {
	configured, err := parseModelMetadata(service.ModelMetadata)
	if err != nil {
		return nil, fmt.Errorf("model_metadata: %w", err)
	}
	return &inferenceProtocol{send: service.Send, configured: configured, mapping: newOptionMapping(&service)}, nil
}

func (p *inferenceProtocol) configure(ctx context.Context, h *Handler, readiness *response) error {
	var status struct {
		Ready *bool `json:"ready"`
	}
	// Some servers answer with the status alone.
	if json.Unmarshal(readiness.body, &status) == nil && status.Ready != nil && !*status.Ready {
		return errors.New("the model is not ready")
	}
	model, err := h.fetchModelMetadata(ctx)
	if err != nil {
		return err
	}
	if len(p.configured.Inputs) > 0 {
		model.Inputs = p.configured.Inputs
	}
	if err := checkBatchDimension(model.Inputs); err != nil {
		return err
	}
	p.inputs, p.outputs = model.Inputs, slices.Concat(p.configured.Outputs, model.Outputs)
	p.isInputAssumed = len(p.inputs) == 0
	if p.isInputAssumed {
		p.inputs = []tensor{{Name: "input", Datatype: datatypeBytes, Shape: []int{variableSize}}}
	}
	return nil
}

// encodeCalls returns one call for each combination of shapes and mapped options among the items. An item that
// does not fit the model's inputs fails without a call.
func (p *inferenceProtocol) encodeCalls(ctx context.Context, items []stage.Item, results []stage.Result) (calls []call, err error) {
	type batch struct {
		inputs  []tensor
		options mappedOptions
	}
	var batches []batch
	for index := range items {
		content, err := selectContent(&items[index], p.send, config.ProtocolInference)
		if err != nil {
			results[index].Err = err
			continue
		}
		row, err := p.parseRow(content)
		if err != nil {
			results[index].Err = misfitError{err}
			continue
		}
		mapped, err := p.mapping.apply(items[index].Options)
		if err != nil {
			results[index].Err = err
			continue
		}
		position := slices.IndexFunc(batches, func(b batch) bool {
			return b.options.isEqual(mapped) && slices.EqualFunc(b.inputs, row, haveSameRowShape)
		})
		if position < 0 {
			batches = append(batches, batch{row, mapped})
			calls = append(calls, call{header: http.Header{"Content-Type": {string(mediaTypeJSON)}}, optionHeaders: mapped.headers})
			position = len(batches) - 1
		} else {
			appendRow(batches[position].inputs, row)
		}
		setTraceContext(calls[position].header, &items[index])
		calls[position].results = append(calls[position].results, &results[index])
	}
	var request inferenceRequest
	for _, output := range p.configured.Outputs {
		request.Outputs = append(request.Outputs, map[string]string{"name": output.Name})
	}
	for position, b := range batches {
		request.Inputs, request.Parameters = b.inputs, mergeParameters(p.configured.Parameters, b.options.parameters)
		calls[position].body, err = json.Marshal(request)
		if err != nil {
			return nil, err
		}
	}
	return calls, nil
}

// misfitError is the error of an item that does not fit the model's inputs.
type misfitError struct{ error }

// confirmMisfits reads the metadata again if an item did not fit it, since the server may have
// loaded another model. Unless the inputs are the same, such items go back to the queue.
func (p *inferenceProtocol) confirmMisfits(ctx context.Context, h *Handler, results []stage.Result) {
	isMisfit := func(result stage.Result) bool { return errors.As(result.Err, new(misfitError)) }
	if len(p.configured.Inputs) > 0 || !slices.ContainsFunc(results, isMisfit) {
		return
	}
	previousInputs, replacement := p.inputs, stage.ErrNotStarted
	if err := h.CheckReadiness(ctx); err != nil {
		replacement = markUnavailable(ctx, err)
	} else if reflect.DeepEqual(p.inputs, previousInputs) {
		return
	}
	for index := range results {
		if isMisfit(results[index]) {
			results[index].Err = replacement
		}
	}
}

// parseRow returns a tensor with a first dimension of 1 for each of the model's inputs.
func (p *inferenceProtocol) parseRow(content []byte) ([]tensor, error) {
	values := map[string]any{}
	switch first := p.inputs[0]; {
	case (len(p.inputs) > 1 || !first.isText()) && !isUnicodeJSON(content):
		return nil, fmt.Errorf("the %s is not JSON in UTF-8, or has a lone surrogate", p.send)
	case len(p.inputs) > 1:
		if err := decodeJSON(content, &values); err != nil || len(values) != len(p.inputs) {
			return nil, fmt.Errorf("the %s is not a JSON object with a key for each of the model's %d inputs", p.send, len(p.inputs))
		}
	case first.isText() && !utf8.Valid(content):
		return nil, fmt.Errorf("the %s is not UTF-8, which the model's input %q requires in JSON", p.send, first.Name)
	case first.isText():
		values[first.Name] = string(content)
	default:
		var value any
		if err := decodeJSON(content, &value); err != nil {
			return nil, fmt.Errorf("the %s is not a JSON value for the model's input %q of shape %v: %w", p.send, first.Name, first.Shape, err)
		}
		values[first.Name] = value
	}
	row := make([]tensor, len(p.inputs))
	for index, input := range p.inputs {
		var err error
		if row[index], err = input.newRow(values[input.Name]); err != nil {
			return nil, fmt.Errorf("the model's input %q: %w", input.Name, err)
		}
	}
	return row, nil
}

func (p *inferenceProtocol) decodeResponse(received *response, results []*stage.Result) error {
	outputs, err := decodeOutputs(received, len(results))
	if err != nil && received.status != http.StatusOK && p.isInputAssumed {
		return fmt.Errorf("the model declares no inputs and was sent text; --model-metadata can declare them: %w", err)
	}
	if err != nil {
		return err
	}
	isUnicode := isUnicodeJSON(received.body)
	for index, result := range results {
		result.Output, result.Err = p.encodeRow(outputs, index)
		if !isUnicode && bytes.ContainsRune(result.Output, utf8.RuneError) {
			result.Err = errors.New("the model's output is not UTF-8, which JSON cannot carry; have the model encode it, as in base64")
			if len(results) > 1 {
				result.Err = stage.InDoubt(result.Err) // this row's U+FFFD may be genuine, which a call of its own will show
			}
		}
	}
	return nil
}

// filterResponse takes each string in a tensor's data as a result. Rows of other datatypes are all of one size.
func (p *inferenceProtocol) filterResponse(target *resultBuffer, source io.Reader) error {
	const elementDepth = 4
	_, err := io.Copy(&jsonFilter{target: target, isResult: func(first byte, depth int) bool { return first == '"' && depth >= elementDepth }}, source)
	return err
}

// decodeOutputs returns the normalized tensors of a response to rowCount items.
func decodeOutputs(received *response, rowCount int) ([]tensor, error) {
	var decoded struct {
		Outputs []tensor `json:"outputs"`
		Error   string   `json:"error"`
	}
	err := decodeJSON(received.body, &decoded)
	switch {
	case received.status != http.StatusOK && rowCount == 1 && decoded.Error != "":
		// Servers answer 400 for a model that is reloading too, so no status is a final failure.
		return nil, serviceTextError{fmt.Errorf("status %d", received.status), decoded.Error}
	case received.checkSuccess() != nil:
		return nil, received.checkSuccess()
	case err != nil:
		return nil, fmt.Errorf("invalid response: %w", err)
	case len(decoded.Outputs) == 0:
		return nil, errors.New("invalid response: it has no outputs")
	}
	isNameUsed := map[string]bool{}
	for index := range decoded.Outputs {
		output := &decoded.Outputs[index]
		if isNameUsed[output.Name] {
			return nil, fmt.Errorf("invalid response: it has two outputs called %q", output.Name)
		}
		isNameUsed[output.Name] = true
		if err := output.normalize(rowCount); err != nil {
			return nil, fmt.Errorf("invalid response: output %q %w", output.Name, err)
		}
	}
	return decoded.Outputs, nil
}

// encodeRow returns one item's output in the form that parseRow reads, so that models can be chained.
func (p *inferenceProtocol) encodeRow(outputs []tensor, index int) ([]byte, error) {
	values := map[string]any{}
	for _, output := range outputs {
		if slices.ContainsFunc(output.getElements(index), func(element any) bool { return reflect.DeepEqual(element, oversizeResult) }) {
			return nil, errOversizeResult
		}
		if err := checkElements(output, index); err != nil {
			return nil, err
		}
		values[output.Name] = output.getRow(index)
	}
	if len(outputs) > 1 {
		return json.Marshal(values)
	}
	output := outputs[0]
	if !p.isTextOutput(output) {
		return json.Marshal(values[output.Name])
	}
	elements := output.getElements(index)
	if len(elements) != 1 {
		return nil, fmt.Errorf("the model's output %q has %d elements for the item, expected 1; declare its shape with --model-metadata",
			output.Name, len(elements))
	}
	return []byte(elements[0].(string)), nil // checkElements has checked the type
}

// isTextOutput goes by the declared shape and not by that of output, so that every item's output
// has the same form. An undeclared BYTES output is text.
func (p *inferenceProtocol) isTextOutput(output tensor) bool {
	index := slices.IndexFunc(p.outputs, func(declared tensor) bool { return declared.Name == output.Name })
	return output.Datatype == datatypeBytes && (index < 0 || p.outputs[index].isText())
}

// checkElements fails if the row of output at index has an element of another datatype, such as a null.
func checkElements(output tensor, index int) error {
	if !datatypePattern.MatchString(output.Datatype) {
		return nil
	}
	for _, element := range output.getElements(index) {
		// Some servers write a BOOL as a number.
		isBit := output.Datatype == datatypeBool && (element == json.Number("0") || element == json.Number("1"))
		if _, isValid := convertElement(output.Datatype, element); !isValid && !isBit {
			return fmt.Errorf("the model's output %q has an element that is not %s", output.Name, output.Datatype)
		}
	}
	return nil
}
