package simstage

import (
	"runtime"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

// burnCPU spins until the calling goroutine has used duration of CPU time. Time
// in which it is preempted does not count, so sharing a core makes it slower, as
// it would real work.
func burnCPU(duration time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, err := rawio.ReadThreadCPUTime()
	for used := time.Duration(0); err == nil && used < duration; {
		// CPU time never passes faster than real time, so this cannot overshoot.
		for end := time.Now().Add(duration - used); time.Now().Before(end); {
		}
		used, err = rawio.ReadThreadCPUTime()
		used -= start
	}
	return err
}
