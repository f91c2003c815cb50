# DF1: an idle cell with a backlog cancelled every snapshot transfer

**Found by** the tester of the disk fixes. With a backlog of 32 MiB and 85 MiB free, `member replace` never completed over a slow link, and `vireo backup` failed. No release has this bug.

**Cause.** [The fix for OD3](OD3-transfer-fills-sender-disk.md) counted a replaced `STATE` among the deleted files that a snapshot keeps. That file is replaced every 5 s. Its cost does not grow, and the next attempt has it too.

**Fix.** That part is undone.

**Cost.** As in 05b570c, a snapshot keeps one old `STATE` until its transfer ends.

**Test.** `TestReplacedStateFileDoesNotCancelASnapshot`.
