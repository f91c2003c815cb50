package main

import (
	"context"
	"fmt"
	"io"

	"example.com/vireo/client"
)

// explainRequest describes the newest generation of a key. The outcome of a failed request is no error.
func explainRequest(ctx context.Context, cluster *client.Client, output io.Writer, stream, key string, isJSON bool) error {
	ctx, cancel := context.WithTimeout(ctx, explainTimeout)
	defer cancel()
	request := client.Request{Stream: stream, Key: key, NoWait: true}
	answer, err := cluster.Get(ctx, request)
	if answer.LatestGeneration > 1 {
		request.Generation = answer.LatestGeneration
		answer, err = cluster.Get(ctx, request)
	}
	if err != nil && answer.Status != client.StatusFailed {
		return fmt.Errorf("request %q: %w", key, err)
	}
	document := convertAnswer(stream, answer, cluster.ListStageNames())
	document.Generation, document.LatestGeneration = request.Generation, max(request.Generation, answer.LatestGeneration)
	if isJSON {
		return printDocument(output, document, answer)
	}
	_, err = io.WriteString(output, document.FormatExplanation())
	return err
}
