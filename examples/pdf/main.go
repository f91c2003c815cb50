// Command pdf is a chain that extracts the text of PDF files, redacts it and
// indexes it in PostgreSQL. README.md explains how to run it.
//
//	vireo-pdf stage                serves the stage or group that `vireo up` names in the environment
//	vireo-pdf submit CLUSTER_JSON  submits every PDF file under $PDF_DIRECTORY
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"example.com/vireo/stage"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A Root keeps a payload such as "../../secret.pdf" inside the directory.
	documents, err := os.OpenRoot(os.Getenv("PDF_DIRECTORY"))
	if err != nil {
		return fmt.Errorf("PDF_DIRECTORY: %w", err)
	}
	defer documents.Close()
	switch {
	case len(arguments) == 1 && arguments[0] == "stage":
		return runStage(ctx, documents)
	case len(arguments) == 2 && arguments[0] == "submit":
		return submitDocuments(ctx, documents, arguments[1])
	default:
		return errors.New("usage: vireo-pdf stage | vireo-pdf submit CLUSTER_JSON")
	}
}

func runStage(ctx context.Context, documents *os.Root) error {
	options, err := stage.LoadOptions()
	if err != nil {
		return err
	}
	handlers := map[string]stage.Handler{
		"extract": stage.PerItem(1, extractor{documents}.extractText),
		"redact":  stage.PerItem(1, redactText),
	}
	if slices.Contains(options.ListStages(), "index") {
		index, err := openIndex(ctx, os.Getenv("VIREO_DATABASE_URL"))
		if err != nil {
			return err
		}
		defer index.pool.Close()
		handlers["index"] = index
	}
	return stage.RunStages(ctx, options, handlers)
}
