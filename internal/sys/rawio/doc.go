// Package rawio provides a precise timer, a CPU clock and socket I/O that cost a
// mostly idle process a single thread wake-up.
//
// An ordinary system call tells the Go runtime that it may block, which wakes
// the runtime's monitor thread, and time.Sleep rounds up to a millisecond. A
// worker wakes twice per batch and a gateway once per message, so both are a
// large part of their cost. On Linux this package makes only calls that cannot
// block, without telling the runtime, and waits in the network poller. Other
// systems get the standard library's behaviour. The measurements are in
// journal/worker-runtime.md.
package rawio
