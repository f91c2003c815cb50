# OF5: a backup held one key in two cells

**Found by** the tester of the operator's tools. After the restore, 9 of 9 keys returned an expired request's result, and resends of the later one were conflicts.

**Cause.** Cell 0 was copied first. A moved key then expired there, and was used again in the added cell before that one's copy.

**Fix.** Cells are copied from the last to the first. A key that is in a later cell has left its previous owners for good, so their later copies lack it.
If a copy reveals a further cell, the backup starts again.

The tester's script relied on the old order. Changed to pause after whichever copy comes first, it gets 9 wrong results without the fix. With it, those keys are
`not_found`, since the later requests followed their cell's copy.

**Cost and limits.** A backup that overlaps an addition copies some cells twice. Backups that were taken before this fix are not repaired.

**Test.** `TestAddedCellIsCopiedBeforeThePreviousOwnersOfItsKeys`.
