# RB5: `vireo up` refuses to add the store `local`

**Found by** the tester of the recovery fixes: in plain use, `config apply` said that the URL is only for `vireo up`.

**Cause.** OB3's fix stopped `vireo up` from creating `objects/`, while F10's fix, made at the same time, recognized `vireo up` by that directory.

**Fix.** `vireo up` creates it again, except in a restored directory whose objects an earlier release has put beside it.

**Test.** `TestLocalStoreIsAddedToARunningCluster`.
