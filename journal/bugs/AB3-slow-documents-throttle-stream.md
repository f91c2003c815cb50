# AB3: slow documents get a stream's fast ones refused

Found by the tester of the admission fixes. With a fifth of the documents slower than the deadline, an idle fleet refused 70% of the stream, and a fifth of the rest was still late.

- **Cause.** The limit of K10 counts every late request. Nothing that admission sees tells the slow documents from the others.
- **Built (335ac39).** A trial also tolerated the recent share of requests that outlasted the deadline at the stages, less any time in which a stage of their route had a queue. That share had to be under half. A first version took it over eight trials, and learned it only after the limit had begun. The script then had no refusal, but 220 accepted requests ended late instead of 73.
- **Undone.** Issue 33 requires that a stream whose accepted requests keep ending late is refused whatever the cause, and ranks "accepted means on time" above reservations and above accepting what fits. The exception tripled the late requests to serve the lower two goals. The refusals are the required behaviour, and docs/admission.md says so.
- **Cost.** The fast documents of such a stream are refused too. Refusals lower the number of late requests, not their share. A separate stream for the slow documents avoids both.
- **Test.** `TestSlowDocumentsLimitTheirStreamWithOrWithoutAQueue`, which fails with the exception.
