// Package fault breaks the nodes of a local cluster: their CPU, their disks and their
// network. Package localcluster itself kills, pauses and restarts them.
package fault

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// Process is the part of a localcluster.Node that Throttle needs.
type Process interface {
	SendSignal(signal syscall.Signal) error
}

// Throttle stops process for share of every period, as a host that steals its CPU does,
// until ctx ends. It leaves the process running.
func Throttle(ctx context.Context, process Process, period time.Duration, share float64) error {
	stoppedTime := time.Duration(share * float64(period))
	for ctx.Err() == nil {
		err := process.SendSignal(syscall.SIGSTOP)
		time.Sleep(stoppedTime)
		if err := errors.Join(err, process.SendSignal(syscall.SIGCONT)); err != nil {
			return err
		}
		time.Sleep(period - stoppedTime)
	}
	return nil
}
