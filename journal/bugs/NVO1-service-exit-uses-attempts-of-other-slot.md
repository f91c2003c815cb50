# NVO1: exits of a shared service used up the attempts of a healthy request

**Found by.** The tester of [WRK7's fix](WRK7-closed-connection-stops-machines.md), which caused it.

**Symptom.** A service answered 500 for a bad document and exited half a second later. After four of those, a long healthy request in another slot ended as `attempts_exhausted`.

**Cause.** Its loss was the only one at that time, which counted as proof that it had closed its own connection.

**Fix.** A loss is attributed that way only if the service passes its readiness check afterwards. After an exit the request runs exclusively, as before WRK7.

**Tests.** `TestWorkerReportsWhetherAnotherRequestLostItsServiceToo`.

A service whose listener outlives the process that exits, as behind a preforking server, still passes the check. That was not run.
