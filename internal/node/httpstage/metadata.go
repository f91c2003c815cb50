package httpstage

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// modelMetadata describes a model, as its server or config.Service.ModelMetadata does.
type modelMetadata struct {
	Inputs  []tensor `json:"inputs"`
	Outputs []tensor `json:"outputs"`
	// Parameters go with each request, as those of an input go with its tensor.
	Parameters map[string]any `json:"parameters"`
}

var datatypePattern = regexp.MustCompile(`^(BOOL|BYTES|U?INT(8|16|32|64)|FP(16|32|64)|BF16)$`)

// getModelURL returns the URL of the model's metadata.
func getModelURL(handlerURL string) string { return strings.TrimSuffix(handlerURL, "/infer") }

// parseModelMetadata reads config.Service.ModelMetadata, which may be empty.
func parseModelMetadata(text string) (model modelMetadata, err error) {
	if text == "" {
		return model, nil
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(&model); err != nil {
		return model, err
	}
	for _, declared := range slices.Concat(model.Inputs, model.Outputs) {
		if declared.Name == "" || len(declared.Shape) == 0 || !datatypePattern.MatchString(declared.Datatype) {
			return model, fmt.Errorf("tensor %q needs a name, a shape and a datatype such as BYTES, INT64 or FP32", declared.Name)
		}
	}
	return model, checkBatchDimension(model.Inputs)
}

func checkBatchDimension(inputs []tensor) error {
	for _, input := range inputs {
		if len(input.Shape) == 0 || input.Shape[0] != variableSize {
			return fmt.Errorf("the model's input %q has shape %v, expected a first dimension of -1 for the batch", input.Name, input.Shape)
		}
	}
	return nil
}

// fetchModelMetadata returns the tensors that the server declares.
func (h *Handler) fetchModelMetadata(ctx context.Context) (model modelMetadata, err error) {
	received, err := h.sendRequest(ctx, http.MethodGet, getModelURL(h.options.HandlerURL), call{})
	if err != nil {
		return model, err
	}
	if received.status != http.StatusOK {
		return model, fmt.Errorf("the model's metadata has status %d, expected 200", received.status)
	}
	if err := json.Unmarshal(received.body, &model); err != nil {
		return model, fmt.Errorf("invalid model metadata: %w", err)
	}
	for index := range model.Inputs {
		model.Inputs[index].Parameters = nil // the server applies its own
	}
	return model, nil
}
