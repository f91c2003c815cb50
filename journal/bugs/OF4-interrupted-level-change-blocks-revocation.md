# OF4: an interrupted change of the feature level blocked revocations

**Found by.** The operator tester (`interrupted_level_change_blocks_revocation`).

**Symptom.** An apply that raised a `retention` was killed between two cells. With one follower of the second down, `token revoke` failed.

**Cause.** Every edit first completes the copy, and the copy needed every member to confirm the level again. The fix of O17 had left that check.

**Fix.** An active cell has confirmed the level in a dry run, so its copy needs answers only from a majority of the voters. Omitting the check could stop a downgraded majority.

**Cost and limits.** An older node that answers still blocks the copy, and is named. A member that was downgraded after the dry run and is down exits at the entry. A frozen member delays the copy by 5 s.

**Test.** `TestCopyRaisesTheFeatureLevelWhileAMinorityIsDown`.
