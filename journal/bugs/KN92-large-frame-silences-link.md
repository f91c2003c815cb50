# KN92: a large result could silence its link

**Found.** In a full CI run: `TestAtMostOnceBatchNeverLosesAResult` failed once under the race detector, with "peer is unresponsive".

**Cause.** A link encodes a frame under the lock that keepalives need. The 48 MiB took up to 2.1 s under the race detector, and the last keepalive can be 2 s old, of the 4 to 5 s that the peer allows.
The failure itself did not recur in three instrumented runs, so this is inferred. Without the detector it needs a starved or swapping process.

A real link had a second cause. Each write of 256 KiB had to return within the same time, and the kernel resumes a write only once a third of the socket's buffer is free. So a large frame closed a slow link that was making progress.

**Fix.** Keepalives continue while a frame of 1 MiB or more is encoded. A write counts as stalled only while TCP acknowledges nothing, which is known on Linux.

**Tests.** `TestEncodingOfALargeFrameIsNotSilence`, `TestWriteIsStalledOnlyWhileThePeerAcknowledgesNothing`.

**Cost.** One goroutine for each such frame. A peer that sends but never reads is detected a second later.
