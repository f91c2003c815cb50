# ST6: a stage with a process pool never restarted under `vireo up`

- **Found by:** the stages tester (`stages/forked_child_blocks_restart`).
- **Symptom:** After one timeout, over 30 restarts failed with EADDRINUSE.
- **Cause:** The forked children kept the listening socket. All nodes shared one process group, so none of it was killed.
- **Fix:** Each run of a command has its own group and watchdog, and the group is killed when the command ends.
- **Cost:** One idle shell per process of `vireo up`.
- **Test:** `TestChildrenEndWithTheirNode`.
