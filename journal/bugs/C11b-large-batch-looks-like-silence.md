# C11b: at 1 Mbit/s, 3 of 12 concurrent Go calls of 220 kB ended as `unknown`

**Found.** By the tester of the lateness fixes, behind nginx.

**Cause.** A batch held three such calls, and took 5.3 s to send. The gateway answers only whole batches, and 5 s of silence end a stream.
The resends then waited behind the abandoned bytes.

**Fix.** A batch ends at 128 KiB instead of 512 KiB. The 12 calls take 21.6 s, which is the link's rate.

**Rejected.** A timeout that grows with the bytes in flight, which would delay the move from a gateway that is really silent.

**Cost.** Up to four times as many messages while large calls are queued.

**Remains.** At 0.5 Mbit/s the session still timed out once: 8 calls succeeded, and 4 that were unsent were refused as `unavailable`.

**Test.** `TestBatchHoldsOneLargeCall`.
