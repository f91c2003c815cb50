# A backup failed if its gateway or its source stopped

**Cause.** Only the opening of a cell's stream, a stall and the downloads of objects were repeated.

**Fix.** A cell's copy starts again, from a new snapshot, up to ten times. The client chooses a gateway that answers, and that gateway a source. A repetition waits a minute for both.

A frozen gateway needed more. Its source stayed blocked in a send, kept its snapshot, and refused the next copy as a second backup.
The source now gives up after 30 s, and the client waits for that. With 39 MiB at 4 MiB/s, such backups took 27 and 43 s.

**Not chosen.** Resuming at the last file. That needs the same source to keep its snapshot without a client.

**Test.** `TestBackupOutlastsTheLossOfItsGatewayAndOfItsSource` and `TestInterruptedCopyIsRepeatedAndLeavesNoFile`. The frozen gateway was tested by hand only, since it takes 30 s.
