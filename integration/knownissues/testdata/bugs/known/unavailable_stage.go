// This stage returns ErrUnavailable for each batch that has the payload "poison".
package main

import (
	"context"
	"log"
	"os"
	"slices"

	"example.com/vireo/stage"
)

func handleBatch(_ context.Context, items []stage.Item) ([]stage.Result, error) {
	if slices.ContainsFunc(items, func(item stage.Item) bool { return string(item.Payload) == "poison" }) {
		log.Print("returning ErrUnavailable")
		return nil, stage.ErrUnavailable
	}
	return make([]stage.Result, len(items)), nil
}

func main() {
	options := stage.Options{ClusterDirectory: os.Args[1], Name: os.Args[2], Stage: "scan"}
	log.Fatal(stage.Run(context.Background(), options, stage.HandlerFunc(handleBatch)))
}
