# T3, K5a: `late` omitted the rest of a response

**Found.** By the lateness tester. A result of 1 MiB said `late: false` 2.8 s into 500 ms, with most of it still in the gateway's socket. A pause
between two writes did the same.

**Cause.** The verdict was given at the first write, or for a large result once the kernel had taken it.

**Fix.** In a response above 3 KiB, `late` is the last field. It is written, and judged, once the client has acknowledged all but two segments of the
rest, or the deadline has passed.

**Rejected.** Waiting for every acknowledgement, which a receiver delays by 40 ms.

**Cost.** Up to one round trip, and a poll of 1 to 5 ms, for an on-time response above 3 KiB.

**Remains.** A pause between the verdict and its one system call. No sender can exclude it: any later check has the same gap. On an overloaded
machine, 4 of 2,048 pauses hit it, where 30 of 1,026 had hit a gap between writes. In the two that were traced, only the last 15 bytes were late.

**Tests.** `TestResultThatItsClientReadsTooSlowlyIsLate`, `TestVerdictEndsAResponseOfSeveralWrites`.
