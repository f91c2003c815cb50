# PUB4: truncated files were accepted if the file server's clock differed

**Found by.** The tester of the public interfaces.

**Symptom.** With modification times 3 s off, 5 of 5 growing files succeeded truncated.

**Cause.** The age of a file was the difference of two machines' clocks.

**Fix.** A run notes each file's stamp, waits a second on its own clock, and compares.

**Tests.** `TestFileIsRejectedWhileItIsWritten`.

**Cost.** One second for each run that has files to submit.
