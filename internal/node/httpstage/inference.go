package httpstage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/vireo/stage"
)

// inferenceProtocol calls a model server with the HTTP form of the Open Inference Protocol.
// The first dimension of every tensor counts the items.
type inferenceProtocol struct {
	send string
	// inputs is the model's metadata, as of the last readiness check.
	inputs []tensor
}

// getModelURL returns the URL of the model's metadata.
func getModelURL(handlerURL string) string { return strings.TrimSuffix(handlerURL, "/infer") }

func (p *inferenceProtocol) configure(ctx context.Context, h *Handler, readiness *response) error {
	var model struct {
		Ready  *bool    `json:"ready"`
		Inputs []tensor `json:"inputs"`
	}
	// Some servers answer with the status alone.
	if json.Unmarshal(readiness.body, &model) == nil && model.Ready != nil && !*model.Ready {
		return errors.New("the model is not ready")
	}
	metadata, err := h.sendRequest(ctx, http.MethodGet, getModelURL(h.options.HandlerURL), call{})
	if err != nil {
		return err
	}
	if metadata.status != http.StatusOK {
		return fmt.Errorf("the model's metadata has status %d, expected 200", metadata.status)
	}
	if err := json.Unmarshal(metadata.body, &model); err != nil {
		return fmt.Errorf("invalid model metadata: %w", err)
	}
	if len(model.Inputs) == 0 {
		// Servers of custom Python models declare none by default.
		model.Inputs = []tensor{{Name: "input", Datatype: datatypeBytes, Shape: []int{variableSize}}}
	}
	for _, input := range model.Inputs {
		if len(input.Shape) == 0 || input.Shape[0] != variableSize {
			return fmt.Errorf("the model's input %q has shape %v, expected a first dimension of -1 for the batch", input.Name, input.Shape)
		}
	}
	p.inputs = model.Inputs
	return nil
}

// encodeCalls returns one call for each combination of shapes among the items. An item that
// does not fit the model's inputs fails without a call.
func (p *inferenceProtocol) encodeCalls(_ context.Context, items []stage.Item, results []stage.Result) (calls []call, err error) {
	var batches [][]tensor
	for index := range items {
		row, err := p.parseRow(selectContent(&items[index], p.send))
		if err != nil {
			results[index].Err = err
			continue
		}
		position := slices.IndexFunc(batches, func(batch []tensor) bool { return slices.EqualFunc(batch, row, haveSameRowShape) })
		if position < 0 {
			batches, calls = append(batches, row), append(calls, call{header: http.Header{"Content-Type": {string(mediaTypeJSON)}}})
			position = len(batches) - 1
		} else {
			appendRow(batches[position], row)
		}
		setTraceContext(calls[position].header, &items[index])
		calls[position].results = append(calls[position].results, &results[index])
	}
	for position, batch := range batches {
		if calls[position].body, err = json.Marshal(map[string]any{"inputs": batch}); err != nil {
			return nil, err
		}
	}
	return calls, nil
}

// parseRow returns a tensor with a first dimension of 1 for each of the model's inputs.
func (p *inferenceProtocol) parseRow(content []byte) ([]tensor, error) {
	values := map[string]any{}
	switch first := p.inputs[0]; {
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
			return nil, fmt.Errorf("the %s is not a JSON value for the model's input %q: %w", p.send, first.Name, err)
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
	var decoded struct {
		Outputs []tensor `json:"outputs"`
		Error   string   `json:"error"`
	}
	err := decodeJSON(received.body, &decoded)
	switch {
	case received.status != http.StatusOK && len(results) == 1 && decoded.Error != "":
		// Servers answer 400 for a model that is reloading too, so no status is a final failure.
		return fmt.Errorf("status %d: %s", received.status, decoded.Error)
	case received.checkSuccess() != nil:
		return received.checkSuccess()
	case err != nil:
		return fmt.Errorf("invalid response: %w", err)
	case len(decoded.Outputs) == 0:
		return errors.New("invalid response: it has no outputs")
	}
	for index := range decoded.Outputs {
		if err := decoded.Outputs[index].normalize(len(results)); err != nil {
			return fmt.Errorf("invalid response: output %q %w", decoded.Outputs[index].Name, err)
		}
	}
	for index, result := range results {
		if result.Output, err = encodeRow(decoded.Outputs, index); err != nil {
			return err
		}
	}
	return nil
}

// encodeRow returns one item's output in the form that parseRow reads, so that models can be chained.
func encodeRow(outputs []tensor, index int) ([]byte, error) {
	if len(outputs) > 1 {
		values := map[string]any{}
		for _, output := range outputs {
			values[output.Name] = output.getRow(index)
		}
		return json.Marshal(values)
	}
	if output := outputs[0]; output.isText() && len(output.Data) > 0 {
		if text, isString := output.Data[index].(string); isString {
			return []byte(text), nil
		}
	}
	return json.Marshal(outputs[0].getRow(index))
}
