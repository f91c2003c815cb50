package main

import (
	"io"
	"log/slog"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/profile"
)

func buildExample(t *testing.T) *config.File {
	t.Helper()
	file, err := config.Load("vireo.yaml")
	require.NoError(t, err)
	file.Directory = t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", file.Directory, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return file
}

func TestExampleServesAClusterAndCanBeProfiled(t *testing.T) {
	file := buildExample(t)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	cluster := clustertest.Start(t, options)
	c, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.Token))
	require.NoError(t, err)
	defer c.Close()
	answer, err := c.Submit(t.Context(), client.Request{Stream: "mail", Payload: []byte("write to a@example.com.")})
	if err != nil || string(answer.Result) != "write to [redacted]." {
		t.Errorf("result = %q, error = %v", answer.Result, err)
	}
	if answer, err = c.Submit(t.Context(), client.Request{Stream: "mail", Payload: []byte{0xff}}); answer.Status != client.StatusFailed {
		t.Errorf("status = %s, error = %v, expected a failure", answer.Status, err)
	}

	measured, err := profile.Measure(t.Context(), profile.Options{
		File: *file, Output: io.Discard, Logger: slog.New(slog.DiscardHandler),
		Samples: []profile.Sample{{Payload: []byte("text"), SizeBytes: 4}, {Payload: []byte{0xff}, SizeBytes: 1}},
	})
	if err != nil || measured.Summaries[0].SampleCount != 1 {
		t.Errorf("profile = %+v, error = %v", measured, err)
	}
}
