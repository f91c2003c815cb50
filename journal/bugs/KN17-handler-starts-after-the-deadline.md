# KN17: under `fail_late`, a handler can start after the deadline (partly fixed)

**Found.** A documented limit, with four sources.

**Connecting to an HTTP service: fixed.** The worker checked the expiry before it connected, which can take seconds. It now checks again once it has the connection, and closes that if an item of the call has expired.
Test: `TestItemThatExpiresWhileTheWorkerConnectsIsNotSent`.

**A delay after the last check: no fix is possible.** Reading a clock and starting a handler are two steps. A run in which the process is paused, or the network holds the call, between them equals a run without
that delay up to the start. A worker that starts the handler in one starts it in the other. Only the system that applies the effect can compare a clock and act atomically.

**The client's TLS handshake, and a reboot without synchronized clocks: a fix would fail requests that have time left.** In both, the cluster knows only an interval for the deadline.
A slow handshake has the same bytes whether the call began it ([VF3](VF3-held-handshake-extends-deadline.md)) or took over its connection ([ZD4](ZD4-pooled-tls-connection-shortens-deadline.md)), and so has a disk after a reboot of any length.
Within the interval a request must start in one of two runs that nobody can tell apart, and must not in the other.

Starting nothing from the earliest bound, and failing only at the latest, would keep the letter of the promise. It was not built: it fails ZD4's requests again, with half of their time unused,
and after such a reboot, where the earliest bound is unlimited, every unfinished request, including backlogs that have days left.

**Expected failure.** `TestItemThatExpiresAfterTheLastCheckIsNotStarted`.
