# Slow disks made every leader resign

**Found.** By the core tester, in the code. With a retention of 1 min and 2.5 s for each sync, no request finished in 70 s and five terms. With 24 h they took 20 s.

**Cause.** The fix of H6 ends a term after a commit delay above 2 s, and each new term had the same delay.

**Fix.** The limit grows by twice the term's shortest commit delay, and does not apply to its first commit. The same run has one resignation, and finishes in 34 s.

**Cost.** A steady delay shortens no retention while it lasts, but outcomes lose it when the disk recovers. So do those of a term's first commit, if the whole cell is paused just then.

**Test.** `TestLeaderResignsAfterAnUnusualCommitDelayOnly`.
