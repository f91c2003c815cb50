package stall

import "golang.org/x/sys/unix"

// readAffinity returns a function that reports whether the process may run on a CPU.
func readAffinity() func(index int) bool {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // after an error no CPU is measured
	return allowed.IsSet
}
