# V2: a truncated WAL was not detected

**Found by.** The tester of leads (`leads/truncated_wal_is_not_detected`).

**Symptom.** With the newest segment cut in half, the node started, and `vireo member resume` lost up to 50 of 100 finished requests. A deleted newest
segment passed as well.

**Cause.** Any end of the newest segment counted as a torn write, and nothing recorded which segment was the newest.

**Fix.** A segment gets its full size, as a sparse file, before its first frame. The name of an empty marker file records the newest segment and that
size. A field in the first frame would not have covered the deleted segment.

**Cost and limits.** One more rename and directory sync per segment. Earlier releases ignore the marker, and their segments are unprotected until the
first write of this one. A tail that is overwritten, with the size unchanged, still looks like an old copy.

**Test.** `TestTruncatedOrMissingNewestSegmentIsDetected`, `TestLogOfAReleaseWithoutMarkersOpens`.
