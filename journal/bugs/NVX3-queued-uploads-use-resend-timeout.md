# NVX3: uploads that wait in `SubmitMany`'s second window use up `ResendTimeout` while bytes flow (open)

**Found by** the tester of NCN4's fix, as a regression from 252e6125. Of 7 resends of 24 MB over 16 Mbit/s, with gateway restarts at 2 s and 34 s, all were `unknown` at the second restart, in 2 of 2 runs. With one restart, all were accepted.

**Cause**, from the code. `bulkWindow.progressAt` counts only answers, not transferred bytes. `waitForUpload` charges the queued calls for the whole wait, they give up at the next failure, and `stop` cancels those that were progressing.
Once, 1 of 7 was `unknown` after 3 answers, probably because `release` can precede the store to `progressAt`.

**Test.** `stress/queued_bulk_uploads_use_up_resend_timeout.py`, expected to fail.
