# KN8: an unmarked repeat can be refused although its first attempt runs (open)

**Found** as what remains of [K6](K6-automatic-repeat-is-refused.md) and [CC2](CC2-libcurl-repeats-post.md). Their journals have the attempts to stop the repeat itself.

**Why no gateway can avoid it.** Take a gateway that has not heard from the key's leader for 10 ms, because that is far away, slow or lost. It has no credit, and receives a submission.

1. In one history that is the key's first attempt, which must be refused within 10 ms.
2. In another, a second gateway has had the same bytes accepted a millisecond earlier and has crashed, and a proxy repeats them.

The gateway has received the same bytes at the same times in both, so it gives both the same answer. A refusal is wrong about the key in the second. `unknown`, or a wait for a lookup, breaks the promise in the first.

**Rejected.** A lookup before each refusal has that wait, and makes an overload cost the leader a read for each refusal ([X3](X3-quoted-key-is-read-before-a-refusal.md)).
Taking an old `Vireo-First-Sent` for a mark: the header is optional and may have whole seconds, clocks may differ by a quarter of the retention, and the repeat can follow within a millisecond.

**What holds.** The refusal is true of its own attempt, and says `key_checked: false`. Nothing runs twice. The SDKs mark their resends. No code was changed.
