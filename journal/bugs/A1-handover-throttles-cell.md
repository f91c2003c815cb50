# A1: a handover throttled the cell

Found by the admission tester. 520 of 600 reserved requests were refused after a dispatcher's crash.

- **Cause.** Waits that the timings omit counted as a delay of the platform.
- **Fix.** Failed, retried and postponed requests give no sample, and nor do those older than 2 s. No request is refused in the script or its variants.
- **Cost.** Only the commit delay is measured while every request takes over 2 s.
- **Tests.** `TestMissingStageTimeIsNoPlatformDelay`.
