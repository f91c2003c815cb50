# LB2: followers with less room than the leader crash-looped

**Found.** By the tester of HB1's fix.

**Cause.** The pause of the stages looked only at the leader's disk.

**Fix.** Members report an exhausted disk with their health, and the stages pause while no quorum has room.

**Cost.** New field `Health.is_disk_exhausted`. A minority with less room still fills up and stops.

**Test.** `TestDisksOfTheFollowersCanExhaustTheCell`.

**Why that stays open.** `storage/smaller_disk_stops_member` shows it. The member cannot hold the cell's data, so it must drop out, or the cell must refuse.
Refusing whenever one member is full lets any file on one disk stop the cell, against the promise that a minority's fault does not. Staying up without
appending gives the cell no vote either, and hides the fault from a supervisor. In one run with a disk of 1 GiB and a retention of 60 s, the member was healthy again after one restart.

The pause and its tests were later replaced; see [HC1](HC1-outputs-overrun-disk.md).

Since the fix of [ZC2](ZC2-expiry-on-full-disk-stops-member.md), outputs also wait for a member whose disk is smaller by less than the margin, at most 256 MiB.
A wider tolerance would exceed the reserve: the cell would go on accepting requests that it cannot finish.
