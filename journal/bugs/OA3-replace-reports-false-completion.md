# OA3: member replace reported a replacement that never happened

**Found by.** The operator tester.

**Symptom.** With the name and address of another cell's member, it said that the old node's data could be deleted.

**Cause.** The command chose the cell of the new name, where an absent old name looks like a finished replacement.

**Fix.** It chooses the old name's cell, and refuses a new name from another one. If neither it nor the cell had anything to do, it says so, since the old
name may be mistyped.

**Cost and limits.** Repeating a finished replacement prints another message, and needs a leader in every cell.

**Test.** `TestMemberOfAnotherCellIsNoFinishedReplacement`, `TestReplacementOfAnUnknownNameIsNotReportedAsMade`.
