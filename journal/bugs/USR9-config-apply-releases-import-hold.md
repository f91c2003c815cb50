# USR9: other commands released an import's hold

**Found by.** The tester who followed the user documentation; as PUB8 and BKG7, the testers of the public interfaces and of background streams.

**Symptom.** Any `config apply`, or the end of another import, ran the held backlog.

**Cause.** The hold was the stream's `paused`, which the cluster file owns and which has one value for all holders.

**Fix.** `Stream.holds` lists the imports. `config apply` keeps and prints it.

**Tests.** `TestStreamStaysPausedUntilItsLastHoldEnds`.

**Cost.** A field of the chain, in disk format 4.
