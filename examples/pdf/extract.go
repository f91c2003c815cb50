package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"example.com/vireo/stage"
)

// maxTextBytes leaves room in a stage's output of 256 KiB for redaction marks. A
// chain that needs all of a long text would store it and pass on a reference.
const maxTextBytes = 128 << 10

// extractor has no effect, so Vireo may run it again after any failure.
type extractor struct{ documents *os.Root }

// extractText turns the file that the payload names into plain text.
func (e extractor) extractText(ctx context.Context, item stage.Item) stage.Result {
	file, err := e.documents.Open(string(item.Payload))
	if err != nil {
		return stage.Result{Err: err}
	}
	defer file.Close()
	command := exec.CommandContext(ctx, "pdftotext", "-q", "-enc", "UTF-8", "-", "-")
	command.Stdin = file
	text, err := command.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return stage.Result{Err: fmt.Errorf("pdftotext cannot read the file: %w", err)}
	} else if err != nil {
		return stage.Result{Err: stage.Retryable(err)}
	}
	// PostgreSQL text cannot hold NUL or invalid UTF-8.
	return stage.Result{Output: bytes.ToValidUTF8(bytes.ReplaceAll(truncateText(text), []byte{0}, nil), nil)}
}

// truncateText cuts at the end of a line, because half of an address or a number
// would escape redaction.
func truncateText(text []byte) []byte {
	if len(text) <= maxTextBytes {
		return text
	}
	return text[:bytes.LastIndexByte(text[:maxTextBytes], '\n')+1]
}
