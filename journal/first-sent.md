# The first-sent time, and two bounds of a start

## Problem

A gateway dated an HTTP attempt by how long its connection had been idle: 60 lines of acknowledgement tracking, a SYN estimate, a wait for the
client's acknowledgement, and a header for the TLS handshake. It took five fixes ([H4](bugs/H4-delayed-attempt-runs-again.md), HD3, VD3, UD2, ZD5), cost 45 ms on an
idle connection (ZD9), and still missed a proxy, because the bytes of a held attempt equal those of a deliberate reuse. A POST without a key had no protection at all.

## Options

| option | result |
| --- | --- |
| Keep estimating from the socket | cannot see a proxy |
| Tombstones | equal to a longer retention |
| An age only (`elapsed_ms`) | fixed when the attempt is written, so a hold is invisible |
| A first-sent time `F`, rejected only when old | a client whose clock is ahead by more than the retention can run twice |
| **`F`, with a window on both sides** | chosen |
| The highest `F` of any expired key, kept in the ledger | needs no server clock, but needs new replicated state, and one fast client raises it for a whole stream. Not built |
| Require `F` everywhere | breaks every plain `curl` call, to cover a hold of 12 h |

With the retention `R`, an absent key is accepted only in `[F - R/4, F + R/2)` of the gateway's wall clock. Any attempt that creates the key does so at `F - R/4` or later, so the key lasts until
`F + 3R/4`. The client's clock does not occur in that argument. The last quarter covers differences between the gateways' clocks, which is a new assumption.
The leader's own test moved from `R` to `R/2`: with the old bound, a fast client and a held link added up to more than `R`.

A gRPC first attempt with `sent_at` is tested against `F` only at its start, and then dated by the gateway's monotonic clock. A Go upload can thus outlast the retention.
An HTTP upload cannot: the old dating by its last byte trusted that no proxy buffered the tail.

`key_checked` is always false. The leader refuses in two rare cases after a lookup, but without a read barrier, so `true` could be wrong after a failover.

## Two bounds

The ClientHello was both bounds of a request's start, although it may be another call's (ZD4). Now the request's own arrival is the latest start, and
`start_error_us` carries the distance to the earliest into the log. Admission and scheduling still count the handshake, which avoids the refusals of VF2's attempt: nothing there changes.
ZD4's script gave 8 of 8 successes after 3.1 s, and ZD9's 10 of 10. The price is VF3: a stage can start as long after the deadline as the handshake took, and the outcome is flagged.

## The client's own verdict

After a restart of a cell every unfinished request has `completed_late`, and the SDKs copied that into `Late`. The first idea was to trust any call with a start time.
That is wrong: the caller's start time can be that of a second process, and only `completed_late` catches this once the log clock has lost an outage.
So only the call that created the request overrides the flag: it generated the key, or its attempt was answered as no duplicate. `overdue` is a proof, and still wins.

The monotonic clock stops in a suspended machine, which the cluster's flag used to cover. Both SDKs now also read the wall clock, and take the longer time.
`CLOCK_BOOTTIME` would be exact, but exists only on Linux, and a `time.Time` does not carry it.

## A change of the retention

After a change of `retention`, the lower value applies to first attempts from before the change, and from half of the previous value after it.
If it is lowered, an unfinished request whose first-sent time was over 250 ms ahead keeps the previous value. Below a `retention` of 4 s, send fractions of a second.
