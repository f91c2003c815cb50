# AG2: a scale-up erases the warning about a dead node

- **Found by:** the author of the node list, as a doubt. The independent check confirmed it.
- **How it showed:** with one dispatcher dead, a dispatcher with a new name removed it from the list. So did the return of a forgotten node.
- **Cause:** every new name was taken for the replacement of a pod, also on machines whose names never change.
- **Fix:** only a node that is started with `--generated-name` replaces another. The chart sets it. Without it a wrong warning stays until `vireo node forget`, which is the safe error.
- **Remaining limit:** among generated names, a scale-up still equals a replacement. A Deployment replaces its dead pod anyway.
- **Test:** `TestMissingNodes`, `TestOnlyANodeWithAGeneratedNameReplacesAMissingOne`.
