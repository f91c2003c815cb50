# Wrong answers and outages between a client and the log

Independent tests of 16da6b6 found these. All figures are from one shared 32-core machine, at load averages of 4 to 60.

## Time in the gateway's sockets

4,000 HTTP requests at once gave results up to 135 ms late with `late: false`. The gateway counted from its read, and a monitor
guessed at earlier arrival only after the whole process had stalled for 20 ms. In a burst the process never stalls; it is merely behind.

| option | verdict |
| --- | --- |
| Extend the monitor to measure the run queue | Another guess, and blind to the listen queue |
| `TCP_INFO`'s time since the last data | Monotonic, but in jiffies of up to 10 ms, and it dates the last segment rather than the first |
| `SO_TIMESTAMPNS` on the listener, and `recvmsg` for a request's first read | Chosen. Exact, covers the listen queue, and works below TLS. It reads the system time, for the length of one wait |

The monitor and its 100 Hz ticker are deleted. Admission now uses the same arrival time, so a request that has waited too long is refused
instead of accepted. The same run went from 16 violations to none. A goroutine can also be preempted between the verdict and the write, and
then waits behind thousands, so the connection repeats the verdict in `Write` and swaps the field for one of the same length.
Closing the connection instead would have been simpler, but is a 502 behind a proxy.

Refusals in that burst are still slow: 26 to 170 ms at p99, against 5 to 125 ms before, in single runs at load averages of 51 and 4. A new connection
with one request costs the gateway about 130 µs in a flat profile, 40% of it in system calls, so 2,000 of them take 43 ms on its six threads.

| tried, 2,000 connections to one gateway | p99 |
| --- | --- |
| Growing the descriptor table at the start, since each doubling waits for RCU | The first burst fell from 112 and 106 ms to 68 and 59 ms. Kept |
| Six threads from the start, or sixteen | No difference above the noise. The wait for more threads was a wrong guess |

## Connections without timestamps

The audit's random scenarios found 24 HTTP results with `late: false`, up to 1 s after their deadline, in runs that paused gateways.

| guess | evidence |
| --- | --- |
| A pause between the verdict and the write | Wrong. About 100 pauses under 3,000 calls/s gave none, and six threads cannot hold 12 responses in that gap |
| A starved client, whose timestamp a later FIN replaces | Wrong. The harness also relays Raft, and no election occurred in that second |
| A pause between the two clock readings after a read | Real, but a gap of nanoseconds. They are now read in the order that errs toward late |
| A connection established between `listen` and `SO_TIMESTAMPNS` | The cause. It never inherits the option, and stays in the client's pool until a pause, long after the restart |

Pauses alone never reproduced it; a restart before them did. The fault had two parts: the option was set too late, and a missing timestamp was read as a wait of 0.
The option is now set before `listen`. The kernel still starts to record asynchronously, so data without a timestamp is also dated by `TCP_INFO`, rounded one tick
toward late, and its socket gets the option. Treating such data as arbitrarily old would refuse every request on a kernel that gives no TCP timestamps.

| ten restarts, each followed by three pauses of 0.5 s; runs alternated | violations |
| --- | --- |
| before | 9, 11, 16 (and 39 in a first run at a load average of 109) |
| the `TCP_INFO` fallback and the order of the clock readings, without the earlier option | 0, 0, 0 |
| all changes, one run | 0 |

With all changes, 415 pauses in 180 s gave no violation, and one result less than the audit's 25 ms late. An instrumented build measured the gap from the verdict to the system
call at 0.47 µs, 4 µs and 27 µs for p50, p99 and p99.9, and 30 ms at most, over 12,037 responses while the load average rose from 39 to 125. No code in the sender can close it.

## A gateway's clock

The leader kept the least offset between a link's timestamps and their arrival, and forgot it at 0.02%: 40 minutes for half a second.
A window in local time would forget a pause of the leader, which must count, and a window in the sender's time would expire inside the
backlog that follows. The window therefore advances by the lesser of the two. Recovery takes at most 0.5 s, and slewing at 8% costs up
to 40 ms while it lasts. An echoed leader timestamp would remove that too, at the price of a wire field; it was not built.
A standing queue is forgotten too, and is then missing from `completed_late`. By reading, not by test: demands share that queue and a grant lasts 200 ms from
its demand, so a longer queue stops admission, and `late` never depends on the estimate to become true.

## Retention against resends

A minimum `retention` above the SDKs' 30 and 60 s would not do: both periods are settings, HTTP clients have their own, and tests of expiry
need seconds. A resend states its age, and a key lives at least one retention from its first attempt, so the gateway turns a
resend older than half of it into a lookup. That covers its own resends to a new leader. The minimum of 1 s only keeps the other half useful.

## Quoted keys

Removing the quotes alone would run every stored `"abc"` again. Keys are stored as hashes, so they cannot be rewritten. A quoted key is first
read as written, which costs a read barrier; bare keys cost nothing.

## Draining behind nginx

The release gave 14 to 24 502s in 40 restarts, because it closed idle connections while nginx was writing to them. Each response now ends its
connection, and the rest close after a quiet period. Closing the listener has the same race, since it resets the connections in its queue.
A socket filter that drops SYNs would cost those clients a second. Binding the listener to an interface that does not exist
makes the kernel refuse at once and keeps the queue. That gave no 502 in 17,886 requests, but 47 503s from restarted gateways that had
no leader yet, so a gateway now leaves its first connections in the listen queue for up to 250 ms.

## A stream through nginx

nginx counts a gRPC stream as one body, and resets it after 1 MiB. The client then had no session for 100 to 200 ms. Now a session outlives
its stream. Resending is not free, since a call in doubt cannot be refused and an untimed one becomes late, so after one such reset the
client replaces its streams in time. Always doing so would split the gateway's reply batches over dozens of streams for everyone.

A client with one address, a proxy's, also stayed on a draining gateway until that refused its calls. It now connects again as soon as it hears of the
drain, and switches once the new connection reaches a gateway that serves.

## The PostgreSQL sink

A fixed smaller page only moves the threshold. The sink learns a row limit for 5 s transactions, from one row upward by a factor of four, and
starts again after any failure. A target of 1 s would have collapsed to one row behind a slow synchronous replica. The reported case, 14,000 effects and a 5 ms trigger, now takes 20 transactions and 77 s. PgBouncer needed only unnamed statements.

## The resulting rules

- Some HTTP libraries repeat a POST by themselves if a reused connection fails before the response. So a submission gets the first bytes of its response,
  `HTTP/1.`, before it starts, and a connection that fails after them is reported as a malformed response. libcurl ignores those bytes, so
  the gateway closes the connection after each response to a `User-Agent` that contains `curl/`, or to libcurl's default headers: `Accept: */*`
  without `Accept-Encoding` or `Connection`. Another client with those headers keeps its connection by sending `Connection: keep-alive`.
- A new HTTP connection costs a gateway about 130 µs, so when 2,000 open at once, the last refusals take 50 to 170 ms.
- For `completed_late`, a queue between gateway and leader that stands for 0.5 s counts as network delay.
- A gateway resends open calls to a new leader by itself. It answers `unknown` after `--commit-timeout` (2 s) without a reply, and at once where a
  new request would be refused, at its limits, when the leader has lost its quorum, and while the object store is down.
- A quoted key, in the header or the path, is a string with the escapes `\"` and `\\`. Unless it is refused, it costs one read more than
  a bare key, because a request that is stored under the key with its quotes takes precedence.
- Where the start is uncertain, the flags count from the earliest possible one, and `fail_late` from the latest. A request of several segments can count as 10 ms older than it is.
- The TLS handshake before a connection's first request counts for admission and the flags, but not for `fail_late`, since it may be another call's.
- A submission does not start if it may have waited for over 100 ms and 1% of its deadline unread, and its client has closed the connection.
- In an on-time response above 3 KiB, `late` comes last, and is judged once the client has acknowledged the rest.
- Over gRPC, `Reply.late` is the gateway's verdict at sending, and `Call.margin_us` its margin. It can be false only with `CallBatch.sent_at`. Each such reply ends a message, unless the caller
  sends the metadata `vireo-judges-lateness` and ignores the flag, as the Go SDK does. With `vireo-accepts-packed-stages`, an outcome has the cheaper `packed_stages` in place of `stages`.
- A gateway that has had no leader for 1 s closes an HTTP connection after a 503 or 504, so that a load balancer can give its client another.
  A draining gateway ends each HTTP connection with a response. After `--drain-delay` it refuses new connections, and it closes the idle
  ones once no request has come for as long again. gRPC clients may send keepalive pings, also without a stream, up to ten a second.
