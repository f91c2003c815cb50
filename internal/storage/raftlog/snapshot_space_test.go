package raftlog_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/snapshot"
	"example.com/vireo/internal/sys/testwait"
)

// fullDiskMachine blocks a transfer and lacks space until that is cancelled.
type fullDiskMachine struct {
	raftlog.StateMachine
	isBlocked, isCancelled *atomic.Bool
}

func (m fullDiskMachine) NewSnapshotVerifier(string, bool) snapshot.Verifier {
	return func(ctx context.Context, _ string) error {
		if !m.isCancelled.Load() {
			m.isBlocked.Store(true)
			<-ctx.Done()
			m.isCancelled.Store(true)
		}
		return ctx.Err()
	}
}

func (m fullDiskMachine) CheckTransferSpace(string) error {
	if m.isCancelled.Load() || !m.isBlocked.Load() {
		return nil
	}
	return errors.New("the disk is full")
}

func TestTransferThatFillsTheDiskIsCancelledAndRepeated(t *testing.T) {
	c := newCluster(t, 5)
	var isBlocked, isCancelled atomic.Bool
	c.configure = func(options *raftlog.Options) {
		useSmallLimits(options)
		options.GetDiskSpace = func() *logpb.DiskSpace { return &logpb.DiskSpace{} }
		options.StateMachine = fullDiskMachine{options.StateMachine, &isBlocked, &isCancelled}
	}
	c.start(c.startWithStaleMember(t))
	testwait.Until(t, "the transfer is cancelled", isCancelled.Load)
	c.waitUntilHealthy()
}
