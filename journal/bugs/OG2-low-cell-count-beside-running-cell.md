# OG2: `recover` believed a low `--cell-count` beside a running added cell

**Found by.** The operator tester of history IDs. Release 6f4d295 learned of a running cell, so this was a regression.

**Symptom.** With a disk, a topology and a cluster file from before the addition, the command succeeded although the added cell was running. Cell 0 then owned that cell's keys again.

**Fix.** Every log node dials those of all cells at least once a second, and names itself in the handshake. Before any change, the command listens for 2 s at the survivor's address,
and refuses if a log node calls that the topology lacks.

**Rejected.** A check in the recovered leader: the added cell refuses the new history until it has the new topology, and a prepared cell must not hold keys back (RB7).

**Cost and limits.** A recovery takes 2 s longer. A prepared cell that was never added must be stopped or counted. Nothing is heard if the added cell is down, or the disk is in another machine.

**Test.** `TestRecoverRefusesACellCountThatOmitsARunningCell`.
