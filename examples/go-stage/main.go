// Command go-stage is a stage that replaces e-mail addresses in a text, and
// reports each redaction as an effect. Run it with
//
//	go build -o examples/go-stage/ ./examples/go-stage
//	vireo up --config examples/go-stage/vireo.yaml --data-dir data
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"unicode/utf8"

	"example.com/vireo/stage"
)

var addressPattern = regexp.MustCompile(`[\w.+-]+@[\w-]+(\.[\w-]+)+`)

func redactAddresses(_ context.Context, item stage.Item) stage.Result {
	if !utf8.Valid(item.Payload) {
		return stage.Result{Err: errors.New("the payload is not UTF-8 text")}
	}
	result := stage.Result{Output: addressPattern.ReplaceAllLiteral(item.Payload, []byte("[redacted]"))}
	if count := len(addressPattern.FindAllIndex(item.Payload, -1)); count > 0 {
		result.Effect = fmt.Appendf(nil, `{"redactions": %d}`, count)
	}
	return result
}

func main() {
	if err := runStage(); err != nil {
		log.Fatal(err)
	}
}

func runStage() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options, err := stage.LoadOptions()
	if err != nil {
		return err
	}
	return stage.RunSlots(ctx, options, func(string, int) (stage.Handler, error) { return stage.PerItem(1, redactAddresses), nil })
}
