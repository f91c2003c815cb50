# LB2: followers with less room than the leader crash-looped

**Found.** By the tester of HB1's fix.

**Cause.** The pause of the stages looked only at the leader's disk.

**Fix.** Members report an exhausted disk with their health, and the stages pause while no quorum has room.

**Cost.** New field `Health.is_disk_exhausted`. A minority with less room still fills up and stops.

**Test.** `TestDisksOfTheFollowersCanExhaustTheCell`.
