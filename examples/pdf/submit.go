package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/client"
)

const (
	concurrentRequests = 16
	refusalDelay       = 200 * time.Millisecond
)

func dialCluster(ctx context.Context, manifestPath string) (*client.Client, error) {
	content, err := os.ReadFile(manifestPath)
	if err != nil {
		return nil, err
	}
	var manifest struct{ URL, Token string }
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestPath, err)
	}
	return client.Dial(ctx, client.Config{Addresses: []string{manifest.URL}, Token: manifest.Token})
}

func submitDocuments(ctx context.Context, documents *os.Root, manifestPath string) error {
	cluster, err := dialCluster(ctx, manifestPath)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var requests errgroup.Group
	requests.SetLimit(concurrentRequests)
	err = fs.WalkDir(documents.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !strings.EqualFold(path.Ext(name), ".pdf") {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// The document travels by reference, with the size that predicts its cost.
		request := client.Request{Stream: "documents", Key: name, Payload: []byte(name), SizeBytes: info.Size(), Type: "pdf"}
		requests.Go(func() error { return submitDocument(ctx, cluster, request) })
		return ctx.Err()
	})
	return errors.Join(err, requests.Wait())
}

// submitDocument prints the outcome. A refusal added nothing, so it submits again.
func submitDocument(ctx context.Context, cluster *client.Client, request client.Request) error {
	for {
		answer, err := cluster.Submit(ctx, request)
		switch answer.Status {
		case client.StatusSucceeded:
			fmt.Printf("indexed %q in %v (late: %t): %s\n", request.Key, answer.Elapsed.Round(time.Millisecond), answer.Late, answer.Result)
			return nil
		case client.StatusFailed:
			fmt.Printf("failed  %q: %v\n", request.Key, err)
			return nil
		case client.StatusRefused:
			time.Sleep(refusalDelay)
		default:
			return fmt.Errorf("submit %q: %w", request.Key, err)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}
