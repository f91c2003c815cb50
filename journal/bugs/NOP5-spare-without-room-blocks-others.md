# NOP5: a spare without room for the snapshot blocked the other spares

- **Found by** the second operations tester.
- **Symptom:** The spare refused every snapshot, and a healthy spare was never used.
- **Cause:** The leader cancelled a replacement only if the spare was silent.
- **Fix:** The refusal says that it is for lack of room. The leader then cancels the replacement if another spare is available, and prefers the spares that it has not removed. The only spare keeps trying, and several without room take turns.
- **Tests:** `TestSpareWithoutRoomGivesWayToAnother` and `TestSparesWithoutRoomGiveWayToAnother` replace the script.
- **Cost:** The field `SnapshotReply.lacks_room`. The removed spare stays bound to that cell, and a new leader tries it once more.
- **Rejected:** Cancelling after any failed transfer. A fault of the leader would then bind every spare to its cell.
