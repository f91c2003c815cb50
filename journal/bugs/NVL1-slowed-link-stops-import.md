# NVL1: an import almost stopped once its link slowed down

**Found by.** The tester of NVS2's fix, which caused it, and who wrote this one.

**Symptom.** After a fall from 100 to 1 Mbit/s, at most one document ran in 100 s, instead of about eight.

**Cause.** A gateway also refuses an upload that is too slow as `unavailable`, so all 32 repeated together again.

**Fix.** That refusal repeats alone, like other failures of a shared link.

**Tests.** `TestUploadsThatShareANarrowLinkAllComplete`.
