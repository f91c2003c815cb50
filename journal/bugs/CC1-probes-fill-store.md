# CC1: probes kept a full store full

- **Found by:** the clients tester (`probe_objects_fill_store`). The fix of F8 had caused it.
- **Symptom:** Three minutes after every real object had expired, the store held only probes, and 60 accepted requests had no outcome.
- **Cause:** Each probe was a new object under the ID of the waiting request, and a sweep keeps all objects of an unfinished request.
- **Fix:** A worker's probes overwrite one object for each cell, which belongs to no request. Workers cannot delete it, since they lack that permission.
- **Cost:** None.
- **Test:** `TestProbesLeaveOneObjectThatNoRequestRetains`.
