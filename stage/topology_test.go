package stage_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/stage"
)

func TestWorkerDialsALogNodeThatTheTopologyListsLater(t *testing.T) {
	t.Parallel()
	logger, directory := slog.New(slog.DiscardHandler), t.TempDir()
	cell, err := stubcell.Start(directory, 3, logger)
	require.NoError(t, err)
	defer cell.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	options := stage.Options{ClusterDirectory: directory, Name: "w", Stage: "scan", Logger: logger}
	exit := make(chan error, 1)
	for member := range 3 {
		topology := fmt.Appendf(nil, `{"cluster_id": %q, "cells": [{"members": [{"address": %q}]}]}`, cell.ClusterID, cell.GetAddress(member))
		require.NoError(t, os.WriteFile(filepath.Join(directory, config.TopologyFileName), topology, 0o600))
		if member == 0 {
			go func() { exit <- stage.Run(ctx, options, struct{ stage.Handler }{}) }() // it gets no batch
		}
		link, _, err := cell.AcceptWorker(ctx, member)
		require.NoError(t, err)
		require.NoError(t, stubcell.ClaimWorker(link, uint64(member+1)))
		require.NoError(t, link.Close())
	}
	cancel()
	require.NoError(t, <-exit)
}
