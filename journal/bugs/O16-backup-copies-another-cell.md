# O16: a backup copied another cell

**Found by.** The operator and storage testers (`operator/backup_copies_wrong_cell`, `storage/backup_copies_another_cell`).

**Symptom.** The backup and its restore exited with 0, and half of the finished requests were `not_found`.

**Cause.** A member's address had passed to a node of another cell, which answered whatever cell the request named.

**Fix.** The gateway dials only nodes of the requested cell, and `GetMemberStates` refuses another cell.

**Cost and limits.** None.

**Test.** `TestLogNodeIsNotTakenForOneOfAnotherCell`.
