# VC2: effects that were already logged stopped a backlog that fitted

**Found.** By the tester of the disk fixes: 252 of 300 accepted requests stayed unfinished, with 178 MiB free.

**Cause.** Those effects counted as used space and again as future output.

**Fix.** Estimates no longer pause the stages; they affect only admission. [HC1](HC1-outputs-overrun-disk.md) has the attempts and the cost.

**Test.** `TestFreeDiskSpaceExcludesOnlyWhatIsLoggedAndUnwritten`.
