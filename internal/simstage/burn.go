package simstage

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// burnCPU spins until the calling goroutine has used duration of CPU time. Time
// in which it is preempted does not count, so sharing a core makes it slower, as
// it would real work.
func burnCPU(duration time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, err := readThreadCPUTime()
	for used := time.Duration(0); err == nil && used < duration; {
		// CPU time never passes faster than real time, so this cannot overshoot.
		for end := time.Now().Add(duration - used); time.Now().Before(end); {
		}
		used, err = readThreadCPUTime()
		used -= start
	}
	return err
}

func readThreadCPUTime() (time.Duration, error) {
	var now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano()), err
}
