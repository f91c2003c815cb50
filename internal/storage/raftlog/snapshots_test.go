package raftlog

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// A pipe has no buffer, so it is full at the first keepalive that nobody reads.
func TestSnapshotSenderReadsKeepalivesDuringARound(t *testing.T) {
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), []byte("content"), 0o600))
	header := &logpb.SnapshotHeader{Files: []*logpb.SnapshotFile{{Path: "file", SizeBytes: int64(len("content"))}}}
	senderEnd, receiverEnd := net.Pipe()
	sender, receiver := newSnapshotSender(senderEnd, &snapshotTransfer{}), transport.NewLink(receiverEnd)
	defer sender.link.Close()
	defer receiver.Close()
	acceptFile := func(context.Context, string) error { return nil }
	sent := make(chan error, 1)
	go func() { sent <- sender.sendRound(t.Context(), vfs.Default, header, source, acceptFile) }()

	require.NoError(t, receiver.Receive(&logpb.SnapshotHeader{}))
	require.NoError(t, receiver.Write(&logpb.SnapshotReply{}))
	keepalive := []byte{0xff, 0xff, 0xff, 0xff}
	_, err := receiverEnd.Write(keepalive)
	require.NoError(t, err)
	require.NoError(t, receiver.Receive(&logpb.SnapshotChunk{}))
	require.NoError(t, <-sent)
}

func TestSnapshotSenderSendsNoDamagedFile(t *testing.T) {
	source, damage := t.TempDir(), errors.New("the file is corrupt")
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), []byte("content"), 0o600))
	header := &logpb.SnapshotHeader{Files: []*logpb.SnapshotFile{{Path: "file", SizeBytes: int64(len("content"))}}}
	senderEnd, receiverEnd := net.Pipe()
	sender, receiver := newSnapshotSender(senderEnd, &snapshotTransfer{}), transport.NewLink(receiverEnd)
	defer receiver.Close()
	sent := make(chan error, 1)
	go func() {
		defer sender.link.Close()
		sent <- sender.sendRound(t.Context(), vfs.Default, header, source, func(context.Context, string) error { return damage })
	}()

	require.NoError(t, receiver.Receive(&logpb.SnapshotHeader{}))
	require.NoError(t, receiver.Write(&logpb.SnapshotReply{}))
	require.Error(t, receiver.Receive(&logpb.SnapshotChunk{}))
	require.ErrorIs(t, <-sent, damage)
}
