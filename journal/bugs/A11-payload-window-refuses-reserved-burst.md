# A11: the payload window refused a reserved burst

Found by the admission tester. 67 of 150 requests were refused on an idle cluster.

- **Cause.** The window counted payloads that waited in a stage's queue.
- **Fix.** It applies to reserved requests only after a measured delay in the links. None is refused.
- **Failed attempts.** That alone still refused 17 or 43 in some runs. They stopped with the fix of K12, so the model's learning had probably made the burst count as more.
- **Cost.** A reserved burst can fill the links once before they are measured.
- **Tests.** `TestReservedBurstOfLargePayloadsIsAdmittedWhileTheLinksAreFree`.
