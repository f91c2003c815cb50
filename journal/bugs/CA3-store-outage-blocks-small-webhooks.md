# CA3: in an outage of the store, one large result blocks every later webhook

**Found by** the clients and connectors tester.

**Cause.** As in K3: the page waited for its downloads.

**Fix.** That of K3. A download is not retried before parking, because four waiting results would take the sink's whole 64 MiB.

**Cost.** A gateway's crash during a download parks the message, which is retried a second later. A store that hangs instead of failing still holds
each result's share until the gateway's stall timeout.

**Test.** `TestUnreadableResultIsParkedWithoutBlockingOtherWebhooks/store_outage`.

**Reviewed again, by reading only.** While the store is silent, 64 MiB of large results delay later webhooks by one stall timeout of 10 s, and are then parked. Nothing is lost, and
the manual states that others pass only until 64 MiB wait. A separate budget would still block the reader, which takes the feed in order.
