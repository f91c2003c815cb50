# NIS2: a moved import ignored what a trial had resubmitted

**Found by.** The tester of NIR1's fix.

**Symptom.** The whole source reported 20 documents as `expired` that a trial had run, and `--resubmit` ran them again. So it did with edited ones, if the first command at the new path was killed.

**Cause.** A later record counted only if it had another digest. That the source had moved was known only in memory.

**Fix.** A later record with the same digest replaces any but a success. Every candidate is compared with all arriving documents, so their order does not matter. The file `moved` exists from a change of the source until the copies are durable.

**Tests.** `TestMovedSourceTakesOverWhatATrialHasResubmitted`.

**Cost.** One more synced file for each new or moved import.

The search for moved documents, which is older than this fix, loads each candidate whole. After four deleted manifests of 500,000 rows, an import of 5 rows takes 6.0 s and 305 MB; release 2752578e takes 1.5 s and 40 MB.
