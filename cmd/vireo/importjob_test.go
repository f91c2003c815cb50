package main

import (
	"context"
	"net"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/importer"
)

// cancellingWriter ends a command at its first message.
type cancellingWriter struct {
	cancel  context.CancelFunc
	message string
}

func (w *cancellingWriter) Write(content []byte) (int, error) {
	w.message = string(content)
	w.cancel()
	return len(content), nil
}

func TestImportWaitsForItsFirstGateway(t *testing.T) {
	t.Parallel()
	silentGateway, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentGateway.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	command, log := &cobra.Command{}, &cancellingWriter{cancel: cancel}
	command.SetContext(ctx)
	command.SetErr(log)
	_, err = waitForCluster(command, &clientFlags{urls: "http://" + silentGateway.Addr().String(), token: "token"})
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, log.message, "Connecting again")
}

func TestCancellationEndsThePauseUnlessARepetitionWouldCancelMore(t *testing.T) {
	t.Parallel()
	for cancelError, expected := range map[error]importer.Control{
		importer.ErrUnidentifiedRequests: {IsCancelled: true}, importer.ErrStopped: {IsCancelled: true, IsPaused: true},
	} {
		job := &importJob{Directory: importer.Directory(t.TempDir())}
		require.NoError(t, job.WriteControl(importer.Control{IsCancelled: true, IsPaused: true}))
		require.ErrorIs(t, job.finishCancellation(cancelError), cancelError)
		control, err := job.ReadControl()
		require.NoError(t, err)
		require.Equal(t, expected, control)
	}
}
