# O6: a backup hung if its source froze

**Found by.** The operator tester (`operator/backup_hangs_on_paused_member`).

**Symptom.** The command was still waiting after 120 s.

**Cause.** Nothing measured its progress.

**Fix.** A transfer without progress for a minute is cancelled and repeated, and the gateway then chooses a member that answers.

**Cost and limits.** The cell's copy starts again.

**Test.** `TestBackupRepeatsACopyThatMakesNoProgress`.
