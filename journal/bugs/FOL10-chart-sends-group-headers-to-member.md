# FOL10: the chart sent a group's credential to a member's service

**Found by.** The tester who followed the leads of other reports.

**Symptom.** A member with its own `handlerURL` and `headers` received both services' keys.

**Cause.** `merge` joined the two maps.

**Fix.** A member with another host or container than the group's service has only its own headers.

**Tests.** `TestGroupsHeadersReachOnlyTheGroupsService`.
