# An intent fails at a healthy host

Seen once by a tester, with 20% packet loss on the leader for 2.5 s: `at_most_once` requests failed at healthy dispatchers. The cause below was found by reading, and reproduced without a network.

- **Cause.** A host that was silent, and answered again during an inventory that had not asked it, counted as not listing its requests. A new leader gave a silent host only 2 s.
- **Fix.** An intent gets the stage's timeout in addition unless its host has answered the inventory. For an intent of an earlier term, every connected host must have.
- **Cost.** `effect_unknown` can come later while a host is silent.
- **Tests.** `TestIntentOutlastsAnInventoryThatDidNotAskItsHost`.
