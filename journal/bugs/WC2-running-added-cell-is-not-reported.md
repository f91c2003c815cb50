# WC2: a recovered cell never heard of an added cell that started after it

**Found by** the tester of the fix of VC4: the added cell's keys ran twice, although it had been running for 20 s.

**Cause.** A host reported the active cells only in answer to a log node's announcement. The added cell's hosts dialed before their own leader was elected, and so reported nothing until the next election.

**Fix.** A host reports on every open link as soon as its list grows.

**Test.** `TestActiveCellIsReportedOnLinksThatAreOpenAlready`. It fails if `RecordActiveCells` does not call the subscribers. The tester's script failed without the fix too.
