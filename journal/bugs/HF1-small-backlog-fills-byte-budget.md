# HF1: a backlog of 6 KB filled the byte budget (partly fixed)

Found by the core tester, in 05b570c too. Beside 8,000 waiting requests of one byte, 90% of a reserved stream with payloads of 200 KiB was refused.

- **Cause.** An unfinished request is charged the mean size at the stages of its route, since its outputs may grow to that. The mean is over all streams, so one stream's sizes raise the charge of another's backlog after its admission.
- **Partial fix.** For reserved requests, the expected sizes of the streams that exceed their share count for at most the unreserved three quarters of the budget. Measured memory counts in full. The tester's script passes.
- **Cost.** If those outputs do grow that large, more of them are dropped and computed again.
- **Open.** Streams without a reservation are still refused. A mean for each stream needs sizes by stream in the dispatchers' summaries, which was not tried. Omitting a route's first stage would help only routes of one stage.
- **Tests.** `TestRiseOfTheMeanSizeLeavesTheReservedMemoryFree`, and `small_backlog_is_charged_as_large.py`, an expected failure.
