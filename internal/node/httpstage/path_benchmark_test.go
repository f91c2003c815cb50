package httpstage_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/stage"
)

// BenchmarkStagePath times a batch from the leader's send to its receipt of the
// result, through a stage that returns its input. The Python case needs python3
// with the dependencies of python/.
func BenchmarkStagePath(b *testing.B) {
	echo := stage.HandlerFunc(func(_ context.Context, items []stage.Item) ([]stage.Result, error) {
		results := make([]stage.Result, len(items))
		for index, item := range items {
			results[index].Output = item.Input
		}
		return results, nil
	})
	b.Run("go", func(b *testing.B) { runBatchShapes(b, echo) })
	b.Run("python", func(b *testing.B) { runBatchShapes(b, startPythonStage(b)) })
}

func startPythonStage(b *testing.B) stage.Handler {
	if err := exec.CommandContext(b.Context(), "python3", "-c", "import aiohttp, msgspec, urllib3").Run(); err != nil {
		b.Skip("python3 lacks the dependencies:", err)
	}
	description := config.Stage{Command: []string{"python3", "benchmarks/echo_stage.py"}, Service: config.Service{HandlerURL: "http://127.0.0.1:$PORT/"}}
	program, err := localcluster.StartProgram(description, "../../../python", []string{"PYTHONPATH=src"}, os.Stderr, func(error) {})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(program.Stop)
	handler, err := httpstage.NewHandler(httpstage.Options{Service: program.Service, Logger: slog.Default()})
	if err != nil {
		b.Fatal(err)
	}
	return handler
}

func runBatchShapes(b *testing.B, handler stage.Handler) {
	link := connectWorker(b, handler)
	for _, shape := range []struct{ itemCount, sizeBytes int }{{1, 256}, {64, 256}, {64, 4 << 10}, {16, 256 << 10}} {
		data := make([]byte, shape.sizeBytes)
		_, _ = rand.Read(data)
		batch := wire.NewBatch(1, 0, time.Minute, shape.itemCount)
		for range shape.itemCount {
			batch.AddItem(wire.EncodeAccept(&wire.Accept{Request: &pb.Request{Stream: "team", Key: rand.Text(), Payload: data}}), data, 0, 1)
		}
		b.Run(fmt.Sprintf("%dx%dB", shape.itemCount, shape.sizeBytes), func(b *testing.B) {
			for b.Loop() {
				batch.Id++
				var message wire.FromWorker
				if err := errors.Join(link.Write(&wire.ToWorker{Batch: batch}), link.Receive(&message)); err != nil {
					b.Fatal(err)
				}
				if failure := message.Result.GetItemError(0); failure != nil {
					b.Fatal(failure)
				}
			}
		})
	}
}

func connectWorker(b *testing.B, handler stage.Handler) *transport.Link {
	logger, directory := slog.New(slog.DiscardHandler), b.TempDir()
	cell, err := stubcell.Start(directory, 1, logger)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(cell.Close)
	go func() {
		_ = stage.Run(b.Context(), stage.Options{ClusterDirectory: directory, Name: "w", Stage: "echo", Logger: logger}, handler)
	}()
	link, _, err := cell.AcceptWorker(b.Context(), 0)
	if err == nil {
		b.Cleanup(func() { _ = link.Close() })
		err = stubcell.ClaimWorker(link, 1)
	}
	if err != nil {
		b.Fatal(err)
	}
	return link
}
