# NVT1: four misstatements that the fixes of the reports caused

**Found by.** The tester of those fixes.

**Symptom.** NVT1: after a failover, `backlog_ms` included finished stages. NVT2: an outage revived the alerts of the page's last visit. NVT3: a brief hold was blamed for a later overload. NVT5: a backlog with `autoscale: never` raised a warning.

**Cause.** The recovery counted as the start. A cell's last status had no age limit. Any held second in the window was preferred. The alert ignored the setting.

**Fix.** A request that an earlier leader started has no `backlog_ms`. A last status counts only while somebody has watched without a gap of 5 s. A hold must cover most of the refusals, with as many seconds after it. Such a stream, and one with a cell down, has no late count.

**Tests.** `TestCallsFindRequestsThatWaitOnDisk` bounds the time. `TestHoldExplainsOnlyTheRefusalsDuringAndAfterIt`, `TestOverdueBacklogRaisesAnAlertUnlessItPromisesNoTime`, `TestLastStatusOfACellExpiresWithoutViewers`.
