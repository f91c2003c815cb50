# Outcome feeds and webhooks

A team that did not wait for outcomes had to poll each key. The effect feed was no substitute: it lacks failures and early results, and
needs the admin token.

| option | verdict |
| --- | --- |
| A callback URL in the request | Any token could make the cluster call any address |
| Outcomes as records of the effect feed, filtered on reading | The least code. But each reader would scan 120,000 effects a second at peak, a stalled webhook would hold back every stream's effects, and existing sinks would get records that are no effects |
| An index of keys, joined with the outcome store on reading | Half the bytes, but an outcome could expire under a sink that is behind |
| A feed for each stream that opts in, on the effect feed's state machine | Chosen |

The record is made from the accept and the completion that the log already has, so the leader and the log entry are unchanged. A stream without a feed
costs one lookup in an empty map. Old state files have no feeds and open as they are.

## `late` in a webhook

Always true would be honest and useless. The sink cannot compare clocks, so a page carries the log clock at which the leader received
the read, and each record its due time on that clock. The sink adds the difference to the time at which it began the read, which can only understate the time left.
The log clock can fall behind at an election, so only requests of the serving term qualify. Connecting happens after signing, so the body's reader
fails once the time has passed, and the message is signed again as late.

The first version took the leader's due time as proof. That is an estimate which errs late: it omitted a gRPC call's wait for a paused gateway, and
a queue between gateway and leader that stood for over half a second. An audit got `late: false` 188 ms after the deadline.

| option | verdict |
| --- | --- |
| Date gRPC calls by the socket's timestamp, as HTTP requests are | The kernel dates a read by its last segment, and calls also wait in the client, for flow control |
| Filter the least delay, as the leader does for gateways | An estimate again, with the same blind spot |
| Move the one due time to its lower bound | `fail_late` would end requests before their deadline |
| Two due times: an upper bound to schedule and to fail by, and a lower bound to prove by | Chosen |

Both bounds follow from causality. The gateway read its clock between a ping and its pong, and the leader read the log clock before its grant arrived.
Only streams with a feed log the lower bound. The same audit scenario then passed, with 1,902 webhooks over 8 pauses.

## Order

Delivering in feed order would let one rejected message stop a stream, and cap it at one round trip per outcome. Messages are independent, and
the acknowledged offset is the oldest undelivered one.

## Messages that are always rejected

They filled the 64 MiB window: after 320 results of 200 KiB that got 413, none of 50 small ones arrived. They also held the offset, and so the whole feed, for 72 h.

| option | verdict |
| --- | --- |
| Keep only their offsets in memory | Frees the window, but not the offset |
| A directory of the sink | The sink would need a durable disk, and two processes would disagree |
| A keyed set in the ledger | Removal is cheap, but it needs its own counts, erasure and reads |
| A second feed for each sink, appended to by the acknowledgement that passes the message | Chosen. Snapshots, backups, gaps and reads apply unchanged, and a repeated call parks nothing twice. Removing a message rewrites those before it |

No status code tells a bad message from a bad receiver: 400 also answers a wrong signature, and 500 a message that crashes the handler. The sink therefore retries
parked messages itself, and a wrong guess costs only a copy.

## Two URLs under one name

They shared an offset, and the slower lost 30 of 30 outcomes at its restart. Two PostgreSQL tables had the same fault, once the retention had passed. A default name
derived from the URL would have orphaned existing sinks, and left explicit names unprotected. The cell binds a name to a destination instead.

## The webhook sink's retries

- After 429, or 503 with `Retry-After`, the sink pauses all messages for `Retry-After` (at most 1 h), or else for 0.2 s, doubling up to 30 s. It also halves its concurrency, which then grows back.
- After another status or a timeout, it retries with a backoff from 0.2 s, and parks the message after 5 s. While the receiver confirms nothing, that time grows with the outage, up to 5 min. Other outcomes pass, until 4,096 or 64 MiB wait.
- It retries parked outcomes at intervals from 1 s to 5 min, plus 20 ms for each one. While the disks have no room for a copy, the sink's offset waits at that outcome, which it sends again every 5 to 30 s.
- After a kill, it resumes at the oldest outcome that was undelivered up to a second earlier.
