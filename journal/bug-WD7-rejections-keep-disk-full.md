# WD7: two webhook sinks keep a disk full after their receivers recover (open)

- **Found by** the tester of the fix of DD1.
- **Symptom:** On a full disk, both receivers answered 400 for 40 s and then 200. The cell refused requests until the sinks were restarted. One sink recovers by itself.
- **Likely cause, not traced:** The parked copies take the space down to half of the margin. Each sink then waits to park a rejected outcome, and does not send it again.
- **Untried:** Sending an outcome again when there is no room to park it.
- **Test:** `operator/rejections_keep_disk_full.py`, an expected failure that depends on timing: it failed in 1 of 6 runs.
