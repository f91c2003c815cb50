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

Like `completed_late`, the due time omits the least network delay from the client, which the margin covers, and a queue between a gateway and
the leader that has stood for over half a second, which it does not.

## Order

Delivering in feed order would let one rejected message stop a stream, and cap it at one round trip per outcome. Messages are independent, and
the acknowledged offset is the oldest undelivered one. The price is that a restart repeats everything after a message that is stuck.
