# USR8: a refused import uploaded its files again without limit

**Found by.** The user tester.

**Symptom.** With `max_backlog`, the object store held 800 MB after 9 s for a source of 80 MB.

**Cause.** A refusal follows the transfer. Each of up to 2,048 documents repeated its upload by its own backoff.

**Fix.** A refused document keeps its upload slots, so no further document starts in them, and only one repeats its upload at a time. The same case now leaves 61 MB after 10 s.

**Tests.** `TestRefusedUploadsAreRepeatedOneAtATime`: 4,384 refused uploads in a minute before, at most 92 now.

**Cost.** When refusals end, up to 32 uploads run one after another before the import is parallel again. Each accepted document still costs a few refused uploads while the stream stays full.
