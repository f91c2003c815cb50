# O4: restored cells had different stream orders

**Found by.** The operator tester (`operator/restore_mixes_stream_order`).

**Symptom.** A paused stream ran and an open one was refused, and no later change worked.

**Cause.** A stream was added between the copies of two cells, and the restore applied the cluster file to each cell's own chain.

**Fix.** It applies the file to the newest chain of the backup, and raises every cell to the result one version at a time.

**Cost and limits.** None.

**Test.** `TestRestoredCellsShareOneChainWithoutTheTokensOfTheBackup`.
