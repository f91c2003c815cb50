# PUB15: each sweep made three S3 calls for every locked object

- **Found by** the tester of the public interfaces.
- **Symptom:** 200 expired objects under Object Lock caused about 4,800 calls in ten sweep intervals of an idle cluster.
- **Cause:** A refused deletion had no backoff.
- **Fix:** If the store is accessible and a deletion fails, the object gets its next attempts after 1, 4, 16, 64 and then every 256 sweeps.
- **Tests:** `TestSweepContinuesAfterUndeletableObjects` and `TestUndeletableObjectIsPostponedUpToALimitAndForgottenOnceDeleted` replace the script.
- **Cost:** A deletion can follow the end of a lock, or a repaired permission, by about 2 h. A new leader starts anew. The backoff covers two million objects of a cell, and each sweep still lists all.
