# S6: a second spelling of the leader's address stopped all results

**Found by.** The storage tester (`storage/address_alias_stalls_cell`).

**Symptom.** After `member replace` and `member cancel`, 40 of 40 requests stayed unfinished.

**Cause.** Each host opened a second link to the leader, which replaced the first and then closed.

**Fix.** Gateways and dispatchers keep one link per node name, and `member replace` refuses the alias.

**Failed attempts.** Closing the older link at the leader was rejected: two aliases would displace each other for ever.

**Cost and limits.** None.

**Test.** `TestSecondAddressOfALogNodeGetsNoLink`, `TestReplacementAtAnAliasOfAMemberIsRefused`.
