# NLS3: documents that are always deferred make others late

**Found by.** The tester of the last fixes.

**Symptom.** With a deadline under 2 s, 15 to 22 of 75 documents that were deferred once for 20 ms ended late. Release 2752578e fails too.

**Cause.** A deferred request with little time left stays in `rankDeferred`, which is ordered by deadline, so a bad one is first each time.

**Fix.** From its third deferral, when a looser request would leave for its leader, it is in `rankPostponed`, by the time of its last deferral. All 75 are now on time.

**Rejected.** Letting it leave: 393 of 600 requests were on time under random deferrals.

**Test.** `TestTightDocumentThatIsAlwaysDeferredYieldsToOneThatWasDeferredOnce`.

**Cost.** A tight request that is deferred three times by chance waits behind those deferred once or twice.
