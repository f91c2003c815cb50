# RA4: a restarted vireo up served the previous chain

**Found by.** A review of the code, and then reproduced with separate processes.

**Symptom.** After a stage had been added to the file, a client that retried during the start got a result without that stage.

**Cause.** The gateways listened on their previous ports at once, but the file can be applied only after the new stage's workers have joined.

**Fix.** If the file has changed, the start uses a temporary gateway on another port, and starts the real ones after the change.

**Cost and limits.** One more process during such a start, and no reads until it has finished.

**Test.** `TestUpAcceptsNoRequestUnderTheChainOfItsLastRun`.
